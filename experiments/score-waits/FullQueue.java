import dev.furrow.store.bytes.*;
import java.lang.foreign.MemorySegment;
import java.nio.file.*;
import java.util.*;

/** Starts 6,000 direct reads a second for 10 s, and reports how long its thread was held in that. */
public class FullQueue {
  static final int BYTES = 16 << 10;
  static int underWay;

  record Read(LocalFile file, long offset, long address) implements DirectReads.Read {
    public int length() {
      return BYTES;
    }

    public void finish(long bytes) {
      Objects.checkIndex(BYTES - 1, bytes);
      underWay--;
    }
  }

  public static void main(String[] args) throws Exception {
    LocalFile file = LocalFile.mapped(Path.of(args[0]), new Health());
    file.holdOpen();
    MemorySegment memory = Pages.small(BYTES);
    Random random = new Random(1);
    List<Long> holds = new ArrayList<>();
    DirectReads reads = DirectReads.open();
    long start = System.nanoTime();
    for (long due = start; due - start < 12e9; due += 166_667) {
      while (System.nanoTime() < due) {}
      if (underWay < 256) {
        underWay++;
        reads.add(new Read(file, random.nextLong(file.size() / BYTES) * BYTES, memory.address()));
      }
      long began = System.nanoTime();
      reads.reap();
      long took = System.nanoTime() - began;
      if (took > 2e6 && due - start > 2e9) {
        holds.add(took / 1_000_000);
      }
    }
    System.out.printf("held for over 2 ms %d times, %d ms in all, and at most %d ms%n", holds.size(),
        holds.stream().mapToLong(ms -> ms).sum(), holds.stream().mapToLong(ms -> ms).max().orElse(0));
    System.exit(0);
  }
}
