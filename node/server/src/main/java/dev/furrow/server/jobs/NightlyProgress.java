package dev.furrow.server.jobs;

import dev.furrow.core.Json;
import dev.furrow.features.Checkpoints.Verification;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which shards a nightly run has done, so that another attempt at it does only the rest. Each
 * shard's members keep that in memory for one another, and so it outlasts a node's restart.
 */
final class NightlyProgress {
  private static final Logger LOG = LoggerFactory.getLogger(NightlyProgress.class);
  private static final int MOST_RUNS = 32;

  /** Tells of a shard's result, or without one asks for it. */
  private record Note(String run, int shard, @Nullable Verification result) {}

  private final PeerFiles peers;
  private final SequencedMap<String, Map<Integer, CompletableFuture<Verification>>> runs =
      new LinkedHashMap<>();

  NightlyProgress(Transport transport, PeerFiles peers) {
    this.peers = peers;
    transport.on(
        MessageType.NIGHTLY_PROGRESS,
        (_, body) ->
            CompletableFuture.completedFuture(Json.bytes(hear(Json.read(body, Note.class)))));
  }

  /**
   * Does a shard's part of a run, unless this node is doing it, or some member knows its result.
   */
  @SuppressWarnings("ReferenceEquality")
  CompletableFuture<Verification> once(
      String run, int shard, Supplier<CompletableFuture<Verification>> work) {
    CompletableFuture<Verification> result = new CompletableFuture<>();
    CompletableFuture<Verification> first = keepFirst(run, shard, result);
    if (first == result) {
      var _ =
          result.completeAsync(
              () -> {
                List<Verification> known = tellOthers(new Note(run, shard, null));
                Verification done = known.isEmpty() ? work.get().join() : known.getFirst();
                var _ = tellOthers(new Note(run, shard, done));
                LOG.info(
                    "Shard {}: the nightly run has checked {} checkpoints", shard, done.checked());
                return done;
              },
              Thread::startVirtualThread);
    }
    return first.copy();
  }

  private List<Verification> tellOthers(Note note) {
    List<CompletableFuture<Verification[]>> replies =
        peers.liveMembers(note.shard()).stream()
            .filter(node -> !peers.isSelf(node))
            .map(node -> peers.call(node, MessageType.NIGHTLY_PROGRESS, Json.bytes(note)))
            .map(reply -> reply.thenApply(body -> Json.read(body, Verification[].class)))
            .map(reply -> reply.exceptionally(_ -> new Verification[0]))
            .toList();
    return replies.stream().flatMap(reply -> Stream.of(reply.join())).toList();
  }

  private synchronized List<Verification> hear(Note note) {
    if (note.result() instanceof Verification result) {
      var _ = keepFirst(note.run(), note.shard(), CompletableFuture.completedFuture(result));
    }
    return Stream.ofNullable(runs.getOrDefault(note.run(), Map.of()).get(note.shard()))
        .filter(known -> known.state() == Future.State.SUCCESS)
        .map(CompletableFuture::resultNow)
        .toList();
  }

  private synchronized CompletableFuture<Verification> keepFirst(
      String run, int shard, CompletableFuture<Verification> result) {
    var ofRun = runs.computeIfAbsent(run, _ -> new HashMap<>());
    if (runs.size() > MOST_RUNS) {
      runs.pollFirstEntry();
    }
    return ofRun.merge(shard, result, (old, next) -> old.isCompletedExceptionally() ? next : old);
  }
}
