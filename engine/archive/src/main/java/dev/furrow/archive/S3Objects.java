package dev.furrow.archive;

import dev.furrow.core.backup.ArchiveUrl;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Objects under a prefix of a bucket, in S3 or a store that speaks its protocol. */
final class S3Objects implements ObjectStore {
  private static final int PRECONDITION_FAILED = 412;
  private static final int BEYOND_THE_END = 416;

  /** A socket's writes have no time limit of their own. */
  private static final long SLOWEST_BYTES_PER_SECOND = 256 << 10;

  private final ArchiveUrl url;
  private final String bucket;
  private final String prefix;
  private final S3Client client;

  S3Objects(ArchiveUrl url, S3ClientBuilder builder) {
    this.url = url;
    bucket = url.bucket();
    prefix = url.prefix();
    try {
      client = S3Clients.of(builder);
    } catch (SdkException e) {
      throw failure(e);
    }
  }

  @Override
  public boolean putIfAbsent(String key, byte[] bytes) {
    return put(key, () -> RequestBody.fromBytes(bytes));
  }

  @Override
  public boolean putIfAbsent(String key, Path file) {
    return put(key, () -> RequestBody.fromFile(file));
  }

  private boolean put(String key, Supplier<RequestBody> source) {
    try {
      RequestBody body = source.get();
      Duration limit =
          S3Clients.SILENCE.plusSeconds(
              body.optionalContentLength().orElseThrow() / SLOWEST_BYTES_PER_SECOND);
      client.putObject(
          put ->
              put.bucket(bucket)
                  .key(prefix + key)
                  .ifNoneMatch("*")
                  .overrideConfiguration(call -> call.apiCallTimeout(limit)),
          body);
      return true;
    } catch (SdkException | UncheckedIOException e) {
      if ((e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED)
          || (e instanceof ApiCallTimeoutException && isSurelyTaken(key))) {
        return false;
      }
      throw failure(e);
    }
  }

  /** SeaweedFS tells a key's losers one at a time, after ever longer pauses. */
  private boolean isSurelyTaken(String key) {
    try {
      client.headObject(
          head ->
              head.bucket(bucket)
                  .key(prefix + key)
                  .overrideConfiguration(call -> call.apiCallTimeout(S3Clients.TO_CONNECT)));
      return true;
    } catch (SdkException _) {
      return false;
    }
  }

  @Override
  public <T> @Nullable T read(String key, long offset, long length, Reading<T> reading) {
    GetObjectRequest.Builder get = GetObjectRequest.builder().bucket(bucket).key(prefix + key);
    if (length != TO_THE_END) {
      get.range("bytes=" + offset + "-" + (offset + length - 1));
    } else if (offset > 0) {
      get.range("bytes=" + offset + "-");
    }
    T found = readOnce(get.build(), reading);
    return found != null ? found : readOnce(get.build(), reading);
  }

  private <T> @Nullable T readOnce(GetObjectRequest get, Reading<T> reading) {
    try {
      return client.getObject(get, (_, bytes) -> readOrRetry(reading, bytes));
    } catch (NoSuchKeyException e) {
      return null;
    } catch (SdkException | UncheckedIOException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == BEYOND_THE_END) {
        return null;
      }
      throw failure(e);
    }
  }

  private static <T> T readOrRetry(Reading<T> reading, InputStream bytes) throws IOException {
    try {
      return reading.from(bytes);
    } catch (WholeAnswers.CutShort e) {
      throw e.toRetry();
    }
  }

  @Override
  public void list(String folder, Consumer<Listed> each) {
    try {
      for (S3Object object :
          client
              .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix + folder))
              .contents()) {
        Listed listed = new Listed(object.key().substring(prefix.length()), object.size());
        if (!listed.isLitter()) {
          each.accept(listed);
        }
      }
    } catch (SdkException | UncheckedIOException e) {
      throw failure(e);
    }
  }

  @Override
  public void delete(String key) {
    try {
      client.deleteObject(delete -> delete.bucket(bucket).key(prefix + key));
    } catch (SdkException | UncheckedIOException e) {
      throw failure(e);
    }
  }

  private ArchiveException failure(RuntimeException e) {
    return new ArchiveException("the archive at " + url + " is unavailable: " + e.getMessage(), e);
  }

  @Override
  public void close() {
    client.close();
  }
}
