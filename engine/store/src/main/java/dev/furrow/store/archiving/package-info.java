/** Moves a store's old runs to the archive, and back. */
package dev.furrow.store.archiving;
