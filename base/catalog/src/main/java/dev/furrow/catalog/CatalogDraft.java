package dev.furrow.catalog;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Readers;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.definitions.Annotation;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.gates.Policy;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.LagOverride;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.monitors.Baseline;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.Splits;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.Retention;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.tables.UnnamedFields;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.core.ErasedKeys;
import dev.furrow.core.Erasure;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.ViewId;
import dev.furrow.core.backup.ArchiveSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies changes to a catalog. Whatever they leave alone is shared with the next one. */
final class CatalogDraft {
  private final Catalog base;
  private final Map<Integer, Table> changedTables = new TreeMap<>();
  private final Map<Long, Load> changedLoads = new TreeMap<>();
  private final Map<Integer, Map<Long, Gap>> changedGaps = new TreeMap<>();
  private final Map<String, ModelDraft> changedModels = new LinkedHashMap<>();
  private final NavigableSet<ViewId> storedViews =
      new TreeSet<>(Comparator.comparing(ViewId::name).thenComparingInt(ViewId::version));

  @Nullable ClusterRecord cluster;
  @Nullable NightlyRun nightlyRun;
  Restores restores;
  @Nullable ArchiveSettings archive;
  Splits splits;
  Purges purges;
  Cutoffs cutoffs;
  AuditLog audit;
  ChunkedList<Erasure> erasures;
  private int firstChangedErasure;
  Readers readers;
  @Nullable SignOn signOn;
  final Index.Draft<String, NodeRecord> nodes;
  final Index.Draft<Integer, ShardPlacement> placements;
  final Index.Draft<Integer, Partitions> partitions;
  final Index.Draft<String, TableHistory> tables;
  final Index.Draft<Integer, UnnamedFields> unnamed;
  final Index.Draft<Integer, Retention> retentions;
  final Index.Draft<Long, Gap> gaps;
  final Index.Draft<ViewId, View> views;
  final Index.Draft<FeatureRef, Feature> features;
  final Index.Draft<String, Model> models;
  final Index.Draft<String, Gate> gates;
  final Index.Draft<String, Policy> policies;
  final Index.Draft<String, Annotation> annotations;
  final Index.Draft<String, Monitor> monitors;
  final Index.Draft<Map.Entry<String, Integer>, Baseline> baselines;
  final Index.Draft<String, Token> tokens;
  final CatalogSize.Draft size;

  private record ModelDraft(
      List<ModelVersion> versions,
      List<AliasMove> moves,
      List<GateResult> results,
      List<LagOverride> overrides) {}

  CatalogDraft(Catalog base) {
    this.base = base;
    cluster = base.cluster;
    nightlyRun = base.lastNightlyRun();
    restores = base.restores();
    archive = base.archive();
    splits = base.splits();
    readers = base.readers();
    signOn = base.signOn();
    nodes = base.nodes.edit();
    placements = base.placements.edit();
    partitions = base.partitions.edit();
    tables = base.tables.edit();
    unnamed = base.unnamed.edit();
    retentions = base.retentions.edit();
    audit = base.audit;
    purges = base.purges();
    cutoffs = base.cutoffs;
    erasures = base.erasures;
    firstChangedErasure = erasures.size();
    gaps = base.gaps.edit();
    views = base.views.edit();
    features = base.features.edit();
    models = base.models.edit();
    gates = base.gates.edit();
    policies = base.policies.edit();
    annotations = base.annotations.edit();
    monitors = base.monitors.edit();
    baselines = base.baselines.edit();
    tokens = base.tokens.edit();
    size = new CatalogSize.Draft(base.size());
  }

