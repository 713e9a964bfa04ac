package dev.furrow.core.rows;

import dev.furrow.core.FurrowException;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a row whose meaning may lie in a name that its table does not declare. No input tells a
 * deletion from a debit, or a renamed field from a null beside a new column, so the table's {@code
 * ignore} has to say. Not thread-safe.
 */
public final class UndeclaredNames {
  /** How many names a definition may list. A reader reports more than this of one row. */
  public static final int MOST_IGNORED = 900;

  /**
   * What change feeds call a row's operation or deletion, also inside an object that is not read.
   */
  public static final List<String> OPERATIONS =
      List.of(
          "op",
          "__op",
          "Op",
          "OP",
          "operation",
          "operationType",
          "deleted",
          "is_deleted",
          "isDeleted");

  /** Those in any flattening, their like in other tools, and the flags of soft deletions. */
  private static final Pattern SIGN_OF_DELETION =
      Pattern.compile(
          "(?i)(?:^|[^a-z0-9])(?:op|operation|dml)(?:_?type|_?code)?$|change_?type$|_change_oper$|^cdc_?(?:op|operation|action)$|^tombstone$|^is_?delete$|\\$(?:operation|action)$|deleted");

  /**
   * What tools send as a row's operation, under a name such as `type`, `action` or `eventName`: a
   * word, which may be padded, or a printed object that has one. DuckDB reads this pattern too, and
   * Python's `_signs.py` has a copy.
   */
  public static final String TEXT_OF_DELETION =
      "(?is)^[\\x00- ]*(?:(?:delete|remove)d?[\\x00- ]*$"
          + "|\\{.*(?::\\s*[\"'](?:delete|remove)d?\\s*[\"']|[\"']_*op[\"']\\s*:\\s*[\"']d[\"']|deleted[\"']\\s*:\\s*[\"']?true))";

  private static final Pattern DELETING_TEXT = Pattern.compile(TEXT_OF_DELETION);

  /** A text without any of these is spared the pattern, which is slow on a long one. */
  private static final List<String> STEMS = List.of("delete", "remove", "\"d\"", "'d'");

  private static final int SHORTEST_WORD = 6;

  private static final String SAYS_DELETE = " (with a value such as delete)";

  /** The two columns that an export with versions adds. */
  private static final Pattern VERSIONS_START = Pattern.compile("_*accepted_at");

  private static final Pattern VERSIONS_END = Pattern.compile("_*replaced_at");

  private static final int MOST_REMEMBERED = 4_096;
  private static final int MOST_REMEMBERED_CHARS = 1 << 20;
  private static final int LONGEST_COMPARED = 256;
  private static final BitSet NONE = new BitSet();

  /**
   * @param rivals the fields whose value the name may hold, if a row leaves them out
   */
  private record Doubt(boolean mayDelete, boolean mayEndVersion, BitSet rivals) {}

  private final TableSchema schema;
  private final boolean areChecked;
  private final Function<List<String>, String> advice;
  private final Set<String> ignored;
  private final BitSet everyField = new BitSet();
  private final Map<String, Doubt> doubts = new HashMap<>();
  private int rememberedChars;

  /**
   * @param advice ends a refusal, given the field that is left out
   */
  public UndeclaredNames(
      TableSchema schema, Omissible omissible, Function<List<String>, String> advice) {
    this.schema = schema;
    this.advice = advice;
    areChecked = omissible.checksNames();
    ignored = schema.ignoredNames();
    everyField.set(0, schema.fields().size());
  }

  public static boolean mayMarkDeletion(String name) {
    return name.endsWith(SAYS_DELETE) || SIGN_OF_DELETION.matcher(name).find();
  }

  /** False for nearly every text, and spares a reader its decoding. */
  public static boolean maySayDelete(int length, int first) {
    return length >= SHORTEST_WORD
        && ((first | 0x20) == 'd' || (first | 0x20) == 'r' || first == '{' || (char) first <= ' ');
  }

  public static boolean saysDelete(String text) {
    if (text.isEmpty() || !maySayDelete(text.length(), text.charAt(0))) {
      return false;
    }
    String lower = text.toLowerCase(Locale.ROOT);
    for (String stem : STEMS) {
      if (lower.contains(stem)) {
        return DELETING_TEXT.matcher(text).lookingAt();
      }
    }
    return false;
  }

