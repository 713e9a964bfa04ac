package dev.furrow.core.backup;

import dev.furrow.core.Micros;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster offers for a backup: its catalog and stores of every shard, exactly as they were
 * at one acceptance time.
 *
 * @param answers to the idempotency keys of the changes that the catalog has; earlier releases give
 *     none
 * @param leases one for each shard, in order
 * @param spares the shards' other copies, for when a lease is lost
 */
public record BackupPlan(
    String cluster,
    @Micros long time,
    byte[] catalog,
    byte @Nullable [] answers,
    List<Lease> leases,
    List<Lease> spares) {
  /** Any one of these will do. The best is first. */
  public List<Lease> leasesOf(int shard) {
    return Stream.concat(leases.stream(), spares.stream())
        .filter(lease -> lease.shard() == shard)
        .toList();
  }

  /** A backup numbers its shards from 0, whatever their ids. */
  public int placeOf(int shard) {
    return shard - leases.get(0).shard();
  }
}
