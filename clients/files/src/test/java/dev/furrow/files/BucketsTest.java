package dev.furrow.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.archive.S3Clients;
import dev.furrow.testing.FaultyLink;
import dev.furrow.testing.S3Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** A folder in a real S3 server gives the same answer as on a disk. */
class BucketsTest {
  @AutoClose private static final S3Server S3 = S3Server.inScratchFolder();
  @AutoClose private static final FaultyLink LINK = new FaultyLink(S3);

  private static final int OVER_A_PAGE = 1_001;

  @TempDir Path disk;
  private Buckets buckets;

  @BeforeAll
  static void useOnlyTheLink() {
    for (String option : LINK.jvmOptions()) {
      String[] pair = option.substring("-D".length()).split("=", 2);
      System.setProperty(pair[0], pair[1]);
    }
  }

  @BeforeEach
  void open(@TempDir Path scratch) {
    buckets = new Buckets(scratch);
  }

  @AfterEach
  void close() {
    LINK.heal();
    buckets.close();
  }

  /** A mark that ends in a slash is a folder with nothing in it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          d=1/a.csv     | _temporary/0/                       | ''         | has not finished
          d=1/a.csv     | _temporary_$folder$                 | ''         | has not finished
          d=1/a.csv     | _temporary_$folder$                 | d=1        | has not finished
          d=1/a.csv     | d=2/_temporary/0/b.csv              | ''         | has not finished
          d=1/a.csv     | .spark-staging-5b/_temporary/b.csv  | ''         | has not finished
          d=1/a.csv     | .hive-staging_hive_1/b.csv          | d=1        | has not finished
          d=1/a.csv     | __magic_job-1/b.pending             | d=1/a.csv  | has not finished
          part-0.csv    | _temporary/0/b.csv                  | part-0.csv | has not finished
          part-0.csv    | 0-unfinished-export-1.parquet       | ''         | has not finished
          part-0.csv    | 0-unfinished-export-1.parquet       | part-0.csv | has not finished
          d=1/a.parquet | _delta_log/                         | d=1        | a Delta Lake table
          a.csv         | delta_0000001_0000001_0000/000000_0 | ''         | a transactional Hive table
          a.csv         | ducklake-019c4f3a-7b10-7e21-a1d4-5f0c2b9e8d11.parquet        | '' | a DuckLake table
          a.csv         | bucket-0/data-019c4f3a-7b10-7e21-a1d4-5f0c2b9e8d11-0.parquet | '' | a Paimon table
          a.csv         | _temporary/0/b.csv                  | a.csv      |
          done/a.csv    | _temporary/0/b.csv                  | done       |
          d=1/a.csv     | _old/b.csv                          | ''         |
          d=1/a.csv     | d=1_$folder$                        | ''         |
          a.csv         | _temporary_notes.txt                | ''         |
          000000_0      | _SUCCESS                            | ''         |
          """)
  void aDiskAndABucketGiveOneAnswer(String file, String mark, String named, String cause)
      throws IOException {
    String root = UUID.randomUUID() + "/";
    put(root + file);
    put(root + mark);

    for (String place : List.of(disk.resolve(root + named).toString(), S3.url(root + named))) {
      if (cause == null) {
        assertThat(filesAt(place)).singleElement().asString().endsWith(file);
      } else {
        assertThatThrownBy(() -> filesAt(place)).hasMessageContaining(cause);
      }
    }
  }

  @Test
  void anIcebergTableIsKnownBeyondTheFirstPageOfItsMetadata() {
    IntStream.range(0, OVER_A_PAGE).forEach(n -> S3.put("old/metadata/snap-" + n, ""));
    S3.put("old/metadata/v1.metadata.json", "{}");
    S3.put("old/data/a.parquet", "PAR1");

    assertThatThrownBy(() -> filesAt(S3.url("old/data"))).hasMessageContaining("an Iceberg table");
  }

  @Test
  void aFolderOfTwoPagesComesWholeOverAFaultyLink() {
    IntStream.range(0, OVER_A_PAGE).forEach(n -> S3.put("long/" + n, textOf(n)));
    Random random = new Random(1);
    LINK.follow(
        call ->
            !call.isLastAttempt() && (call.verb().equals("LIST") || random.nextInt(20) == 0)
                ? FaultyLink.Fault.any(random)
                : FaultyLink.Fault.NONE);

    Path copy = buckets.fetch(new Place(S3.url("long")));
    IntStream.range(0, OVER_A_PAGE)
        .forEach(n -> assertThat(copy.resolve(String.valueOf(n))).hasContent(textOf(n)));
  }

  /** Most are empty, which the server stores much sooner. */
  private static String textOf(int object) {
    return object % 10 == 0 ? "object " + object : "";
  }

  @Test
  void anObjectOfSeveralPartsIsWrittenThoughEachFirstAnswerIsLost() {
    byte[] content = new byte[33 << 20];
    new Random(1).nextBytes(content);
    LINK.follow(
        call ->
            call.head().contains("attempt=1;")
                ? FaultyLink.Fault.ANSWER_LOST
                : FaultyLink.Fault.NONE);

    Place place = new Place(S3.url("large.parquet"));
    buckets.write(place, file -> save(file, content));

    assertThat(buckets.fetch(place)).hasBinaryContent(content);
  }

  private List<Path> filesAt(String place) {
    return InputFile.list(List.of(buckets.fetch(new Place(place)))).stream()
        .map(InputFile::path)
        .toList();
  }

  private void put(String key) throws IOException {
    if (key.endsWith("/")) {
      Files.createDirectories(disk.resolve(key));
      try (S3Client client = S3Clients.of(S3Client.builder())) {
        client.putObject(put -> put.bucket(S3Server.BUCKET).key(key), RequestBody.empty());
      }
    } else {
      Files.createDirectories(disk.resolve(key).getParent());
      Files.writeString(disk.resolve(key), "PAR1");
      S3.put(key, "PAR1");
    }
  }

  private static Path save(Path file, byte[] content) {
    try {
      return Files.write(file, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
