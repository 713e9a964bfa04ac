package dev.furrow.backup;

/**
 * The points of one writer in a row, after a snapshot of the registry at {@code start}. They and
 * their logs have nothing from {@code end} on.
 */
record Chapter(long start, long end, String id) {
  static Chapter parse(String name) {
    String[] parts = name.split("_", 3);
    return new Chapter(Long.parseLong(parts[0]), Long.parseLong(parts[1]), parts[2]);
  }

  String name() {
    return start + "_" + end + "_" + id;
  }
}
