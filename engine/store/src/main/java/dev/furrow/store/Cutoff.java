package dev.furrow.store;

/**
 * What a retention takes from one table.
 *
 * @param before the event time before which rows go
 * @param keepsLatest whether each entity keeps the row that stood at that time, as in a view
 * @param trustedFrom a row that was accepted earlier stands in for no older one
 */
public record Cutoff(long before, boolean keepsLatest, long trustedFrom) {}
