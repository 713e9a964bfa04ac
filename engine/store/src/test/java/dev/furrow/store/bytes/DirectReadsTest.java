package dev.furrow.store.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A stand-in that is held up plays the kernel, which has no place in a device's queue. */
@Timeout(60)
class DirectReadsTest {
  private static final int PAGE = ByteSource.PAGE_BYTES;
  private static final int PAGES = 4096;

  private final byte[] bytes = new byte[PAGES * PAGE];
  private final ExecutorService standIn = Executors.newSingleThreadExecutor();
  private final CompletableFuture<Void> place = new CompletableFuture<>();
  @TempDir private Path folder;
  private DirectReads reads;
  private LocalFile file;
  private long now;

  private final class Pages implements DirectReads.Read {
    final LocalFile from;
    final int first;
    final MemorySegment memory;
    final List<Long> outcomes = new ArrayList<>();

    Pages(LocalFile from, int first, int count) {
      this.from = from;
      this.first = first;
      memory = Libc.reserve((long) count * PAGE);
      reads.add(this);
    }

    @Override
    public LocalFile file() {
      return from;
    }

    @Override
    public long offset() {
      return (long) first * PAGE;
    }

    @Override
    public int length() {
      return (int) memory.byteSize();
    }

    @Override
    public long address() {
      return memory.address();
    }

    @Override
    public void finish(long count) {
      outcomes.add(count);
    }

    Pages await() {
      while (outcomes.isEmpty()) {
        reads.reap();
      }
      return this;
    }

    boolean isRight() {
      int start = (int) offset();
      return outcomes.equals(List.of((long) length()))
          && Arrays.equals(
              memory.toArray(ValueLayout.JAVA_BYTE), 0, length(), bytes, start, start + length());
    }
  }

  @BeforeEach
  void open() throws IOException {
    assumeTrue(DirectReads.ARE_SUPPORTED);
    assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(folder).type()));
    new Random(1).nextBytes(bytes);
    file = LocalFile.mapped(Files.write(folder.resolve("file"), bytes), new Health());
    file.holdOpen();
    reads = Objects.requireNonNull(DirectReads.open(() -> now, standIn));
    standIn.execute(place::join);
  }

  @AfterEach
  void close() {
    place.complete(null);
    if (reads != null) {
      reads.close();
      file.close();
    }
  }

  @Test
  void theOwnerStartsItsReadsItselfWhileNoneIsLate() {
    for (int count : new int[] {1, 2, 3, 64, 200}) {
      List<Pages> all = IntStream.range(0, count).mapToObj(i -> new Pages(file, i, 1)).toList();
      reads.submit();
      assertThat(all).allMatch(read -> read.await().isRight());
      now += 2 * DirectReads.LATE_NANOS;
    }
  }

  @Test
  void behindALateReadItGoesOnWhileTheStandInWaits() {
    Pages held = heldByTheStandIn();
    now += 2 * DirectReads.LATE_NANOS;
    Pages next = new Pages(file, 2, 1);
    reads.submit();
    reads.reap();
    assertThat(next.outcomes).isEmpty();

    place.complete(null);
    assertThat(held.await().isRight()).isTrue();
    assertThat(next.await().isRight()).isTrue();
  }

  @Test
  void aReadThatTheStandInCannotStartFailsOnceAndTheOthersGoOn() {
    Pages held = heldByTheStandIn();
    now += 2 * DirectReads.LATE_NANOS;
    LocalFile unopened = new LocalFile(file.path(), file.size(), new Health());
    List<Pages> all =
        List.of(new Pages(file, 3, 1), new Pages(unopened, 4, 1), new Pages(file, 5, 1));
    reads.submit();
    place.complete(null);

    assertThat(all.get(1).await().outcomes).containsExactly(-1L);
    assertThat(List.of(held, all.get(0), all.get(2))).allMatch(read -> read.await().isRight());
    unopened.close();
  }

  @Test
  void aFileThatClosesMeanwhileKeepsItsDescriptor() {
    Pages held = heldByTheStandIn();
    file.close();
    place.complete(null);
    assertThat(held.await().isRight()).isTrue();
  }

  @Test
  void closingEndsEachOfTheStandInsReadsOnce() {
    Pages held = heldByTheStandIn();
    place.complete(null);
    reads.close();
    reads.reap();
    assertThat(held.outcomes).hasSize(1);
  }

  /** It follows a read of the whole file, and tries again if that was over too soon. */
  private Pages heldByTheStandIn() {
    while (true) {
      Pages whole = new Pages(file, 0, PAGES);
      reads.submit();
      now += 2 * DirectReads.LATE_NANOS;
      Pages next = new Pages(file, 1, 1);
      long before = reads.handedOver();
      reads.submit();
      assertThat(whole.await().isRight()).isTrue();
      if (reads.handedOver() > before) {
        return next;
      }
      next.await();
    }
  }
}
