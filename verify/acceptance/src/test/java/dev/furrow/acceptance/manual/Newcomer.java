package dev.furrow.acceptance.manual;

import static java.util.stream.Collectors.joining;

import dev.furrow.acceptance.Cli;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Follows guides to the letter, in a scratch folder. Only their ports and their paths in /tmp are
 * replaced, so that tests can share a machine.
 */
final class Newcomer implements AutoCloseable {
  private static final int DEFAULT_PORT = 7400;
  private static final Pattern PORT = Pattern.compile("(?<=:|--port )74\\d0\\b");
  private static final String AIM =
      "```console\n$ eval \"$(furrow cluster env --dir /tmp/furrow)\"\n```\n";

  private final Path dir;
  private final Cli settings;
  private final int firstPort = Ports.freeRange(100);

  Newcomer(Path dir) throws IOException {
    this.dir = dir;
    Cli cli = Cli.in(dir);
    String java = cli.command().command().stream().collect(joining("' '", "'", "'"));
    Path furrow = cli.write("bin/furrow", "#!/bin/sh\nexec " + java + " \"$@\"\n");
    Files.setPosixFilePermissions(furrow, PosixFilePermissions.fromString("rwx------"));
    Files.createSymbolicLink(dir.resolve("examples"), Page.CHECKOUT.resolve("examples"));
    String nodeOptions = System.getenv().getOrDefault("FURROW_NODE_JAVA_OPTS", "");
    settings =
        cli.with("PATH", furrow.getParent() + ":" + System.getenv("PATH"))
            .with("FURROW_NODE_JAVA_OPTS", nodeOptions + " -Xmx1g");
  }

  /** Leaves running the cluster from which the other guides start. */
  void buildFirstModel() throws IOException {
    run(relocated(Page.guide("first-model").text()));
  }

  void follow(String guide) throws IOException {
    follow(guide, Map.of());
  }

  /**
   * @param standIns what the test has in place of things that the guide expects its reader to have
   */
  void follow(String guide, Map<String, String> standIns) throws IOException {
    String text = relocated(AIM + Page.guide(guide).text());
    for (Map.Entry<String, String> standIn : standIns.entrySet()) {
      text = text.replace(standIn.getKey(), standIn.getValue());
    }
    run(text);
  }

  private void run(String text) throws IOException {
    try (Terminal terminal = new Terminal(settings, dir.resolve("printed"))) {
      for (Page.Step step : new Page(text).steps()) {
        switch (step) {
          case Page.SavedFile file -> settings.write(file.name(), file.content());
          case Page.Command command -> terminal.type(command);
        }
      }
    }
  }

  private String relocated(String text) {
    String explicit = text.replaceAll("cluster start(?!.*--port)", "$0 --port " + DEFAULT_PORT);
    return PORT.matcher(explicit)
        .replaceAll(port -> "" + (firstPort + Integer.parseInt(port.group()) - DEFAULT_PORT))
        .replace("/tmp/", dir + "/");
  }

  @Override
  public void close() throws IOException {
    try (Stream<Path> folders = Files.list(dir)) {
      folders.filter(LocalCluster::exists).map(LocalCluster::open).forEach(LocalCluster::stop);
    }
  }
}
