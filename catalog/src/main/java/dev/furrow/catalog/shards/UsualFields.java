package dev.furrow.catalog.shards;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a topic's records are known to look like, so that a reader can tell when they change.
 *
 * @param fields the table's fields that nearly every record has named
 * @param strangers the undeclared names and Avro schemas that the first records came with
 * @param otherKeys whether a record's key has been something else than its entity
 */
public record UsualFields(
    Set<String> fields,
    Set<String> strangers,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean otherKeys) {
  public static final UsualFields UNKNOWN = new UsualFields(Set.of(), Set.of(), false);
  public static final UsualFields OTHER_KEYS = new UsualFields(Set.of(), Set.of(), true);

  public UsualFields {
    fields = Collections.unmodifiableSet(new TreeSet<>(fields));
    strangers = Collections.unmodifiableSet(new TreeSet<>(strangers));
  }

  /** Readers learn side by side, and none may undo what another has found. */
  public UsualFields plus(UsualFields later) {
    Set<String> all = new TreeSet<>(fields);
    all.addAll(later.fields);
    return new UsualFields(
        all, fields.isEmpty() ? later.strangers : strangers, otherKeys || later.otherKeys);
  }
}
