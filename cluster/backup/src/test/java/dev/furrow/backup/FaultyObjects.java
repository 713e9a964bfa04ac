package dev.furrow.backup;

import dev.furrow.archive.ArchiveException;
import dev.furrow.archive.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Objects in memory. A put that fails may have taken effect, or may do so much later. */
final class FaultyObjects implements ObjectStore {
  final ConcurrentSkipListMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  final List<Runnable> latePuts = new ArrayList<>();

  /** The listing with this number, counted from now, wrongly has nothing. */
  final AtomicLong emptyListing = new AtomicLong();

  double failing;
  boolean away;
  boolean full;
  boolean cutsLogs;
  int puts;
  private final Random random;

  FaultyObjects(Random random) {
    this.random = random;
  }

  @Override
  public boolean putIfAbsent(String key, byte[] bytes) {
    requirePresence();
    if (full) {
      throw new ArchiveException("the quota is exceeded", null);
    }
    puts++;
    if (random.nextDouble() >= failing) {
      return objects.putIfAbsent(key, bytes) == null;
    }
    switch (random.nextInt(3)) {
      case 0 -> objects.putIfAbsent(key, bytes);
      case 1 -> latePuts.add(() -> objects.putIfAbsent(key, bytes));
      default -> {}
    }
    throw new ArchiveException("the put timed out", null);
  }

  @Override
  public boolean putIfAbsent(String key, Path file) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      int cut = cutsLogs && key.startsWith("backup/logs/") ? 1 : 0;
      return putIfAbsent(key, Arrays.copyOf(bytes, bytes.length - cut));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public <T> T read(String key, long offset, long length, Reading<T> reading) {
    requirePresence();
    byte[] bytes = objects.get(key);
    try {
      return bytes == null
          ? null
          : reading.from(
              new ByteArrayInputStream(bytes, (int) offset, (int) Math.min(length, bytes.length)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void list(String folder, Consumer<Listed> each) {
    requirePresence();
    if (emptyListing.decrementAndGet() == 0) {
      return;
    }
    objects
        .subMap(folder, folder + '~')
        .forEach((key, bytes) -> each.accept(new Listed(key, bytes.length)));
  }

  @Override
  public void delete(String key) {
    requirePresence();
    objects.remove(key);
  }

  private void requirePresence() {
    if (away) {
      throw new ArchiveException("the archive is away", null);
    }
  }
}
