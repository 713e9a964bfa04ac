package dev.furrow.server;

import dev.furrow.archive.ObjectStore;
import dev.furrow.backup.ArchiveSeeds;
import dev.furrow.backup.FolderSeeds;
import dev.furrow.features.Checkpoints;
import dev.furrow.net.LocalNode;
import dev.furrow.net.NettyTransport;
import dev.furrow.replication.node.FedCatalog;
import dev.furrow.replication.node.LastDisk;
import dev.furrow.replication.node.ShardHost;
import dev.furrow.server.admin.AccessRoutes;
import dev.furrow.server.admin.BackupRoutes;
import dev.furrow.server.admin.ClusterRoutes;
import dev.furrow.server.admin.DefinitionRoutes;
import dev.furrow.server.admin.ErasureRoutes;
import dev.furrow.server.admin.HealthRoutes;
import dev.furrow.server.admin.Metrics;
import dev.furrow.server.admin.PeerMeters;
import dev.furrow.server.admin.SplitRoutes;
import dev.furrow.server.admin.UpgradeRoutes;
import dev.furrow.server.archive.ArchiveKeeper;
import dev.furrow.server.archive.ArchiveRoutes;
import dev.furrow.server.archive.ArchiveSweep;
import dev.furrow.server.archive.ContinuousBackup;
import dev.furrow.server.archive.FetchFirst;
import dev.furrow.server.archive.NodeArchive;
import dev.furrow.server.archive.RecoveryConfirmation;
import dev.furrow.server.archive.RestoreWatch;
import dev.furrow.server.archive.StaleStores;
import dev.furrow.server.audit.DecisionRoutes;
import dev.furrow.server.audit.DecisionSearch;
import dev.furrow.server.audit.DisclosureRoutes;
import dev.furrow.server.audit.Explainer;
import dev.furrow.server.decisions.DisclosureLog;
import dev.furrow.server.decisions.RequestLogs;
import dev.furrow.server.exports.ExportRoutes;
import dev.furrow.server.gates.Baselines;
import dev.furrow.server.gates.DistributionRoutes;
import dev.furrow.server.gates.GateRoutes;
import dev.furrow.server.gates.HoldoutScorer;
import dev.furrow.server.gates.ShadowReplay;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.HttpServer;
import dev.furrow.server.http.LargeBodies;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.Submissions;
import dev.furrow.server.http.Tokens;
import dev.furrow.server.ingest.Blankings;
import dev.furrow.server.ingest.FeastPush;
import dev.furrow.server.ingest.IngestRoutes;
import dev.furrow.server.ingest.LagGauges;
import dev.furrow.server.ingest.LateRetractions;
import dev.furrow.server.ingest.Propagation;
import dev.furrow.server.ingest.legacy.PostSurvey;
import dev.furrow.server.jobs.AnnexMover;
import dev.furrow.server.jobs.Backfills;
import dev.furrow.server.jobs.DailyUpkeep;
import dev.furrow.server.jobs.DiskWatch;
import dev.furrow.server.jobs.Foresight;
import dev.furrow.server.jobs.HorizonMover;
import dev.furrow.server.jobs.Nightly;
import dev.furrow.server.jobs.PeerCheckpoints;
import dev.furrow.server.jobs.PeerFiles;
import dev.furrow.server.jobs.ZoneRulesReporter;
import dev.furrow.server.kafka.KafkaIngest;
import dev.furrow.server.loads.GapGauges;
import dev.furrow.server.loads.GapRoutes;
import dev.furrow.server.loads.LoadRoutes;
import dev.furrow.server.loads.TableRoutes;
import dev.furrow.server.models.Models;
import dev.furrow.server.monitors.MonitorRoutes;
import dev.furrow.server.monitors.Monitors;
import dev.furrow.server.node.Annex;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.server.node.ChangeRate;
import dev.furrow.server.node.GatheringInstant;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.promotion.AliasRoutes;
import dev.furrow.server.promotion.ManifestRoutes;
import dev.furrow.server.promotion.ModelRoutes;
import dev.furrow.server.protocols.FeastRoutes;
import dev.furrow.server.protocols.InferenceRoutes;
import dev.furrow.server.purge.KeysInRows;
import dev.furrow.server.purge.LateBounds;
import dev.furrow.server.purge.NodePurge;
import dev.furrow.server.purge.Obstacles;
import dev.furrow.server.purge.PurgeCalls;
import dev.furrow.server.purge.PurgeCoordinator;
import dev.furrow.server.purge.RequestTraces;
import dev.furrow.server.rehearsal.Rehearsals;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.CrashGuard;
import dev.furrow.server.scheduling.CrashNews;
import dev.furrow.server.scheduling.Crowding;
import dev.furrow.server.scheduling.Governor;
import dev.furrow.server.scheduling.Job;
import dev.furrow.server.scoresets.ScoreSetRoutes;
import dev.furrow.server.serving.CacheWarming;
import dev.furrow.server.serving.Evaluators;
import dev.furrow.server.serving.Gatherer;
import dev.furrow.server.serving.History;
import dev.furrow.server.serving.Reading;
import dev.furrow.server.serving.Scoring;
import dev.furrow.server.serving.WarmUp;
import dev.furrow.server.training.Training;
import dev.furrow.server.training.TrainingRoutes;
import dev.furrow.server.web.ConsoleRoutes;
import dev.furrow.server.web.OpenApi;
import dev.furrow.store.engine.Storage;
import dev.furrow.timeline.NodeTimeline;
import dev.furrow.timeline.TimelineSettings;
import dev.furrow.timeline.placement.Symptom;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds a node from its parts, and takes them down in the opposite order. */
final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** What a node uses whatever its size, which on the smallest is most of the heap. */
  private static final long FIXED_HEAP_BYTES = 64 << 20;

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  /** They stop late, since no other node takes their partitions until this one has hung up. */
  private final List<KafkaIngest> topicReaders = new ArrayList<>();

  private final LocalNode self;
  private final Path dataFolder;
  private final NettyTransport transport;
  private final NodeTimeline timeline;
  private final NodeArchive archive;
  private final ArchiveKeeper archiveKeeper;
  private final ShardHost shards;
  private final ContinuousBackup backup;
  private final Workers workers;
  private final PrometheusMeterRegistry metrics;
  private final Accounts accounts;
  private final ShardCalls calls;
  private final GatheringInstant gathering;
  private final Submissions changes;
  private final Annex annex;
  private final LargeBodies largeBodies;
  private final Routes routes;
  private BooleanSupplier isWarm = () -> false;

  Node(LocalNode self, Path dataFolder, TimelineSettings settings, LocalTime nightlyAt)
      throws IOException {
    this.self = self;
    this.dataFolder = dataFolder;
    own(DataFolder.claim(dataFolder, self));
    CrashGuard guard = CrashGuard.OF_PROCESS;
    guard.open(dataFolder);
    transport = own(new NettyTransport(self));
    timeline = own(new NodeTimeline(self, transport, settings));
    own(new CrashNews(transport, timeline));
    archive = own(new NodeArchive(timeline::catalog, dataFolder));
    Checkpoints checkpoints = new Checkpoints(timeline::catalog);
    Runtime machine = Runtime.getRuntime();
    Storage storage =
        own(
            new Storage(
                Math.max(machine.maxMemory() - FIXED_HEAP_BYTES, FIXED_HEAP_BYTES / 4) / 3,
                Math.max(1, machine.availableProcessors() / 2),
                checkpoints));
    Path identity = settings.identityFolder();
    ArchiveSeeds origin =
        ArchiveSeeds.of(
            identity,
            timeline::time,
            ObjectStore::at,
            Duration.ofMinutes(5),
            shard -> PeerFiles.anyServes(shard, transport, timeline));
    storage.useArchive(archive.cache());
    List<Job> merges = List.of(Job.named("merges"));
    storage.guardMerges(() -> guard.whyPaused(merges) == null, merge -> guard.run(merges, merge));
    FedCatalog fed = own(new FedCatalog(dataFolder));
    storage.beforeManifestsChange(fed::keep);
    shards =
        own(
            new ShardHost(
                self.name(),
                timeline.processId(),
                dataFolder,
                transport,
                storage,
                timeline::reportSoon,
                ShardHost.Options.defaults(
                    settings.tick(),
                    origin != null ? own(origin) : FolderSeeds.of(identity, timeline::catalog))));
    // Hang up before the stores close, which takes a while: the others then take over at once.
    own(transport);
    own(timeline::takeLeave);
    timeline.subscribe(update -> fed.onUpdate(update, timeline.reign()));
    timeline.subscribe(shards::onUpdate);
    timeline.salvageFrom(new LastDisk(dataFolder, shards, fed));
    timeline.reportFrom(shards::reports);
    timeline.watch(Symptom.SYNCS, shards::syncWait);
    own(new DiskWatch(self.name(), dataFolder, timeline, shards, storage));

    Governor.OF_PROCESS.watch(() -> CatalogFreshness.delays(timeline, shards));
    Crowding crowding = Crowding.ofProcess();
    timeline.watch(Symptom.CORES, () -> crowding.reading(System.nanoTime()));
    workers = own(new Workers());
    own(() -> topicReaders.forEach(KafkaIngest::close));
    metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    backup = own(new ContinuousBackup(transport, timeline, shards, archive, metrics));
    if (origin != null) {
      own(new RestoreWatch(self.name(), transport, timeline, shards, origin));
    }
    accounts = new Accounts(metrics);
    calls = new ShardCalls(self, transport, timeline, shards, workers, accounts);
    gathering = new GatheringInstant(timeline, shards, System::nanoTime);
    changes = new Submissions(timeline, new ChangeRate(System::nanoTime));
    annex = new Annex(timeline, shards, calls, workers);
    own(new AnnexMover(transport, timeline, shards, annex));
    largeBodies = new LargeBodies(workers);
    routes = new Routes(timeline);
    PeerFiles peerFiles =
        own(new PeerFiles(self, transport, timeline, shards, metrics, storage.upkeep()));
    PeerCheckpoints.connect(checkpoints, transport, timeline::catalog, peerFiles, metrics);
    var stale = new StaleStores(self.name(), transport, timeline, shards, archive);
    archiveKeeper =
        own(new ArchiveKeeper(self.name(), timeline, shards, archive, peerFiles, stale, metrics));
    ArchiveSweep sweep = own(new ArchiveSweep(timeline, archive, metrics));
    DailyUpkeep daily =
        own(
            new DailyUpkeep(
                transport,
                timeline,
                shards,
                peerFiles,
                metrics,
                checkpoints,
                storage.upkeep(),
                nightlyAt));
    Runnable settle = addServices(daily);
    NodePurge ownPurge =
        own(new NodePurge(dataFolder, timeline, shards, archiveKeeper, daily, storage.upkeep()));
    PurgeCoordinator purges =
        own(
            new PurgeCoordinator(
                timeline,
                new PurgeCalls(
                    transport, timeline, ownPurge, archiveKeeper, archive.cache(), settle),
                new Obstacles(timeline, calls, annex),
                new KeysInRows(timeline, shards, calls),
                sweep,
                metrics));
    own(
        serve(
            new Backfills(timeline, shards, calls, workers, checkpoints, storage.upkeep(), daily)));
    Nightly nightly =
        own(
            serve(
                new Nightly(
                    self,
                    dataFolder,
                    timeline,
                    transport,
                    peerFiles,
                    calls,
                    workers,
                    metrics,
                    checkpoints,
                    daily,
                    purges::purgeNow)));
    TestRig.OF_PROCESS
        .calls(
            new TestRig.Parts(dataFolder, timeline, shards, storage, nightly, daily, archiveKeeper))
        .forEach(this::serve);
    serve(new BackupRoutes(timeline, shards.leases()));

    Tokens tokens = new Tokens(timeline, settings.wallClock());
    HttpServer http =
        own(
            new HttpServer(
                self,
                routes,
                accounts,
                tokens,
                serve(
                        new Metrics(
                            self, dataFolder, timeline, shards, storage, tokens, accounts, metrics))
                    .observer()));
    PeerMeters.bind(metrics, transport, shards);
    transport.carryRequestsOn(http.crew());
    timeline.start();
    // The registry opens and elects its leader meanwhile.
    shards.start();
    LOG.info("Node {} of {} has started", self, self.cluster());
  }

  boolean isWarm() {
    return isWarm.getAsBoolean();
  }

  /** Returns what settles the traces of their requests before a purge. */
  private Runnable addServices(DailyUpkeep daily) {
    Evaluators evaluators = new Evaluators(workers, metrics);
    own(new CacheWarming(timeline, shards, evaluators));
    Gatherer gatherer =
        new Gatherer(timeline, shards, calls, workers, evaluators, gathering, metrics);
    Models models = own(new Models(transport, timeline, shards, calls, workers, metrics));
    RequestLogs logs = own(new RequestLogs(self, dataFolder, timeline, shards, metrics));
    Disclosures disclosures = new DisclosureLog(timeline, logs.disclosures());
    Scoring scoring =
        serve(
            new Scoring(
                timeline,
                shards,
                calls,
                workers,
                accounts,
                metrics,
                models,
                evaluators,
                gatherer,
                logs.decisions(),
                disclosures));
    Reading reading = serve(new Reading(timeline, calls, evaluators, gatherer, disclosures));
    serve(new History(timeline, calls, workers, disclosures));
    Training training = new Training(timeline, calls, workers, evaluators, gatherer);
    serve(new TrainingRoutes(timeline, largeBodies, workers, training, disclosures));
    serve(
        new ScoreSetRoutes(
            timeline,
            calls,
            changes,
            annex,
            largeBodies,
            workers,
            models,
            evaluators,
            gatherer,
            disclosures));
    DecisionSearch decisions = new DecisionSearch(timeline, calls, workers);
    Explainer explainer =
        new Explainer(timeline, annex, calls, workers, models, evaluators, gatherer);
    DecisionRoutes decisionRoutes = new DecisionRoutes(timeline, decisions, explainer, disclosures);
    serve(decisionRoutes);
    serve(new ExportRoutes(timeline, calls, workers, disclosures, decisionRoutes));
    serve(new DisclosureRoutes(timeline, calls, workers));
    serve(new FeastRoutes(timeline, workers, reading, scoring));

    KafkaIngest kafka = addIngest(daily, disclosures, evaluators::hasServed);

    Rehearsals rehearsals =
        own(
            new Rehearsals(
                self,
                dataFolder,
                transport,
                timeline,
                shards,
                workers,
                models,
                evaluators,
                gatherer,
                scoring));
    serve(new ModelRoutes(timeline, changes, largeBodies, models, rehearsals, annex));
    FetchFirst fetchFirst = new FetchFirst(transport, timeline, archiveKeeper);
    serve(
        new AliasRoutes(
            timeline,
            calls,
            changes,
            models,
            rehearsals,
            annex,
            kafka::rejectWarnings,
            fetchFirst::await));
    serve(new ManifestRoutes(timeline));
    HoldoutScorer holdouts = new HoldoutScorer(timeline, workers, models, training);
    ShadowReplay shadow =
        new ShadowReplay(timeline, calls, workers, models, evaluators, gatherer, decisions);
    Baselines baselines = new Baselines(timeline, shards, calls, workers);
    serve(new GateRoutes(timeline, changes, largeBodies, holdouts, shadow, baselines));
    own(new Monitors(timeline, shadow, baselines, models, rehearsals, accounts, fetchFirst::await));
    serve(new MonitorRoutes(timeline, metrics));
    serve(new DistributionRoutes(timeline, calls, training, disclosures));
    serve(new InferenceRoutes(timeline, workers, models, scoring, rehearsals::holderRefusals));

    WarmUp warmUp = own(new WarmUp(self.name(), dataFolder, timeline, shards, models, evaluators));
    timeline.watch(Symptom.COLD, () -> warmUp.hasEnded() ? null : Duration.ofSeconds(1));
    isWarm = warmUp::hasEnded;
    addAdministration(rehearsals, warmUp, fetchFirst);
    return new RequestTraces(
            logs, rehearsals::saveCalls, warmUp::deleteScratch, kafka::settleRejects)
        ::settle;
  }

  private KafkaIngest addIngest(
      DailyUpkeep daily, Disclosures disclosures, BooleanSupplier hasServed) {
    Propagation propagation = new Propagation(self.name(), transport, timeline, shards, gathering);
    KafkaIngest kafka =
        serve(
            new KafkaIngest(
                self,
                dataFolder,
                transport,
                timeline,
                shards,
                calls,
                metrics,
                propagation,
                disclosures));
    topicReaders.add(kafka);
    LateRetractions lateRetractions = new LateRetractions(timeline, calls);
    Blankings blankings = new Blankings(timeline, calls);
    IngestRoutes ingest =
        serve(
            new IngestRoutes(
                timeline,
                shards,
                largeBodies,
                metrics,
                propagation,
                blankings,
                lateRetractions,
                kafka::relay));
    serve(new FeastPush(timeline, largeBodies, ingest));
    own(new PostSurvey(timeline, calls));
    own(new HorizonMover(timeline));
    own(new ZoneRulesReporter(timeline));
    new LagGauges(timeline, shards, metrics);
    Foresight foresight = new Foresight(transport, timeline, shards, daily);
    serve(
        new LoadRoutes(
            timeline,
            shards,
            calls,
            lateRetractions,
            changes,
            workers,
            metrics,
            propagation,
            disclosures,
            annex,
            blankings,
            foresight::prepareFor,
            hasServed));
    serve(new TableRoutes(timeline, calls, kafka::report));
    serve(
        new GapRoutes(
            timeline, changes, propagation, new RecoveryConfirmation(timeline, archive)::command));
    serve(new ErasureRoutes(timeline, calls, changes, propagation, annex));
    own(new LateBounds(timeline, calls));
    new GapGauges(timeline, metrics);
    return kafka;
  }

  private void addAdministration(Rehearsals rehearsals, WarmUp warmUp, FetchFirst fetchFirst) {
    serve(new DefinitionRoutes(transport, timeline, calls, changes, largeBodies, fetchFirst));
    serve(new ConsoleRoutes(timeline));
    serve(new OpenApi());
    serve(new AccessRoutes(self, timeline, changes, annex));
    serve(new UpgradeRoutes(timeline, changes));
    serve(new SplitRoutes(timeline, changes));

    serve(new ArchiveRoutes(timeline, changes, calls, archiveKeeper, backup));
    serve(
        new ClusterRoutes(
            self, transport, timeline, shards, changes, rehearsals, backup, archiveKeeper::report));
    serve(new HealthRoutes(self, timeline, shards, warmUp::isDone));
  }

  private <T extends RouteGroup> T serve(T group) {
    group.addTo(routes);
    return group;
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  @Override
  public void close() {
    if (backup != null) {
      backup.shipTheRest();
    }
    for (AutoCloseable part : parts) {
      try {
        part.close();
      } catch (Exception e) {
        LOG.warn("{} did not close cleanly", part.getClass().getSimpleName(), e);
      }
    }
  }
}
