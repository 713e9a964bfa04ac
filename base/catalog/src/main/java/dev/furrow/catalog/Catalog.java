package dev.furrow.catalog;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Readers;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.definitions.Annotation;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.gates.Policy;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.monitors.Baseline;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.Splits;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.catalog.tables.Retention;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.tables.UnnamedFields;
import dev.furrow.catalog.views.Counting;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Cutoff;
import dev.furrow.core.ErasedKeys;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Erasure;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.TableSchema;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything the registry knows, but for cuts. Records carry their own times, so the newest catalog
 * answers for any earlier acceptance time. A catalog is immutable, and replaced only when something
 * changes: its identity is a sound cache key, and so is that of any record in it.
 *
 * <p>What no read and no rule needs moves, once it is old, to the <em>annex</em>, a table in the
 * shards: audit entries, and the details of loads and of gate results.
 *
 * <p>A {@code find} method returns null where its namesake throws NOT_FOUND. Look-ups allocate
 * nothing, but for that of an aggregate. Lists are in order of creation.
 */
public final class Catalog {
  /** The catalog before a cluster is created. */
  public static final Catalog EMPTY = new Catalog();

  /** The entity type of features that read only a request's inputs. */
  public static final String UNNAMED_TYPE = "entity";

  /** Nested {@code ago}s multiply, and rules follow them before a plan has refused so many. */
  private static final int MAX_REPEATED_PINS = 100_000;

  final @Nullable ClusterRecord cluster;
  final Index<String, NodeRecord> nodes;
  final Index<Integer, ShardPlacement> placements;
  final Index<Integer, Partitions> partitions;
  final Index<String, TableHistory> tables;
  final Index<Integer, UnnamedFields> unnamed;
  final Index<Integer, Retention> retentions;
  final LoadList loads;
  final Index<Long, Gap> gaps;
  final Index<ViewId, View> views;
  final Index<FeatureRef, Feature> features;
  final Index<String, Model> models;
  final Index<String, Gate> gates;
  final Index<String, Policy> policies;
  final Index<String, Annotation> annotations;
  final Index<String, Monitor> monitors;
  final Index<Map.Entry<String, Integer>, Baseline> baselines;
  final Index<String, Token> tokens;
  final AuditLog audit;
  final ChunkedList<Erasure> erasures;
  private final ErasedKeys erasedKeys;
  private final @Nullable NightlyRun nightlyRun;
  private final Restores restores;
  private final Purges purges;
  final Cutoffs cutoffs;
  private final @Nullable ArchiveSettings archive;
  private final Splits splits;
  private final @Nullable ShardMap shardMap;
  private final Readers readers;
  private final @Nullable SignOn signOn;
  private final CatalogSize size;

  private Catalog() {
    cluster = null;
    nodes = new Index<>();
    placements = new Index<>();
    partitions = new Index<>();
    tables = new Index<>();
    unnamed = new Index<>();
    retentions = new Index<>();
    loads = LoadList.EMPTY;
    gaps = new Index<>();
    views = new Index<>();
    features = new Index<>();
    models = new Index<>();
    gates = new Index<>();
    policies = new Index<>();
    annotations = new Index<>();
    monitors = new Index<>();
    baselines = new Index<>();
    tokens = new Index<>();
    audit = AuditLog.EMPTY;
    erasures = ChunkedList.empty();
    erasedKeys = ErasedKeys.NONE;
    nightlyRun = null;
    restores = Restores.NONE;
    purges = Purges.NONE;
    cutoffs = Cutoffs.NONE;
    archive = null;
    splits = Splits.NONE;
    shardMap = null;
    readers = Readers.NONE;
    signOn = null;
    size = CatalogSize.NONE;
  }

