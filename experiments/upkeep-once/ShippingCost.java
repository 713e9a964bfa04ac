import dev.furrow.net.*;
import java.lang.management.ManagementFactory;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The CPU that the network's threads take, on both sides, for each byte of a file sent with TLS. */
public class ShippingCost {
  public static void main(String[] args) throws Exception {
    ClusterIdentity cluster = ClusterIdentity.generate(List.of(), 1, 1, "", true);
    LocalNode lender = node(cluster, "b");
    try (var a = new NettyTransport(node(cluster, "a"));
        var b = new NettyTransport(lender)) {
      byte[][] chunk = new byte[1][];
      b.on(MessageType.READ_SHARED_FILE, (_, _) -> CompletableFuture.completedFuture(chunk[0]));
      for (int round = 0; round < 8; round++) {
        chunk[0] = new byte[round % 2 == 0 ? 1 << 20 : 128 << 10];
        long before = networkNanos();
        for (long sent = 0; sent < 1 << 30; sent += chunk[0].length) {
          a.call(lender.address(), MessageType.READ_SHARED_FILE, new byte[80], Duration.ofMinutes(1)).join();
        }
        System.out.printf("%4d KiB: %.2f ns a byte%n", chunk[0].length >> 10, (networkNanos() - before) / (double) (1 << 30));
      }
    }
    System.exit(0);
  }

  static long networkNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
        .filter(thread -> thread != null && thread.getThreadName().startsWith("peer"))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
        .sum();
  }

  static LocalNode node(ClusterIdentity cluster, String name) throws Exception {
    int port;
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    NodeAddress address = new NodeAddress("127.0.0.1", port - 1);
    return LocalNode.of(cluster, name, address, address.host(), "");
  }
}
