package dev.furrow.store.manifest;

import dev.furrow.core.Bytes;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.StringDictionary;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.DiskReads;
import dev.furrow.store.bytes.FileOutput;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.Table;
import dev.furrow.store.table.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a store's dictionaries in a short chain of files, each with the values that are new since
 * the one before. The manifest lists them, with their checksums. It is used under the lock of
 * {@link Segments}.
 *
 * <p>A file is, for each dictionary that is new or has grown: its table, its column, the first new
 * code and the number of new values, as varints, and each value after its length.
 */
final class DictionaryFiles {
  static final String SUFFIX = ".dict";

  private static final SecureRandom UIDS = new SecureRandom();
  private static final int MAX_FILES = 64;

  /** Up to this size, it is simpler to write everything again than to add to the chain. */
  private static final long SMALL_BYTES = 64 << 10;

  /** One file of the chain. */
  record Entry(long uid, long bytes, int checksum) {
    String fileName() {
      return "texts-" + Long.toHexString(uid) + SUFFIX;
    }
  }

  private final Path folder;
  private final Tables tables;
  private final Health health;
  private List<Entry> chain = List.of();

  /** How many values of each dictionary the chain has. */
  private Map<StringDictionary, Integer> saved = new HashMap<>();

  DictionaryFiles(Path folder, Tables tables, Health health) {
    this.folder = folder;
    this.tables = tables;
    this.health = health;
  }

  void restore(List<Entry> listed) throws IOException {
    for (Entry entry : listed) {
      for (Bytes.Reader in = new Bytes.Reader(read(entry)); in.remaining() > 0; ) {
        Table table = tables.getOrCreate((int) Buffer.unzigzag(in.varint()));
        StringDictionary dictionary = table.dictionaries().declare(in.count());
        saved.put(dictionary, dictionary.restore(in.count(), in));
      }
    }
    chain = listed;
  }

  /** Reads a file, and verifies it. */
  byte[] read(Entry entry) throws IOException {
    Path file = folder.resolve(entry.fileName());
    byte[] bytes = DiskReads.whole(file, health);
    if (Buffer.checksum(bytes, 0, bytes.length) != entry.checksum()) {
      throw health.damaged(file, "a bad checksum");
    }
    return bytes;
  }

  /** Makes every code given so far durable, and returns the files for the next manifest. */
  List<Entry> save() throws IOException {
    Map<StringDictionary, Integer> sizes = new HashMap<>(saved);
    byte[] news = encodeBeyond(sizes);
    if (news.length > 0) {
      List<Entry> files = new ArrayList<>(chain);
      if (files.size() >= MAX_FILES || files.stream().mapToLong(Entry::bytes).sum() < SMALL_BYTES) {
        files.clear();
        sizes.clear();
        news = encodeBeyond(sizes);
      }
      files.add(write(news));
      chain = List.copyOf(files);
      saved = sizes;
    }
    return chain;
  }

  /** Encodes what lies beyond some sizes, and raises them. */
  private byte[] encodeBeyond(Map<StringDictionary, Integer> sizes) {
    Bytes.Writer out = new Bytes.Writer();
    for (Table table : tables.all()) {
      Dictionaries dictionaries = table.dictionaries();
      for (int column = 0; column < dictionaries.width(); column++) {
        if (dictionaries.isString(column)) {
          StringDictionary dictionary = dictionaries.of(column);
          if (dictionary.size() > sizes.getOrDefault(dictionary, -1)) {
            int firstCode = sizes.getOrDefault(dictionary, 0);
            out.varint(Buffer.zigzag(table.id())).varint(column).varint(firstCode);
            sizes.put(dictionary, dictionary.save(firstCode, out));
          }
        }
      }
    }
    return out.toArray();
  }

  private Entry write(byte[] bytes) throws IOException {
    Entry entry = new Entry(UIDS.nextLong(), bytes.length, Buffer.checksum(bytes, 0, bytes.length));
    Path file = folder.resolve(entry.fileName());
    try (FileOutput out = new FileOutput(file)) {
      out.buffer().append(bytes, 0, bytes.length);
      out.sync();
    } catch (IOException e) {
      Files.deleteIfExists(file);
      throw e;
    }
    return entry;
  }
}
