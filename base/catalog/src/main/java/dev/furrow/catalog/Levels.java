package dev.furrow.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** The acceptance time at which each {@link Level} that a cluster has reached began. */
public final class Levels {
  /** A cluster from before release 0.3.0, which recorded none. */
  public static final Levels FIRST = new Levels(new long[] {Times.BEGINNING});

  private final long[] starts;

  record Start(@Micros long at) {}

  private Levels(long[] starts) {
    this.starts = starts;
  }

  /** Those of a cluster that is created at this level. */
  public static Levels from(Level level) {
    return FIRST.raisedTo(level, Times.BEGINNING);
  }

  public Level current() {
    return Level.of(starts.length);
  }

  /** {@link Times#NEVER} if it has yet to begin. */
  public long beganAt(Level level) {
    return level.number() <= starts.length ? starts[level.number() - 1] : Times.NEVER;
  }

  /** Whether a level's rules answer for an acceptance time or a training snapshot. */
  public boolean holds(Level level, long instant) {
    return level.number() <= starts.length && instant >= starts[level.number() - 1];
  }

  /** The highest level that {@link #holds} then. */
  public Level at(long instant) {
    return Level.of((int) Arrays.stream(starts).filter(start -> start <= instant).count());
  }

  /** The instants at which the rules changed. */
  public LongStream changes() {
    return Arrays.stream(starts).filter(start -> start != Times.BEGINNING).distinct();
  }

  /** The levels that are skipped begin too. One that has begun keeps its time. */
  public Levels raisedTo(Level level, long time) {
    if (level.number() <= starts.length) {
      return this;
    }
    long[] raised = Arrays.copyOf(starts, level.number());
    Arrays.fill(raised, starts.length, raised.length, time);
    return new Levels(raised);
  }

  @JsonValue
  List<Start> toJson() {
    return Arrays.stream(starts).mapToObj(Start::new).toList();
  }

  /** Release 0.3.0 stored one time: when its own rules began. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Levels fromJson(JsonNode json) {
    if (json.isString()) {
      return FIRST.raisedTo(Level.V0_3, start(Json.MAPPER.createObjectNode().set("at", json)));
    }
    return new Levels(IntStream.range(0, json.size()).mapToLong(i -> start(json.get(i))).toArray());
  }

  private static long start(JsonNode json) {
    return Json.MAPPER.treeToValue(json, Start.class).at();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Levels levels && Arrays.equals(starts, levels.starts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(starts);
  }

  @Override
  public String toString() {
    return Arrays.toString(starts);
  }
}
