package dev.furrow.files;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.utils.io.LengthAwareInputStream;

/** An object that appears only once all its parts are there. */
final class BucketUpload implements AutoCloseable {
  private static final long LEAST_PART = 32 << 20;
  private static final int MOST_PARTS = 10_000;
  private static final String NAME = "furrow-upload";

  private final S3Client client;
  private final Place place;
  private final String name = UUID.randomUUID().toString();
  private final String id;
  private boolean hasEnded;

  BucketUpload(S3Client client, Place place) {
    this.client = client;
    this.place = place;
    id =
        client
            .createMultipartUpload(
                begin -> begin.bucket(place.bucket()).key(place.key()).metadata(Map.of(NAME, name)))
            .uploadId();
  }

  /** Whether {@link #finish} failed so that the object may yet appear. */
  static boolean isInDoubt(FurrowException failure) {
    return failure.code() == ErrorCode.OUTCOME_UNKNOWN
        && failure.getCause() instanceof SdkException;
  }

  void finish(Path file) throws IOException {
    long size = Files.size(file);
    long partBytes = Math.max(LEAST_PART, Math.ceilDiv(size, MOST_PARTS));
    List<CompletedPart> parts = new ArrayList<>();
    do {
      long start = parts.size() * partBytes;
      parts.add(send(parts.size() + 1, file, start, Math.min(partBytes, size - start)));
    } while (parts.size() * partBytes < size);
    try {
      client.completeMultipartUpload(
          end ->
              end.bucket(place.bucket())
                  .key(place.key())
                  .uploadId(id)
                  .multipartUpload(all -> all.parts(parts)));
    } catch (SdkException e) {
      settle(e);
    }
    hasEnded = true;
  }

  /** Each attempt reads its bytes from the file, so none are held in memory. */
  private CompletedPart send(int number, Path file, long start, long length) {
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> open(file, start, length), length, "application/octet-stream");
    String tag =
        client
            .uploadPart(
                part ->
                    part.bucket(place.bucket()).key(place.key()).uploadId(id).partNumber(number),
                body)
            .eTag();
    return CompletedPart.builder().partNumber(number).eTag(tag).build();
  }

  private static InputStream open(Path file, long start, long length) {
    try {
      InputStream in = Files.newInputStream(file);
      in.skipNBytes(start);
      return new LengthAwareInputStream(in, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only the answer may have been lost, and a store may refuse to complete an upload twice. */
  private void settle(SdkException failure) {
    try {
      close();
    } catch (SdkException e) {
      throw new FurrowException(
          ErrorCode.OUTCOME_UNKNOWN, place + ": " + failure.getMessage(), List.of(), failure);
    }
    try {
      var found = client.headObject(head -> head.bucket(place.bucket()).key(place.key()));
      if (found.metadata().containsValue(name)) {
        return;
      }
    } catch (SdkException e) {
      failure.addSuppressed(e);
    }
    throw failure;
  }

  @Override
  public void close() {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    try {
      client.abortMultipartUpload(
          abort -> abort.bucket(place.bucket()).key(place.key()).uploadId(id));
    } catch (NoSuchUploadException _) {
      // An earlier attempt has ended it.
    }
  }
}
