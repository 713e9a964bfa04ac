package dev.furrow.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** An object that appears only once all its parts are there. */
final class BucketUpload implements AutoCloseable {
  private static final long LEAST_PART = 32 << 20;
  private static final int MOST_PARTS = 10_000;

  private final S3Client client;
  private final Place place;
  private final String id;
  private boolean isFinished;

  BucketUpload(S3Client client, Place place) {
    this.client = client;
    this.place = place;
    id =
        client
            .createMultipartUpload(begin -> begin.bucket(place.bucket()).key(place.key()))
            .uploadId();
  }

  void finish(Path file) throws IOException {
    long size = Files.size(file);
    int partBytes = Math.toIntExact(Math.max(LEAST_PART, Math.ceilDiv(size, MOST_PARTS)));
    List<CompletedPart> parts = new ArrayList<>();
    try (InputStream in = Files.newInputStream(file)) {
      do {
        int number = parts.size() + 1;
        String tag =
            client
                .uploadPart(
                    part ->
                        part.bucket(place.bucket())
                            .key(place.key())
                            .uploadId(id)
                            .partNumber(number),
                    RequestBody.fromBytes(in.readNBytes(partBytes)))
                .eTag();
        parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
      } while ((long) parts.size() * partBytes < size);
    }
    client.completeMultipartUpload(
        end ->
            end.bucket(place.bucket())
                .key(place.key())
                .uploadId(id)
                .multipartUpload(all -> all.parts(parts)));
    isFinished = true;
  }

  @Override
  public void close() {
    if (!isFinished) {
      client.abortMultipartUpload(
          abort -> abort.bucket(place.bucket()).key(place.key()).uploadId(id));
    }
  }
}
