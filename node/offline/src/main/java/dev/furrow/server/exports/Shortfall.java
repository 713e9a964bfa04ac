package dev.furrow.server.exports;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.core.TimeRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an export's rows lack. The guide to the lake explains each part.
 *
 * @param late like the next two, null during an upgrade, when not every shard can be asked
 */
record Shortfall(
    List<GapStanding> gaps,
    List<TimeRange> uncovered,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<TimeRange>> uncoveredFields,
    List<String> withheld,
    @Nullable String horizon,
    @Nullable String watermark,
    @Nullable Long lagMs,
    @Nullable List<TimeRange> late,
    @Nullable Long rejects,
    @Nullable Long erasedKeys,
    long erasures,
    @Nullable String restore) {}
