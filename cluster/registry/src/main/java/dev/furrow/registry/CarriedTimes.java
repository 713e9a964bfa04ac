package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Readers;
import dev.furrow.core.Erasure;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link LastingChanges} come from another history, whose time may have leapt ahead. They have
 * happened, so none may keep a time that is still to come: reads would wait for it, and an erasure
 * would take rows that have yet to be sent.
 */
public final class CarriedTimes {
  private CarriedTimes() {}

  /** As many changes, in their order, with each time that is after {@code now} brought back. */
  public static List<Change> by(long now, List<Change> changes) {
    List<Change> past = new ArrayList<>(changes.size());
    // A microsecond apart, or a key's two erasures would become one.
    long nextErasure = now;
    for (Change change : changes) {
      past.add(
          switch (change) {
            case Change.AddErasure(Erasure one) when one.reachesPast(now) ->
                new Change.AddErasure(one.by(one.since() > now ? nextErasure++ : now));
            case Change.PutReaders(Readers readers) when readers.changedAt() > now ->
                new Change.PutReaders(new Readers(readers.teams(), now));
            case Change.PutToken(var token) when !token.active() && token.revokedAt() > now ->
                new Change.PutToken(token.revoked(now));
            case Change.AddAudit(AuditEntry entry) when entry.time() > now ->
                new Change.AddAudit(
                    new AuditEntry(
                        now,
                        entry.author(),
                        entry.team(),
                        entry.action(),
                        entry.subject(),
                        entry.detail(),
                        entry.reason()));
            default -> change;
          });
    }
    return past;
  }
}
