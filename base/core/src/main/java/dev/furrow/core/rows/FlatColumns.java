package dev.furrow.core.rows;

import dev.furrow.core.FurrowException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where input without nesting has the columns that have a path: under the whole path, as flattened
 * records do, or else under their names.
 */
public final class FlatColumns {
  private static final List<String> OTHER_SEPARATORS = List.of("_", "__", "/");

  private final Map<String, String> paths;
  private final Set<String> declared;
  private final Predicate<String> isGiven;
  private final Map<String, String> atPaths = new HashMap<>();
  private final Map<String, String> flags = new HashMap<>();
  private final List<String> objects = new ArrayList<>();
  private final List<String> unreadFlags = new ArrayList<>();

  public FlatColumns(TableSchema table, Predicate<String> isGiven) {
    this.isGiven = isGiven;
    paths = Objects.requireNonNullElse(table.paths(), Map.of());
    declared = paths.isEmpty() ? Set.of() : table.columns().collect(Collectors.toSet());
    // A path may also be another column's name. That has the first claim, until it is found
    // elsewhere.
    for (int found = -1; found < atPaths.size(); ) {
      found = atPaths.size();
      paths.forEach(
          (column, path) -> {
            if (isGiven.test(path) && (!declared.contains(path) || atPaths.containsKey(path))) {
              atPaths.put(column, path);
            }
          });
    }
    int rowDepth = table.stepsToRow().size();
    paths.values().stream()
        .map(TableSchema::stepsOf)
        .flatMap(steps -> IntStream.range(1, steps.size()).mapToObj(end -> steps.subList(0, end)))
        .distinct()
        .forEach(object -> findFlags(object, object.size() <= rowDepth));
  }

  /** Looks wherever a record may have a sign of a deletion. */
  private void findFlags(List<String> object, boolean holdsRow) {
    objects.add(String.join(".", object));
    String inside = String.join(".", object) + ".";
    for (String flag : List.of(RowReader.DELETED, RowReader.DELETED_UPSTREAM)) {
      if (isGivenUndeclared(inside + flag)) {
        boolean isRead = holdsRow && !declared.contains(flag) && !isGiven.test(nameOf(flag));
        if (isRead) {
          flags.put(flag, inside + flag);
        } else {
          unreadFlags.add(inside + flag);
        }
      }
      OTHER_SEPARATORS.stream()
          .map(separator -> String.join(separator, object) + separator + flag)
          .filter(this::isGivenUndeclared)
          .forEach(unreadFlags::add);
    }
    String operation = inside.replaceFirst("after\\.$", "op");
    if (object.get(object.size() - 1).equals("after")
        && isGivenUndeclared(operation)
        && atPaths.values().stream().anyMatch(path -> path.startsWith(inside))) {
      unreadFlags.add(operation);
    }
  }

  private boolean isGivenUndeclared(String name) {
    return isGiven.test(name) && !declared.contains(name) && !paths.containsValue(name);
  }

  /** The name to look for. */
  public String nameOf(String column) {
    return atPaths.getOrDefault(column, flags.getOrDefault(column, column));
  }

  /** The columns and the flags of deletions that the input has under other names. */
  public List<String> moved() {
    return Stream.concat(atPaths.keySet().stream(), flags.keySet().stream()).toList();
  }

  /**
   * Refuses input that has a column only under its name, and yet has the records' own shape, in
   * which that name may mean anything. Also refuses a sign of deletions that may not be the row's
   * own.
   *
   * @param names all of the input's columns
   * @param isNested whether the input has a column of that name that may hold objects
   */
  public FlatColumns requireNoNamesake(Collection<String> names, Predicate<String> isNested) {
    if (!unreadFlags.isEmpty()) {
      throw unreadFlag(unreadFlags.get(0));
    }
    List<String> flattened =
        atPaths.keySet().stream().filter(isGiven.negate()).map(this::nameOf).sorted().toList();
    paths.forEach(
        (column, path) -> {
          if (!atPaths.containsKey(column) && !column.equals(path)) {
            List<String> steps = TableSchema.stepsOf(path);
            requireFlat(column, steps, isNested);
            if (isGiven.test(column)) {
              requireNoRival(column, steps, flattened, names);
            }
          }
        });
    return this;
  }

  /** Refuses an object that was left whole beside the flattened columns, if it has a flag. */
  public void requireNoFlagInside(Predicate<String> holdsFlag) {
    for (String object : objects) {
      if (isGivenUndeclared(object) && holdsFlag.test(object)) {
        throw unreadFlag(object);
      }
    }
  }

  private static FurrowException unreadFlag(String column) {
    return FurrowException.badInput(
        "the column %s may mark deletions, and is not read; drop it, and mark them in a column _deleted"
            .formatted(column));
  }

  private void requireFlat(String column, List<String> steps, Predicate<String> isNested) {
    IntStream.range(1, steps.size())
        .mapToObj(length -> String.join(".", steps.subList(0, length)))
        .filter(way -> !declared.contains(way) && isNested.test(way))
        // Flattening leaves such a column beside its members, for the rows in which it is null.
        .filter(
            way ->
                isGiven.test(column)
                    || atPaths.values().stream().noneMatch(path -> path.startsWith(way + ".")))
        .findFirst()
        .ifPresent(
            way -> {
              throw RowChecks.inField(
                  column,
                  "a path is followed only in JSON, Avro and Protobuf; select %s as %s, and drop %s"
                      .formatted(String.join(".", steps), column, way));
            });
  }

  private void requireNoRival(
      String column, List<String> steps, List<String> flattened, Collection<String> names) {
    // Flattening makes no column for a member that no record has.
    String object = steps.get(0) + ".";
    Stream<String> siblings =
        names.stream()
            .filter(
                name ->
                    steps.size() > 1
                        && name.regionMatches(true, 0, object, 0, object.length())
                        && !declared.contains(name));
    Stream<String> joined =
        OTHER_SEPARATORS.stream()
            .map(separator -> String.join(separator, steps))
            .filter(name -> !declared.contains(name) && isGiven.test(name));
    Stream.concat(Stream.concat(joined, flattened.stream()), siblings)
        .findFirst()
        .ifPresent(
            sign -> {
              throw RowChecks.inField(
                  column,
                  "beside %s, the column %s may not be the one at its path; rename the right one to %s"
                      .formatted(sign, column, String.join(".", steps)));
            });
  }
}
