/** How work that nobody waits for gives way to scoring and the streams. */
package dev.furrow.store.pacing;
