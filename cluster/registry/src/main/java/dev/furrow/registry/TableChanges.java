package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.definitions.SourceDefinition;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.catalog.tables.LagRules;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TimeRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and edits the tables of one apply. What a file leaves out stays as it is. */
final class TableChanges {
  /** For this long a node that lags may still read rows by the old definition. */
  private static final long OLD_DEFINITION_LASTS = Times.SECOND;

  private final ApplyPlan plan;
  private final Deliberation deliberation;
  private final Map<String, Table> changed = new HashMap<>();
  private final Map<Integer, Long> newestEvents;
  private int nextId;

  TableChanges(ApplyPlan plan, Map<Integer, Long> newestEvents) {
    this.newestEvents = newestEvents;
    this.plan = plan;
    this.deliberation = plan.deliberation;
    this.nextId = deliberation.catalog.nextTableId();
  }

  /** The table as this apply leaves it. */
  @Nullable Table find(String name) {
    return changed.getOrDefault(name, deliberation.catalog.findTable(name));
  }

  void define(SourceDefinition source) {
    Table before = find(source.name());
    List<String> edits = new ArrayList<>();
    Table table =
        define(
            new Table(
                    source.schema(),
                    Table.Kind.SOURCE,
                    source.team(),
                    deliberation.time,
                    List.of(),
                    source.origin(),
                    source.stream(),
                    source.maxLag())
                .withLoadSchedule(source.loadSchedule()),
            edits);
    if (source.loadSchedule() != null && !deliberation.since(Level.V0_5)) {
      plan.conflicts(
          source.name(),
          "`load_every` can't be given during an upgrade; run `furrow upgrade finish` first");
    }
    if (before == null && source.name().equals("decisions") && deliberation.since(Level.V0_7)) {
      plan.conflicts(
          source.name(), "an export knows the decision log by that name; choose another");
    }
    if (before == null) {
      edits.add("created as a source of " + table.schema().entityColumn());
    } else if (!before.team().equals(table.team())) {
      edits.add("team changed to " + table.team());
    }
    List<String> fields = table.schema().fields().stream().map(Field::name).toList();
    if (before != null && fields.size() > before.schema().fields().size()) {
      edits.add(
          "gains "
              + ApplyPlan.list(
                  "field", fields.subList(before.schema().fields().size(), fields.size())));
    }
    if (!edits.isEmpty()) {
      deliberation.actor.require(
          Role.WRITER, before == null ? source.team() : before.team(), source.name());
    }
    plan.record(source.name(), edits);
  }

  /** Adds the changes of settings, in words, to {@code edits}. */
  Table define(StoredView view, List<String> edits) {
    return define(
        new Table(
            view.schema(),
            Table.Kind.STORED_VIEW,
            view.team(),
            deliberation.time,
            List.of(),
            Times.BEGINNING,
            view.stream(),
            view.maxLag()),
        edits);
  }

  private Table define(Table declared, List<String> edits) {
    Table before = find(declared.name());
    Table table = before == null ? create(declared) : edit(before, declared, edits);
    table = CalendarRules.withKeptRules(deliberation, table);
    if (before == null && table.hasUnknownPosts() && deliberation.since(Level.V0_4)) {
      table = table.withUnposted(new TimeRange(deliberation.time, Times.NEVER));
    } else if (before != null && declared.isBatchSource() && !table.isBatchSource()) {
      table = endStream(table, edits);
    }
    if (!table.equals(before)) {
      requireOwnSecrets(table);
      requireNamedFields(table);
      requireFitKeying(table);
      FlattenedRules.refuseNew(plan, before, table);
      requireLevelOfIgnore(table);
      requireClearTimes(before, table);
      if (deliberation.since(Level.V0_4)) {
        requireZoneOfFormat(before, table);
        requireOwnPlaces(table.schema());
        requireHistoryAtHand(before, table);
        FieldRules.noteNewFields(deliberation, before, table);
      }
      if (before != null) {
        table = retireRules(before, table);
        if (table.isMirror() && !before.isMirror()) {
          table = MirrorRules.begin(deliberation, table);
        }
        FeedBreaks.judgeEdit(plan, before, table);
        GapRules.closeForOptionalFields(deliberation, table);
        if (table.hasFixedEntity() && !before.hasFixedEntity() && deliberation.since(Level.V0_4)) {
          GapRules.openForOldMoves(deliberation, before, table);
        }
      }
      changed.put(table.name(), table);
      deliberation.change(new Change.PutTable(table));
    }
    return table;
  }