  Catalog(CatalogDraft draft, LoadList loads) {
    cluster = draft.cluster;
    nodes = draft.nodes.finish();
    placements = draft.placements.finish();
    partitions = draft.partitions.finish();
    tables = draft.tables.finish();
    unnamed = draft.unnamed.finish();
    retentions = draft.retentions.finish();
    this.loads = loads;
    gaps = draft.gaps.finish();
    views = draft.views.finish();
    features = draft.features.finish();
    models = draft.models.finish();
    gates = draft.gates.finish();
    policies = draft.policies.finish();
    annotations = draft.annotations.finish();
    monitors = draft.monitors.finish();
    baselines = draft.baselines.finish();
    tokens = draft.tokens.finish();
    audit = draft.audit;
    erasures = draft.erasures;
    erasedKeys = draft.erasedKeys();
    nightlyRun = draft.nightlyRun;
    restores = draft.restores;
    purges = draft.purges;
    cutoffs = draft.cutoffs;
    archive = draft.archive;
    splits = draft.splits;
    shardMap = cluster == null ? null : new ShardMap(cluster.shards(), splits.done());
    readers = draft.readers;
    signOn = draft.signOn;
    size = draft.size.finish();
  }

  /** This very catalog if there are no changes. */
  public Catalog with(List<Change> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    CatalogDraft draft = new CatalogDraft(this);
    for (Change change : changes) {
      if (change instanceof Change.Replace(byte[] image)) {
        draft = new CatalogDraft(decode(image));
      } else {
        draft.apply(change);
      }
    }
    return draft.finish();
  }

  /** The whole image, as the changes that build it from {@link #EMPTY}. */
  public List<Change> asChanges() {
    List<Change> all = new ArrayList<>();
    Stream.ofNullable(cluster).map(Change.PutCluster::new).forEach(all::add);
    nodes().forEach(node -> all.add(new Change.PutNode(node)));
    allPlacements().forEach(placement -> all.add(new Change.PutPlacement(placement)));
    if (!splits.equals(Splits.NONE)) {
      all.add(new Change.PutSplits(splits));
    }
    tables().forEach(table -> all.add(new Change.PutTable(table)));
    partitions().forEach(assigned -> all.add(new Change.PutPartitions(assigned)));
    unnamed.values().forEach(fields -> all.add(new Change.PutUnnamedFields(fields)));
    retentions().forEach(retention -> all.add(new Change.PutRetention(retention)));
    views().forEach(view -> all.add(new Change.PutView(view)));
    loads().forEach(load -> all.add(new Change.PutLoad(load)));
    gaps().forEach(gap -> all.add(new Change.PutGap(gap)));
    gates().forEach(gate -> all.add(new Change.PutGate(gate)));
    policies().forEach(policy -> all.add(new Change.PutPolicy(policy)));
    annotations().forEach(annotation -> all.add(new Change.PutAnnotation(annotation)));
    monitors().forEach(monitor -> all.add(new Change.PutMonitor(monitor)));
    baselines.values().forEach(baseline -> all.add(new Change.PutBaseline(baseline)));
    for (Model model : models()) {
      model.versions().forEach(version -> all.add(new Change.AddModelVersion(version)));
      model.moves().forEach(move -> all.add(new Change.AddAliasMove(move)));
      model.results().forEach(result -> all.add(new Change.AddGateResult(result)));
      model.overrides().forEach(override -> all.add(new Change.AddOverride(override)));
    }
    tokens().forEach(token -> all.add(new Change.PutToken(token)));
    if (!readers.equals(Readers.NONE)) {
      all.add(new Change.PutReaders(readers));
    }
    Stream.ofNullable(signOn).map(Change.PutSignOn::new).forEach(all::add);
    Stream.ofNullable(nightlyRun).map(Change.PutNightlyRun::new).forEach(all::add);
    if (archive != null) {
      all.add(new Change.PutArchive(archive));
    }
    if (!restores.all().isEmpty()) {
      all.add(new Change.PutRestores(restores));
    }
    erasures.forEach(erasure -> all.add(new Change.AddErasure(erasure)));
    if (!purges.equals(Purges.NONE)) {
      all.add(new Change.PutPurges(purges));
    }
    all.addAll(cutoffs.asChanges());
    audit.pages().forEach(page -> all.add(new Change.AnnexAudit(page)));
    audit().forEach(entry -> all.add(new Change.AddAudit(entry)));
    return all;
  }

  public byte[] encode() {
    return Image.encode(asChanges());
  }

