package dev.furrow.acceptance.manual;

import static dev.furrow.acceptance.manual.Page.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** What can be checked of the manual without a cluster. */
class ManualTest {
  private static final Path DOCS = CHECKOUT.resolve("docs");

  @Test
  void everyLinkLeadsToAFileAndItsHeading() {
    List<String> broken = new ArrayList<>();
    for (Path page : pagesIn(CHECKOUT).toList()) {
      for (String link : Page.at(page).links()) {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
        if (!Files.exists(target)
            || (parts.length == 2 && !Page.at(target).anchors().contains(parts[1]))) {
          broken.add(CHECKOUT.relativize(page) + ": " + link);
        }
      }
    }
    assertThat(broken).isEmpty();
  }

  @Test
  void theIndexListsEveryPage() {
    List<String> listed = Page.at(DOCS.resolve("README.md")).links();
    assertThat(pagesIn(DOCS).map(page -> DOCS.relativize(page).toString()))
        .filteredOn(page -> !listed.contains(page))
        .containsExactly("README.md");
  }

  @Test
  void everyGuideShowsOutputThatATestChecks() {
    List<String> followed = new ArrayList<>(List.of("first-model"));
    Stream.of(DataGuidesTest.class, ModelGuidesTest.class, OperatingGuidesTest.class)
        .flatMap(tests -> Stream.of(tests.getDeclaredMethods()))
        .flatMap(test -> Stream.of(test.getAnnotationsByType(ValueSource.class)))
        .forEach(guides -> followed.addAll(List.of(guides.strings())));

    assertThat(pagesIn(Page.GUIDES).map(page -> page.toFile().getName().replace(".md", "")))
        .containsExactlyInAnyOrderElementsOf(followed);
    for (String guide : followed) {
      assertThat(Page.guide(guide).commands()).as(guide).anyMatch(any -> !any.shown().isBlank());
    }
  }

  @Test
  void theReadmeHasTheFirstModelsCommands() {
    assertThat(Page.at(CHECKOUT.resolve("README.md")).text())
        .containsSubsequence(
            Page.guide("first-model").commands().stream().map(Page.Command::line).toList());
  }

  @Test
  void theFraudExampleGivesItsClusterAFolder() {
    assertThat(Page.at(CHECKOUT.resolve("examples/card-fraud/README.md")).text())
        .contains("furrow cluster start --dir ");
  }

  @Test
  void theManifestKeepsTheIdentityOnALastingVolumeOfItsOwn() {
    JsonNode set =
        new YAMLMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(CHECKOUT.resolve("deploy/kubernetes.yaml"))
            .readAll()
            .getLast();
    JsonNode node = set.at("/spec/template/spec/containers/0");

    assertThat(volumeOf(node, "--identity="))
        .as("the identity's volume")
        .isNotEqualTo(volumeOf(node, "--data="))
        .isIn(set.at("/spec/volumeClaimTemplates").findValuesAsString("name"));
  }

  private static String volumeOf(JsonNode container, String option) {
    List<String> arguments = container.get("args").valueStream().map(JsonNode::asString).toList();
    return container
        .get("volumeMounts")
        .valueStream()
        .filter(
            mount ->
                arguments.stream()
                    .anyMatch(one -> one.startsWith(option + mount.get("mountPath").asString())))
        .max(Comparator.comparing(mount -> mount.get("mountPath").asString()))
        .orElseThrow()
        .get("name")
        .asString();
  }

  @Test
  void anExampleFailsOnOtherOutputOrAnotherExitCode() {
    Page.Command read = new Page.Command("furrow read", "... fees  2 ...\n");
    assertThat(read.accepts(0, "values\n  fees 2\n")).isTrue();
    assertThat(read.accepts(0, "values\n  fees 25\n")).isFalse();
    assertThat(read.accepts(1, "values\n  fees 2\n")).isFalse();
    assertThat(new Page.Command("furrow read", "2\n").accepts(0, "2\nwarning")).isFalse();
    assertThat(new Page.Command("furrow read # refused", "").accepts(0, "")).isFalse();
  }

  private static Stream<Path> pagesIn(Path folder) {
    return Stream.of(Objects.requireNonNull(folder.toFile().listFiles()))
        .filter(file -> !file.getName().matches("\\..*|target|node_modules"))
        .map(File::toPath)
        .flatMap(path -> Files.isDirectory(path) ? pagesIn(path) : Stream.of(path))
        .filter(path -> path.toString().endsWith(".md"));
  }
}