  /**
   * Applying a change reads all of its entity's events. From level 5 on, nodes fetch them first.
   */
  private void requireHistoryAtHand(@Nullable Table before, Table table) {
    if (deliberation.catalog.archive() != null
        && !deliberation.since(Level.V0_5)
        && table.kind() == Table.Kind.SOURCE
        && before != null
        && !before.hasFixedEntity()
        && table.hasFixedEntity()
        && before.createdAt() < deliberation.time - 2 * Times.DAY) {
      plan.conflicts(
          table.name(),
          "it can't gain fixed_entity, because a change feed needs all events on the nodes, and its old ones may be in the archive (run `furrow upgrade finish` first)");
    }
  }

  /** A format that was applied without a zone goes on meaning UTC. */
  private void requireZoneOfFormat(@Nullable Table before, Table table) {
    TimeRules rules = table.schema().timeRules();
    if (rules.lacksZone()
        && (before == null
            || !Objects.equals(rules.format(), before.schema().timeRules().format()))) {
      plan.invalid(
          table.name(),
          "time_format needs the zone that such times are in; add `time_zone: UTC`, or one such as Europe/Prague");
    }
  }

  /** A unit that was applied beside a zone, with no word on it, goes on counting in UTC. */
  private void requireClearTimes(@Nullable Table before, Table table) {
    TimeRules rules = table.schema().timeRules();
    if (!deliberation.since(rules.firstLevel())) {
      plan.conflicts(
          table.name(),
          "its times can't be read so during an upgrade; run `furrow upgrade finish` first");
    } else if (deliberation.since(Level.V0_5)
        && doubtAboutCounts(table) instanceof String doubt
        && (before == null || !doubt.equals(doubtAboutCounts(before)))) {
      plan.invalid(table.name(), doubt);
    }
  }

  /** An Avro schema says itself which counts are of local time. */
  private static @Nullable String doubtAboutCounts(Table table) {
    TimeRules rules = table.schema().timeRules();
    boolean isAvro =
        table.stream() != null
            && table.stream().kafka() != null
            && table.stream().kafka().format() == KafkaSettings.Format.AVRO;
    return isAvro && !rules.countsLocally() ? null : rules.doubtAboutCounts();
  }

  private void requireOwnPlaces(TableSchema schema) {
    if (schema.paths() == null) {
      return;
    }
    Map<List<String>, List<String>> byPlace =
        schema.columns().collect(Collectors.groupingBy(schema::stepsTo));
    for (String column : schema.columns().toList()) {
      List<String> steps = schema.stepsTo(column);
      IntStream.rangeClosed(1, steps.size())
          .mapToObj(length -> byPlace.getOrDefault(steps.subList(0, length), List.of()))
          .flatMap(List::stream)
          .filter(other -> !other.equals(column))
          .findFirst()
          .ifPresent(
              other ->
                  plan.invalid(
                      schema.name(),
                      "%s is read from the place of %s; give each a `path` of its own"
                          .formatted(column, other)));
    }
  }

  private void requireNamedFields(Table table) {
    List<String> names =
        new ArrayList<>(Objects.requireNonNullElse(table.schema().optional(), List.of()));
    if (table.stream() instanceof StreamSettings stream && stream.optional() != null) {
      names.addAll(stream.optional());
    }
    if (table.kafka() instanceof KafkaSettings kafka) {
      Stream.of(kafka.renamed().values(), kafka.optional(), kafka.required())
          .forEach(names::addAll);
    }
    NameIndex fields = NameIndex.ofFields(table.schema());
    for (String name : names) {
      boolean isAll = name.equals(TableSchema.EVERY_FIELD) && deliberation.since(Level.V0_4);
      if (fields.of(name) < 0 && !isAll && !isKeyThatMayVary(table, name)) {
        throw FurrowException.badInput(
            "%s has no field '%s'; write `renamed: {NEW_NAME: FIELD}`, `optional: [FIELD]` or `required: [FIELD]`"
                .formatted(table.name(), name));
      }
    }
  }

  private void requireLevelOfIgnore(Table table) {
    if (table.schema().ignore() != null && !deliberation.since(Level.V0_6)) {
      plan.conflicts(
          table.name(),
          "`ignore` can't be set during an upgrade; run `furrow upgrade finish` first");
    }
  }

  private static boolean isKeyThatMayVary(Table table, String name) {
    return table.schema().keyColumns().contains(name)
        && table.kafka() instanceof KafkaSettings kafka
        && (kafka.skipWithoutKey() || kafka.renamed().containsValue(name));
  }

