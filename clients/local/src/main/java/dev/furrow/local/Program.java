package dev.furrow.local;

import dev.furrow.core.FurrowException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The programs of an installation. Each has its own class path, so a node carries neither the Kafka
 * broker nor the file readers.
 *
 * <p>The folder named by the {@code furrow.lib} property holds one {@code NAME.classpath} file per
 * program. Relative entries lie in that folder.
 */
public enum Program {
  NODE,
  BROKER,
  CLI;

  /** The options that only the simulation's jar acts on. */
  private static final Pattern SIMULATES =
      Pattern.compile(
          "-Dfurrow\\.(simulateFrom|clockSkewSeconds|miniature|fasterRounds|foundingLevel|gentleStart)=.*");

  private static final String LIB_PROPERTY = "furrow.lib";
  private static final String LIB_OPTION = "-D" + LIB_PROPERTY + "=";

  /** The option that makes {@link #command} run another build, from its folder. */
  static String fromBuild(Path lib) {
    return LIB_OPTION + lib.toAbsolutePath();
  }

  /** The command line that runs a class of this program on the JDK that is running now. */
  public List<String> command(List<String> jvmOptions, String mainClass, List<String> arguments) {
    Path lib = libOf(jvmOptions);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("--add-opens=java.base/java.nio=ALL-UNNAMED"); // Arrow needs it.
    if (Runtime.version().feature() >= 26) {
      // A node bounds what Kafka's client allocates by setting its final fields (JEP 500).
      command.add("--enable-final-field-mutation=ALL-UNNAMED");
    }
    command.add(fromBuild(lib));
    command.addAll(jvmOptions);
    String classPath = classPath(lib.resolve(name().toLowerCase(Locale.ROOT) + ".classpath"));
    Path simulation = lib.resolve("simulation.classpath");
    // The node of a release before 0.6.0 has the simulation built in.
    if (jvmOptions.stream().anyMatch(SIMULATES.asMatchPredicate()) && Files.exists(simulation)) {
      classPath += File.pathSeparator + classPath(simulation);
    }
    command.addAll(List.of("-cp", classPath, mainClass));
    command.addAll(arguments);
    return command;
  }

  /** The build that a command with these options runs. */
  static Path libOf(List<String> jvmOptions) {
    return jvmOptions.stream()
        .filter(option -> option.startsWith(LIB_OPTION))
        .map(option -> Path.of(option.substring(LIB_OPTION.length())))
        .findAny()
        .orElseGet(Program::lib);
  }

  private static String classPath(Path file) {
    try {
      return Files.readString(file)
          .strip()
          .replace(File.pathSeparator, "\n")
          .lines()
          .map(entry -> file.resolveSibling(entry).toString())
          .collect(Collectors.joining(File.pathSeparator));
    } catch (IOException e) {
      throw FurrowException.unavailable(
          "cannot read " + file + "; run ./furrow to build it, or unpack the release again");
    }
  }

  private static Path lib() {
    return Path.of(System.getProperty(LIB_PROPERTY, "target/lib")).toAbsolutePath().normalize();
  }
}
