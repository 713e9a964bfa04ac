import dev.furrow.bench.workload.Event;
import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.Times;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

// fill BROKERS TOPIC EVENTS BORROWERS: writes the last 20 minutes of benchmark events to a new topic.
// drain BROKERS TOPIC: makes a source of the topic, and times the cluster until it has read it all.
// Run it on the command line's class path, with FURROW_URL and FURROW_TOKEN.

static final int PARTITIONS = 12;
static final long LAG = 20 * Times.MINUTE;

void main(String[] words) throws Exception {
  if (words[0].equals("fill")) {
    fill(words[1], words[2], Long.parseLong(words[3]), Integer.parseInt(words[4]));
  } else {
    drain(words[1], words[2]);
  }
}

void fill(String brokers, String topic, long events, int borrowers) throws Exception {
  try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
    admin.createTopics(List.of(new NewTopic(topic, PARTITIONS, (short) 1))).all().get();
  }
  Map<String, Object> settings =
      Map.of("bootstrap.servers", brokers, "compression.type", "lz4", "batch.size", 128 << 10);
  long start = System.currentTimeMillis() * 1_000 - LAG;
  IntStream.range(0, PARTITIONS).parallel().forEach(partition -> {
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(settings, bytes, bytes)) {
      var random = new SplittableRandom(partition);
      for (long id = partition; id < events; id += PARTITIONS) {
        long borrower = random.nextLong(borrowers / PARTITIONS) * PARTITIONS + partition;
        byte[] event = Event.random(start + id * LAG / events, id, random).json(borrower);
        producer.send(new ProducerRecord<>(topic, partition, null, event));
      }
    }
  });
}

void drain(String brokers, String topic) throws Exception {
  String name = topic + "_" + System.currentTimeMillis();
  String source = """
      sources:
        - {name: %s, team: bench, entity: borrower_id, id: event_id, time: event_time,
           kafka: {brokers: "%s", topic: %s}, watermark: caught_up, complete_from: "%s",
           fields: {type: string, channel: string, category: string, country: string, currency: string,
                    amount: decimal(2), balance: decimal(2), days_past_due: long, card_present: boolean}}
      """.formatted(name, brokers, topic, Instant.now().minus(Duration.ofHours(2)));
  try (var client = new FurrowClient(ClientConfig.fromEnvironment(System.getenv()))) {
    client.apply(Map.of("source.yaml", source));
    long start = System.nanoTime();
    do {
      Thread.sleep(500);
    } while (client.get("/v1/tables/" + name).path("lag_ms").asLong(Long.MAX_VALUE) > 5_000);
    IO.println("caught up in %.1f s".formatted((System.nanoTime() - start) / 1e9));
    IO.println(client.get("/v1/tables/" + name));
  }
}