  public static Catalog decode(byte[] image) {
    return EMPTY.with(Image.decode(image));
  }

  public CatalogSize size() {
    return size;
  }

  public boolean created() {
    return cluster != null;
  }

  /** Throws UNAVAILABLE until the cluster is created. */
  public ClusterRecord cluster() {
    if (cluster == null) {
      throw FurrowException.unavailable("the cluster is still starting; try again");
    }
    return cluster;
  }

  public List<NodeRecord> nodes() {
    return nodes.values();
  }

  public @Nullable NodeRecord findNode(String name) {
    return nodes.get(name);
  }

  public NodeRecord node(String name) {
    return found(findNode(name), "node", name);
  }

  /** Throws UNAVAILABLE until the cluster is created. */
  public ShardMap shardMap() {
    return shardMap != null ? shardMap : ShardMap.of(cluster().shards());
  }

  public Splits splits() {
    return splits;
  }

  /** Those of the {@link #shardMap}'s shards, in order; empty until the cluster is created. */
  public List<ShardPlacement> placements() {
    List<ShardPlacement> all = allPlacements();
    return all.isEmpty() ? all : all.subList(splits.done(), all.size());
  }

  /** By id, with the shards that have split. */
  public List<ShardPlacement> allPlacements() {
    return placements.values();
  }

  public ShardPlacement placement(int shard) {
    return placements.values().get(shard);
  }

  /** Whether the members with less room than this leave a shard no majority. */
  public boolean lacksRoom(ShardPlacement placement, DiskRoom needed) {
    int lacking = 0;
    for (String member : placement.members()) {
      lacking +=
          findNode(member) instanceof NodeRecord node && !node.disk().isAtLeast(needed) ? 1 : 0;
    }
    return lacking > 0 && placement.members().size() - lacking < placement.majority();
  }

  public List<Partitions> partitions() {
    return partitions.values();
  }

  /** Absent until a node has reported how many partitions the table's topic has. */
  public @Nullable Partitions findPartitions(int tableId) {
    return partitions.get(tableId);
  }

  public UnnamedFields unnamedFields(int tableId) {
    return unnamed.get(tableId) instanceof UnnamedFields known
        ? known
        : UnnamedFields.none(tableId);
  }

  /** What the table's streamed rows may leave out now. */
  public Omissible omissible(Table table) {
    return table.omissible(unnamedFields(table.id()), cluster().level());
  }

  public UsualFields usualFields(int tableId) {
    Partitions topic = findPartitions(tableId);
    if (topic != null) {
      return topic.usual();
    }
    return table(tableId).stream() instanceof StreamSettings stream && stream.usual() != null
        ? stream.usual()
        : UsualFields.UNKNOWN;
  }

  /**
   * Whether, at {@code asOf}, all of an entity's records are trusted to be in its own partition.
   */
  public boolean isKeyedByEntity(Table table, long asOf) {
    return keyedPartitions(table, asOf) > 0;
  }

  /** Whether the partitions of its topic are now trusted to be ranges of hashes. */
  public boolean isRanged(Table table) {
    return table.hasRanges() && isKeyedByEntity(table, Times.NEVER - 1);
  }

  /** See {@link Table#keyedPartitionsAt}. */
  public int keyedPartitions(Table table, long asOf) {
    return table.kafka() == null ? 0 : table.keyedPartitionsAt(findPartitions(table.id()), asOf);
  }

  public List<Table> tables() {
    return tables.values().stream().map(TableHistory::table).toList();
  }

  /** By a source's name or {@code view@vN}. */
  public @Nullable Table findTable(String target) {
    TableHistory history = tables.get(target);
    return history == null ? null : history.table();
  }

  public Table table(String target) {
    return found(findTable(target), "source or stored view", target);
  }

  public @Nullable Table findTable(int id) {
    return id < TableSchema.FIRST_USER_ID || id >= nextTableId() ? null : table(id);
  }

  public Table table(int id) {
    return history(id).table();
  }

  public int nextTableId() {
    return TableSchema.FIRST_USER_ID + tables.values().size();
  }

