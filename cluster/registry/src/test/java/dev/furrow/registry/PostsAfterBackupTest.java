package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.tables.Losses;
import dev.furrow.core.Times;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A Kafka table is posted its first rows after the backup. */
class PostsAfterBackupTest {
  private static final long LOST_ROW = Harness.START + Times.HOUR;

  private final Harness origin = new Harness();
  private final Registry restored = new Registry();
  private Catalog backup;
  private long backupTime;
  private Command.ReportHttpRows post;

  @BeforeEach
  void backUpAndPost() {
    origin.apply(
        """
        sources: [{name: fed, team: risk, entity: k, id: id, time: at, watermark: caught_up,
                   kafka: {brokers: 'localhost:9092', topic: fed}}]""");
    backup = origin.catalog();
    backupTime = origin.now();
    post = new Command.ReportHttpRows(backup.table("fed").id());
    origin.internal(post);
  }

  @Test
  void anArchiveThatHasHeardOfThemOpensAGap() {
    restore(new LastingChanges(backup, backupTime, origin.catalog(), List.of()).applied(), "--at");

    assertThat(losses().refused().contains(LOST_ROW)).isTrue();
  }

  @Test
  void withoutOneThoseTimesAreMarkedAtOnceAndStopNoScore() {
    restore(backup, null);
    run(new Command.ConfirmRestore("all is repeated"));
    assertThat(losses().all().contains(LOST_ROW)).as("before any post").isTrue();

    run(post);
    run(post);

    assertThat(restored.catalog().gaps()).hasSize(1);
    assertThat(losses().all().contains(LOST_ROW)).isTrue();
    assertThat(losses().refused().isEmpty()).isTrue();
  }

  @Test
  void butNotAfterARestoreThatLostNothing() {
    restore(backup, "a planned move");

    run(post);

    assertThat(restored.catalog().gaps()).isEmpty();
  }

  private void restore(Catalog catalog, @Nullable String nothingLost) {
    List<NodeRecord> nodes = List.of(new NodeRecord("only", "host", 1, "", false));
    var create = new Command.CreateCluster("new", 2, 1, nodes, "1".repeat(64));
    var plan = new RestorePlan(create, catalog, backupTime, List.of(0L, 0L), null, nothingLost);
    while (!restored.catalog().created()) {
      run(plan.next(restored.catalog(), backupTime + 1));
    }
  }

  private void run(Command command) {
    restored
        .apply(Harness.START + Times.DAY, Actor.CLUSTER, null, command)
        .result(Result.Done.class);
  }

  private Losses losses() {
    return restored.catalog().history(post.tableId()).losses(restored.time());
  }
}
