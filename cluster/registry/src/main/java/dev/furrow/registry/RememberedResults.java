package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.gates.GateDefinition;
import dev.furrow.catalog.gates.HoldoutRule;
import dev.furrow.core.Bytes;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The results of the newest commands that came with an idempotency key. Refusals are kept too, or a
 * late duplicate could succeed after its sender was told that it had failed.
 *
 * <p>Large results give way sooner than their keys do. A retry changes nothing either way.
 */
final class RememberedResults {
  static final int CAPACITY = 10_000;

  private static final int SMALL_BYTES = 1 << 10;
  private static final int ROOM_FOR_LARGE_BYTES = 8 << 20;

  /** So that all of a backup's answers fit the one entry that restores them. */
  private static final int BACKED_UP_BYTES = 400;

  private final SequencedMap<String, Answer> entries = new LinkedHashMap<>();
  private final SequencedMap<String, Answer> large = new LinkedHashMap<>();
  private long largeBytes;

  /** A result as it is logged and stored. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Answer(String key, String fingerprint, byte[] result) {
    void writeTo(Bytes.Writer out) {
      out.string(key).string(fingerprint).sized(result);
    }

    static Answer readFrom(Bytes.Reader in) {
      return new Answer(in.string(), in.string(), in.sized());
    }
  }

  /**
   * Hashes of an actor's key and of what it asked for, so that neither's size matters.
   *
   * @param formerKey under which levels before 5 stored it, with a person's username
   * @param firstFingerprint as release 0.1.0 had it
   */
  record Request(String key, String formerKey, String fingerprint, String firstFingerprint) {
    static @Nullable Request of(Actor actor, @Nullable String key, Command command, Level level) {
      Object request = key == null ? null : command.request();
      if (request == null) {
        return null;
      }
      String fingerprint =
          command instanceof Command.Recall recall ? recall.fingerprint() : hash(request);
      String sender =
          level.isAtLeast(Level.V0_5) ? Identity.lastingPart(actor.name()) : actor.name();
      return new Request(
          hash(sender + " " + key),
          hash(actor.name() + " " + key),
          fingerprint,
          request instanceof Command.Apply apply && !apply.definitions().gates().isEmpty()
              ? hash(withoutLaterDefaults(apply))
              : fingerprint);
    }

    /** Gates have gained these two. */
    private static JsonNode withoutLaterDefaults(Command.Apply apply) {
      JsonNode json = Json.MAPPER.readTree(Json.bytes(apply));
      for (int i = 0; i < apply.definitions().gates().size(); i++) {
        GateDefinition gate = apply.definitions().gates().get(i);
        if (gate.callers().isEmpty() && gate.holdout().equals(HoldoutRule.DEFAULT)) {
          ((ObjectNode) json.at("/definitions/gates/" + i)).remove(List.of("holdout", "callers"));
        }
      }
      return json;
    }

    Answer answered(Result result) {
      return new Answer(key, fingerprint, result.encode());
    }

    static String hash(Object value) {
      return Sha256.hex(Json.bytes(value)).substring(0, 32);
    }
  }

  @Nullable Result find(Request request) {
    Answer entry = entries.getOrDefault(request.key(), entries.get(request.formerKey()));
    if (entry == null) {
      return null;
    }
    if (!entry.fingerprint().equals(request.fingerprint())
        && !entry.fingerprint().equals(request.firstFingerprint())) {
      return Result.Refused.REUSED_KEY;
    }
    return Result.decode(entry.result());
  }

  void add(Answer entry) {
    entries.put(entry.key(), entry);
    if (entry.result().length > SMALL_BYTES) {
      large.put(entry.key(), entry);
      largeBytes += entry.result().length;
    }
    if (entries.size() > CAPACITY) {
      release(entries.pollFirstEntry().getKey());
    }
    while (largeBytes > ROOM_FOR_LARGE_BYTES && large.size() > 1) {
      Answer oldest = large.firstEntry().getValue();
      entries.put(oldest.key(), shortened(oldest));
      release(oldest.key());
    }
  }

  private void release(String key) {
    if (large.remove(key) instanceof Answer entry) {
      largeBytes -= entry.result().length;
    }
  }

  private static Answer shortened(Answer answer) {
    Result summary = summaryOf(Result.decode(answer.result()));
    return new Answer(answer.key(), answer.fingerprint(), summary.encode());
  }

  /** The same outcome without its details. */
  private static Result summaryOf(Result result) {
    List<String> note = List.of("the details of the first answer are no longer kept");
    return switch (result) {
      case Result.Refused refused ->
          new Result.Refused(refused.code(), "%.120s...".formatted(refused.message()), note);
      case Result.Moved move ->
          new Result.Moved(
              move.version(), move.previous(), move.acceptedAt(), List.of(), note, move.share());
      case Result.Applied applied -> new Result.Applied(applied.acceptedAt(), note, List.of());
      case Result.Recorded recorded -> new Result.Recorded(recorded.acceptedAt(), List.of());
      default -> result;
    };
  }

  void writeTo(Bytes.Writer out) {
    out.varint(entries.size());
    entries.values().forEach(entry -> entry.writeTo(out));
  }

  static RememberedResults readFrom(Bytes.Reader in) {
    RememberedResults results = new RememberedResults();
    Ruling.list(in, Answer::readFrom).forEach(results::add);
    return results;
  }

  RememberedResults copy() {
    RememberedResults copy = new RememberedResults();
    copy.entries.putAll(entries);
    copy.large.putAll(large);
    copy.largeBytes = largeBytes;
    return copy;
  }

  /** Only of changes that a backup as of {@code time} has. A later one must be made again. */
  Result.Answers madeBy(long time, Catalog catalog) {
    RememberedResults kept = new RememberedResults();
    for (Answer entry : entries.values()) {
      if (madeAt(Result.decode(entry.result()), catalog) <= time) {
        kept.add(entry.result().length > BACKED_UP_BYTES ? shortened(entry) : entry);
      }
    }
    Bytes.Writer out = new Bytes.Writer();
    kept.writeTo(out);
    return new Result.Answers(out.toArray());
  }

  private static long madeAt(Result result, Catalog catalog) {
    return switch (result) {
      case Result.Done done -> done.acceptedAt();
      case Result.Applied applied -> applied.acceptedAt();
      case Result.LoadChanged changed -> changed.acceptedAt();
      case Result.Registered added ->
          catalog.model(added.model()).version(added.version()).registeredAt();
      case Result.Recorded recorded -> recorded.acceptedAt();
      case Result.Moved moved -> moved.acceptedAt();
      case Result.Overridden overridden -> overridden.acceptedAt();
      case Result.Kept kept -> kept.acceptedAt();
      case Result.Refused _, Result.Answers _ -> Times.NEVER;
    };
  }
}
