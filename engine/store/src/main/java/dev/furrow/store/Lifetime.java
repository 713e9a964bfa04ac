package dev.furrow.store;

import dev.furrow.core.Times;

/**
 * A version of a row, and the acceptance times {@code [from, until)} at which reads saw it.
 *
 * @param until {@link Times#NEVER} if it still stands
 */
public record Lifetime(RowVersion row, long from, long until) {}
