/**
 * One shard copy's rows. This package is the interface: start at {@link
 * dev.furrow.store.ShardStore} and {@link dev.furrow.store.StoreReader}. docs/internals/storage.md
 * describes the formats.
 *
 * <p>Each package below it depends only on those before it here: {@code bytes}, {@code block},
 * {@code segment}, {@code memory}, {@code table}, {@code read}, {@code manifest}, {@code
 * compaction}, {@code write}, {@code engine}.
 */
package dev.furrow.store;
