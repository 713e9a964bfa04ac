package dev.furrow.acceptance;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Whole command lines. The JDK's own end after 4,096 bytes, and a node's is longer. */
final class CommandLines {
  private CommandLines() {}

  static List<String> ofAll() {
    return list("-A");
  }

  static String of(long pid) {
    return list("-p" + pid).getFirst();
  }

  private static List<String> list(String which) {
    try (BufferedReader lines =
        new ProcessBuilder("ps", which, "-ww", "-o", "args=").start().inputReader()) {
      return lines.lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
