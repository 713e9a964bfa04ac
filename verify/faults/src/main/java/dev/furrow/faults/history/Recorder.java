package dev.furrow.faults.history;

import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Writes a history as JSON Lines, and is the one clock that orders its operations. */
public final class Recorder implements AutoCloseable {
  private final long zeroNanos = System.nanoTime();
  private final Writer out;
  private final List<Predicate<Op<?>>> unmet = new ArrayList<>();

  public Recorder(Path file, String run, long seed, boolean kafka, boolean wide)
      throws IOException {
    long wallClock = Times.wallClock();
    out = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    note(new Fact.Began(History.FORMAT, run, seed, wallClock, kafka, wide));
  }

  public long now() {
    return (System.nanoTime() - zeroNanos) / 1000;
  }

  public void add(Op<?> op) {
    String line = Json.MAPPER.writeValueAsString(op);
    synchronized (out) {
      unmet.removeIf(premise -> premise.test(op));
      try {
        out.append(line).append('\n');
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Asks for an operation of each of these kinds, which random traffic only usually brings. */
  public void expect(List<Predicate<Op<?>>> premises) {
    synchronized (out) {
      unmet.addAll(premises);
    }
  }

  public boolean hasAllExpected() {
    synchronized (out) {
      return unmet.isEmpty();
    }
  }

  /** Records something that lasted from {@code start} until now. */
  public void add(long start, Fact fact) {
    add(new Op<>(start, now(), null, null, null, fact));
  }

  public void note(Fact fact) {
    add(now(), fact);
  }

  @Override
  public void close() throws IOException {
    synchronized (out) {
      out.close();
    }
  }
}