  /** A table's loads, gaps, coverage and lag. */
  public TableHistory history(int tableId) {
    if (tableId < TableSchema.FIRST_USER_ID || tableId >= nextTableId()) {
      throw FurrowException.notFound("there is no table " + tableId);
    }
    return tables.values().get(tableId - TableSchema.FIRST_USER_ID);
  }

  /** See {@link TableHistory#loadStates}; empty for Furrow's own tables. */
  public List<LoadState> loadStates(int tableId) {
    return tableId < TableSchema.FIRST_USER_ID ? List.of() : history(tableId).loadStates();
  }

  /** Of the tables that have ever had one. */
  public List<Retention> retentions() {
    return retentions.values();
  }

  public @Nullable Retention findRetention(int tableId) {
    return retentions.get(tableId);
  }

  public @Nullable Duration retentionOf(int tableId) {
    return retentions.get(tableId) instanceof Retention kept ? kept.period() : null;
  }

  /** The event time before which a table's rows are gone, or {@link Times#BEGINNING}. */
  public long horizon(int tableId) {
    return !retentions().isEmpty() && retentions.get(tableId) instanceof Retention kept
        ? kept.horizon()
        : Times.BEGINNING;
  }

  /** Throws GONE unless a table still has its rows from an event time on. */
  public void requireRetained(int tableId, long from) {
    if (from < horizon(tableId)) {
      Retention.require(table(tableId), from, horizon(tableId));
    }
  }

  /** When a source with a stream was upgraded to release 0.4.0; never for any other table. */
  public long upgradeOf(int tableId) {
    long upgradedAt = created() ? cluster().levels().beganAt(Level.V0_4) : Times.BEGINNING;
    return upgradedAt != Times.BEGINNING
            && findTable(tableId) instanceof Table table
            && table.kind() == Table.Kind.SOURCE
            && table.createdAt() < upgradedAt
            && (table.stream() != null || table.formerStream() != null)
        ? upgradedAt
        : Times.NEVER;
  }

  public List<Load> loads() {
    return loads.all();
  }

  /** The loads that are neither published nor abandoned. */
  public List<Load> pendingLoads() {
    return loads.pending();
  }

  public @Nullable Load findLoad(long id) {
    return loads.find(id);
  }

  public Load load(long id) {
    Load load = findLoad(id);
    return load != null ? load : found(null, "load", id);
  }

  public List<Gap> gaps() {
    return gaps.values();
  }

  public long lastGapId() {
    return gaps().isEmpty() ? 0 : gaps().getLast().id();
  }

  public Gap gap(long id) {
    return found(gaps.get(id), "gap", id);
  }

  public List<View> views() {
    return views.values();
  }

  public @Nullable View findView(ViewId id) {
    return views.get(id);
  }

  public View view(ViewId id) {
    return found(findView(id), "view", id);
  }

  /** The aggregated views that are not stopped, which are those that keep checkpoints. */
  public List<View> computingAggregatedViews() {
    return views().stream()
        .filter(view -> view.definition() instanceof AggregatedView && view.computing())
        .toList();
  }

  public @Nullable Feature findFeature(FeatureRef ref) {
    return features.get(ref.plain()) instanceof Feature feature
        ? featureAt(feature, Times.NEVER)
        : null;
  }

  /** As it counted time then; see {@link Counting#of}. */
  public Feature featureAt(Feature feature, long asOf) {
    return feature.aggregate() == null && feature.state().days() == null
        ? feature
        : feature.withCounting(
            Counting.of(feature, history(feature.view().tableId()), cluster(), asOf));
  }

  public Feature feature(FeatureRef ref) {
    return found(findFeature(ref), "feature", ref);
  }

  /**
   * The given features, their links and all that they are derived from. Each comes once for every
   * {@link Feature#ago} at which it is read.
   */
  public List<Feature> pinned(List<FeatureRef> refs) {
    Map<FeatureRef, Feature> reached = new LinkedHashMap<>();
    Deque<FeatureRef> waiting = new ArrayDeque<>(refs);
    while (!waiting.isEmpty()) {
      FeatureRef ref = waiting.remove();
      Stream.ofNullable(ref.via()).forEach(waiting::add);
      Feature feature = feature(ref).withAgo(ref.ago());
      if (reached.putIfAbsent(feature.asPinned(), feature) == null) {
        feature.state().uses().forEach(used -> waiting.add(used.within(ref)));
      }
      if (reached.size() > features.values().size() + MAX_REPEATED_PINS) {
        throw FurrowException.badInput("these features are read at too many different times `ago`");
      }
    }
    return List.copyOf(reached.values());
  }

