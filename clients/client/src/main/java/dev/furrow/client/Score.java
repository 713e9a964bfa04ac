package dev.furrow.client;

import dev.furrow.core.Micros;
import dev.furrow.core.ReasonCode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A model's answer.
 *
 * @param score null for an external model
 * @param asOf the instant that replays this answer
 * @param degraded whether the answer accepted more lag than the default allows
 * @param unknownEntity whether no table had a row of one of the request's keys, which may be a
 *     mistake
 * @param features an object of values by name, if they were asked for
 * @param reasons the adverse ones, largest first, if they were asked for
 */
public record Score(
    String model,
    int version,
    @Nullable Double score,
    @Micros long asOf,
    double lagMs,
    boolean degraded,
    @Nullable String decisionId,
    @Nullable JsonNode features,
    boolean unknownEntity,
    @Nullable List<ReasonCode> reasons) {}
