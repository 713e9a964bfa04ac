package dev.furrow.cli;

import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.FurrowException;
import dev.furrow.files.Buckets;
import dev.furrow.files.InputFile;
import dev.furrow.files.Place;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one run of the command line works with: its output, and the cluster that it talks to. */
final class Session implements AutoCloseable {
  private static final String URL = "FURROW_URL";
  private static final String TOKEN = "FURROW_TOKEN";

  private final Map<String, String> environment;
  private final Output output;
  private final Buckets buckets;
  private @Nullable FurrowClient client;

  Session(Map<String, String> environment, Output output) {
    this.environment = environment;
    this.output = output;
    buckets =
        new Buckets(
            Path.of(environment.getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir"))));
    output.renameBy(buckets::shown);
  }

  Buckets buckets() {
    return buckets;
  }

  /** The files of rows that a command was given, which it may first have to download. */
  List<InputFile> filesIn(List<Place> places) {
    return InputFile.list(buckets.fetch(places), output::note);
  }

  Output output() {
    return output;
  }

  FurrowClient client() {
    if (client == null) {
      Map<String, String> settings = new HashMap<>(environment);
      // The local administrator's token never goes to an address from elsewhere.
      if (isLocal()) {
        LocalCluster local = runningLocalCluster();
        settings.put(URL, String.join(",", local.urls()));
        if (!isSet(TOKEN)) {
          settings.put(TOKEN, local.token());
        }
      }
      // A new JVM's first call is slow enough to look like a slow node.
      client =
          new FurrowClient(
              ClientConfig.fromEnvironment(settings)
                  .withHedgeAfter(Duration.ofSeconds(1))
                  .withLookupTimeout(Duration.ofSeconds(20)));
      // Ctrl-C leaves an attempt on its way too.
      Runtime.getRuntime().addShutdownHook(new Thread(client::closeAndWaitOutChanges));
    }
    return client;
  }

  /** Whether commands go to the local cluster that was started last. */
  boolean isLocal() {
    return !isSet(URL);
  }

  /** Makes this the cluster that commands talk to when {@code FURROW_URL} is not set. */
  void remember(LocalCluster cluster) {
    try {
      Files.createDirectories(stateDir());
      Path draft = Files.createTempFile(stateDir(), "last-cluster", ".tmp");
      Files.writeString(draft, cluster.dir().toString());
      Files.move(draft, lastClusterFile(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      output.note("Cannot write to " + stateDir() + ", so set FURROW_URL and FURROW_TOKEN.");
    }
    if (isSet(URL)) {
      output.note("FURROW_URL is set, so commands go there. Unset it to use this cluster.");
    }
  }

  LocalCluster lastLocalCluster() {
    try {
      return LocalCluster.open(Path.of(Files.readString(lastClusterFile())));
    } catch (IOException e) {
      throw FurrowException.unavailable(
          "no cluster is known. Set FURROW_URL and FURROW_TOKEN, or start one here:\n"
              + "  furrow cluster start --dir my-cluster");
    }
  }

  private LocalCluster runningLocalCluster() {
    LocalCluster cluster = lastLocalCluster();
    if (cluster.nodes().stream().noneMatch(node -> cluster.process(node.name()).isAlive())) {
      throw FurrowException.unavailable(
          "the local cluster is stopped. Start it with: furrow cluster start --dir "
              + cluster.dir());
    }
    return cluster;
  }

  private boolean isSet(String variable) {
    return !environment.getOrDefault(variable, "").isBlank();
  }

  private Path lastClusterFile() {
    return stateDir().resolve("last-cluster");
  }

  private Path stateDir() {
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    return isSet("XDG_STATE_HOME")
        ? Path.of(environment.get("XDG_STATE_HOME"), "furrow")
        : Path.of(home, ".local", "state", "furrow");
  }

  @Override
  public void close() {
    buckets.close();
    if (client != null) {
      client.close();
    }
  }
}
