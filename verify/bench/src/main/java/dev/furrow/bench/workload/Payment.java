package dev.furrow.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A card payment of the fraud shape. Each is sent once, at its event's own time. */
public record Payment(Swipe swipe, Event event) {
  /** Of all requests, those that score a payment. As many payments are streamed. */
  public static final double SHARE = 0.6;

  private static final int MERCHANTS = 1_000_000;

  /** The scored borrowers' payments in a part of the history, at the merchants that are scored. */
  public static Stream<Payment> during(Dataset data, TimeRange range) {
    long gap = gapInHistory(data);
    return LongStream.range(Math.ceilDiv(range.from(), gap), Math.ceilDiv(range.to(), gap))
        .mapToObj(
            number -> {
              SplittableRandom random = Dice.PAYMENTS.roll(data.seed(), 0, number);
              Swipe swipe = scored(data, random.nextInt(data.borrowers()), random);
              return new Payment(swipe, Event.random(number * gap, number, random));
            });
  }

  /**
   * Those that a driver sends with a run's events. The scored borrowers keep the pace of their
   * history.
   */
  public static Stream<Payment> beside(Dataset data, LiveStream events) {
    double eventsPerPayment = Shape.EVENTS_PER_REQUEST / SHARE;
    double scoredShare = eventsPerPayment * Times.SECOND / gapInHistory(data) / events.rate();
    return LongStream.range(0, (long) (events.count() / eventsPerPayment))
        .mapToObj(
            number -> {
              SplittableRandom random = Dice.PAYMENTS.roll(data.seed(), events.start(), number);
              Swipe swipe =
                  random.nextDouble() < scoredShare
                      ? scored(data, random.nextInt(data.borrowers()), random)
                      : Swipe.of(
                          data.borrowers() + random.nextInt(Harrow.BORROWERS), MERCHANTS, random);
              long time = events.time((long) (number * eventsPerPayment));
              return new Payment(swipe, Event.random(time, number, random));
            })
        .filter(payment -> events.writes(payment.partition(data)));
  }

  /** A slice has as many merchants with a history as borrowers. */
  public static Swipe scored(Dataset data, int borrower, RandomGenerator random) {
    return Swipe.of(borrower, data.borrowers(), random);
  }

  private static long gapInHistory(Dataset data) {
    return Math.round(Times.DAY / (SHARE * Harrow.REQUESTS_PER_DAY * data.borrowers()));
  }

  /** A merchant's payments keep to one partition, and a card's are far apart, so all keep order. */
  public int partition(Dataset data) {
    return swipe.merchant() % data.partitions();
  }

  public byte[] json() {
    String keys =
        Stream.of(Party.values())
            .map(party -> '"' + party.column() + "\":" + swipe.id(party))
            .collect(Collectors.joining(",", "{", ","));
    return (keys + new String(event.json(swipe.borrower()), UTF_8).substring(1)).getBytes(UTF_8);
  }
}
