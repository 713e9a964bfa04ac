package dev.furrow.files;

import dev.furrow.archive.S3Clients;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Lets a command use objects in buckets as it uses files. They pass through a scratch folder that
 * is laid out like the buckets, so the same rules judge their formats, partitions and markers.
 */
public final class Buckets implements AutoCloseable {
  private final Path temporaryFolder;
  private final Thread cleanUpOnExit = new Thread(this::cleanUpBesideWriters);
  private @Nullable Path scratch;
  private @Nullable S3Client client;

  public Buckets(Path temporaryFolder) {
    this.temporaryFolder = temporaryFolder;
  }

  /** The path at which a file or folder can be read, once any download is done. */
  public Path fetch(Place place) {
    if (!place.isInBucket()) {
      return Path.of(place.text());
    }
    return calling(
        place, () -> new BucketDownload(client(), place, scratch().resolve(place.bucket())).run());
  }

  public List<Path> fetch(List<Place> places) {
    return places.stream().map(this::fetch).toList();
  }

  /**
   * Has a file written, which appears whole or not at all. A bucket that refuses it does so first.
   */
  public <T> T write(Place place, Function<Path, T> writer) {
    if (!place.isInBucket()) {
      return writer.apply(Path.of(place.text()));
    }
    return calling(
        place,
        () -> {
          Path draft = BucketDownload.pathOf(place.key(), scratch().resolve(place.bucket()));
          Files.createDirectories(draft.getParent());
          try (BucketUpload upload = new BucketUpload(client(), place)) {
            T result = writer.apply(draft);
            upload.finish(draft);
            return result;
          } finally {
            Files.deleteIfExists(draft);
          }
        });
  }

  /** The first few paths under a folder, from that folder on. */
  List<String> someIn(Place folder, int most) {
    return calling(
        folder,
        () -> {
          if (folder.isInBucket()) {
            String prefix = folder.prefix();
            return client()
                .listObjectsV2Paginator(list -> list.bucket(folder.bucket()).prefix(prefix))
                .contents()
                .stream()
                .map(object -> object.key().substring(prefix.length()))
                .filter(name -> !name.isEmpty())
                .limit(most)
                .toList();
          }
          try (Stream<Path> entries = Files.list(Path.of(folder.text()))) {
            return entries.limit(most).map(entry -> entry.getFileName().toString()).toList();
          }
        });
  }

  void delete(Place file) {
    var _ =
        calling(
            file,
            () ->
                file.isInBucket()
                    ? client().deleteObject(delete -> delete.bucket(file.bucket()).key(file.key()))
                    : Files.deleteIfExists(Path.of(file.text())));
  }

  /** A message with the objects' names in place of their copies'. */
  public synchronized String shown(String message) {
    return scratch == null ? message : message.replace(scratch + "/", Place.S3);
  }

  private interface Call<T> {
    T run() throws IOException;
  }

  private static <T> T calling(Place place, Call<T> call) {
    try {
      return call.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (S3Exception e) {
      String cause = e.awsErrorDetails().errorMessage();
      throw new FurrowException(
          e.statusCode() < 500 ? ErrorCode.BAD_INPUT : ErrorCode.UNAVAILABLE,
          "%s: the store answered %d: %s%s"
              .formatted(
                  place,
                  e.statusCode(),
                  cause,
                  e.statusCode() == 403 ? " (check the AWS credentials and their rights)" : ""));
    } catch (SdkException e) {
      throw FurrowException.unavailable(place + ": " + e.getMessage());
    }
  }

  private synchronized S3Client client() {
    if (client == null) {
      client = S3Clients.of(S3Client.builder());
    }
    return client;
  }

  private synchronized Path scratch() throws IOException {
    if (scratch == null) {
      scratch = Files.createTempDirectory(temporaryFolder, "furrow-s3-").toRealPath();
      Runtime.getRuntime().addShutdownHook(cleanUpOnExit);
    }
    return scratch;
  }

  private void cleanUpBesideWriters() {
    try {
      cleanUp();
    } catch (UncheckedIOException _) {
      // An export's threads are still making and deleting drafts, and it cleans up after them.
    }
  }

  synchronized void cleanUp() {
    if (scratch != null && Files.exists(scratch)) {
      Folders.delete(scratch);
    }
  }

  @Override
  public synchronized void close() {
    cleanUp();
    if (client != null) {
      client.close();
    }
  }
}
