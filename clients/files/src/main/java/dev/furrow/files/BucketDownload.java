package dev.furrow.files;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.paginators.ListObjectsV2Iterable;

/** Copies an object, or all under a folder, with the markers that say whether they are finished. */
final class BucketDownload {
  private static final int AT_ONCE = 8;
  private static final int FORBIDDEN = 403;

  private final S3Client client;
  private final Place place;
  private final Path bucketFolder;
  private final List<S3Object> markers = new ArrayList<>();
  private final List<S3Object> files = new ArrayList<>();

  BucketDownload(S3Client client, Place place, Path bucketFolder) {
    this.client = client;
    this.place = place;
    this.bucketFolder = bucketFolder;
  }

  /** A key may have any text, and must not lead out of the folder. */
  static Path pathOf(String key, Path bucketFolder) {
    if (key.startsWith("/")
        || key.contains("//")
        || key.contains("\0")
        || ("/" + key + "/").matches("(?s).*/\\.\\.?/.*")) {
      throw FurrowException.badInput(
          "the key '%s' can't be a file's path; rename the object".formatted(key));
    }
    return bucketFolder.resolve(key);
  }

  Path run() throws IOException {
    String key = place.key();
    Path path = pathOf(key, bucketFolder);
    for (S3Object object : list(key.isEmpty() ? "" : key + "/", null).contents()) {
      note(object, key.isEmpty() ? 0 : key.length() + 1);
    }
    if (files.isEmpty() && !key.isEmpty()) {
      client
          .listObjectsV2(one -> one.bucket(place.bucket()).prefix(key).maxKeys(1))
          .contents()
          .stream()
          .filter(object -> object.key().equals(key))
          .forEach(files::add);
    }
    if (files.isEmpty()) {
      throw FurrowException.badInput(
          place
              + " does not exist, or holds no files"
              + (key.contains("*") ? "; name the folder, and not a pattern" : ""));
    }
    for (int end = 0; end >= 0 && !key.isEmpty(); end = key.indexOf('/', end + 1)) {
      noteMarkersIn(end == 0 ? "" : key.substring(0, end + 1));
    }
    download(markers);
    for (S3Object file : files) {
      Path folder = requireNonNull(pathOf(file.key(), bucketFolder).getParent());
      if (file.key().endsWith(".parquet")) {
        TableFormat.refuseFilesIn(folder); // Before a table of any size is fetched in vain.
      }
    }
    requireRoom();
    download(files);
    return path;
  }

  /** Of hidden folders only Spark's log is read. That the others exist is all that matters. */
  private void note(S3Object object, int namedLength) throws IOException {
    String key = object.key();
    if (key.endsWith("/") || key.endsWith("_$folder$")) {
      return;
    }
    List<String> names = List.of(key.substring(namedLength).split("/"));
    int hidden =
        IntStream.range(0, names.size())
            .filter(i -> Folders.isHidden(names.get(i)))
            .findFirst()
            .orElse(-1);
    if (hidden < 0) {
      (key.contains(".metadata.json") ? markers : files).add(object);
    } else if (hidden == names.size() - 1
        ? names.get(hidden).startsWith("_")
        : names.get(hidden).equals(SinkLogs.LOG)) {
      markers.add(object);
    } else if (hidden < names.size() - 1) {
      Files.createDirectories(
          pathOf(
              key.substring(0, namedLength) + String.join("/", names.subList(0, hidden + 1)),
              bucketFolder));
    }
  }

  /**
   * For a folder above the one that was named. One that may not be listed shows none, as on a disk.
   */
  private void noteMarkersIn(String folder) throws IOException {
    try {
      for (String start : List.of("_", ".hoodie")) {
        for (ListObjectsV2Response page : list(folder + start, "/")) {
          page.contents().stream()
              .filter(
                  object ->
                      object
                          .key()
                          .substring(folder.length())
                          .matches("_SUCCESS|_(started|committed)_\\d+"))
              .forEach(markers::add);
          for (CommonPrefix inner : page.commonPrefixes()) {
            Files.createDirectories(pathOf(inner.prefix(), bucketFolder));
            if (inner.prefix().equals(folder + SinkLogs.LOG + "/")) {
              list(inner.prefix(), "/").contents().stream()
                  .filter(one -> !one.key().endsWith("/"))
                  .forEach(markers::add);
            }
          }
        }
      }
      client
          .listObjectsV2(
              one -> one.bucket(place.bucket()).prefix(folder + "metadata/").delimiter("/"))
          .contents()
          .stream()
          .filter(object -> object.key().contains(".metadata.json"))
          .limit(1)
          .forEach(markers::add);
    } catch (S3Exception e) {
      if (e.statusCode() != FORBIDDEN) {
        throw e;
      }
    }
  }

  private ListObjectsV2Iterable list(String prefix, @Nullable String delimiter) {
    return client.listObjectsV2Paginator(
        list -> list.bucket(place.bucket()).prefix(prefix).delimiter(delimiter));
  }

  private void requireRoom() throws IOException {
    long bytes = files.stream().mapToLong(S3Object::size).sum();
    long free = Files.getFileStore(Files.createDirectories(bucketFolder)).getUsableSpace();
    if (bytes > free) {
      throw FurrowException.badInput(
          "%s takes %,d MB, and the temporary folder has room for %,d; set TMPDIR to a larger disk"
              .formatted(place, bytes / 1_000_000, free / 1_000_000));
    }
  }

  private void download(List<S3Object> objects) {
    ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE);
    try {
      List<CompletableFuture<Void>> all =
          objects.stream()
              .distinct()
              .map(one -> CompletableFuture.runAsync(() -> download(one), threads))
              .toList();
      all.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      threads.shutdownNow();
      threads.close();
    }
  }

  /** The object must still be the one that was listed, or a folder could mix two jobs' files. */
  private void download(S3Object object) {
    Path file = pathOf(object.key(), bucketFolder);
    try {
      if (!Files.isRegularFile(file)) {
        Files.createDirectories(file.getParent());
        client.getObject(
            get -> get.bucket(place.bucket()).key(object.key()).ifMatch(object.eTag()),
            ResponseTransformer.toFile(file));
      }
      if (Files.size(file) != object.size()) {
        throw FurrowException.unavailable(
            file + " changed or was cut short while it was read; try again");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
