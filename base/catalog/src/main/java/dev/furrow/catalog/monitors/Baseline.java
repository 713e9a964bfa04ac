package dev.furrow.catalog.monitors;

/**
 * Where the shards keep what a version made of the holdout of its last passing gate run.
 *
 * @param holdout the rows' digest
 * @param file that of the distributions
 */
public record Baseline(String model, int version, String holdout, String file) {}