  private void requireFitKeying(Table table) {
    boolean saysKeys = table.kafka() instanceof KafkaSettings kafka && kafka.keyedByRow() != null;
    if ((saysKeys || table.schema().wholeDeletions() != null) && !deliberation.since(Level.V0_5)) {
      plan.conflicts(
          table.name(),
          "`keyed_by_row` and `whole_deletions` can't be set during an upgrade; run `furrow upgrade finish` first");
    }
    if (saysKeys && table.kind() == Table.Kind.SOURCE) {
      plan.invalid(
          table.name(), "a source's rows are told apart by their ids; remove `keyed_by_row`");
    }
  }

  /** Earlier instants keep the stream. From now on, only what loads own is covered. */
  private Table endStream(Table source, List<String> edits) {
    if (source.kafka() != null) {
      plan.conflicts(
          source.name(), "its feed can't change, since it has a topic (declare a new source)");
    } else if (deliberation.catalog.history(source.id()).loadedThrough(deliberation.time)
            == Times.BEGINNING
        && !source.awaitsFirstPost()) {
      plan.conflicts(
          source.name(),
          "with `feed: batch` none of its posted rows would count (load its history first)");
    }
    edits.add("feed changed to batch");
    GapRules.openWhereStreamEnds(deliberation, source);
    return source.asBatchSource(deliberation.time);
  }

  /** Earlier instants go on being judged by the settings that they had. */
  private Table retireRules(Table before, Table table) {
    Partitions topic = deliberation.catalog.findPartitions(table.id());
    LagRules ended = before.rules(topic, deliberation.time);
    boolean isDeclaredAnew =
        deliberation.since(Level.V0_4)
            ? declaresKeying(before.kafka(), table.kafka())
            : !Objects.equals(before.kafka(), table.kafka());
    if (topic != null && isDeclaredAnew) {
      topic = topic.withMisKeyedAt(Times.NEVER);
      deliberation.change(new Change.PutPartitions(topic));
    }
    boolean mayHoldStrays =
        topic != null && (isDeclaredAnew || keysOtherRecords(before.kafka(), table.kafka()));
    if (mayHoldStrays && deliberation.since(Level.V0_4)) {
      return table.withFormer(ended.endedByRekeying());
    }
    // Its partitions are not known yet, so the rules alone would not show when a topic came.
    boolean gainsTopic =
        before.kafka() == null && table.kafka() != null && deliberation.since(Level.V0_3);
    boolean same = !gainsTopic && ended.equals(table.rules(topic, deliberation.time));
    return same || !deliberation.since(Level.V0_2_LATE) ? table : table.withFormer(ended);
  }

  private static boolean declaresKeying(@Nullable KafkaSettings old, @Nullable KafkaSettings next) {
    return next != null
        && next.keyedByEntity()
        && (old == null || !old.keyedByEntity() || old.hasRanges() != next.hasRanges());
  }

  private static boolean keysOtherRecords(
      @Nullable KafkaSettings old, @Nullable KafkaSettings next) {
    return old != null
        && next != null
        && next.keyedByEntity()
        && !(old.topic().equals(next.topic()) && Objects.equals(old.startFrom(), next.startFrom()));
  }

  /**
   * Secrets are looked up under the table's team, and sent to the brokers that its author names.
   */
  private void requireOwnSecrets(Table table) {
    KafkaSettings kafka = table.kafka();
    Actor actor = deliberation.actor;
    if (kafka != null
        && kafka.namesSecrets()
        && !actor.administrator()
        && !actor.team().equals(table.team())) {
      throw actor.forbidden(
          "is of team %s, and %s would use the secrets of team %s; ask an administrator to hand it over"
              .formatted(actor.team(), table.name(), table.team()));
    }
  }

  /**
   * In a Feast push a bare name is the source, or else version 1 of the stored view. A new table
   * may neither take over the pushes of one that exists, nor leave its own to another team's.
   */
  private void requireUnambiguousName(Table table) {
    boolean isSource = table.kind() == Table.Kind.SOURCE;
    Table namesake = find(isSource ? table.name() + "@v1" : table.name().replaceFirst("@v1$", ""));
    if (namesake != null
        && (!namesake.team().equals(table.team())
            || (isSource && deliberation.catalog.findTable(namesake.name()) != null))) {
      plan.conflicts(
          table.name(),
          "Feast's pushes could not tell it from %s of team %s (choose another name)"
              .formatted(namesake.name(), namesake.team()));
    }
  }

