package dev.furrow.scorers.onnx;

import ai.onnxruntime.OrtEnvironment;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A child process that holds one model, with limits on its memory and time. Whatever the model
 * does, it ends only that process. One thread at a time may use it.
 */
final class ModelProcess implements AutoCloseable {
  /**
   * What a model cost when it was loaded and run on a row of zeros.
   *
   * @param failure empty if it scored that row
   */
  record Cost(long nanosPerRow, long bytes, String failure) {}

  /** The JVM and the runtime, with room for a small model. */
  private static final long BASE_BYTES = 192 << 20;

  /** A forest takes up to about 15 times its file while it loads. */
  private static final long MEMORY_PER_FILE_BYTE = 24;

  /** For a process that hangs without using the processor, which its own limits would not end. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration LOAD_PATIENCE = Duration.ofMinutes(2);

  /** The exit statuses after SIGHUP, SIGINT, SIGKILL and SIGTERM, which come from outside. */
  private static final List<Integer> STOPPED = List.of(129, 130, 137, 143);

  private static final String LIMITED = "ulimit -c 0; ulimit -d \"$0\"; exec \"$@\"";

  @FunctionalInterface
  private interface Exchange<T> {
    T run() throws IOException;
  }

  private final Process process;
  private final DataOutputStream out;
  private final DataInputStream in;

  private ModelProcess(Process process) {
    this.process = process;
    out = new DataOutputStream(process.getOutputStream());
    in = new DataInputStream(process.getInputStream());
  }

  static long memoryLimit(int fileBytes) {
    return BASE_BYTES + MEMORY_PER_FILE_BYTE * fileBytes;
  }

  /** Returns once the process is ready for a file of this size. */
  static ModelProcess start(int fileBytes) {
    try {
      // The runtime unpacks its library here, and a process that crashes would leave it behind.
      Path scratch = Files.createTempDirectory("furrow-model");
      try {
        return startIn(scratch, fileBytes);
      } finally {
        delete(scratch);
      }
    } catch (IOException | FurrowException e) {
      throw FurrowException.unavailable(
          "this node could not start a process for the model; see its log: " + e.getMessage());
    }
  }

  /** Throws BAD_INPUT if the model can't be loaded and run within the limits. */
  Cost load(OnnxSession.Signature signature, InputStream graph, int length) {
    return exchange(
        ErrorCode.BAD_INPUT,
        LOAD_PATIENCE,
        () -> {
          signature.write(out);
          out.writeInt(length);
          graph.transferTo(out);
          awaitAnswer(ErrorCode.BAD_INPUT);
          return new Cost(in.readLong(), in.readLong(), in.readUTF());
        });
  }

  /** Throws REFUSED if the model fails on this row, so that no other node is asked. */
  double score(double[] row) {
    return exchange(
        ErrorCode.REFUSED,
        PATIENCE,
        () -> {
          for (double value : row) {
            out.writeDouble(value);
          }
          awaitAnswer(ErrorCode.REFUSED);
          return in.readDouble();
        });
  }

  long id() {
    return process.pid();
  }

  /** 0 once it has ended. */
  long cpuNanos() {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private static ModelProcess startIn(Path scratch, int fileBytes) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command(scratch, fileBytes))
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().keySet().retainAll(List.of("LD_LIBRARY_PATH", "LANG", "LC_ALL"));
    ModelProcess child = new ModelProcess(builder.start());
    return child.exchange(
        ErrorCode.UNAVAILABLE,
        LOAD_PATIENCE,
        () -> {
          child.awaitAnswer(ErrorCode.UNAVAILABLE);
          return child;
        });
  }

  private static List<String> command(Path scratch, int fileBytes) {
    int heapMib = 24 + (fileBytes >> 20);
    return List.of(
        "/bin/sh",
        "-c",
        LIMITED,
        Long.toString(memoryLimit(fileBytes) >> 10),
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "-Xms" + heapMib + "m",
        "-Xmx" + heapMib + "m",
        "-Xmn8m",
        // Half of a node's, so that a load that recurses deeply fails here first.
        "-Xss512k",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-XX:-UsePerfData",
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:+SuppressFatalErrorMessage",
        "-XX:-CreateCoredumpOnCrash",
        "-XX:+DisplayVMOutputToStderr",
        "-Xlog:disable",
        "-Djava.io.tmpdir=" + scratch,
        "-cp",
        classPathOf(ModelProcessMain.class, FurrowException.class, OrtEnvironment.class),
        ModelProcessMain.class.getName());
  }

  private static String classPathOf(Class<?>... classes) {
    return Stream.of(classes)
        .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
        .map(url -> Path.of(URI.create(url.toString())).toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private void awaitAnswer(ErrorCode ifRefused) throws IOException {
    out.flush();
    if (in.readByte() != ModelProcessMain.DONE) {
      throw new FurrowException(ifRefused, in.readUTF());
    }
  }

  private <T> T exchange(ErrorCode ifItEnds, Duration patience, Exchange<T> exchange) {
    Future<?> timer =
        ForkJoinPool.commonPool().schedule(this::close, patience.toNanos(), TimeUnit.NANOSECONDS);
    try {
      return exchange.run();
    } catch (IOException _) {
      throw whyItEnded(ifItEnds);
    } finally {
      timer.cancel(false);
    }
  }

  private FurrowException whyItEnded(ErrorCode code) {
    int status = process.onExit().join().exitValue();
    if (STOPPED.contains(status)) {
      return FurrowException.unavailable("the model's process was stopped; try again");
    }
    return new FurrowException(
        code,
        status == ModelProcessMain.TOO_SLOW
            ? "the model ran for too long: it may take %d s to load and %d s for a row"
                .formatted(
                    ModelProcessMain.LOAD_LIMIT.toSeconds(), ModelProcessMain.RUN_LIMIT.toSeconds())
            : "the model crashed ONNX Runtime, or ran it out of memory");
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(file);
      }
    }
  }
}
