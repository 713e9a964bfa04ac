/** How the copies of a shard come to have the same files. */
package dev.furrow.store.purge;