  /** The entity types whose keys it takes to read the features, in the order of their first use. */
  public List<String> keyTypes(List<FeatureRef> refs) {
    Set<String> types = new LinkedHashSet<>();
    Set<FeatureRef> seen = new HashSet<>();
    Deque<FeatureRef> waiting = new ArrayDeque<>(refs);
    while (waiting.poll() instanceof FeatureRef ref) {
      Feature feature = feature(Objects.requireNonNullElse(ref.via(), ref));
      if (feature.view().tableId() != View.NO_TABLE) {
        types.addAll(table(feature.view().tableId()).schema().keyColumns());
      } else if (seen.add(feature.ref())) {
        feature.state().uses().reversed().forEach(waiting::push);
      }
    }
    return List.copyOf(types);
  }

  /** The type that {@code entity} names for a model, which is also the name of its column. */
  public String subjectOf(ModelSpec spec) {
    return Objects.requireNonNullElseGet(spec.subject(), () -> entityOf(spec.refs()));
  }

  /** The same, or null if it declares none and reads only a request's inputs. */
  public @Nullable String findSubjectOf(ModelSpec spec) {
    return spec.subject() != null ? spec.subject() : findEntityOf(spec.refs());
  }

  /** The first entity type that the given features need, which is also the name of its column. */
  public String entityOf(List<FeatureRef> refs) {
    return Objects.requireNonNullElse(findEntityOf(refs), UNNAMED_TYPE);
  }

  /** The same, or null if they read only a request's inputs. */
  public @Nullable String findEntityOf(List<FeatureRef> refs) {
    List<String> types = keyTypes(refs);
    if (!types.isEmpty()) {
      return types.getFirst();
    }
    return pinned(refs).stream()
        .map(feature -> feature.view().entity())
        .filter(entity -> !entity.isEmpty())
        .findFirst()
        .orElse(null);
  }

  /** The tables that the given features are computed from. */
  public List<Table> tablesBehind(List<FeatureRef> refs) {
    return pinned(refs).stream()
        .map(feature -> feature.view().tableId())
        .filter(id -> id != View.NO_TABLE)
        .distinct()
        .map(this::table)
        .toList();
  }

  /**
   * The gaps, open or accepted at {@code asOf}, that the features can depend on at {@code time}.
   */
  public List<GapStanding> gapsBehind(List<FeatureRef> refs, long time, long asOf) {
    return pinned(refs).stream()
        .filter(feature -> feature.view().tableId() != View.NO_TABLE)
        .flatMap(feature -> gapsBehind(feature, time, asOf))
        .distinct()
        .toList();
  }

  private Stream<GapStanding> gapsBehind(Feature feature, long time, long asOf) {
    TableHistory history = history(feature.view().tableId());
    Needed needed = featureAt(feature, asOf).needs(history.at(asOf), time, asOf);
    return history.standings(asOf).stream()
        .filter(gap -> gap.touches(needed.first(), needed.last()))
        .map(gap -> gap.asMetBy(needed));
  }

  /** The newest of {@link #gapsBehind} that makes the feature not available, if one does. */
  public @Nullable GapStanding findOpenGap(FeatureRef ref, long time, long asOf) {
    return gapsBehind(List.of(ref), time, asOf).reversed().stream()
        .filter(gap -> gap.status() == GapStanding.Status.OPEN)
        .findFirst()
        .orElse(null);
  }

  public List<Model> models() {
    return models.values();
  }

  public @Nullable Model findModel(String name) {
    return models.get(name);
  }

  public Model model(String name) {
    return found(findModel(name), "model", name);
  }

  public List<Gate> gates() {
    return gates.values();
  }

