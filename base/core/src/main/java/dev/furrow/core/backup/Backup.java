package dev.furrow.core.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.furrow.core.Bytes;
import dev.furrow.core.FileDigests;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Micros;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The manifest of a backup: a cluster's catalog and one store of each shard, all as of one
 * acceptance time. It is written last, so a folder that has one holds a whole backup.
 *
 * @param answers to idempotency keys; absent from the backups of earlier releases
 * @param shards in order of their numbers
 */
public record Backup(
    int format,
    String cluster,
    @Micros long time,
    File catalog,
    @Nullable File answers,
    List<Shard> shards) {
  public static final int FORMAT = 2;
  public static final String CATALOG = "catalog";
  public static final String ANSWERS = "answers";

  private static final String MANIFEST = "backup.json";
  private static final String DIGEST = MANIFEST + ".sha256";

  /** The format that has no digest of its manifest. */
  private static final int FIRST_FORMAT = 1;

  /** A shard's store, which holds its log through {@code position}. */
  public record Shard(long position, List<File> files) {
    public Shard {
      files = List.copyOf(files);
    }
  }

  /** A file, by its name within its folder. */
  public record File(String name, long bytes, String sha256) {
    public File {
      requirePlainName(name);
    }

    /** Writes a new file, syncs it, and says what it holds. */
    public static File write(Path path, Content content) throws IOException {
      File written;
      try (OutputStream out = Files.newOutputStream(path, CREATE_NEW)) {
        String digest = sha256Of(content, out);
        written = new File(path.getFileName().toString(), Files.size(path), digest);
      }
      sync(path);
      return written;
    }

    /** Copies this file from one folder to another, and checks it on the way. */
    public void copy(Path from, Path to) throws IOException {
      requireIntact(from, write(to.resolve(name), contentIn(from)).sha256());
    }

    public void verify(Path folder) throws IOException {
      requireIntact(folder, sha256Of(contentIn(folder), OutputStream.nullOutputStream()));
      if (Files.size(folder.resolve(name)) != bytes) {
        throw FurrowException.badInput(
            MANIFEST + " is damaged: it misstates the size of " + folder.resolve(name));
      }
    }

    private Content contentIn(Path folder) {
      Path path = existing(folder.resolve(name));
      return out -> {
        try (InputStream in = Files.newInputStream(path)) {
          in.transferTo(out);
        }
      };
    }

    private void requireIntact(Path folder, String found) {
      if (!found.equals(sha256)) {
        throw FurrowException.badInput(folder.resolve(name) + " has changed since the backup");
      }
    }
  }

  /** The bytes of a file. */
  @FunctionalInterface
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  public Backup {
    Objects.requireNonNull(cluster);
    Objects.requireNonNull(catalog);
    shards = List.copyOf(shards);
  }

  /** Refuses a name that could lead out of its folder. */
  public static void requirePlainName(String name) {
    if (!name.matches("\\w[\\w.-]*")) {
      throw FurrowException.badInput("a store can't have a file named '" + name + "'");
    }
  }

  public static Path folderOf(Path backup, int shard) {
    return backup.resolve("shards").resolve(String.valueOf(shard));
  }

  public static Backup read(Path folder) throws IOException {
    Path path = folder.resolve(MANIFEST);
    if (!Files.exists(path)) {
      throw FurrowException.badInput(folder + " holds no finished backup: it has no " + MANIFEST);
    }
    byte[] bytes = Files.readAllBytes(path);
    Path digest = folder.resolve(DIGEST);
    if (Files.exists(digest) && !Arrays.equals(Files.readAllBytes(digest), digestOf(bytes))) {
      throw FurrowException.badInput(path + " or its digest has changed since the backup");
    }
    try {
      int format = Json.read(bytes, JsonNode.class).path("format").asInt(0);
      if (format < FIRST_FORMAT || format > FORMAT) {
        throw FurrowException.badInput(
            path + " has format " + format + ", and this release reads up to " + FORMAT);
      }
      if (format != FIRST_FORMAT) {
        existing(digest);
      }
      return Json.read(bytes, Backup.class);
    } catch (JacksonException e) {
      throw FurrowException.badInput(path + " is damaged: " + e.getOriginalMessage());
    }
  }

  /** A line as {@code sha256sum} writes it. */
  private static byte[] digestOf(byte[] manifest) throws IOException {
    String digest = sha256Of(out -> out.write(manifest), OutputStream.nullOutputStream());
    return (digest + "  " + MANIFEST + "\n").getBytes(StandardCharsets.UTF_8);
  }

  private static Path existing(Path path) {
    if (!Files.exists(path)) {
      throw FurrowException.badInput("the backup lacks " + path);
    }
    return path;
  }

  /** Completes a backup whose files are all in the folder. */
  public void finish(Path folder) throws IOException {
    for (int shard = 0; shard < shards.size(); shard++) {
      sync(folderOf(folder, shard));
    }
    sync(folder.resolve("shards"));
    Path draft = folder.resolve(MANIFEST + ".draft");
    byte[] manifest = Json.bytes(this);
    Files.write(folder.resolve(DIGEST), digestOf(manifest), CREATE_NEW, WRITE, SYNC);
    Files.write(draft, manifest, CREATE_NEW, WRITE, SYNC);
    sync(folder);
    Files.move(draft, folder.resolve(MANIFEST));
    sync(folder);
  }

  /** Reads every file, and throws at the first that is missing or has changed. */
  public void verify(Path folder) throws IOException {
    for (File file : registryFiles()) {
      file.verify(folder);
    }
    for (int shard = 0; shard < shards.size(); shard++) {
      for (File file : shards.get(shard).files()) {
        file.verify(folderOf(folder, shard));
      }
      requireSameInstant(shard, folderOf(folder, shard));
    }
  }

  /**
   * Compares this with what a shard's store, already verified, says of itself. Every version of a
   * store's manifest starts with a checksum, a version, and JSON that has its progress.
   */
  void requireSameInstant(int shard, Path store) throws IOException {
    Bytes.Reader in = new Bytes.Reader(Files.readAllBytes(existing(store.resolve("manifest"))));
    in.raw(Integer.BYTES + 1);
    JsonNode progress = Json.read(in.sized(), JsonNode.class).findPath("progress");
    if (progress.path("time").asLong(-1) != time
        || progress.path("position").asLong(-1) != shards.get(shard).position()) {
      throw FurrowException.badInput(
          "%s is damaged: shard %d is not of the instant or position that it states"
              .formatted(MANIFEST, shard));
    }
  }

  public long totalBytes() {
    return Stream.concat(
            registryFiles().stream(), shards.stream().flatMap(shard -> shard.files().stream()))
        .mapToLong(File::bytes)
        .sum();
  }

  List<File> registryFiles() {
    return answers == null ? List.of(catalog) : List.of(catalog, answers);
  }

  private static String sha256Of(Content content, OutputStream out) throws IOException {
    MessageDigest digest = FileDigests.newSha256();
    content.writeTo(new DigestOutputStream(out, digest));
    return HexFormat.of().formatHex(digest.digest());
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
