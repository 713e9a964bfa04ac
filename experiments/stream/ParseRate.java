import dev.furrow.bench.workload.Event;
import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.*;
import java.lang.management.ManagementFactory;

// Times a Kafka reader's own work on the benchmark's events: parse, route, encode; then a copy's decode.
// Run it on the command line's class path.

static final int SHARDS = 12;
static final int ROUND = 1_500;

void main() {
  var schema = TableSchema.source(16, "events", "borrower_id", Event.FIELDS);
  var random = new SplittableRandom(1);
  byte[][] events = new byte[20 * ROUND][];
  Arrays.setAll(events, id -> Event.random(1_800_000_000_000_000L + 10L * id, 100_000_000L + id, random)
      .json(random.nextLong(100_000_000, 800_000_000)));
  var json = new JsonRows(new RowReader(schema));
  var cpu = ManagementFactory.getThreadMXBean();
  for (int lap = 0; lap < 8; lap++) {
    long reading = 0, decoding = 0, rows = 0;
    for (int round = 0; round < (lap < 3 ? 60 : 1_500); round++) {
      long start = cpu.getCurrentThreadCpuTime();
      List<byte[]> writes = read(json, schema, events, round % 20 * ROUND);
      long middle = cpu.getCurrentThreadCpuTime();
      for (byte[] write : writes) {
        rows += ShardWrite.decode(write).rows().size();
      }
      reading += middle - start;
      decoding += cpu.getCurrentThreadCpuTime() - middle;
    }
    IO.println("%,d events: read %d ns, decode %d ns".formatted(rows, reading / rows, decoding / rows));
  }
}

List<byte[]> read(JsonRows json, TableSchema schema, byte[][] events, int from) {
  var builders = new RowBatch.Builder[SHARDS];
  Arrays.setAll(builders, _ -> new RowBatch.Builder(schema.types(), ROUND / SHARDS * 5 / 4));
  for (int i = from; i < from + ROUND; i++) {
    Row row = json.readOne(events[i], 0, events[i].length);
    builders[EntityKey.shardOf(row.entityHash(), SHARDS)].add(row);
  }
  return Stream.of(builders).map(rows -> ShardWrite.streamed(16, rows.build(), List.of()).encode()).toList();
}