  public @Nullable Gate findGate(String model) {
    return gates.get(model);
  }

  /** Retired ones too. */
  public List<Policy> policies() {
    return policies.values();
  }

  public @Nullable Policy findPolicy(String name) {
    return policies.get(name);
  }

  /**
   * All that the model's versions must pass: its own gate, if it has one, and then the policies.
   */
  public List<Gate> gatesOf(Model model) {
    return Stream.concat(
            Stream.ofNullable(findGate(model.name())),
            policies().stream().filter(Policy::inForce).map(policy -> policy.asGateOf(model)))
        .toList();
  }

  /** Revoked ones too. */
  public List<Annotation> annotations() {
    return annotations.values();
  }

  /** Empty if the {@link Annotation#subject} has none. */
  public String description(String subject) {
    return annotations.get(subject) instanceof Annotation said ? said.description() : "";
  }

  /** Of a source, or {@code view@vN}. */
  public boolean isRetired(String target) {
    return annotations.get(target) instanceof Annotation said && said.retired();
  }

  /** Throws REFUSED if the table's feed has been stopped. */
  public void requireFed(Table table) {
    if (isRetired(table.name())) {
      throw FurrowException.refused(
          table.name()
              + " is retired, so it takes no rows; apply `retired: false` to feed it again");
    }
  }

  public List<Monitor> monitors() {
    return monitors.values();
  }

  public @Nullable Monitor findMonitor(String name) {
    return monitors.get(name);
  }

  public @Nullable Baseline findBaseline(String model, int version) {
    return baselines.get(Map.entry(model, version));
  }

  public List<Token> tokens() {
    return tokens.values();
  }

  public @Nullable Token findToken(String name) {
    return tokens().stream().filter(token -> token.name().equals(name)).findAny().orElse(null);
  }

  /** Whoever holds the token with this {@link Token#hashOf hash}, unless revoked or expired. */
  public @Nullable Actor authenticate(String hash, long time) {
    Token token = tokens.get(hash);
    return token != null && token.worksAt(time) ? token.actor() : null;
  }

  /** Of the token with this hash. */
  public long expiryOf(String hash) {
    return tokens.get(hash) instanceof Token token ? token.expiresAt() : Times.BEGINNING;
  }

  /** Whether a restore {@link Restores#doubts doubts} the token with this hash. */
  public boolean isSuspended(String hash) {
    return !restores.all().isEmpty()
        && tokens.get(hash) instanceof Token token
        && restores.doubts(token);
  }

  /** Null while single sign-on is off. */
  public @Nullable SignOn signOn() {
    return signOn == null || signOn.definition().groups().isEmpty() ? null : signOn;
  }

  /** The same, even if it has been turned off since. */
  public @Nullable SignOn lastSignOn() {
    return signOn;
  }

  public Readers readers() {
    return readers;
  }

  public @Nullable NightlyRun lastNightlyRun() {
    return nightlyRun;
  }

  public Restores restores() {
    return restores;
  }

  public Purges purges() {
    return purges;
  }

  /** What purges have taken, or will take, of a table for its retention; oldest first. */
  public List<Cutoff> cutoffs(int tableId) {
    return cutoffs.of(tableId);
  }

  public ErasedKeys erasures() {
    return erasedKeys;
  }

  public List<Erasure> allErasures() {
    return erasures;
  }

  /** Nothing for Furrow's own tables, whose keys are of no one type. */
  public ErasedRows erased(int tableId) {
    return !erasedKeys.isEmpty() && findTable(tableId) instanceof Table table
        ? erasedKeys.of(table.schema().keyColumns())
        : ErasedRows.NONE;
  }

  /** Null if everything stays on the nodes. */
  public @Nullable ArchiveSettings archive() {
    return archive;
  }

  /** The audit entries that have not moved to the annex, oldest first. */
  public List<AuditEntry> audit() {
    return audit.recent();
  }

  public AuditLog auditLog() {
    return audit;
  }

  private static <T> T found(@Nullable T value, String kind, Object name) {
    if (value == null) {
      throw FurrowException.notFound("there is no %s %.400s".formatted(kind, name));
    }
    return value;
  }
}
