package dev.furrow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.FileDigests;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.testing.FaultyLink;
import dev.furrow.testing.FaultyLink.Call;
import dev.furrow.testing.FaultyLink.Fault;
import dev.furrow.testing.S3Server;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Each kind of call to a real S3 server, with its answer cut at each byte. */
class WholeAnswersTest {
  private static final S3Server SERVER = S3Server.inScratchFolder();
  private static final FaultyLink LINK = new FaultyLink(SERVER);
  private static final ObjectStore OBJECTS =
      new S3Objects(new ArchiveUrl(SERVER.url("a")), through(LINK));
  private static final S3Client CLIENT = S3Clients.of(through(LINK));
  private static final String TEXT = "a few bytes of history";
  private static final List<String> MANY =
      IntStream.range(1000, 2100).mapToObj(n -> "many/" + n).toList();

  /** A client that retries as often as the product's, but without its pauses. */
  static S3ClientBuilder through(FaultyLink link) {
    return S3Client.builder()
        .endpointOverride(link.endpoint())
        .region(Region.of(S3Server.REGION))
        .credentialsProvider(
            () -> AwsBasicCredentials.create(S3Server.ACCESS_KEY, S3Server.SECRET_KEY))
        .overrideConfiguration(
            calls ->
                calls.retryStrategy(
                    S3Clients.RETRIES.toBuilder()
                        .backoffStrategy(BackoffStrategy.retryImmediately())
                        .build()));
  }

  @BeforeAll
  static void fill() {
    OBJECTS.putIfAbsent("one/text", TEXT.getBytes(UTF_8));
    MANY.parallelStream().forEach(key -> SERVER.put("a/" + key, ""));
  }

  @AfterEach
  void heal() {
    LINK.heal();
  }

  private static void withEachCut(Runnable check) {
    AtomicInteger length = new AtomicInteger(1);
    for (int cut = 0; cut < length.get(); cut++) {
      int kept = cut;
      LINK.breakNext(
          1,
          _ -> true,
          new Fault.Answered(
              answer -> {
                length.set(answer.length());
                return answer.substring(0, Math.min(kept, answer.length()));
              }));
      check.run();
    }
    assertThat(length.get()).isGreaterThan(100);
  }

  @Test
  void aCutListingIsRetried() {
    withEachCut(() -> assertThat(OBJECTS.keys("one/")).containsExactly("one/text"));
  }

  @Test
  void aCutReadIsRetried() {
    withEachCut(() -> assertThat(OBJECTS.get("one/text")).asString(UTF_8).isEqualTo(TEXT));
    withEachCut(
        () ->
            assertThat(OBJECTS.<byte[]>read("one/text", 2, 3, InputStream::readAllBytes))
                .asString(UTF_8)
                .isEqualTo("few"));
    withEachCut(() -> assertThat(OBJECTS.get(MANY.getFirst())).isEmpty());
    withEachCut(() -> assertThat(OBJECTS.get("one/absent")).isNull());
  }

  @Test
  void aCutDownloadIsRetried(@TempDir Path folder) {
    AtomicInteger files = new AtomicInteger();
    withEachCut(
        () -> {
          Path file = folder.resolve("" + files.incrementAndGet());
          CLIENT.getObject(
              get -> get.bucket(S3Server.BUCKET).key("a/one/text"),
              ResponseTransformer.toFile(file));
          assertThat(file).hasContent(TEXT);
        });
  }

  @Test
  void aCutDeleteIsRetried() {
    withEachCut(() -> OBJECTS.delete("one/absent"));
    assertThat(SERVER.keys("a/one/")).containsExactly("a/one/text");
  }

  @Test
  void aPartWhoseTagIsCutIsSentAgain() {
    String id =
        CLIENT.createMultipartUpload(begin -> begin.bucket(S3Server.BUCKET).key("b")).uploadId();
    withEachCut(
        () ->
            assertThat(
                    CLIENT
                        .uploadPart(
                            put -> put.bucket(S3Server.BUCKET).key("b").uploadId(id).partNumber(1),
                            RequestBody.fromString(TEXT))
                        .eTag())
                .matches("\"\\p{XDigit}{32}\""));
  }

  static List<Fault> pagesThatProveNothing() {
    return List.of(
        Fault.CUT_AFTER_STATUS,
        Fault.cutInBody(0),
        Fault.cutInBody(0.9),
        new Fault.Answered(_ -> "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"),
        Fault.page(""),
        Fault.page("<IsTruncated>true</IsTruncated>"));
  }

  @ParameterizedTest
  @MethodSource("pagesThatProveNothing")
  void aLaterPageIsRetriedAndThenRefused(Fault fault) {
    LINK.breakNext(2, Call::isLaterPage, fault);
    assertThat(OBJECTS.keys("many/")).isEqualTo(MANY);
    assertThat(LINK.heal()).isEqualTo(2);

    LINK.breakNext(Integer.MAX_VALUE, Call::isLaterPage, fault);
    assertThatThrownBy(() -> OBJECTS.keys("many/"))
        .isInstanceOf(ArchiveException.class)
        .hasMessageContainingAll("is unavailable", "cut short");
  }

  @Test
  void aReadThatIsAlwaysCutIsAnOutageAndNoLoss(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("file"), TEXT);
    String sha256 = FileDigests.of(file);
    Archive archive = new Archive(OBJECTS, "cluster", folder);
    archive.upload(sha256, file);

    for (Fault fault : List.of(Fault.CUT_AFTER_STATUS, Fault.cutInBody(0.5))) {
      LINK.follow(call -> call.verb().equals("GET") ? fault : Fault.NONE);
      assertThatThrownBy(() -> archive.read(sha256, 0, 9)).hasMessageContaining("is unavailable");
      assertThatThrownBy(() -> archive.scrub(sha256)).hasMessageContaining("is unavailable");
    }
    LINK.heal();
    assertThat(archive.read(sha256, 2, 3)).asString(UTF_8).isEqualTo("few");
  }
}