  private Table create(Table declared) {
    if (deliberation.since(Level.V0_3)) {
      requireUnambiguousName(declared);
    }
    TableSchema schema = declared.schema();
    StreamSettings stream =
        declared.stream() instanceof StreamSettings given
            ? MirrorRules.completed(plan, declared, null, given)
            : null;
    if (stream != null && stream.completeFrom() == Times.NEVER) {
      // A mirror's snapshot has its rows of all times.
      stream =
          stream.withCompleteFrom(declared.isMirror() ? LostTimes.YEAR_ONE : deliberation.time);
    }
    return new Table(
            revise(schema, nextId++, schema.fields(), schema.timeRules(), schema.maxFuture()),
            declared.kind(),
            declared.team(),
            deliberation.time,
            Collections.nCopies(schema.fields().size(), Times.BEGINNING),
            declared.origin(),
            stream,
            declared.maxLag())
        .withLoadSchedule(declared.loadSchedule());
  }

  private Table edit(Table before, Table declared, List<String> edits) {
    if (declared.origin() != Times.BEGINNING) {
      plan.requireSame(before.name(), "origin", before.origin(), declared.origin());
    }
    boolean keepsOptional =
        !deliberation.since(Level.V0_4)
            || FieldRules.keepsOptional(before, declared.schema().optional());
    TableSchema schema =
        editSchema(
            before.schema(),
            keepsOptional ? declared.schema().withOptional(null) : declared.schema(),
            edits);
    StreamSettings stream =
        editStream(
            before,
            declared.stream() instanceof StreamSettings given
                ? MirrorRules.completed(plan, declared, before, given)
                : null,
            edits);
    if (!keepsOptional && stream != null && !before.presumedOptional().isEmpty()) {
      stream = stream.presuming(List.of());
      edits.add("optional replaces the upgrade's list");
    }
    List<Long> addedAt = new ArrayList<>(before.fieldsAddedAt());
    // An event that is dated ahead was stored without the new fields, so they are whole only after
    // it.
    boolean mayLag = before.stream() != null && deliberation.since(Level.V0_2_LATE);
    long wholeFrom =
        Math.max(
            deliberation.time + (mayLag ? OLD_DEFINITION_LASTS : 0),
            newestEvents.getOrDefault(before.id(), 0L) + 1);
    // Fields with one time are taken to have been added together.
    long apart = deliberation.since(Level.V0_3) ? 1 : 0;
    wholeFrom = addedAt.stream().map(added -> added + apart).reduce(wholeFrom, Math::max);
    addedAt.addAll(Collections.nCopies(schema.fields().size() - addedAt.size(), wholeFrom));
    Duration maxLag = setting("max_lag", before.maxLag(), declared.maxLag(), edits);
    boolean lowersMaxFuture =
        deliberation.since(Level.V0_3)
            && schema.maxFuture().compareTo(before.greatestMaxFuture()) < 0;
    return new Table(
        schema,
        before.kind(),
        declared.team(),
        before.createdAt(),
        addedAt,
        before.origin(),
        stream,
        maxLag,
        before.formerRules(),
        before.httpBesideKafka(),
        lowersMaxFuture ? before.greatestMaxFuture() : null,
        before.unposted(),
        before.formerStream(),
        setting("the schedule of loads", before.loadSchedule(), declared.loadSchedule(), edits));
  }

  private TableSchema editSchema(TableSchema before, TableSchema declared, List<String> edits) {
    String name = before.name();
    plan.requireSame(name, "entity", keyOf(before), keyOf(declared));
    plan.requireSame(name, "id", before.idColumn(), declared.idColumn());
    plan.requireSame(name, "time", before.timeColumn(), declared.timeColumn());
    List<Field> fields = new ArrayList<>(before.fields());
    NameIndex known = NameIndex.ofFields(before);
    for (Field field : declared.fields()) {
      int index = known.of(field.name());
      if (index < 0) {
        fields.add(field);
      } else {
        plan.requireSame(
            name + (before.hasIds() ? "." : ":") + field.name(),
            "its type",
            fields.get(index).type(),
            field.type());
        String keyOf =
            setting("key_of of " + field.name(), fields.get(index).keyOf(), field.keyOf(), edits);
        fields.set(index, new Field(field.name(), fields.get(index).type(), keyOf));
      }
    }
    TimeRules old = before.timeRules();
    TimeRules given = declared.timeRules();
    TimeRules rules =
        new TimeRules(
            setting("time_zone", old.zone(), given.zone(), edits),
            setting("time_unit", old.unit(), given.unit(), edits),
            setting("time_format", old.format(), given.format(), edits));
    Duration maxFuture =
        plan.definitions.declares(name, "max_future") ? declared.maxFuture() : before.maxFuture();
    return revise(
            before,
            before.id(),
            fields,
            rules,
            Objects.requireNonNull(setting("max_future", before.maxFuture(), maxFuture, edits)))
        .withOptional(setting("optional", before.optional(), declared.optional(), edits))
        .withIgnore(setting("ignore", before.ignore(), declared.ignore(), edits))
        .withWholeDeletions(
            setting("whole_deletions", before.wholeDeletions(), declared.wholeDeletions(), edits))
        .withPaths(editPaths(before, declared, edits));
  }