  void apply(Change given) {
    Change change =
        given instanceof Change.PutLoad(var load) && findLoad(load.id()) == null
            ? new Change.PutLoad(size.admit(load))
            : given;
    weigh(change);
    switch (shared(change)) {
      case Change.Replace _ -> throw new IllegalArgumentException("that needs a new draft");
      case Change.PutCluster(var created) -> cluster = created;
      case Change.PutNode(var node) -> nodes.put(node.name(), node);
      case Change.RemoveNode(var name) -> nodes.remove(name);
      case Change.PutPlacement(var placement) -> placements.put(placement.shard(), placement);
      case Change.PutSplits(var reached) -> splits = reached;
      case Change.PutPartitions(var assigned) -> partitions.put(assigned.tableId(), assigned);
      case Change.PutTable(var table) -> changedTables.put(table.id(), table);
      case Change.PutUnnamedFields(var fields) -> unnamed.put(fields.tableId(), fields);
      case Change.PutRetention(var kept) -> retentions.put(kept.tableId(), kept);
      case Change.PutView(var view) -> put(view);
      case Change.PutLoad(var load) -> changedLoads.put(load.id(), load);
      case Change.PutGap(var gap) -> put(gap);
      case Change.PutGate(var gate) -> gates.put(gate.definition().model(), gate);
      case Change.PutPolicy(var policy) -> policies.put(policy.definition().name(), policy);
      case Change.AddModelVersion(var added) -> model(added.spec().name()).versions().add(added);
      case Change.AddAliasMove(var move) -> model(move.model()).moves().add(move);
      case Change.AddGateResult(var result) -> model(result.model()).results().add(result);
      case Change.AddOverride(var override) -> model(override.model()).overrides().add(override);
      case Change.PutAnnotation(var annotation) -> put(annotation);
      case Change.PutMonitor(var monitor) -> replace(monitor.definition().name(), monitor);
      case Change.RemoveMonitor(var name) -> replace(name, null);
      case Change.AddMonitorRun(var name, var run) ->
          replace(name, Objects.requireNonNull(monitors.get(name)).plus(run));
      case Change.PutMonitorAttempt(var name, var attempt) ->
          replace(name, Objects.requireNonNull(monitors.get(name)).with(attempt));
      case Change.PutBaseline(var kept) ->
          baselines.put(Map.entry(kept.model(), kept.version()), kept);
      case Change.PutToken(var token) -> tokens.put(token.hash(), token);
      case Change.PutSignOn put -> signOn = put.signOn();
      case Change.PutReaders(var all) -> readers = all;
      case Change.PutNightlyRun(var run) -> nightlyRun = run;
      case Change.PutPurges(var all) -> purges = all;
      case Change.AddCutoff(int tableId, var cutoff) -> cutoffs = cutoffs.with(tableId, cutoff);
      case Change.PutRestores(var all) -> restores = all;
      case Change.PutArchive(var settings) -> archive = settings;
      case Change.AddErasure(var erasure) -> put(erasure);
      case Change.AddAudit(var entry) -> audit = audit.plus(entry);
      case Change.AnnexAudit(var page) -> annex(page);
      case Change.AnnexLoads(var page, var ids) ->
          ids.forEach(
              id -> apply(new Change.PutLoad(Objects.requireNonNull(findLoad(id)).annexed(page))));
      case Change.AnnexResults(var page, var model, var places) ->
          places.forEach(place -> annex(model(model).results(), place, page));
    }
  }

  /**
   * A member has two catalogs, the registry's and the feed's, which share their larger records. The
   * annexed ones are too many: each weak reference lengthens a collection's pause.
   */
  private static Change shared(Change change) {
    return switch (change) {
      case Change.PutLoad(var load) when load.annex() == null ->
          new Change.PutLoad(Shared.of(load));
      case Change.AddGateResult(var result) when result.annex() == null ->
          new Change.AddGateResult(Shared.of(result));
      case Change.AddModelVersion(var added) -> new Change.AddModelVersion(Shared.of(added));
      case Change.AddAliasMove(var move) -> new Change.AddAliasMove(Shared.of(move));
      case Change.AnnexAudit(var page) -> new Change.AnnexAudit(Shared.of(page));
      default -> change;
    };
  }

  /** Only what grows with use. The records of nodes and shards are few. */
  private void weigh(Change change) {
    switch (change) {
      case Change.PutTable(var table) -> size.replace(table.team(), findTable(table.id()), table);
      case Change.PutView(var view) ->
          size.replace(view.definition().team(), views.get(view.id()), view);
      case Change.PutLoad(var load) ->
          size.replace(teamOf(load.tableId()), findLoad(load.id()), load);
      case Change.PutGap(var gap) -> size.replace(teamOf(gap.tableId()), gaps.get(gap.id()), gap);
      case Change.PutGate(var gate) ->
          size.replace(gate.definition().team(), gates.get(gate.definition().model()), gate);
      case Change.AddModelVersion(var added) ->
          size.add(added, model(added.spec().name()).versions());
      case Change.AddAliasMove(var move) -> size.add(teamOf(move.model()), move);
      case Change.AddGateResult(var result) -> size.add(result.team(), result);
      case Change.AddOverride(var override) -> size.add(teamOf(override.model()), override);
      case Change.AddErasure(var erasure) when placeOf(erasure) < 0 ->
          size.add(Actor.CLUSTER.team(), erasure);
      case Change.AddAudit(var entry) -> size.add(entry.team(), entry);
      default -> {}
    }
  }

  private void annex(AuditLog.Page page) {
    audit.recent().stream().limit(page.size()).forEach(old -> size.replace(old.team(), old, null));
    size.add(Actor.CLUSTER.team(), page);
    audit = audit.plus(page);
  }

  private void annex(List<GateResult> results, int place, String page) {
    GateResult whole = results.get(place);
    results.set(place, whole.annexed(page));
    size.replace(whole.team(), whole, results.get(place));
  }

  private @Nullable Load findLoad(long id) {
    return changedLoads.get(id) instanceof Load changed ? changed : base.findLoad(id);
  }

  private @Nullable Table findTable(int id) {
    return changedTables.getOrDefault(id, base.findTable(id));
  }

  private String teamOf(int tableId) {
    return Objects.requireNonNull(findTable(tableId)).team();
  }

  private String teamOf(String model) {
    return model(model).versions().getLast().spec().team();
  }

