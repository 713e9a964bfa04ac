package dev.furrow.registry;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.core.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Each shard's accepted position, and the cuts that the shard's own disks can't yet vouch for. */
final class CutLedger {
  private final List<Shard> shards = new ArrayList<>();

  private static final class Shard {
    final Deque<Cut> retained = new ArrayDeque<>();
    long position;
  }

  /** A ruling's change to one shard. */
  public sealed interface Step {
    int ACCEPT = 0;
    int START = 1;
    int RESTART = 2;
    int BACKDATE = 3;

    void writeTo(Bytes.Writer out);

    static Step readFrom(Bytes.Reader in) {
      int kind = in.int8();
      return switch (kind) {
        case ACCEPT -> new Accept(in.count(), in.varint(), in.varint());
        case START -> new Start(in.count(), in.varint());
        case RESTART -> new Restart(in.count(), in.varint());
        case BACKDATE -> new Backdate(in.count(), in.varint(), in.int64());
        default -> throw new IllegalArgumentException("no step of a ledger has the kind " + kind);
      };
    }
  }

  /**
   * Cuts at {@code position}, if that is new, and lets go of the cuts that the shard has synced.
   */
  record Accept(int shard, long position, long timesSyncedThrough) implements Step {
    @Override
    public void writeTo(Bytes.Writer out) {
      out.int8(ACCEPT).varint(shard).varint(position).varint(timesSyncedThrough);
    }
  }

  /** Gives a shard its position without a cut. */
  record Start(int shard, long position) implements Step {
    @Override
    public void writeTo(Bytes.Writer out) {
      out.int8(START).varint(shard).varint(position);
    }
  }

  /** The same, and forgets its cuts, since a copy has the true ones. */
  record Restart(int shard, long position) implements Step {
    @Override
    public void writeTo(Bytes.Writer out) {
      out.int8(RESTART).varint(shard).varint(position);
    }
  }

  /** Cuts at an earlier time than the ruling's, as of which nobody may read. */
  record Backdate(int shard, long position, long time) implements Step {
    @Override
    public void writeTo(Bytes.Writer out) {
      out.int8(BACKDATE).varint(shard).varint(position).int64(time);
    }
  }

  /** Returns the cuts that the steps make. */
  List<Cut> apply(List<Step> steps, long time) {
    List<Cut> cuts = new ArrayList<>();
    for (Step step : steps) {
      switch (step) {
        case Start(int number, long position) -> shard(number).position = position;
        case Restart(int number, long position) -> {
          shard(number).position = position;
          shard(number).retained.clear();
        }
        case Backdate(int number, long position, long earlier) ->
            cuts.add(cut(number, position, earlier));
        case Accept(int number, long position, long synced) -> {
          Shard shard = shard(number);
          while (!shard.retained.isEmpty() && shard.retained.getFirst().to() <= synced) {
            shard.retained.removeFirst();
          }
          if (position > shard.position) {
            cuts.add(cut(number, position, time));
          }
        }
      }
    }
    return cuts;
  }

  private Cut cut(int number, long position, long time) {
    Shard shard = shard(number);
    Cut cut = new Cut(number, shard.position, position, time);
    shard.position = position;
    shard.retained.add(cut);
    return cut;
  }

  CutLedger copy() {
    CutLedger copy = new CutLedger();
    for (int number = 0; number < shards.size(); number++) {
      copy.shard(number).position = position(number);
      copy.shard(number).retained.addAll(shards.get(number).retained);
    }
    return copy;
  }

  long position(int shard) {
    return shard < shards.size() ? shards.get(shard).position : 0;
  }

  List<Cut> retained(int shard) {
    return shard < shards.size() ? List.copyOf(shards.get(shard).retained) : List.of();
  }

  void writeTo(Bytes.Writer out) {
    out.varint(shards.size());
    for (Shard shard : shards) {
      out.varint(shard.position).varint(shard.retained.size());
      shard.retained.forEach(cut -> out.varint(cut.from()).varint(cut.to()).int64(cut.time()));
    }
  }

  static CutLedger readFrom(Bytes.Reader in) {
    CutLedger ledger = new CutLedger();
    for (int number = 0, count = in.count(); number < count; number++) {
      Shard shard = ledger.shard(number);
      shard.position = in.varint();
      for (int left = in.count(); left > 0; left--) {
        shard.retained.add(new Cut(number, in.varint(), in.varint(), in.int64()));
      }
    }
    return ledger;
  }

  private Shard shard(int number) {
    while (shards.size() <= number) {
      shards.add(new Shard());
    }
    return shards.get(number);
  }
}
