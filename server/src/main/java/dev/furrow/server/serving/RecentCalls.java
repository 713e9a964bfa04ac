package dev.furrow.server.serving;

import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import tools.jackson.databind.JsonNode;

/**
 * A recent request for each way in which an alias is called on this node's shards: by each token,
 * with each set of inputs. Unlike the newest part of the decision log, it has the rare callers too.
 */
final class RecentCalls {
  private static final long REFRESHED_AFTER = Times.SECOND;
  private static final long SHARED_AFTER = 5 * Times.SECOND;
  private static final long MAX_BYTES = 4 << 20;

  private record Way(String model, String alias, String caller, int inputNames) {
    static Way of(Question question) {
      ScoreRequest request = question.request();
      JsonNode inputs = request.inputs();
      int names = inputs == null ? 0 : inputs.propertyNames().hashCode();
      return new Way(question.model(), request.alias(), question.caller(), names);
    }
  }

  /** In JSON, so that its size is known. */
  static final class Call {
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

    Question question() {
      return Json.read(question, Question.class);
    }

    /** A hash of them. */
    int inputNames() {
      return inputNames;
    }

    long time() {
      return time;
    }
  }

  private final Map<Way, Call> calls = new ConcurrentHashMap<>();
  private volatile ObjLongConsumer<Question> sharing = (_, _) -> {};
  private long bytes;

  /** Names who is told of each new way at once, and of a known one every few seconds. */
  void shareWith(ObjLongConsumer<Question> listener) {
    sharing = listener;
  }

  /** Costs nearly every request one look-up. */
  void note(Question question, long time) {
    if (question.request().isReplay()) {
      return;
    }
    Way way = Way.of(question);
    Call last = calls.get(way);
    if (last == null || time - last.sharedAt > SHARED_AFTER) {
      keep(way, new Call(question, way, time, time));
      sharing.accept(question, time);
    } else if (time - last.time > REFRESHED_AFTER) {
      keep(way, new Call(question, way, time, last.sharedAt));
    }
  }

  /** Takes a request that another node has answered. */
  void learn(Question question, long time) {
    Way way = Way.of(question);
    if (!(calls.get(way) instanceof Call last) || last.time < time) {
      keep(way, new Call(question, way, time, time));
    }
  }

  List<Call> of(String model, String alias) {
    return calls.entrySet().stream()
        .filter(
            entry -> entry.getKey().model().equals(model) && entry.getKey().alias().equals(alias))
        .map(Map.Entry::getValue)
        .toList();
  }

  private synchronized void keep(Way way, Call call) {
    Call replaced = calls.put(way, call);
    bytes += call.question.length - (replaced == null ? 0 : replaced.question.length);
    if (bytes > MAX_BYTES) {
      List<Map.Entry<Way, Call>> oldestFirst =
          calls.entrySet().stream()
              .sorted(Comparator.comparingLong(entry -> entry.getValue().time))
              .toList();
      for (int i = 0; bytes > MAX_BYTES / 2; i++) {
        calls.remove(oldestFirst.get(i).getKey());
        bytes -= oldestFirst.get(i).getValue().question.length;
      }
    }
  }
}
