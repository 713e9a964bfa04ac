package dev.furrow.bench;

import dev.furrow.bench.oracle.FraudOracle;
import dev.furrow.bench.oracle.FraudOracle.Scored;
import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Event;
import dev.furrow.bench.workload.Forest;
import dev.furrow.bench.workload.FraudModel;
import dev.furrow.bench.workload.LiveStream;
import dev.furrow.bench.workload.Party;
import dev.furrow.bench.workload.Payment;
import dev.furrow.bench.workload.Run;
import dev.furrow.bench.workload.Shape;
import dev.furrow.bench.workload.Swipe;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the fraud shape adds to Harrow: its model, its payments, and the check of its answers. */
final class CardPayments {
  /** A slow stream would otherwise leave a partition silent for too long. */
  private static final long HEARTBEAT_EVERY = 200 * Times.MILLISECOND;

  private final FurrowClient client;
  private final String brokers;
  private final Dataset data;

  private CardPayments(Testbed testbed, Dataset data) {
    this.client = testbed.client();
    this.brokers = testbed.brokers();
    this.data = data;
  }

  /** Empty in the other shapes. */
  static Optional<CardPayments> of(Testbed testbed, Dataset data) {
    return data.shape() == Shape.FRAUD
        ? Optional.of(new CardPayments(testbed, data))
        : Optional.empty();
  }

  void create() {
    Topic.create(brokers, FraudModel.TOPIC, data.partitions());
    define();
  }

  void define() {
    SetUp.apply(client, new FraudModel(data).definitions(brokers));
  }

  void issueCardsAndPromote() {
    Stager out = new Stager(rows -> client.write(FraudModel.CARDS, rows), FraudModel.OWNER);
    for (int card = 0; card < data.borrowers() * Swipe.CARDS_PER_BORROWER; card++) {
      Swipe any = new Swipe(card, 0, 0);
      out.add(
          out.newRow()
              .entity(any.key(Party.CARD))
              .time(data.requireHarrow().start(data))
              .set(0, data.id(any.borrower())));
    }
    out.flush();
    try (Topic topic = new Topic(brokers, FraudModel.TOPIC);
        Topic borrowers = new Topic(brokers)) {
      Forest forest = new FraudOracle(data, List.of(), List.of()).forest();
      SetUp.promote(
          client,
          FraudModel.NAME,
          new FraudModel(data).manifest(),
          forest,
          () -> {
            topic.heartbeat(data.partitions());
            borrowers.heartbeat(data.partitions());
          });
    }
  }

  void post(TimeRange partOfHistory) {
    List<Payment> payments = Payment.during(data, partOfHistory).toList();
    Tasks tasks = new Tasks();
    for (Party party : Party.values()) {
      tasks.add(
          () -> {
            Stager out = new Stager(rows -> client.write(party.source(), rows), Event.FIELDS);
            payments.forEach(
                one -> out.add(one.event().fill(out.newRow().entity(one.swipe().key(party)))));
            out.flush();
          });
    }
    tasks.run();
    try (Topic topic = new Topic(brokers, FraudModel.TOPIC)) {
      topic.heartbeat(data.partitions());
    }
  }

  void awaitReaders() {
    try (Topic topic = new Topic(brokers, FraudModel.TOPIC)) {
      Stream.of(Party.values())
          .forEach(party -> topic.awaitReaders(client, party.source(), data.partitions()));
    }
  }

  void send(LiveStream beside) {
    try (Topic topic = new Topic(brokers, FraudModel.TOPIC)) {
      long lastBeat = 0;
      for (Iterator<Payment> all = Payment.beside(data, beside).iterator(); all.hasNext(); ) {
        Payment payment = all.next();
        long time = payment.event().time();
        if (time > Clock.now()) {
          Clock.sleepUntil(time + Times.MILLISECOND);
        }
        topic.send(payment.partition(data), payment.swipe().merchant(), payment.json());
        if (time >= lastBeat + HEARTBEAT_EVERY) {
          topic.heartbeat(IntStream.range(0, data.partitions()).filter(beside::writes), time);
          lastBeat = time;
        }
      }
    }
  }

  List<String> faults(List<Run> runs, List<Scored> answers, long skew) {
    FraudOracle oracle = new FraudOracle(data, runs, answers.stream().map(Scored::swipe).toList());
    return Checker.faults(
        answers,
        answer ->
            oracle.judge(
                answer,
                client.score(
                    answer.swipe().request().replaying(answer.score().asOf()).withFeatures()),
                skew));
  }
}
