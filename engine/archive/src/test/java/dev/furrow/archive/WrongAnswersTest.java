package dev.furrow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.FileDigests;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.testing.FaultyLink;
import dev.furrow.testing.FaultyLink.Fault;
import dev.furrow.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive's protocol on a real S3 server, whose answers may be well formed and yet wrong. */
class WrongAnswersTest {
  private static final S3Server SERVER = S3Server.inScratchFolder();
  private static final FaultyLink LINK = new FaultyLink(SERVER);
  private static final String TEXT = "history";
  private static final Fault NO_SUCH_KEY =
      Fault.answer("404 Not Found", "<Error><Code>NoSuchKey</Code></Error>");

  private final String prefix = UUID.randomUUID().toString();
  private final ObjectStore objects =
      new S3Objects(new ArchiveUrl(SERVER.url(prefix)), WholeAnswersTest.through(LINK));

  @TempDir Path folder;
  private Archive archive;
  private String sha256;

  @BeforeEach
  void holdAFile() throws IOException {
    LINK.heal();
    archive = new Archive(objects, "one", folder);
    sha256 = upload("a", TEXT);
  }

  private String upload(String root, String text) throws IOException {
    Path file = Files.writeString(folder.resolve(root), text);
    String digest = FileDigests.of(file);
    archive.hold(root, Set.of(digest));
    archive.upload(digest, file);
    return digest;
  }

  /**
   * Runs a check once for each of its reads and listings, which then says that nothing is there.
   */
  private static void withEachAbsence(Runnable check) {
    int turn = 0;
    do {
      AtomicInteger before = new AtomicInteger(turn++);
      LINK.follow(
          call ->
              !List.of("GET", "LIST").contains(call.verb()) || before.getAndDecrement() != 0
                  ? Fault.NONE
                  : call.verb().equals("GET") ? NO_SUCH_KEY : Fault.EMPTY_PAGE);
      check.run();
    } while (LINK.heal() > 0);
    assertThat(turn).isGreaterThan(1);
  }

  private Collector.Outcome collect(String... knownRoots) {
    return Collector.collect(objects, 0, 0, List.of(knownRoots));
  }

  private List<String> stored(String kind) {
    return SERVER.keys(prefix + "/" + kind + "/");
  }

  private void condemn() {
    SERVER.put(stored("files").getFirst().replace("/files/", "/condemned/") + "/0", "");
  }

  @Test
  void noOneAnswerCondemnsOrDeletesAHeldFile() {
    withEachAbsence(() -> assertThat(collect().misjudged()).isEmpty());
    assertThat(stored("condemned")).isEmpty();

    condemn();
    withEachAbsence(() -> assertThat(collect().misjudged()).hasSize(1));
    assertThat(stored("files")).hasSize(1);
  }

  @Test
  void noOneAnswerEndsAPurge() {
    archive.release("a");
    withEachAbsence(() -> assertThat(Collector.unneededBy("one", objects)).containsExactly(sha256));
  }

  @Test
  void noOneAnswerMakesAFileLost() {
    withEachAbsence(
        () -> {
          assertThat(new Archive(objects, "one", folder).read(sha256, 0, 4))
              .asString(UTF_8)
              .isEqualTo("hist");
          assertThat(archive.scrub(sha256)).isTrue();
          assertThat(Archive.lists(objects, sha256, TEXT.length())).isTrue();
          archive.download(sha256, folder.resolve("copy"));
        });
  }

  @Test
  void noOneAnswerLetsACondemnedObjectStandOrHealsAFileAway() {
    condemn();
    withEachAbsence(() -> assertThat(archive.has(sha256)).isFalse());
    withEachAbsence(
        () -> {
          collect().misjudged().forEach(archive::heal);
          assertThat(stored("condemned")).isEmpty();
          assertThat(stored("files")).singleElement().extracting(SERVER::text).isEqualTo(TEXT);
          condemn();
        });
  }

  @Test
  void noOneReadDeletesAnUploadThatOthersMayRelyOn() {
    LINK.breakNext(
        1,
        call -> call.verb().equals("GET") && call.key().contains("/files/"),
        Fault.answer("200 OK", "other bytes"));
    assertThatThrownBy(() -> upload("b", "more")).hasMessageContaining("did not give back");
    assertThat(stored("files")).hasSize(2);
  }

  @Test
  void aStoreThatContradictsItselfAboutARootStopsTheCollector() {
    condemn();
    String root = archive.rootKey("a");
    LINK.follow(call -> call.lists(prefix + "/roots/") ? Fault.EMPTY_PAGE : Fault.NONE);
    assertThatThrownBy(() -> collect(root)).hasMessageContaining("does not list it");
    LINK.follow(call -> call.key().endsWith(root) ? NO_SUCH_KEY : Fault.NONE);
    assertThatThrownBy(() -> collect(root)).hasMessageContaining("does not give it");
    assertThat(stored("files")).hasSize(1);

    LINK.heal();
    archive.release("a");
    assertThat(collect(root).deleted()).as("once the root is released").isOne();
  }

  /** Here some calls fail for good, and their callers try again as nodes do. */
  @Test
  void behindAFailingLinkEachFileIsRightOrRefusedAsUnavailable() throws IOException {
    List<String> digests = new ArrayList<>();
    for (int n = 0; n < 4; n++) {
      digests.add(upload("r" + n, TEXT + n));
    }
    archive.release("a");
    LINK.fail(2, 0.5);
    int right = 0;
    for (int turn = 0; turn < 24; turn++) {
      int n = turn % digests.size();
      try {
        assertThat(archive.read(digests.get(n), 0, 8)).asString(UTF_8).isEqualTo(TEXT + n);
        right++;
        assertThat(collect().misjudged()).isEmpty();
      } catch (ArchiveException e) {
        assertThat(e).hasMessageContaining("is unavailable");
      }
    }
    assertThat(LINK.heal()).isGreaterThan(50);
    assertThat(right).isPositive();
    collect();
    collect();
    assertThat(stored("files")).map(key -> key.split("/", -1)[2]).hasSameElementsAs(digests);
    assertThat(stored("condemned")).isEmpty();
  }
}