  private static Map<String, String> editPaths(
      TableSchema before, TableSchema declared, List<String> edits) {
    Map<String, String> paths = new HashMap<>(Objects.requireNonNullElse(before.paths(), Map.of()));
    Objects.requireNonNullElse(declared.paths(), Map.<String, String>of())
        .forEach(
            (column, path) ->
                setting("the path of " + column, paths.put(column, path), path, edits));
    return paths;
  }

  private @Nullable StreamSettings editStream(
      Table before, @Nullable StreamSettings declared, List<String> edits) {
    StreamSettings old = before.stream();
    if (old == null || declared == null) {
      if (old == null || before.kind() != Table.Kind.SOURCE) {
        plan.requireSame(before.name(), "feed", old == null, declared == null);
      }
      return old;
    }
    if (declared.completeFrom() != Times.NEVER) {
      plan.requireSame(before.name(), "complete_from", old.completeFrom(), declared.completeFrom());
    }
    if (old.kafka() != null
        && declared.kafka() != null
        && !old.kafka().topic().equals(declared.kafka().topic())
        && !MirrorRules.becomesMirror(before, declared)) {
      plan.conflicts(
          before.name(),
          "its topic can't change, because the stored offsets belong to %s (declare the new topic under a new name or version)"
              .formatted(old.kafka().topic()));
    }
    KafkaSettings kafka = setting("kafka", old.kafka(), declared.kafka(), edits);
    Watermark rule =
        Objects.requireNonNull(setting("watermark", old.watermark(), declared.watermark(), edits));
    if (!deliberation.since(Level.V0_3)) {
      return new StreamSettings(kafka, old.completeFrom(), rule);
    }
    if (old.kafka() != null
        && kafka != null
        && kafka.connector() == null
        && kafka.startTime(before.createdAt()) < old.kafka().startTime(before.createdAt())) {
      requireNothingSkipped(before);
    }
    boolean isOld =
        deliberation.since(Level.V0_3)
            && !deliberation.catalog.cluster().follows(Level.V0_3, before.createdAt());
    StreamSettings next =
        old.followedBy(kafka, rule, deliberation.time, isOld)
            .withFixedEntity(
                setting("fixed_entity", old.fixedEntity(), declared.fixedEntity(), edits))
            .withOptional(setting("optional", old.optional(), declared.optional(), edits));
    if (deliberation.since(Level.V0_5) && before.kind() == Table.Kind.STORED_VIEW) {
      next = next.keyedAfter(old, deliberation.time);
    }
    if (!deliberation.since(Level.V0_5)
        || deliberation.catalog.upgradeOf(before.id()) == Times.NEVER) {
      return next;
    }
    next = next.vouchedAt(deliberation.time);
    if (old.plain() == null && next.plain() != null) {
      edits.add("an id at two times is no longer marked");
    }
    return next;
  }

  /** Whoever moves {@code start_from} back must not take the skipped records for read. */
  private void requireNothingSkipped(Table table) {
    for (GapStanding gap : deliberation.catalog.history(table.id()).standings(deliberation.time)) {
      if (gap.cause() == Gap.Cause.SKIPPED && !gap.missing().isEmpty()) {
        plan.conflicts(
            table.name(),
            "reading never goes back, so an earlier start_from would not fill gap %d (load its range)"
                .formatted(gap.id()));
      }
    }
  }

  private static <T> @Nullable T setting(
      String key, @Nullable T before, @Nullable T declared, List<String> edits) {
    if (declared == null || declared.equals(before)) {
      return before;
    }
    edits.add(key + " changed to " + Json.MAPPER.writeValueAsString(declared));
    return declared;
  }

  private static Object keyOf(TableSchema schema) {
    return Objects.requireNonNullElse(schema.keyParts(), schema.entityColumn());
  }

  private static TableSchema revise(
      TableSchema schema, int id, List<Field> fields, TimeRules rules, Duration maxFuture) {
    return new TableSchema(
        id,
        schema.name(),
        schema.entityColumn(),
        schema.idColumn(),
        schema.timeColumn(),
        fields,
        rules,
        maxFuture,
        schema.optional(),
        schema.keyParts(),
        schema.paths(),
        schema.wholeDeletions(),
        schema.ignore());
  }
}
