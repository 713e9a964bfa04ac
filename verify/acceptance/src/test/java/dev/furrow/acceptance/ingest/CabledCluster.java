package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.local.Cable;
import dev.furrow.local.Cables;
import dev.furrow.local.ClusterInit;
import dev.furrow.local.Daemon;
import dev.furrow.local.Ports;
import dev.furrow.local.Program;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Nodes, three unless they are named, each of whose advertised ports is a cable. */
final class CabledCluster implements AutoCloseable {
  static final List<String> NAMES = List.of("north", "south", "west");

  final String token;
  final FurrowClient client;
  private final List<String> names;
  private final int firstPort;
  private final Map<String, Daemon> nodes = new HashMap<>();
  private final Cables cables = new Cables();

  CabledCluster(Path dir) throws IOException {
    this(dir, NAMES);
  }

  CabledCluster(Path dir, List<String> names) throws IOException {
    this.names = names;
    firstPort = Ports.freeRange(2 * names.size() + 1);
    String founders =
        names.stream()
            .map(name -> name + "=" + url(name).getAuthority())
            .collect(Collectors.joining(","));
    Path identity = dir.resolve("identity");
    token =
        ClusterInit.run(
            List.of("--dir=" + identity, "--nodes=" + founders, "--shards=" + 2 * names.size()));
    // First, so that a port that is taken leaves no node running.
    names.forEach(name -> cables.lay(url(name).getPort()));
    for (String name : names) {
      List<String> arguments =
          List.of(
              "node",
              "--identity=" + identity,
              "--data=" + dir.resolve(name),
              "--name=" + name,
              "--listen=" + Cables.BEHIND.getHostAddress());
      nodes.put(
          name,
          Daemon.start(
              Program.NODE.command(List.of("-Xmx1g"), "dev.furrow.server.Main", arguments),
              dir.resolve(name + ".log")));
    }
    client = connect(token);
  }

  FurrowClient connect(String secret) {
    return FurrowClient.connect(urls(), secret);
  }

  String urls() {
    return names.stream().map(name -> url(name).toString()).collect(Collectors.joining(","));
  }

  URI url(String name) {
    return URI.create("http://127.0.0.1:" + (firstPort + 2 * names.indexOf(name)));
  }

  /** A port that no node advertises. */
  int sparePort() {
    return firstPort + 2 * names.size();
  }

  /** Makes the spare port lead to the first node. */
  Cable detour() throws IOException {
    return new Cable(sparePort(), Cables.BEHIND, firstPort);
  }

  Daemon node(String name) {
    return nodes.get(name);
  }

  /** Carries the connections that other nodes open to this one. */
  Cable peerCable(String name) {
    return cables.ofPeers(url(name).getPort());
  }

  Collection<Cable> peerCables() {
    return names.stream().map(this::peerCable).toList();
  }

  Cable clientCable(String name) {
    return cables.ofClients(url(name).getPort());
  }

  Collection<Cable> clientCables() {
    return names.stream().map(this::clientCable).toList();
  }

  void awaitHealth() {
    for (String name : names) {
      eventually().until(() -> client.send(Request.get("/ready").onlyTo(url(name))).succeeded());
    }
  }

  String leader() {
    // There is none during an election.
    return Accounts.eventually().ignoreExceptions().until(() -> leaderSeenBy(client), _ -> true);
  }

  static String leaderSeenBy(FurrowClient client) {
    return client
        .get("/v1/status")
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("leader").asBoolean())
        .findFirst()
        .orElseThrow()
        .path("name")
        .asString();
  }

  static String after(String name) {
    return NAMES.get((NAMES.indexOf(name) + 1) % NAMES.size());
  }

  @Override
  public void close() throws IOException {
    nodes.values().forEach(Daemon::kill);
    cables.close();
    client.close();
  }
}
