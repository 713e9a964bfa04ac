package dev.furrow.files;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.FanOut;
import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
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
  private static final Pattern JOBS_MARKER = Pattern.compile("_SUCCESS|_(started|committed)_\\d+");
  private static final String ICEBERGS_LOG = ".metadata.json";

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
    if (!canBePath(key)) {
      throw FurrowException.badInput(
          "the key '%s' can't be a file's path; rename the object".formatted(key));
    }
    return bucketFolder.resolve(key);
  }

  private static boolean canBePath(String key) {
    return !key.startsWith("/")
        && !key.contains("//")
        && !key.contains("\0")
        && !("/" + key + "/").matches("(?s).*/\\.\\.?/.*");
  }

  Path run() throws IOException {
    String key = place.key();
    Path path = pathOf(key, bucketFolder);
    String prefix = place.prefix();
    for (S3Object object : Folders.settled(place, this::listNamed, this::noteMarkersAbove)) {
      if (object.key().equals(key)) {
        files.add(object);
      } else {
        note(object, prefix.length());
      }
    }
    download(markers);
    if (Files.isDirectory(path)) {
      new UnfinishedJobs().refuse(path);
    }
    if (files.isEmpty()) {
      throw FurrowException.badInput(
          place
              + " does not exist, or holds no files"
              + (key.contains("*") ? "; name the folder, and not a pattern" : ""));
    }
    for (S3Object file : files) {
      if (file.key().endsWith(".parquet")) { // Before a table of any size is fetched in vain.
        Path copy = pathOf(file.key(), bucketFolder);
        TableFormat.refuseByName(copy);
        TableFormat.refuseFilesIn(requireNonNull(copy.getParent()));
      }
    }
    requireRoom();
    download(files);
    return path;
  }

  /** All under the folder of that name, or else the object. */
  private List<S3Object> listNamed() {
    String key = place.key();
    List<S3Object> under = list(place.prefix(), null).contents().stream().toList();
    if (key.isEmpty() || under.stream().anyMatch(object -> !object.key().endsWith("/"))) {
      return under;
    }
    // A store may give an empty page before the first key.
    List<S3Object> named =
        client
            .listObjectsV2Paginator(one -> one.bucket(place.bucket()).prefix(key).maxKeys(1))
            .contents()
            .stream()
            .limit(1)
            .filter(object -> object.key().equals(key))
            .toList();
    return named.isEmpty() ? under : named;
  }

  /**
   * Notes what an object under a folder stands for. Of hidden folders only Spark's log is read.
   * That the others exist is all that matters.
   */
  private void note(S3Object object, int folderLength) throws IOException {
    String key = object.key().replaceFirst(Pattern.quote(Folders.STANDS_FOR_FOLDER) + "$", "/");
    List<String> names = List.of(key.substring(folderLength).split("/", -1));
    String last = names.getLast();
    int hidden =
        IntStream.range(0, names.size() - 1)
            .filter(i -> Folders.isHidden(names.get(i)))
            .findFirst()
            .orElse(-1);
    if (hidden >= 0) {
      String folder =
          key.substring(0, folderLength) + String.join("/", names.subList(0, hidden + 1));
      Files.createDirectories(pathOf(folder, bucketFolder));
    }
    if (ExportFolder.isMark(last) && hidden < 0) {
      Path mark = pathOf(key, bucketFolder);
      Files.createDirectories(mark.getParent());
      Files.write(mark, new byte[0]);
    } else if (last.isEmpty() || Folders.isHidden(last)) {
      if (hidden < 0 && JOBS_MARKER.matcher(last).matches()) {
        markers.add(object);
      }
    } else if (hidden < 0) {
      (last.contains(ICEBERGS_LOG) ? markers : files).add(object);
    } else if (names.get(hidden).equals(SinkLogs.LOG)) {
      markers.add(object);
    }
  }

  private void noteMarkersAbove() throws IOException {
    String key = place.key();
    for (int end = 0; end >= 0 && !key.isEmpty(); end = key.indexOf('/', end + 1)) {
      try {
        noteMarkersIn(end == 0 ? "" : key.substring(0, end + 1));
      } catch (S3Exception e) {
        // A folder that may not be listed shows none, as on a disk.
        if (e.statusCode() != FORBIDDEN) {
          throw e;
        }
      }
    }
  }

  private void noteMarkersIn(String folder) throws IOException {
    for (String start : List.of("_", ".", ExportFolder.MARK)) {
      for (ListObjectsV2Response page : list(folder + start, "/")) {
        for (S3Object object : page.contents()) {
          String name = object.key().substring(folder.length());
          if (Folders.isHidden(name) || ExportFolder.isMark(name)) {
            note(object, folder.length());
          }
        }
        for (CommonPrefix inner : page.commonPrefixes()) {
          if (!canBePath(inner.prefix())) {
            continue; // No job names its work so, and it is no part of what is read.
          }
          note(S3Object.builder().key(inner.prefix()).build(), folder.length());
          if (inner.prefix().equals(folder + SinkLogs.LOG + "/")) {
            for (S3Object batch : list(inner.prefix(), "/").contents()) {
              note(batch, folder.length());
            }
          }
        }
      }
    }
    list(folder + "metadata/", "/").contents().stream()
        .filter(object -> object.key().contains(ICEBERGS_LOG))
        .limit(1)
        .forEach(markers::add);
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
    FanOut.forEach("download", AT_ONCE, objects.stream().distinct().toList(), this::download);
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
