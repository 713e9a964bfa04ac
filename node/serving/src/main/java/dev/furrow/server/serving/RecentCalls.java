package dev.furrow.server.serving;

import static java.util.function.BinaryOperator.maxBy;
import static java.util.stream.Collectors.toMap;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedKeys;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.server.decisions.KeysInDecisions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A recent request for each way in which an alias is called on this node's shards: by each token,
 * with each set of inputs, entity types and float types, with or without reasons. Unlike the newest
 * part of the decision log, it has the rare callers too.
 */
public final class RecentCalls {
  /** A caller that has been silent for longer is taken to be gone. */
  public static final long KEPT = Times.DAY;

  private static final long REFRESHED_AFTER = Times.SECOND;
  private static final long SHARED_AFTER = 5 * Times.SECOND;
  private static final long REVISED_AFTER = 10 * Times.SECOND;
  private static final long MAX_BYTES = 4 << 20;

  /** A call as it goes to another node, or to disk. */
  record Heard(Question question, long time, boolean answered) {}

  record Digest(List<Heard> calls) {}

  private record Way(String model, String alias, String caller, int inputNames, boolean answered) {
    static Way of(Question question, boolean answered) {
      ScoreRequest request = question.request();
      JsonNode inputs = request.inputs();
      int names = inputs == null ? 0 : inputs.propertyNames().hashCode();
      if (request.floatTypes() != null) {
        names += request.floatTypes().toString().hashCode(); // An enum's hash differs by process.
      }
      if (request.entities() != null) {
        names += 31 * request.entities().keys().keySet().hashCode();
      }
      names += request.reasons() > 0 ? 1 : 0;
      return new Way(question.model(), request.alias(), question.caller(), names, answered);
    }
  }

  /** In JSON, so that its size is known. */
  public static final class Call {
    private final byte[] question;
    private final int inputNames;
    private final long time;
    private final long sharedAt;

    private Call(Question question, Way way, long time, long sharedAt) {
      this.question = Json.bytes(question);
      this.inputNames = way.inputNames();
      this.time = time;
      this.sharedAt = sharedAt;
    }

    public Question question() {
      return Json.read(question, Question.class);
    }

    /** A hash of them. */
    public int inputNames() {
      return inputNames;
    }

    public long time() {
      return time;
    }
  }

  private final Map<Way, Call> calls = new ConcurrentHashMap<>();
  private volatile Consumer<Heard> sharing = _ -> {};
  private long bytes;
  private long revision;
  private long revisedAt;

  /** Names who is told of each new way at once, and of a known one every few seconds. */
  void shareWith(Consumer<Heard> listener) {
    sharing = listener;
  }

  /** Spares the calls to one alias the look-up, while they keep coming in the way last answered. */
  final class Usual {
    private volatile @Nullable Kept last;

    void note(Question question, long time) {
      if (!isKept(question, time)) {
        RecentCalls.this.note(question, time);
      }
    }

    /** Kept beside the newest, since one that the holder refuses tells nothing about a target. */
    void noteAnswered(Question question, long time) {
      if (!isKept(question, time)
          && RecentCalls.this.note(question, time, true) instanceof Call kept) {
        last = new Kept(question.caller(), kept.inputNames, kept.time);
      }
    }

    private boolean isKept(Question question, long time) {
      return last instanceof Kept kept
          && time - kept.time() <= REFRESHED_AFTER
          && kept.caller().equals(question.caller())
          && kept.inputNames() == Way.of(question, true).inputNames();
    }
  }

  private record Kept(String caller, int inputNames, long time) {}

  void note(Question question, long time) {
    note(question, time, false);
  }

  /** Returns what is then kept of its way. */
  private @Nullable Call note(Question question, long time, boolean answered) {
    if (question.request().isReplay()) {
      return null;
    }
    Way way = Way.of(question, answered);
    Call last = calls.get(way);
    if (last == null || time - last.sharedAt > SHARED_AFTER) {
      keep(way, new Call(question, way, time, time));
      sharing.accept(new Heard(question, time, answered));
    } else if (time - last.time > REFRESHED_AFTER) {
      keep(way, new Call(question, way, time, last.sharedAt));
    }
    return calls.get(way);
  }

