import dev.furrow.local.LocalCluster;
import java.nio.file.Path;

/** Starts two nodes with TLS and one copy of each shard: StartWithTls FOLDER PORT. */
public class StartWithTls {
  public static void main(String[] args) {
    var options = LocalCluster.Options.defaults().nodes(2).copies(1).tls(true);
    LocalCluster.start(Path.of(args[0]), options.port(Integer.parseInt(args[1])).jvmOptions(java.util.List.of("-Xmx1g")));
    System.exit(0);
  }
}
