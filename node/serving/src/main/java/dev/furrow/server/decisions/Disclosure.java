package dev.furrow.server.decisions;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Micros;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.http.Disclosures;
import dev.furrow.store.RowVersion;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * That a token was given one entity's values from restricted sources or views.
 *
 * @param time when it was given them
 * @param asOf their acceptance time
 * @param keyType as in a {@link Disclosures.Grant}; null before level 5
 */
public record Disclosure(
    DecisionId id,
    EntityKey entity,
    @Micros long time,
    String caller,
    String team,
    Disclosures.Way way,
    List<String> targets,
    @Micros long asOf,
    @JsonIgnore @Nullable String keyType)
    implements Logged {

  /** Fields are stored by position, so new ones go last. */
  public static final TableSchema TABLE =
      TableSchema.source(
          TableSchema.DISCLOSURES_ID,
          "(disclosures)",
          "entity",
          List.of(
              new Field("caller", FieldType.STRING),
              new Field("team", FieldType.STRING),
              new Field("way", FieldType.STRING),
              new Field("targets", FieldType.STRING),
              new Field("as_of", FieldType.LONG),
              new Field("key_type", FieldType.STRING)));

  @Override
  public long weight() {
    return 256L + targets.stream().mapToInt(String::length).sum();
  }

  @Override
  public Row writeTo(Row row) {
    row.clear().entity(entity).time(time).id(id.serial());
    row.setString(0, caller).setString(1, team).setString(2, way.name());
    return row.setString(3, String.join(" ", targets)).set(4, asOf).setString(5, keyType);
  }

  public static Disclosure of(RowVersion row) {
    return new Disclosure(
        DecisionId.of(row),
        row.entity(),
        row.eventTime(),
        Decision.text(row, 0),
        Decision.text(row, 1),
        Disclosures.Way.valueOf(Decision.text(row, 2)),
        List.of(Decision.text(row, 3).split(" ", -1)),
        (Long) Objects.requireNonNull(row.value(4)),
        (String) row.value(5));
  }
}
