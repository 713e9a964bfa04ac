import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.furrow.client.*;
import dev.furrow.core.*;
import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Real Java clients call three stubs, which answer after a random time and stall for 5 to 50 ms.
 *
 * <p>Stalls CLIENTS RATE_OF_EACH MEDIAN_MS LOOP_PERCENT NODE_PERCENT CALLER_PERCENT SECONDS
 *
 * <p>The percentages are of the time for which each of a node's three loops stalls, each whole
 * node, and the callers' own link. With trial.patch, the figures are printed for each turn.
 */
public class Stalls {
  /** Stalls come at random, with lengths that are even on a logarithmic scale. */
  static class Stalling {
    final TreeMap<Long, Long> ends = new TreeMap<>();

    Stalling(double percent, long seed) {
      Random random = new Random(seed);
      double mean = 45e6 / Math.log(10);
      for (long at = START; percent > 0 && at < START + 1e12; ) {
        long from = at + (long) (random.nextExponential() * mean * (100 / percent - 1));
        ends.put(from, at = from + (long) (5e6 * Math.pow(10, random.nextDouble())));
      }
    }

    long after(long time) {
      var last = ends.floorEntry(time);
      return last == null ? time : Math.max(time, last.getValue());
    }
  }

  static final long START = System.nanoTime();
  static final LongAdder attempts = new LongAdder();
  static volatile String topology;

  public static void main(String[] args) throws Exception {
    double[] arg = Arrays.stream(args).mapToDouble(Double::parseDouble).toArray();
    Stalling link = new Stalling(arg[5], 0);
    List<Topology.Member> members = new ArrayList<>();
    for (int n = 0; n < 3; n++) {
      ServerSocket door = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
      members.add(new Topology.Member("n" + n, URI.create("http://127.0.0.1:" + door.getLocalPort()), null, true, false));
      Stalling node = new Stalling(arg[4], 1000 + n * 7919);
      List<Stalling> loops = new ArrayList<>();
      for (int loop = 0; loop < 3; loop++) loops.add(new Stalling(arg[3], 104729 * (3 * n + loop + 1)));
      Thread.startVirtualThread(() -> accept(door, arg[2], link, node, loops));
    }
    List<List<String>> placement = new ArrayList<>();
    for (int shard = 0; shard < 6; shard++) {
      int step = 1 + shard / 3;
      placement.add(List.of("n" + shard % 3, "n" + (shard + step) % 3, "n" + (shard + 2 * step) % 3));
    }
    topology = Json.MAPPER.writeValueAsString(new Topology(6, members, placement, 0));
    List<FurrowClient> clients = new ArrayList<>();
    for (int i = 0; i < arg[0]; i++) {
      clients.add(new FurrowClient(ClientConfig.of(members.get(0).url().toString(), "token").withThreads(1)));
      clients.getLast().topology();
    }
    Random random = new Random(1);
    long measured = System.nanoTime() + 15_000_000_000L;
    for (long next = System.nanoTime(); next < measured + arg[6] * 1e9; ) {
      long due = next += (long) (random.nextExponential() * 1e9 / arg[0] / arg[1]);
      while (System.nanoTime() < due) LockSupport.parkNanos(due - System.nanoTime());
      ByTurn.counting = due > measured;
      long sent = System.nanoTime();
      clients.get(random.nextInt(clients.size()))
          .scoreAsync(ScoreRequest.of("risk", EntityKey.of(random.nextInt(1000))))
          .whenComplete((score, failure) -> {
            long micros = failure == null ? (System.nanoTime() - sent) / 1000 : 1_000_000;
            if (due > measured) ByTurn.time("all", micros, micros);
          });
    }
    ByTurn.print();
    System.exit(0);
  }

  static void accept(ServerSocket door, double median, Stalling link, Stalling node, List<Stalling> loops) {
    try {
      while (true) {
        Socket socket = door.accept();
        socket.setTcpNoDelay(true);
        Stalling loop = loops.get(ThreadLocalRandom.current().nextInt(loops.size()));
        Thread.startVirtualThread(() -> serve(socket, median, link, node, loop));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void serve(Socket socket, double median, Stalling link, Stalling node, Stalling loop) {
    try (socket; var answers = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())) {
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      for (String first; (first = in.readLine()) != null; ) {
        if (first.isEmpty()) continue;
        int length = 0;
        for (String line; !(line = in.readLine()).isEmpty(); ) {
          if (line.startsWith("content-length:")) length = Integer.parseInt(line.substring(15).strip());
        }
        in.skip(length);
        double usual = 1e6 * median * (0.6 + 0.4 * Math.exp(0.8 * ThreadLocalRandom.current().nextGaussian()));
        long at = link.after(loop.after(node.after(link.after(System.nanoTime()))) + (long) usual);
        String body = first.contains("topology") ? topology : "{\"version\":1,\"as_of\":\"2027-01-01T12:00:00.000000Z\"}";
        answers.submit(() -> {
          while (System.nanoTime() < at) LockSupport.parkNanos(at - System.nanoTime());
          socket.getOutputStream().write(("HTTP/1.1 200 OK\r\ncontent-length: " + body.length() + "\r\n\r\n" + body).getBytes(US_ASCII));
          return null;
        });
      }
    } catch (IOException e) {
      // The client has left.
    }
  }
}
