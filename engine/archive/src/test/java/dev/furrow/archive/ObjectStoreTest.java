package dev.furrow.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.testing.S3Server;
import dev.furrow.testing.TestPorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** What the archive's protocol assumes, of a folder and of a real S3 server. */
class ObjectStoreTest {
  @TempDir static Path folder;
  private static S3Server server;

  @BeforeAll
  static void start() throws IOException {
    server = new S3Server(folder.resolve("s3"));
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  private static ObjectStore s3(String url, String secret) {
    return s3(server.endpoint(), url, secret);
  }

  private static ObjectStore s3(URI endpoint, String url, String secret) {
    return new S3Objects(
        new ArchiveUrl(url),
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.of(S3Server.REGION))
            .credentialsProvider(() -> AwsBasicCredentials.create(S3Server.ACCESS_KEY, secret)));
  }

  static List<ObjectStore> stores() throws IOException {
    return List.of(
        ObjectStore.at(ArchiveUrl.of(Files.createDirectories(folder.resolve("my archive")))),
        s3(server.url("some/prefix/"), S3Server.SECRET_KEY));
  }

  static List<ObjectStore> unusable() throws IOException {
    return List.of(
        ObjectStore.labelledAt(
            ArchiveUrl.of(Files.createDirectories(folder.resolve("mount point")))),
        ObjectStore.at(ArchiveUrl.of(folder.resolve("unmounted"))),
        s3(server.url("refusing"), "mistyped"));
  }

  @ParameterizedTest
  @MethodSource("stores")
  void oneOfManyPutsWins(ObjectStore store) {
    int racers = 8;
    List<List<Boolean>> races =
        atOnce(
            5,
            key ->
                atOnce(
                    racers,
                    racer -> store.putIfAbsent("race/" + key, new byte[] {racer.byteValue()})));
    for (int key = 0; key < races.size(); key++) {
      assertThat(races.get(key)).containsOnlyOnce(true);
      assertThat(store.get("race/" + key)).containsExactly(races.get(key).indexOf(true));
    }
  }

  @Test
  void aLoserThatIsKeptWaitingLearnsThatTheKeyIsTaken() throws IOException {
    HttpServer queueing =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.claim()), 0);
    queueing.createContext(
        "/",
        call -> {
          if (call.getRequestMethod().equals("HEAD")) {
            call.sendResponseHeaders(200, -1);
          }
        });
    queueing.start();
    try (ObjectStore store =
        s3(
            URI.create("http://127.0.0.1:" + queueing.getAddress().getPort()),
            server.url("queueing"),
            S3Server.SECRET_KEY)) {
      assertThat(store.putIfAbsent("key", new byte[1])).isFalse();
    } finally {
      queueing.stop(0);
    }
  }

  private static <T> List<T> atOnce(int count, Function<Integer, T> task) {
    return IntStream.range(0, count).boxed().gather(Gatherers.mapConcurrent(count, task)).toList();
  }

  @ParameterizedTest
  @MethodSource("stores")
  void aFileIsReadInRangesListedAndDeleted(ObjectStore store) throws IOException {
    byte[] bytes = new byte[9 << 20];
    new Random(1).nextBytes(bytes);
    assertThat(store.putIfAbsent("a/b/c", Files.write(folder.resolve("file"), bytes))).isTrue();
    store.putIfAbsent("a/empty", new byte[0]);
    store.putIfAbsent("ab/other", new byte[1]);

    assertThat(store.get("a/b/c")).isEqualTo(bytes);
    assertThat(store.get("a/empty")).isEmpty();
    assertThat(store.<byte[]>read("a/b/c", 5_000_000, 70_000, InputStream::readAllBytes))
        .isEqualTo(Arrays.copyOfRange(bytes, 5_000_000, 5_070_000));
    assertThat(store.keys("a/")).containsExactly("a/b/c", "a/empty");

    store.delete("a/b/c");
    store.delete("a/b/c");
    assertThat(store.get("a/b/c")).isNull();
    assertThat(store.keys("a/b/")).isEmpty();
    assertThat(store.keys("a/")).containsExactly("a/empty");
  }

  @ParameterizedTest
  @MethodSource("stores")
  void whatCopyingAndMountingToolsLeaveIsNotListed(ObjectStore store) {
    for (String name : List.of("a/b", "a_$folder$", "a/.DS_Store", ".keep")) {
      store.putIfAbsent("copied/" + name, new byte[0]);
    }
    if (store instanceof S3Objects) {
      store.putIfAbsent("copied/empty/", new byte[0]);
    }

    assertThat(store.keys("copied/")).containsExactly("copied/a/b");
  }

  @ParameterizedTest
  @MethodSource("unusable")
  void aStoreThatCannotBeUsedNeverPassesForEmpty(ObjectStore store) {
    List<Runnable> calls =
        List.of(
            () -> store.get("a/b"),
            () -> store.keys("a/"),
            () -> store.putIfAbsent("a/b", new byte[1]),
            () -> store.delete("a/b"));
    for (Runnable call : calls) {
      assertThatThrownBy(call::run)
          .isInstanceOf(ArchiveException.class)
          .hasMessageContaining("is unavailable");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "/a", "file://a", "file:///", "s3://", "s3://k:s@b/p", "s3://bbb/../a"})
  void otherUrlsAreRefused(String url) {
    assertThatThrownBy(() -> new ArchiveUrl(url)).hasMessageContaining("s3://BUCKET/PREFIX");
  }
}
