package dev.furrow.catalog.parse;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.MappingStartEvent;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/**
 * Turns a file into {@link Element}s. It works from the parser's events so that values stay as they
 * were written, and so that nesting and aliases are bounded before they cost anything.
 */
final class ElementReader {
  static final int MAX_CHARACTERS = 8 << 20;
  private static final int MAX_DEPTH = 16;
  private static final int MAX_VALUES = 500_000;
  private static final int MAX_FILE_NAME = 1_000;

  /** So many characters cost as much as a value, with the copies that are made of them. */
  private static final int CHARACTERS_PER_VALUE = 32;

  private static final Set<String> NULLS = Set.of("", "~", "null");
  private static final Set<String> EXPRESSIONS = Set.of("where", "expr", "of");
  private static final String QUOTE_IT =
      "put the whole value in quotes, as in `where: \"!refunded\"`";
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  private static final Pattern TEXT_OR_COMMENT =
      Pattern.compile("'(?:\\\\.|[^'\\\\])*+'|\"(?:\\\\.|[^\"\\\\])*+\"|//");

  /** What may follow a backslash in YAML's double quotes, but not in an expression's text. */
  private static final String ONLY_YAMLS_ESCAPES = "0eNLP_";

  private static final LoadSettings SETTINGS =
      LoadSettings.builder().setCodePointLimit(MAX_CHARACTERS).setBufferSize(1 << 16).build();

  private final String file;
  private final String written;
  private final boolean tabsAreSpaces;
  private final Iterator<Event> events;
  private final Map<String, Anchored> anchors = new HashMap<>();
  private final IntConsumer onValues;
  private int values;
  private long characters;

  /** The parser counts code points. This is how far they have been turned into offsets. */
  private int codePoints;

  private int offset;

  private record Anchored(Element element, int values, long characters) {}

  private ElementReader(SourceFile source, IntConsumer onValues) {
    this.onValues = onValues;
    file = source.name();
    String text = source.text().startsWith("\uFEFF") ? source.text().substring(1) : source.text();
    // JSON is YAML, but for its tabs, which it allows only as white space.
    tabsAreSpaces = text.stripLeading().startsWith("{");
    written = text;
    events =
        new Parse(SETTINGS).parseString(tabsAreSpaces ? text.replace('\t', ' ') : text).iterator();
  }

