package dev.furrow.replication.simulation;

import dev.furrow.replication.Receipt;
import dev.furrow.replication.protocol.CopyStore;
import dev.furrow.replication.simulation.SimulatedDisk.Flushed;
import dev.furrow.store.Progress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A store that is a list of rows. Every state that it shows to readers is checked. */
final class SimulatedStore implements CopyStore {
  private final int shard;
  private final SimulatedProcess process;
  private final Cluster cluster;
  private final SimulatedDisk disk;
  private List<Write.Accepted> rows = new ArrayList<>();
  private Progress readable = Progress.START;
  private int checkedRows;
  private boolean open;
  private boolean leftovers;

  SimulatedStore(int shard, SimulatedProcess process, Cluster cluster, SimulatedDisk disk) {
    this.shard = shard;
    this.process = process;
    this.cluster = cluster;
    this.disk = disk;
  }

  long readableAt() {
    return needsOpening() ? 0 : readable.time();
  }

  @Override
  public Progress open() throws IOException {
    maybeFail();
    leftovers |= disk.damagedStores.contains(shard);
    return install(disk.store(shard));
  }

  private Progress install(Flushed flushed) {
    disk.stores.put(shard, flushed);
    disk.damagedStores.remove(Integer.valueOf(shard));
    rows = new ArrayList<>(flushed.rows());
    readable = new Progress(rows.size(), flushed.time());
    checkedRows = 0;
    open = true;
    return readable;
  }

  @Override
  public boolean needsOpening() {
    return !open || disk.damagedStores.contains(shard);
  }

  @Override
  public Receipt apply(long position, long acceptedAt, byte[] payload) throws IOException {
    maybeFail();
    Invariant.READS_NEVER_CHANGE.require(
        position == rows.size() + 1 && acceptedAt > readable.time(),
        () -> "%s applies %d after %d rows, behind readers".formatted(this, position, rows.size()));
    Write write = Write.decode(payload);
    boolean stored = History.wouldStore(write, acceptedAt, process.catalog);
    if (cluster.bug == Bug.DEADLINES_ARE_JUDGED_AT_APPLY) {
      stored &= cluster.leader.registry.time() <= write.deadline();
    }
    rows.add(new Write.Accepted(write, acceptedAt, stored));
    return new Receipt(acceptedAt, stored);
  }

  @Override
  public void advance(long time) {
    if (time > readable.time()) {
      readable = new Progress(rows.size(), time);
    }
    if (!needsOpening()) {
      List<Write.Accepted> visible = rows.subList(0, (int) readable.position());
      cluster.history.checkReadable(this, shard, visible, checkedRows, readable.time());
      cluster.history.checkLoads(this, shard, visible, readable.time(), process.catalog);
      checkedRows = visible.size();
    }
  }

  @Override
  public long flushed() {
    return cluster.bug == Bug.TRIM_BEFORE_FLUSH ? rows.size() : disk.store(shard).rows().size();
  }

  @Override
  public long lent() {
    return Long.MAX_VALUE;
  }

  @Override
  public void requestFlush() {
    if (readable.position() > disk.store(shard).rows().size()) {
      process.after(cluster.world.between(1, 200), this::flush);
    }
  }

  private void flush() {
    if (!needsOpening()) {
      List<Write.Accepted> visible = List.copyOf(rows.subList(0, (int) readable.position()));
      disk.stores.put(shard, new Flushed(visible, readable.time()));
    }
  }

  @Override
  public Progress restore(String peer, long position) throws IOException {
    maybeFail();
    SimulatedNode donor = cluster.node(peer);
    Flushed offered = donor.disk.store(shard);
    if (!cluster.connects(peer, process.node())
        || !donor.isUp()
        || offered.rows().size() <= position) {
      throw new IOException(peer + " has no newer store within reach");
    }
    cluster.tally("stores copied");
    leftovers = true;
    return install(offered);
  }

  @Override
  public Progress fork(CopyStore parent, long position) throws IOException {
    maybeFail();
    SimulatedStore source = (SimulatedStore) parent;
    source.flush();
    Flushed offered = disk.store(source.shard);
    if (source.needsOpening() || offered.rows().size() <= position) {
      throw new IOException("the parent has no newer store");
    }
    cluster.tally("stores forked");
    leftovers = true;
    return install(offered);
  }

  @Override
  public boolean hasLeftovers() {
    return leftovers;
  }

  @Override
  public void deleteLeftovers() throws IOException {
    maybeFail();
    leftovers = false;
  }

  @Override
  public void delete() throws IOException {
    maybeFail();
    if (disk.stores.remove(shard) != null) {
      cluster.tally("copies retired");
    }
    disk.damagedStores.remove(Integer.valueOf(shard));
    open = leftovers = false;
  }

  private void maybeFail() throws IOException {
    if (cluster.world.mishap(1)) {
      throw new IOException("the disk is full");
    }
  }

  @Override
  public String toString() {
    return process.node() + "'s copy of shard " + shard;
  }
}
