package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LongSummaryStatistics;

/**
 * Measures the catalog over Harrow's years: 180 loads a night and 3,000 versions a year. Takes the
 * nights, the MiB of each kind of record to keep out of the annex, and a file for the last image.
 * If that file is there, it only measures that.
 */
final class CatalogBenchmark {
  private static final int TABLES = 180;
  private static final int NIGHTS_IN_A_LINE = 61;

  private CatalogBenchmark() {}

  static void main(String[] arguments) throws IOException {
    long empty = heap();
    Path file = Path.of(arguments[2]);
    if (!Files.exists(file)) {
      live(Integer.parseInt(arguments[0]), Long.parseLong(arguments[1]) << 20, file);
    }

    long began = cpu();
    Catalog first = Catalog.decode(Files.readAllBytes(file));
    System.out.printf("decoding: %d ms%n", (cpu() - began) / 1_000_000);
    System.out.printf("heap of a node: %d MiB%n", (heap() - empty) >> 20);
    Catalog second = Catalog.decode(Files.readAllBytes(file));
    try {
      System.out.printf("heap of a member, which has two: %d MiB%n", (heap() - empty) >> 20);
    } finally {
      Reference.reachabilityFence(first);
      Reference.reachabilityFence(second);
    }
  }

  private static void live(int nights, long keptBytes, Path file) throws IOException {
    HarrowYears harrow = new HarrowYears(TABLES, 60);
    var pages = new LongSummaryStatistics();
    long loading = 0;
    long reading = 0;
    for (int night = 1; night <= nights; night++) {
      long began = cpu();
      harrow.loadNight();
      long loaded = cpu();
      for (Table table : harrow.catalog().tables()) {
        var _ = harrow.catalog().history(table.id()).at(harrow.registry.time());
      }
      loading += loaded - began;
      reading += cpu() - loaded;
      harrow.addVersionsUpTo(night * 3_000L / 365);
      harrow.annex(keptBytes, page -> pages.accept(page.length));

      if (night % NIGHTS_IN_A_LINE == 0) {
        long each = 1_000L * NIGHTS_IN_A_LINE * TABLES;
        System.out.printf(
            "night %d: a load %d us, the next read's coverage %d us, size %d MiB%n",
            night, loading / each, reading / each, harrow.catalog().size().total() >> 20);
        loading = 0;
        reading = 0;
      }
    }

    long began = cpu();
    byte[] image = harrow.catalog().encode();
    System.out.printf("image: %d MiB in %d ms%n", image.length >> 20, (cpu() - began) / 1_000_000);
    System.out.printf("annex: %d MiB in %d pages%n", pages.getSum() >> 20, pages.getCount());
    Files.write(file, image);
  }

  private static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long heap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
