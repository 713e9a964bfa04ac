package dev.furrow.server.admin;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.Lease;
import dev.furrow.replication.Leases;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks every live copy of every shard for its files as of one instant, and gathers the leases. */
final class BackupLoans {
  private static final Logger LOG = LoggerFactory.getLogger(BackupLoans.class);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration RENEWAL = Lease.TERM.dividedBy(8);

  /** Spares get this long, and as long again as the first copies took. */
  private static final Duration SPARE_PATIENCE = Duration.ofSeconds(5);

  private record Loan(String lender, CompletableFuture<Lease> lease) {}

  private final Timeline timeline;
  private final Leases leases;
  private final long askedAt = System.nanoTime();
  private final List<Integer> ids;
  private final List<List<Loan>> byShard;
  private long renewedAt = askedAt;

  BackupLoans(Timeline timeline, Leases leases, long time) {
    this.timeline = timeline;
    this.leases = leases;
    Catalog catalog = timeline.catalog();
    ids = catalog.shardMap().ids();
    byShard = ids.stream().map(shard -> ask(catalog.placement(shard), time)).toList();
  }

  List<Integer> shards() {
    return ids;
  }

  /** The primary first, which spreads the reads over the nodes. */
  private List<Loan> ask(ShardPlacement placement, long time) {
    return placement.members().stream()
        .filter(timeline.liveNodes()::contains)
        .sorted(Comparator.comparing(member -> !member.equals(placement.primary())))
        .map(member -> ask(member, placement.shard(), time))
        .toList();
  }

  private Loan ask(String lender, int shard, long time) {
    return new Loan(
        lender,
        leases
            .lendAt(lender, shard, time)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    String reason = FurrowException.of(failure).getMessage();
                    LOG.info("{} lends no copy to a backup: {}", lender, reason);
                  }
                }));
  }

  /**
   * The leases of each shard, the best first. A flush may take minutes, so a shard's first lease is
   * awaited for as long as a lender lives and tries. Its spares are not: a copy whose disk is full
   * or hangs never ends its flush.
   *
   * @param wanted refuses as unavailable if lenders failed, and left a shard fewer than this many
   */
  List<List<Lease>> await(int wanted) throws InterruptedException {
    waitWhile(() -> byShard.stream().anyMatch(loans -> granted(loans).isEmpty()), wanted);
    long now = System.nanoTime();
    long deadline = now + (now - askedAt) + SPARE_PATIENCE.toNanos();
    waitWhile(
        () ->
            System.nanoTime() - deadline < 0
                && byShard.stream().flatMap(List::stream).anyMatch(this::isPending),
        wanted);
    return byShard.stream().map(BackupLoans::granted).toList();
  }

  private void waitWhile(BooleanSupplier condition, int wanted) throws InterruptedException {
    for (requireHope(wanted); condition.getAsBoolean(); requireHope(wanted)) {
      Thread.sleep(POLL);
      if (System.nanoTime() - renewedAt > RENEWAL.toNanos()) {
        renewAll();
      }
    }
  }

  private void requireHope(int wanted) {
    for (int shard = 0; shard < byShard.size(); shard++) {
      List<Loan> asked = byShard.get(shard);
      long hopeful = asked.stream().filter(loan -> isPending(loan) || isGranted(loan)).count();
      if (hopeful < Math.clamp(asked.size(), 1, wanted)) {
        throw FurrowException.unavailable(
            "too few copies of shard "
                + ids.get(shard)
                + " could stop at the backup's instant; try again");
      }
    }
  }

  /** A renewal that fails shows when the lease is read. */
  private void renewAll() {
    renewedAt = System.nanoTime();
    for (List<Loan> loans : byShard) {
      for (Lease lease : granted(loans)) {
        var _ = leases.renew(lease.node(), lease.id());
      }
    }
  }

  private boolean isPending(Loan loan) {
    return !loan.lease().isDone() && timeline.liveNodes().contains(loan.lender());
  }

  private static boolean isGranted(Loan loan) {
    return loan.lease().state() == Future.State.SUCCESS;
  }

  private static List<Lease> granted(List<Loan> loans) {
    return loans.stream()
        .filter(BackupLoans::isGranted)
        .map(loan -> loan.lease().resultNow())
        .toList();
  }
}
