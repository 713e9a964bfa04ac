package dev.furrow.replication.simulation;

import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.definitions.SourceDefinition;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.registry.Command;
import java.util.List;
import java.util.Map;

/** The one table that these tests write to. */
public final class Events {
  public static final TableSchema SCHEMA =
      TableSchema.source(
          TableSchema.FIRST_USER_ID,
          "events",
          "borrower",
          List.of(new Field("amount", FieldType.LONG)));

  private static final SourceDefinition SOURCE =
      new SourceDefinition(
          "platform",
          SCHEMA,
          new StreamSettings(null, Times.NEVER, Watermark.CAUGHT_UP),
          Times.NEVER,
          null,
          null);

  public static final Command DEFINE =
      new Command.Apply(new Definitions(List.of(SOURCE), List.of(), List.of(), Map.of()), null);
  public static final Command BEGIN_PATCH =
      new Command.BeginLoad("events", LoadState.Kind.PATCH, TimeRange.ALL, null, List.of(), null);

  private Events() {}
}
