package dev.furrow.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** A real SeaweedFS on loopback, with one bucket. It is installed on first use. */
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "furrow";
  public static final String ACCESS_KEY = "test";
  public static final String SECRET_KEY = "test-secret";
  public static final String REGION = "us-east-1";
  private static final Duration TO_START = Duration.ofSeconds(120);

  private final int port = TestPorts.claim();
  private final Process process;

  public S3Server(Path folder) throws IOException {
    Path users =
        Files.writeString(
            Files.createDirectories(folder).resolve("users.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}"""
                .formatted(ACCESS_KEY, SECRET_KEY));
    int master = TestPorts.claim();
    int filer = TestPorts.claim();
    List<String> command =
        new ArrayList<>(
            List.of(
                program(),
                "server",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.port=" + master,
                "-master.raftHashicorp",
                "-master.electionTimeout=1s",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=200",
                "-volume.minFreeSpace=0",
                "-filer.port=" + filer,
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=" + users,
                "-s3.localSocket=s3.sock",
                "-s3.port=" + port,
                "-s3.port.iceberg=0",
                "-volume.port=" + TestPorts.claim()));
    for (String part : List.of("master", "volume", "filer", "s3")) {
      command.add("-" + part + ".port.grpc=" + TestPorts.claim());
    }
    Path log = folder.resolve("log");
    process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    long deadline = System.nanoTime() + TO_START.toNanos();
    while (status("GET", port, "/status") != 200
        || status("GET", master, "/dir/assign?collection=" + BUCKET) != 200
        || status("POST", filer, "/buckets/" + BUCKET + "/") != 201) {
      if (!process.isAlive() || System.nanoTime() > deadline) {
        close();
        throw new IOException("SeaweedFS did not start:\n" + Files.readString(log));
      }
      LockSupport.parkNanos(100_000_000);
    }
  }

  private static String program() throws IOException {
    Path root = Path.of("").toAbsolutePath();
    while (!Files.exists(root.resolve("scripts/environment"))) {
      root = root.getParent();
      if (root == null) {
        throw new IOException("tests run inside a checkout");
      }
    }
    Process install =
        new ProcessBuilder("scripts/environment", "seaweedfs", "verify/testing/seaweedfs.yml")
            .directory(root.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String environment = new String(install.getInputStream().readAllBytes(), UTF_8).strip();
    if (install.onExit().join().exitValue() != 0) {
      throw new IOException("SeaweedFS could not be installed");
    }
    return environment + "/bin/weed";
  }

  private static int status(String method, int port, String path) {
    try {
      var call =
          (HttpURLConnection)
              URI.create("http://127.0.0.1:" + port + path).toURL().openConnection();
      call.setRequestMethod(method);
      call.setReadTimeout(10_000);
      return call.getResponseCode();
    } catch (IOException notYet) {
      return 0;
    }
  }

  public int port() {
    return port;
  }

  public URI endpoint() {
    return URI.create("http://127.0.0.1:" + port);
  }

  /** An archive's URL. */
  public String url(String prefix) {
    return "s3://" + BUCKET + "/" + prefix;
  }

  /** All that a process needs to use this server, so that its SDK asks no other host. */
  public Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL", endpoint().toString(),
        "AWS_ACCESS_KEY_ID", ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY", SECRET_KEY,
        "AWS_REGION", REGION,
        "AWS_EC2_METADATA_DISABLED", "true");
  }

  /** The same as a JVM's options, which the SDK prefers to its environment. */
  public List<String> jvmOptions() {
    return List.of(
        "-Daws.endpointUrl=" + endpoint(),
        "-Daws.accessKeyId=" + ACCESS_KEY,
        "-Daws.secretAccessKey=" + SECRET_KEY,
        "-Daws.region=" + REGION,
        "-Daws.disableEc2Metadata=true");
  }

  /** From now on it takes connections and answers nothing. */
  public void pause() {
    signal("STOP");
  }

  public void resume() {
    signal("CONT");
  }

  private void signal(String name) {
    try {
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
