package dev.furrow.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Readers;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.definitions.Annotation;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.gates.Policy;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.LagOverride;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.monitors.Baseline;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.monitors.MonitorAttempt;
import dev.furrow.catalog.monitors.MonitorResult;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.Splits;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.Retention;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.UnnamedFields;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Cutoff;
import dev.furrow.core.Erasure;
import dev.furrow.core.backup.ArchiveSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step from a catalog to the next. A put replaces the record with the same key. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Change {
  /** The catalog becomes the one of this {@linkplain Catalog#encode image}. */
  record Replace(byte[] image) implements Change {}

  record PutCluster(ClusterRecord cluster) implements Change {}

  record PutNode(NodeRecord node) implements Change {}

  record RemoveNode(String name) implements Change {}

  record PutPlacement(ShardPlacement placement) implements Change {}

  record PutSplits(Splits splits) implements Change {}

  record PutPartitions(Partitions partitions) implements Change {}

  record PutTable(Table table) implements Change {}

  record PutUnnamedFields(UnnamedFields unnamed) implements Change {}

  record PutRetention(Retention retention) implements Change {}

  record PutView(View view) implements Change {}

  record PutLoad(Load load) implements Change {}

  record PutGap(Gap gap) implements Change {}

  record PutGate(Gate gate) implements Change {}

  record PutPolicy(Policy policy) implements Change {}

  record PutAnnotation(Annotation annotation) implements Change {}

  record PutMonitor(Monitor monitor) implements Change {}

  record RemoveMonitor(String name) implements Change {}

  record AddMonitorRun(String name, List<MonitorResult> results) implements Change {}

  record PutMonitorAttempt(String name, @Nullable MonitorAttempt attempt) implements Change {}

  record PutBaseline(Baseline baseline) implements Change {}

  record AddModelVersion(ModelVersion version) implements Change {}

  record AddAliasMove(AliasMove move) implements Change {}

  record AddGateResult(GateResult result) implements Change {}

  record AddOverride(LagOverride override) implements Change {}

  record PutToken(Token token) implements Change {}

  /** Null turns it off. */
  record PutSignOn(@Nullable SignOn signOn) implements Change {}

  record PutReaders(Readers readers) implements Change {}

  record PutNightlyRun(NightlyRun run) implements Change {}

  record PutRestores(Restores restores) implements Change {}

  record PutArchive(ArchiveSettings settings) implements Change {}

  record AddErasure(Erasure erasure) implements Change {}

  record PutPurges(Purges purges) implements Change {}

  record AddCutoff(int tableId, Cutoff cutoff) implements Change {}

  record AddAudit(AuditEntry entry) implements Change {}

  /** The annex has the oldest of the audit log's recent entries. */
  record AnnexAudit(AuditLog.Page page) implements Change {}

  /** A page of the annex has these loads whole. */
  record AnnexLoads(String page, List<Long> ids) implements Change {}

  /** The same for the gate results at these places among a model's. */
  record AnnexResults(String page, String model, List<Integer> places) implements Change {}
}