  /**
   * What a reader reports besides the name, if its text may say that the row is deleted. For a text
   * inside an undeclared object, the name is that object's.
   */
  public static @Nullable String sayingDelete(String name, String text) {
    return saysDelete(text) ? withWordOfDeletion(name) : null;
  }

  public static String withWordOfDeletion(String name) {
    return name + SAYS_DELETE;
  }

  private static String bare(String name) {
    return name.endsWith(SAYS_DELETE)
        ? name.substring(0, name.length() - SAYS_DELETE.length())
        : name;
  }

  /**
   * Throws BAD_INPUT for a row that is no deletion.
   *
   * @param names its undeclared ones, each with the path to it
   * @param leftOut the fields that it does not name
   */
  public void check(Collection<String> names, BitSet leftOut) {
    for (String name : names) {
      Doubt doubt = doubtAbout(name);
      if (doubt.mayDelete()) {
        throw FurrowException.badInput(
            "'%.200s'%s may say that a row is deleted, and %s does not read it. Mark deletions with `_deleted: true`, or read a change feed with `format: debezium`. If it deletes nothing, %s"
                .formatted(
                    bare(name),
                    name.substring(bare(name).length()),
                    schema.name(),
                    ignoring(List.of(bare(name)))));
      }
      if (doubt.mayEndVersion() && names.stream().anyMatch(VERSIONS_START.asMatchPredicate())) {
        throw FurrowException.badInput(
            "'%.200s' shows that these rows were exported with their versions, so replaced and retracted ones would come back. Export without versions. If they are no such export, %s"
                .formatted(name, ignoring(List.of(name))));
      }
      if (doubt.rivals().intersects(leftOut)) {
        throw mayBeRenamed(name, names, leftOut);
      }
    }
  }

  private FurrowException mayBeRenamed(String name, Collection<String> all, BitSet leftOut) {
    int position = doubtAbout(name).rivals().stream().filter(leftOut::get).min().orElseThrow();
    String field = schema.fields().get(position).name();
    List<String> alike =
        all.stream().filter(one -> doubtAbout(one).rivals().get(position)).limit(20).toList();
    return FurrowException.badInput(
        "the row names '%.200s' and not '%s'. If these are two fields, %s. Otherwise mend the name%s"
            .formatted(name, pathTo(position), ignoring(alike), advice.apply(List.of(field))));
  }

  private String ignoring(List<String> names) {
    return areChecked
        ? "add `ignore: [%s%.2000s]` to the definition of %s"
            .formatted(ignored.isEmpty() ? "" : "..., ", String.join(", ", names), schema.name())
        : "declare both";
  }

  private Doubt doubtAbout(String name) {
    Doubt doubt = doubts.get(name);
    if (doubt == null) {
      doubt = judge(name);
      if (doubts.size() >= MOST_REMEMBERED || rememberedChars >= MOST_REMEMBERED_CHARS) {
        doubts.clear();
        rememberedChars = 0;
      }
      doubts.put(name, doubt);
      rememberedChars += name.length();
    }
    return doubt;
  }

  private Doubt judge(String name) {
    if (ignored.contains(bare(name))) {
      return new Doubt(false, false, NONE);
    }
    if (name.endsWith(SAYS_DELETE)) {
      return new Doubt(areChecked, false, NONE);
    }
    boolean isVouchedFor = !areChecked || ignored.contains(TableSchema.EVERY_FIELD);
    return new Doubt(
        areChecked && mayMarkDeletion(name),
        areChecked && VERSIONS_END.matcher(name).matches(),
        isVouchedFor ? fieldsSpeltLike(name) : everyField);
  }

  private BitSet fieldsSpeltLike(String name) {
    BitSet fields = new BitSet();
    if (name.length() <= LONGEST_COMPARED) {
      everyField.stream()
          .filter(field -> Misspellings.areAlike(name, pathTo(field)))
          .forEach(fields::set);
    }
    return fields;
  }

  private String pathTo(int field) {
    return String.join(".", schema.stepsTo(schema.fields().get(field).name()));
  }
}
