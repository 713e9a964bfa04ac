package dev.furrow.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The classes and method profiles that {@code deploy/make-start-cache} records for the JVM's
 * ahead-of-time cache. The JVM does without one that fails its checksum or suits other options.
 *
 * <p>A release has none, since one serves only the JDK build that made it. It saves a starting node
 * about a fifth of its CPU, so make one wherever restarts matter. See journal/restart.md.
 */
final class StartCache {
  private static final String FOLDER = "start-cache";
  private static final String RECORD = "-XX:AOTMode=record";
  private static final String CREATE = "-XX:AOTMode=create";
  private static final Pattern RIVAL_OPTION =
      Pattern.compile("^-X(share|X:(AOT(Mode|Cache)|Shared|ArchiveClasses|DumpLoadedClass))");

  /**
   * The export is for loading the vector module late, and must be the same in all three phases. The
   * cache holds no machine code, so that it can be made on another kind of processor.
   */
  private static final List<String> IN_EVERY_PHASE =
      List.of(
          "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-AOTAdapterCaching");

  private StartCache() {}

  /** Changes a node's options so that it records, creates or uses the cache, if it should. */
  static List<String> applyTo(List<String> options) {
    Path lib = Program.libOf(options);
    if (options.contains(RECORD)) {
      return adapt(options, false);
    }
    if (options.contains(CREATE)) {
      return adapt(options, false, "-XX:AOTCache=" + fileIn(lib));
    }
    if (!Files.isDirectory(lib.resolve(FOLDER))
        || options.stream().anyMatch(RIVAL_OPTION.asPredicate())) {
      return options;
    }
    Path file = fileIn(lib);
    return Files.isReadable(file)
        ? adapt(options, true, "-XX:AOTCache=" + file, "-XX:+VerifySharedSpaces")
        : options;
  }

  /** A cache can hold no class of an incubating module, nor serve a JVM that starts with one. */
  private static List<String> adapt(List<String> options, boolean vectors, String... first) {
    String late = "-Dfurrow.loadVectors=" + vectors;
    return Stream.of(IN_EVERY_PHASE, List.of(first), options)
        .flatMap(List::stream)
        .map(option -> option.equals(NodeJvm.VECTOR_MODULE) ? late : option)
        .toList();
  }

  /**
   * Named for the JDK and the jars. Before 25.0.4 the JVM does not notice that a jar has changed,
   * and would run the old code. Other people's jars have versions in their names.
   */
  private static Path fileIn(Path lib) {
    CRC32C code = new CRC32C();
    try {
      for (String jar : Files.readString(lib.resolve("node.classpath")).strip().split(":", -1)) {
        code.update(jar.getBytes(UTF_8));
        if (jar.startsWith("furrow-")) {
          code.update(Files.readAllBytes(lib.resolve(jar)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lib.resolve(FOLDER).resolve("%s-%08x.aot".formatted(Runtime.version(), code.getValue()));
  }
}
