package dev.furrow.catalog.tables;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Micros;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.TableSchema;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A source, or one version of a stored view. Furrow's own tables are not in the catalog.
 *
 * @param fieldsAddedAt for each field, the event time from which the stream has it; {@link
 *     Times#BEGINNING} for those that the table was created with
 * @param origin no event is older than this; {@link Times#BEGINNING} if undeclared
 * @param stream absent if only loads feed the table
 * @param maxLag for such a table, how old the end of its newest load may be
 * @param formerRules what earlier settings made of its lag, oldest first
 * @param httpBesideKafka whether it has a topic, and has been sent rows over HTTP too
 * @param formerMaxFuture the greatest that {@code max_future} has been, if it was ever lowered
 * @param unposted for a source without a topic, the acceptance times at which it is known never to
 *     have been posted a row. Absent for one of an earlier release, until its shards are asked.
 * @param formerStream what fed a source before it was declared a batch source
 * @param loadSchedule that of a batch source, if it declares one
 */
public record Table(
    TableSchema schema,
    Kind kind,
    String team,
    @Micros long createdAt,
    List<Long> fieldsAddedAt,
    @Micros long origin,
    @Nullable StreamSettings stream,
    @Nullable Duration maxLag,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<LagRules> formerRules,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean httpBesideKafka,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration formerMaxFuture,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TimeRange unposted,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FormerStream formerStream,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LoadSchedule loadSchedule) {

  /** A stream that answers for the acceptance times before {@code until}. */
  public record FormerStream(@Micros long until, StreamSettings settings) {}

  /** What a row is. */
  public enum Kind {
    SOURCE,
    STORED_VIEW
  }

  public Table {
    fieldsAddedAt = List.copyOf(fieldsAddedAt);
    formerRules = formerRules == null ? List.of() : List.copyOf(formerRules);
  }

  public Table(
      TableSchema schema,
      Kind kind,
      String team,
      long createdAt,
      List<Long> fieldsAddedAt,
      long origin,
      @Nullable StreamSettings stream,
      @Nullable Duration maxLag) {
    this(
        schema,
        kind,
        team,
        createdAt,
        fieldsAddedAt,
        origin,
        stream,
        maxLag,
        List.of(),
        false,
        null,
        null,
        null,
        null);
  }

  public int id() {
    return schema.id();
  }

  /** A source's name, or {@code view@vN}. */
  public String name() {
    return schema.name();
  }

  public @Nullable KafkaSettings kafka() {
    return stream == null ? null : stream.kafka();
  }

  /** Whether it is declared a change feed, whose updates don't name a row's former entity. */
  public boolean hasFixedEntity() {
    return stream != null && Boolean.TRUE.equals(stream.fixedEntity());
  }

  /** Present for a mirror: a table that follows its database through {@code format: debezium}. */
  public @Nullable Connector connector() {
    return kafka() instanceof KafkaSettings kafka ? kafka.connector() : null;
  }

  @JsonIgnore
  public boolean isMirror() {
    return connector() != null;
  }

  public boolean isMirrorAt(long asOf) {
    return connector() instanceof Connector connector && connector.since() <= asOf;
  }

  /** Throws for a mirror, where such rows would have no place in the database's order. */
  public void requireTakesCorrections() {
    if (isMirror()) {
      throw FurrowException.refused(
          name()
              + " follows its database, so it takes no posted rows or patches; change the rows there");
    }
  }

  /** See {@link StreamSettings#plain}. */
  public boolean isPlainAt(long asOf) {
    StreamSettings last = formerStream == null ? stream : formerStream.settings();
    return last != null && last.isPlainAt(asOf);
  }

  /** The fields that its definition calls optional, in the table's order. */
  public List<String> optionalFields() {
    Set<String> listed = new HashSet<>(Objects.requireNonNullElse(schema.optional(), List.of()));
    Set<String> required = new HashSet<>();
    if (kafka() instanceof KafkaSettings kafka) {
      listed.addAll(kafka.optional());
      required.addAll(kafka.required());
    }
    return schema.fields().stream()
        .map(Field::name)
        .filter(name -> listed.contains(name) || listed.contains(TableSchema.EVERY_FIELD))
        .filter(name -> !required.contains(name))
        .toList();
  }

  public Omissible omissible(UnnamedFields unnamed, Level level) {
    Set<String> required =
        Set.copyOf(kafka() instanceof KafkaSettings kafka ? kafka.required() : List.of());
    return new Omissible(
        optionalFields(),
        unnamed.fields().stream()
            .filter(field -> stream != null && field < fieldsAddedAt.size())
            .filter(field -> fieldsAddedAt.get(field) != Times.BEGINNING)
            .map(field -> schema.fields().get(field).name())
            .filter(name -> !required.contains(name))
            .toList(),
        presumedOptional().stream()
            .filter(
                name ->
                    !(kafka() instanceof KafkaSettings topic && topic.optional().contains(name)))
            .toList(),
        level.isAtLeast(Level.V0_6));
  }

  /**
   * The fields whose value is in doubt once a record has left them out. A topic's own {@code
   * optional} is the word that its producers leave out only nulls.
   */
  public List<String> doubtedIfLeftOut(Level level) {
    List<String> vouchedFor = kafka() instanceof KafkaSettings topic ? topic.optional() : List.of();
    return !level.isAtLeast(Level.V0_7)
            || isMirror()
            || vouchedFor.contains(TableSchema.EVERY_FIELD)
        ? omissible(UnnamedFields.none(id()), level).presumed()
        : optionalFields().stream().filter(name -> !vouchedFor.contains(name)).toList();
  }

  /** The optional fields that no definition has called so. */
  public List<String> presumedOptional() {
    return stream == null ? List.of() : stream.sparse();
  }

  /** How far ahead of its acceptance a streamed row may be dated. */
  public Duration greatestMaxFuture() {
    Duration present = schema.maxFuture();
    return formerMaxFuture != null && formerMaxFuture.compareTo(present) > 0
        ? formerMaxFuture
        : present;
  }

  /**
   * No row that was streamed without the field is dated this late. One is accepted only before the
   * field's time in {@link #fieldsAddedAt}, but may be dated ahead.
   */
  public long streamedWithoutUntil(int field) {
    long addedAt = fieldsAddedAt.get(field);
    return stream == null || addedAt == Times.BEGINNING
        ? addedAt
        : addedAt + Times.of(greatestMaxFuture());
  }

  /** Whether its stream has rows that no topic could give again. */
  public boolean takesHttpRows() {
    return stream != null && (stream.kafka() == null || httpBesideKafka);
  }

  /** Whether it is a source that only loads feed, whose windows end where they do. */
  @JsonIgnore
  public boolean isBatchSource() {
    return kind == Kind.SOURCE && stream == null;
  }

  /** Whether the registry must hear of a post before its rows are stored. */
  public boolean awaitsFirstPost() {
    return hasUnknownPosts() || (unposted != null && unposted.to() == Times.NEVER);
  }

  /** A source that is found never to have been posted a row had none before then either. */
  boolean isKnownUnposted(long asOf, long knownAt) {
    return unposted != null
        && unposted.contains(Math.max(asOf, unposted.from()))
        && unposted.from() <= knownAt;
  }

  /** Whether it needs {@link #unposted}, and has none yet. */
  public boolean hasUnknownPosts() {
    return kind == Kind.SOURCE && stream != null && stream.kafka() == null && unposted == null;
  }

  public Table withUnposted(TimeRange times) {
    return fedBy(stream, times, formerStream);
  }

  /** This source, whose stream ends at an acceptance time. */
  public Table asBatchSource(long since) {
    return fedBy(null, unposted, new FormerStream(since, Objects.requireNonNull(stream)));
  }

  /** With the stream that it had at an acceptance time. */
  Table asFedAt(long asOf) {
    return formerStream != null && asOf < formerStream.until()
        ? fedBy(formerStream.settings(), unposted, null)
        : this;
  }

  private Table fedBy(
      @Nullable StreamSettings next, @Nullable TimeRange times, @Nullable FormerStream former) {
    return new Table(
        schema,
        kind,
        team,
        createdAt,
        fieldsAddedAt,
        origin,
        next,
        maxLag,
        formerRules,
        httpBesideKafka,
        formerMaxFuture,
        times,
        former,
        loadSchedule);
  }

  /** The acceptance times at which its feed, or what is known of it, changed. */
  LongStream feedChanges() {
    return Stream.of(
            formerRules.stream().map(LagRules::until),
            Stream.ofNullable(connector()).map(Connector::since),
            Stream.ofNullable(unposted).flatMap(times -> Stream.of(times.from(), times.to())),
            Stream.ofNullable(formerStream).map(FormerStream::until))
        .flatMapToLong(times -> times.mapToLong(Long::longValue));
  }

  public Table withHttpBesideKafka() {
    return new Table(
        schema,
        kind,
        team,
        createdAt,
        fieldsAddedAt,
        origin,
        stream,
        maxLag,
        formerRules,
        true,
        formerMaxFuture,
        unposted,
        formerStream,
        loadSchedule);
  }

  public Table withLoadSchedule(@Nullable LoadSchedule schedule) {
    return new Table(
        schema,
        kind,
        team,
        createdAt,
        fieldsAddedAt,
        origin,
        stream,
        maxLag,
        formerRules,
        httpBesideKafka,
        formerMaxFuture,
        unposted,
        formerStream,
        schedule);
  }

  /** Those of its {@code time_zone}. */
  public @Nullable LocalDays days() {
    return schema.timeRules().zone() instanceof String zone ? LocalDays.of(zone) : null;
  }

  public Table withStream(StreamSettings next) {
    return with(schema, next);
  }

  public Table with(TableSchema columns, @Nullable StreamSettings next) {
    return new Table(
        columns,
        kind,
        team,
        createdAt,
        fieldsAddedAt,
        origin,
        next,
        maxLag,
        formerRules,
        httpBesideKafka,
        formerMaxFuture,
        unposted,
        formerStream,
        loadSchedule);
  }

  /** See {@link StreamSettings#alwaysCurrent}. */
  public boolean alwaysCurrentAt(long asOf) {
    LagRules former = formerRulesAt(asOf);
    return former != null ? former.alwaysCurrent() : stream != null && stream.alwaysCurrent();
  }

  /** Whether it had a topic at any time up to {@code asOf}. */
  public boolean hadTopicBy(long asOf) {
    LagRules former = formerRulesAt(asOf);
    return (former != null ? former.partitions() > 0 : kafka() != null)
        || formerRules.stream().anyMatch(old -> old.until() <= asOf && old.partitions() > 0);
  }

  public @Nullable Duration maxLagAt(long asOf) {
    LagRules former = formerRulesAt(asOf);
    return former != null ? former.maxLag() : maxLag;
  }

  /**
   * Among how many partitions an entity's records were trusted to be in its own at {@code asOf}, or
   * 0 if they might be in any.
   */
  public int keyedPartitionsAt(@Nullable Partitions topic, long asOf) {
    LagRules former = formerRulesAt(asOf);
    if (former != null) {
      return asOf < former.keyedUntil() ? former.partitions() : 0;
    }
    return topic != null && asOf < keyedUntil(topic) ? topic.count() : 0;
  }

  /** See {@link KafkaSettings#hasRanges}. */
  public boolean hasRanges() {
    return kafka() instanceof KafkaSettings kafka && kafka.hasRanges();
  }

  /** Whether a change may set a row's entity to null, and not be rejected. */
  public boolean mayUnlinkRows() {
    return hasFixedEntity() && kafka() instanceof KafkaSettings kafka && kafka.skipWithoutKey();
  }

  public boolean hadRangesAt(long asOf) {
    return formerRulesAt(asOf) instanceof LagRules former ? former.ranged() : hasRanges();
  }

  /**
   * When the keying of {@code asOf} was declared, if earlier records may be in any partition, or
   * else {@link Times#BEGINNING}.
   */
  public long keyedSince(long asOf) {
    for (int i = formerRules.size() - 1; i >= 0; i--) {
      LagRules former = formerRules.get(i);
      if (former.rekeyed() && former.until() <= asOf) {
        return former.until();
      }
    }
    return Times.BEGINNING;
  }

  public boolean everHadRanges() {
    return hasRanges() || formerRules.stream().anyMatch(LagRules::ranged);
  }

  /** The rules that are in force, as they would be kept if they ended at {@code until}. */
  public LagRules rules(@Nullable Partitions topic, long until) {
    return new LagRules(
        until,
        stream != null && stream.alwaysCurrent(),
        keyedUntil(topic),
        topic == null ? 0 : topic.count(),
        maxLag,
        /* grew= */ false,
        hasRanges(),
        /* rekeyed= */ false);
  }

  public Table withFormer(LagRules ended) {
    List<LagRules> all = Stream.concat(formerRules.stream(), Stream.of(ended)).toList();
    return new Table(
        schema,
        kind,
        team,
        createdAt,
        fieldsAddedAt,
        origin,
        stream,
        maxLag,
        all,
        httpBesideKafka,
        formerMaxFuture,
        unposted,
        formerStream,
        loadSchedule);
  }

  private long keyedUntil(@Nullable Partitions topic) {
    KafkaSettings kafka = kafka();
    return kafka != null && kafka.keyedByEntity() && topic != null
        ? topic.misKeyedAt()
        : Times.BEGINNING;
  }

  private @Nullable LagRules formerRulesAt(long asOf) {
    LagRules found = null;
    for (int i = formerRules.size() - 1; i >= 0 && asOf < formerRules.get(i).until(); i--) {
      found = formerRules.get(i);
    }
    return found;
  }
}