  Catalog finish() {
    changedGaps.keySet().forEach(id -> changedTables.computeIfAbsent(id, base::table));
    if (!levels(cluster).equals(levels(base.cluster))) {
      base.tables().forEach(table -> changedTables.putIfAbsent(table.id(), table));
    }
    List<Load> loads = List.copyOf(changedLoads.values());
    Map<Integer, List<Load>> byTable = loads.stream().collect(Collectors.groupingBy(Load::tableId));
    byTable.forEach(
        (id, own) -> {
          if (!changedTables.containsKey(id)) {
            tables.put(base.table(id).name(), base.history(id).with(own));
          }
        });
    for (Table table : changedTables.values()) {
      tables.put(table.name(), historyOf(table, byTable.getOrDefault(table.id(), List.of())));
    }
    changedModels.forEach(
        (name, model) ->
            models.put(
                name,
                new Model(model.versions(), model.moves(), model.results(), model.overrides())));
    return new Catalog(this, base.loads.with(loads));
  }

  /** A restore brings the cluster's record, which has the salt, after the erasures. */
  ErasedKeys erasedKeys() {
    List<Erasure> added =
        erasures.subList(base.created() ? firstChangedErasure : 0, erasures.size());
    return cluster == null || added.isEmpty()
        ? base.erasures()
        : base.erasures().plus(cluster.createdAt(), added);
  }

  private void put(Erasure erasure) {
    int place = placeOf(erasure);
    erasures = place < 0 ? erasures.plus(erasure) : erasures.with(place, erasure);
    firstChangedErasure = place < 0 ? firstChangedErasure : Math.min(firstChangedErasure, place);
  }

  /** Negative unless it comes again, with its bound. */
  private int placeOf(Erasure erasure) {
    int place = erasures.size() - 1;
    // A restore may give several the same time.
    while (place >= 0
        && erasures.get(place).since() >= erasure.since()
        && !erasures.get(place).isSame(erasure)) {
      place--;
    }
    return place >= 0 && erasures.get(place).isSame(erasure) ? place : -1;
  }

  private void put(View view) {
    views.put(view.id(), view);
    List<String> names = view.definition().featureNames();
    for (int i = 0; i < names.size(); i++) {
      FeatureRef ref = new FeatureRef(view.id(), names.get(i));
      features.put(ref, new Feature(ref, view, i));
    }
  }

  private void replace(String name, @Nullable Monitor monitor) {
    if (monitors.get(name) instanceof Monitor before) {
      size.replace(before.definition().team(), before, null);
    }
    if (monitor == null) {
      monitors.remove(name);
    } else {
      monitors.put(name, monitor);
      size.add(monitor.definition().team(), monitor);
    }
  }

  private void put(Annotation annotation) {
    if (annotations.get(annotation.subject()) instanceof Annotation before) {
      size.replace(before.team(), before, null);
    }
    annotations.put(annotation.subject(), annotation);
    size.add(annotation.team(), annotation);
  }

  private void put(Gap gap) {
    gaps.put(gap.id(), gap);
    changedGaps.computeIfAbsent(gap.tableId(), _ -> new TreeMap<>()).put(gap.id(), gap);
  }

  private TableHistory historyOf(Table table, List<Load> changed) {
    Map<Long, Load> allLoads = new TreeMap<>();
    changed.forEach(load -> allLoads.put(load.id(), load));
    Map<Long, Gap> allGaps = new TreeMap<>(changedGaps.getOrDefault(table.id(), Map.of()));
    TableHistory before = tables.get(table.name());
    if (before != null) {
      before.loads().forEach(load -> allLoads.putIfAbsent(load.id(), load));
      before.gaps().forEach(gap -> allGaps.putIfAbsent(gap.id(), gap));
    }
    return new TableHistory(
        table,
        List.copyOf(allLoads.values()),
        List.copyOf(allGaps.values()),
        levels(cluster),
        earlierVersion(table));
  }

  private static Levels levels(@Nullable ClusterRecord cluster) {
    return cluster == null ? Levels.FIRST : cluster.levels();
  }

  /** The highest lower version of the stored view that was there when this one was created. */
  private @Nullable TableHistory earlierVersion(Table table) {
    if (table.kind() == Table.Kind.SOURCE) {
      return null;
    }
    ViewId id = ViewId.parse(table.name());
    return storedViews().headSet(id, false).descendingSet().stream()
        .takeWhile(other -> other.name().equals(id.name()))
        .flatMap(other -> Stream.ofNullable(tables.get(other.toString())))
        .filter(earlier -> earlier.table().createdAt() < table.createdAt())
        .findFirst()
        .orElse(null);
  }

  private NavigableSet<ViewId> storedViews() {
    if (storedViews.isEmpty()) {
      Stream.concat(base.tables().stream(), changedTables.values().stream())
          .filter(table -> table.kind() != Table.Kind.SOURCE)
          .forEach(table -> storedViews.add(ViewId.parse(table.name())));
    }
    return storedViews;
  }

  private ModelDraft model(String name) {
    return changedModels.computeIfAbsent(
        name,
        _ -> {
          Model before =
              Objects.requireNonNullElseGet(
                  models.get(name), () -> new Model(List.of(), List.of(), List.of(), List.of()));
          return new ModelDraft(
              new ArrayList<>(before.versions()),
              new ArrayList<>(before.moves()),
              new ArrayList<>(before.results()),
              new ArrayList<>(before.overrides()));
        });
  }
}
