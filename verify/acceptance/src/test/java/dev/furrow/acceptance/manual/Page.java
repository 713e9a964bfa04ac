package dev.furrow.acceptance.manual;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A Markdown page. docs/internals/running-tests.md says how a guide writes its example. */
record Page(String text) {
  static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();
  static final Path GUIDES = CHECKOUT.resolve("docs/guides");

  private static final Pattern BLOCK =
      Pattern.compile(
          "(?ms)(?:`(?<file>[\\w-]+\\.\\w+)`:\n\n)?^```(?<kind>\\w*)\n(?<body>.*?)^```$");
  private static final Pattern PROMPT = Pattern.compile("(?m)^\\$ (.*)\n((?:(?!\\$ ).*\n)*)");
  private static final Pattern LINK = Pattern.compile("]\\((?![a-z]+:)([^)\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  sealed interface Step {}

  record SavedFile(String name, String content) implements Step {}

  record Command(String line, String shown) implements Step {
    boolean mayBeRepeated() {
      return line.endsWith("# soon");
    }

    boolean accepts(int exitCode, String output) {
      String pattern =
          Arrays.stream(oneLine(shown).split("\\.\\.\\.", -1))
              .map(Pattern::quote)
              .collect(joining(".*", " ?", " ?"));
      return exitCode == (line.endsWith("# refused") ? 1 : 0)
          && (shown.isBlank() || (" " + oneLine(output) + " ").matches(pattern));
    }

    private static String oneLine(String text) {
      return text.strip().replaceAll("\\s+", " ");
    }
  }

  static Page at(Path file) {
    try {
      return new Page(Files.readString(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Page guide(String name) {
    return at(GUIDES.resolve(name + ".md"));
  }

  List<Step> steps() {
    List<Step> steps = new ArrayList<>();
    for (MatchResult block : BLOCK.matcher(text).results().toList()) {
      if (block.group("kind").equals("console")) {
        PROMPT
            .matcher(block.group("body"))
            .results()
            .forEach(prompt -> steps.add(new Command(prompt.group(1), prompt.group(2))));
      } else if (block.group("file") != null) {
        steps.add(new SavedFile(block.group("file"), block.group("body")));
      }
    }
    return steps;
  }

  List<Command> commands() {
    return steps().stream().filter(Command.class::isInstance).map(Command.class::cast).toList();
  }

  /** The targets of its links into the repository. */
  List<String> links() {
    return LINK.matcher(prose().replaceAll("`[^`\n]*`", ""))
        .results()
        .map(link -> link.group(1))
        .toList();
  }

  /** As GitHub makes them. */
  List<String> anchors() {
    return HEADING
        .matcher(prose())
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("[^\\p{L}\\p{N}_ -]", "").replace(' ', '-'))
        .toList();
  }

  private String prose() {
    return BLOCK.matcher(text).replaceAll("");
  }
}
