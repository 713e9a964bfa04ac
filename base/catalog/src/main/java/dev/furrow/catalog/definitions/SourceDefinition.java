package dev.furrow.catalog.definitions;

import dev.furrow.catalog.tables.LoadSchedule;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A table of events.
 *
 * @param schema its name and columns; the id is assigned when the definition is applied
 * @param origin no event is older than this; {@link Times#BEGINNING} if undeclared
 * @param stream absent for a source that only loads feed
 * @param maxLag for such a source, how old the end of its newest load may be
 */
public record SourceDefinition(
    String team,
    TableSchema schema,
    @Nullable StreamSettings stream,
    @Micros long origin,
    @Nullable Duration maxLag,
    @Nullable LoadSchedule loadSchedule) {
  public String name() {
    return schema.name();
  }
}