  /** Takes a request that another node has answered. */
  void learn(Heard heard) {
    Way way = Way.of(heard.question(), heard.answered());
    if (!(calls.get(way) instanceof Call last) || last.time < heard.time()) {
      keep(way, new Call(heard.question(), way, heard.time(), heard.time()));
    }
  }

  void learn(Digest digest) {
    digest.calls().forEach(this::learn);
  }

  Digest digest(Predicate<Heard> wanted) {
    return new Digest(
        calls.entrySet().stream()
            .map(
                entry ->
                    new Heard(
                        entry.getValue().question(),
                        entry.getValue().time,
                        entry.getKey().answered()))
            .filter(wanted)
            .toList());
  }

  /**
   * Rises with a way that is new, long unused or forgotten, and every few seconds while others
   * come.
   */
  synchronized long revision() {
    return revision;
  }

  public List<Call> of(String model, String alias) {
    return calls.entrySet().stream()
        .filter(
            entry -> entry.getKey().model().equals(model) && entry.getKey().alias().equals(alias))
        .map(Map.Entry::getValue)
        // The newest is usually the answered one too, and need not be tried twice.
        .collect(
            toMap(
                call -> ByteBuffer.wrap(call.question),
                call -> call,
                maxBy(Comparator.comparingLong(Call::time))))
        .values()
        .stream()
        .toList();
  }

  /** Their inputs are borrowers' data, which nothing needs any longer. */
  synchronized void forgetOld(long now) {
    calls.forEach(
        (way, call) -> {
          if (now > call.time + KEPT) {
            remove(way);
            revision++;
          }
        });
  }

  /** Drops the calls that name an erased key. */
  synchronized void forgetErased(ErasedKeys erasures) {
    calls.forEach(
        (way, call) -> {
          if (call.time <= erasures.newestAt()
              && keysOf(call.question().request(), erasures)
                  .anyMatch(key -> erasures.lastOfHash(key.hash()) >= call.time)) {
            remove(way);
            revision++;
          }
        });
  }

  private static Stream<EntityKey> keysOf(ScoreRequest request, ErasedKeys erasures) {
    Stream<EntityKey> inInputs =
        Stream.ofNullable(request.inputs())
            .flatMap(inputs -> erasures.entityTypes().stream().map(inputs::path))
            .flatMap(value -> Stream.ofNullable(KeysInDecisions.keyIn(value)));
    return Stream.concat(
        Stream.concat(Stream.of(request.entity()), inInputs),
        Stream.ofNullable(request.entities())
            .flatMap(others -> others.keys().values().stream())
            .filter(Objects::nonNull));
  }

  private synchronized void keep(Way way, Call call) {
    Call replaced = calls.put(way, call);
    bytes += call.question.length - (replaced == null ? 0 : replaced.question.length);
    if (replaced == null || call.time - Math.min(replaced.time, revisedAt) > REVISED_AFTER) {
      revision++;
      revisedAt = Math.max(revisedAt, call.time);
    }
    if (bytes > MAX_BYTES) {
      makeRoom();
    }
  }

  /** Those who call in most ways lose their oldest, so that no caller pushes a quiet one out. */
  private void makeRoom() {
    Map<List<String>, Long> ofCaller = new HashMap<>();
    Map<Way, Long> depth = new HashMap<>();
    List<Way> ways = new ArrayList<>(calls.keySet());
    ways.sort(Comparator.comparingLong((Way way) -> call(way).time).reversed());
    for (Way way : ways) {
      long size = call(way).question.length;
      depth.put(way, ofCaller.merge(List.of(way.model(), way.caller()), size, Long::sum));
    }
    ways.sort(Comparator.comparing(depth::get));
    while (bytes > MAX_BYTES / 2) {
      remove(ways.removeLast());
    }
  }

  private void remove(Way way) {
    bytes -= call(way).question.length;
    calls.remove(way);
  }

  private Call call(Way way) {
    return Objects.requireNonNull(calls.get(way));
  }
}
