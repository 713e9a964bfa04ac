package dev.furrow.replication.node;

import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.replication.Receipt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.zip.CRC32C;

/** What one copy made of the last writes that had a deadline. It is kept only in memory. */
final class RecentReceipts {
  private static final int MOST = 4_096;

  /** Longer than a node waits for any write. */
  private static final long KEPT_FOR = 40 * Times.SECOND;

  record Fingerprint(long deadline, long lengthAndChecksum) {
    static Fingerprint of(long deadline, byte[] payload) {
      CRC32C checksum = new CRC32C();
      checksum.update(payload);
      return new Fingerprint(deadline, (long) payload.length << Integer.SIZE | checksum.getValue());
    }

    static Fingerprint readFrom(Bytes.Reader in) {
      return new Fingerprint(in.int64(), in.int64());
    }

    Bytes.Writer writeTo(Bytes.Writer out) {
      return out.int64(deadline).int64(lengthAndChecksum);
    }
  }

  private record Applied(Fingerprint write, Receipt receipt) {}

  private final Deque<Applied> applied = new ArrayDeque<>();
  private long completeAfter;

  RecentReceipts(long completeAfter) {
    this.completeAfter = completeAfter;
  }

  synchronized void add(Fingerprint write, Receipt receipt) {
    applied.add(new Applied(write, receipt));
    while (applied.size() > MOST
        || applied.element().receipt.acceptedAt() < receipt.acceptedAt() - KEPT_FOR) {
      completeAfter = applied.remove().receipt.acceptedAt();
    }
  }

  /** Empty if it has not been applied. Throws UNAVAILABLE if that can't be told. */
  synchronized Optional<Receipt> find(Fingerprint write, long sentAfter) {
    Optional<Receipt> found =
        applied.stream()
            .filter(one -> one.write.equals(write) && one.receipt.acceptedAt() > sentAfter)
            .map(Applied::receipt)
            .findFirst();
    if (found.isEmpty() && completeAfter > sentAfter) {
      throw FurrowException.unavailable("this copy does not remember writes as old as that");
    }
    return found;
  }
}