  /**
   * The file's documents, but for empty ones.
   *
   * @param onValues is told of values as they are read, with aliases expanded and long texts
   *     counted as several, and may throw
   */
  static List<Element> read(SourceFile source, IntConsumer onValues) {
    if (source.name().length() > MAX_FILE_NAME) {
      throw FurrowException.badInput(
          "a file's name takes at most " + MAX_FILE_NAME + " characters");
    }
    if (source.text().length() > MAX_CHARACTERS) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE,
          "%s is over the limit of %d characters".formatted(source.name(), MAX_CHARACTERS));
    }
    try {
      return new ElementReader(source, onValues).documents();
    } catch (MarkedYamlEngineException e) {
      throw FurrowException.badInput(
          "%s:%d: not valid YAML or JSON: %s; if that is in an expression, %s"
              .formatted(source.name(), lineOf(e.getProblemMark()), e.getProblem(), QUOTE_IT));
    } catch (YamlEngineException e) {
      throw FurrowException.badInput(
          "%s: not valid YAML or JSON: %s".formatted(source.name(), e.getMessage()));
    }
  }

  private List<Element> documents() {
    List<Element> documents = new ArrayList<>();
    while (events.hasNext()) {
      if (events.next() instanceof NodeEvent start) {
        documents.add(element(start, start, "", 0));
      }
    }
    documents.removeIf(Element::isNull);
    return documents;
  }

  /** A string field stores the number 7995.0 as 7995, and only quotes show that text is meant. */
  private static void requireNoPointZero(ScalarEvent category, Element here) {
    if (category.isPlain()
        && category.getValue().matches("-?\\d{1,30}\\.0{1,9}|\\d(\\.\\d{1,20})?[eE]\\+\\d\\d")) {
      throw here.error(
          "write %s for that number, or \"%s\" in quotes for that text"
              .formatted(
                  new BigDecimal(category.getValue()).stripTrailingZeros().toPlainString(),
                  category.getValue()));
    }
  }

  /** Reads the value that begins with {@code start}, placing it at its key if it has one. */
  private Element element(NodeEvent start, Event place, String label, int depth) {
    String text =
        start instanceof ScalarEvent scalar
                && !(scalar.isPlain() && NULLS.contains(scalar.getValue()))
            ? scalar.getValue()
            : null;
    Element here = Element.ofText(file, lineOf(place.getStartMark()), label, text);
    if (depth > MAX_DEPTH) {
      throw here.error("nested more than " + MAX_DEPTH + " deep");
    }
    refuseTag(start);
    if (start instanceof ScalarEvent scalar && EXPRESSIONS.contains(label)) {
      requireUnchanged(scalar, here);
    }
    if (label.equals("categories") && start.equals(place) && start instanceof ScalarEvent item) {
      requireNoPointZero(item, here);
    }
    int valuesBefore = values;
    long charactersBefore = characters;
    charge(here, 1, text == null ? 0 : text.length());
    Element element =
        switch (start) {
          case AliasEvent alias -> resolve(here, alias.getAlias().getValue());
          case ScalarEvent _ -> here;
          case MappingStartEvent _ -> here.withEntries(entries(here, depth + 1));
          default -> here.withItems(items(label, depth + 1));
        };

    if (!(start instanceof AliasEvent)) {
      start
          .getAnchor()
          .ifPresent(
              anchor ->
                  anchors.put(
                      anchor.getValue(),
                      new Anchored(element, values - valuesBefore, characters - charactersBefore)));
    }
    return element;
  }

  /** The tag is not shown, since it may be a password. */
  private void refuseTag(NodeEvent node) {
    if ((node instanceof ScalarEvent scalar && scalar.getTag().isPresent())
        || (node instanceof CollectionStartEvent start && start.getTag().isPresent())) {
      throw FurrowException.badInput(
          "%s:%d: YAML takes a leading ! for a tag, and drops it; %s"
              .formatted(file, lineOf(node.getStartMark()), QUOTE_IT));
    }
  }

  private void requireUnchanged(ScalarEvent expression, Element here) {
    if (expression.isPlain() && expression.getValue().isEmpty()) {
      throw here.error("is empty, as after a leading # or &; remove the key, or " + QUOTE_IT);
    }
    if (expression.getValue().isEmpty()) {
      return;
    }
    String source =
        written.substring(offsetOf(expression.getStartMark()), offsetOf(expression.getEndMark()));
    if (!expression.isLiteral() && hasCommentAboveItsLastLine(source, expression.getValue())) {
      throw here.error(
          "YAML joins these lines, so the // comment would hide the rest; begin the value with `|`");
    }
    if (tabsAreSpaces && !expression.isPlain() && source.contains("\t")) {
      throw here.error("write a tab as \\t");
    }
    if (expression.isDQuoted()
        && ESCAPE
            .matcher(source)
            .results()
            .anyMatch(e -> ONLY_YAMLS_ESCAPES.contains(e.group(1)))) {
      throw here.error(
          "in double quotes, YAML turns \\N, \\_ and the like into invisible characters; for a backslash in a text, write four");
    }
  }

  /**
   * Quotes are sure only in the value, and lines only in the source. Both have the same slashes.
   */
  private static boolean hasCommentAboveItsLastLine(String source, String value) {
    String lines = source.strip();
    long slashesAbove = slashesIn(lines.substring(0, lines.lastIndexOf('\n') + 1));
    return slashesAbove > 0
        && TEXT_OR_COMMENT
            .matcher(value)
            .results()
            .filter(found -> found.group().equals("//"))
            .findFirst()
            .filter(comment -> slashesIn(value.substring(0, comment.start())) < slashesAbove)
            .isPresent();
  }

  private static long slashesIn(String text) {
    return text.chars().filter(c -> c == '/').count();
  }

  private int offsetOf(Optional<Mark> mark) {
    int index = mark.orElseThrow().getIndex();
    offset = written.offsetByCodePoints(offset, index - codePoints);
    codePoints = index;
    return offset;
  }

  private Element resolve(Element here, String anchor) {
    Anchored anchored = anchors.get(anchor);
    if (anchored == null) {
      throw here.error("no anchor &" + anchor + " ends before this line");
    }
    charge(here, anchored.values(), anchored.characters());
    return here.withContentOf(anchored.element());
  }

  private void charge(Element here, int moreValues, long moreCharacters) {
    values += moreValues;
    characters += moreCharacters;
    if (values > MAX_VALUES) {
      throw here.error("a file holds at most " + MAX_VALUES + " values, counting those of aliases");
    }
    if (characters > MAX_CHARACTERS) {
      throw here.error(
          "a file holds at most " + MAX_CHARACTERS + " characters, counting those of aliases");
    }
    // The place of each value has the file's name in it.
    long copied = moreCharacters + (long) moreValues * file.length();
    onValues.accept(moreValues + (int) (copied / CHARACTERS_PER_VALUE));
  }

  private List<Element> items(String label, int depth) {
    List<Element> items = new ArrayList<>();
    while (events.next() instanceof NodeEvent item) {
      items.add(element(item, item, label, depth));
    }
    return items;
  }

  private Map<String, Element> entries(Element map, int depth) {
    Map<String, Element> entries = new LinkedHashMap<>();
    for (Event event = events.next();
        !(event instanceof CollectionEndEvent);
        event = events.next()) {
      if (!(event instanceof ScalarEvent key)) {
        throw map.error("a key must be a single value");
      }
      refuseTag(key);
      charge(map, 0, key.getValue().length());
      String label = "%.140s".formatted(key.getValue());
      Element value = element((NodeEvent) events.next(), key, label, depth);
      if (entries.put(key.getValue(), value) != null) {
        throw value.error("this key appears twice");
      }
    }
    return entries;
  }

  private static int lineOf(Optional<Mark> mark) {
    return mark.map(Mark::getLine).orElse(0) + 1;
  }
}
