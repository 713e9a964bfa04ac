package dev.furrow.catalog.models;

import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A model's versions, aliases, gate results and overrides. Every list is oldest first. */
public final class Model {
  private final List<ModelVersion> versions;
  private final int[] numbers;
  private final List<AliasMove> moves;
  private final List<GateResult> results;
  private final List<LagOverride> overrides;
  private final Map<String, Alias> aliases;
  private final Map<String, Alias> held;

  public Model(
      List<ModelVersion> versions,
      List<AliasMove> moves,
      List<GateResult> results,
      List<LagOverride> overrides) {
    this.versions = List.copyOf(versions);
    this.numbers = versions.stream().mapToInt(ModelVersion::version).toArray();
    this.moves = List.copyOf(moves);
    this.results = List.copyOf(results);
    this.overrides = List.copyOf(overrides);
    this.aliases =
        Collections.unmodifiableMap(
            moves.stream()
                .collect(
                    Collectors.groupingBy(
                        AliasMove::alias,
                        TreeMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), Alias::new))));
    Map<String, Alias> notWithdrawn = new TreeMap<>(aliases);
    notWithdrawn.values().removeIf(alias -> alias.version() == Alias.NONE);
    held = Collections.unmodifiableMap(notWithdrawn);
  }

  public String name() {
    return latest().spec().name();
  }

  /** The team that owns the model: that of its newest version. */
  public String team() {
    return latest().spec().team();
  }

  public List<ModelVersion> versions() {
    return versions;
  }

  public ModelVersion latest() {
    return versions.getLast();
  }

  /** Throws NOT_FOUND if there is no such version. */
  public ModelVersion version(int version) {
    int index = Arrays.binarySearch(numbers, version);
    if (index < 0) {
      throw FurrowException.notFound(
          "model %s has no version %d; its newest is %d"
              .formatted(name(), version, latest().version()));
    }
    return versions.get(index);
  }

  /** An alias that was never set has no moves. */
  public Alias alias(String name) {
    return aliases.getOrDefault(name, Alias.UNSET);
  }

  /** Those that a version holds now. */
  public Map<String, Alias> aliases() {
    return held;
  }

  /** Refuses a call for which this move of an alias is in force, if it took the holder away. */
  public void requireNoWithdrawal(String alias, AliasMove move) {
    if (move.kind() == AliasMove.Kind.WITHDRAW) {
      throw FurrowException.refused(
          "the alias %s of %s was withdrawn at %s; see `furrow model history`"
              .formatted(alias, name(), Times.format(move.acceptedAt())));
    }
  }

  /** Withdrawn ones too. */
  public Map<String, Alias> allAliases() {
    return aliases;
  }

  /** The version that held the alias at {@code asOf}, if any did. */
  public @Nullable ModelVersion resolve(String alias, long asOf) {
    int version = alias(alias).versionAt(asOf);
    return version == Alias.NONE ? null : version(version);
  }

  /** The moves of all aliases. */
  public List<AliasMove> moves() {
    return moves;
  }

  public List<GateResult> results() {
    return results;
  }

  /** The newest result of a check for a version, which is the one that counts. */
  public @Nullable GateResult result(int version, Gate gate, String check) {
    for (GateResult result : results.reversed()) {
      if (result.version() == version && result.isOf(gate, check)) {
        return result;
      }
    }
    return null;
  }

  public List<LagOverride> overrides() {
    return overrides;
  }

  /** The override in force at {@code asOf}. Each one ends those before it. */
  public @Nullable LagOverride overrideAt(long asOf) {
    for (int i = overrides.size() - 1; i >= 0; i--) {
      LagOverride override = overrides.get(i);
      if (override.from() <= asOf) {
        return asOf < override.until() ? override : null;
      }
    }
    return null;
  }

  /** Microseconds of stream lag that a version accepts at {@code asOf}, overrides included. */
  public long toleratedLag(ModelVersion version, long asOf) {
    long own = Times.of(version.spec().tolerateLag());
    LagOverride override = overrideAt(asOf);
    return override == null ? own : Math.max(own, Times.of(override.tolerateLag()));
  }
}
