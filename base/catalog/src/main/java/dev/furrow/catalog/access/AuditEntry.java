package dev.furrow.catalog.access;

import dev.furrow.catalog.legacy.QuotedValues;
import dev.furrow.core.Micros;
import org.jspecify.annotations.Nullable;

/**
 * Who changed what, and why.
 *
 * @param action such as {@code promote} or {@code publish_load}
 * @param subject the name of what was changed
 * @param reason the author's own words
 */
public record AuditEntry(
    @Micros long time,
    String author,
    String team,
    String action,
    String subject,
    String detail,
    @Nullable String reason) {
  public AuditEntry {
    detail = QuotedValues.cutFrom(detail);
    reason = QuotedValues.cutFromAny(reason);
  }
}
