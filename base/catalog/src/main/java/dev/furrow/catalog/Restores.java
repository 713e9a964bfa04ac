package dev.furrow.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.access.Token;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The restores and recoveries in a cluster's history, oldest first. A backup can't show what
 * followed it, so each is in doubt from its entry until an administrator confirms it. Meanwhile
 * every value is degraded and no version is promoted, no topic is read, and the backup's tokens are
 * refused. A confirmation is final, and changes no earlier instant.
 *
 * @param spared the one older token that works after a recovery, which comes with no new one
 */
public record Restores(
    List<Restore> all, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String spared) {
  public static final Restores NONE = new Restores(List.of(), null);

  /**
   * One restore from a backup.
   *
   * @param confirmedAt {@link Times#NEVER} until then
   * @param awaitsArchive it was confirmed without the archive, which has not been read for it since
   */
  public record Restore(
      @Micros long backupAsOf,
      @Micros long restoredAt,
      @Micros long confirmedAt,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsArchive) {
    public Restore(long backupAsOf, long restoredAt, long confirmedAt) {
      this(backupAsOf, restoredAt, confirmedAt, false);
    }

    /** What may be lost, and the way on. */
    public String describe() {
      return "the cluster was restored at %s from a backup or disk as of %s, and lacks any later loads, patches, reverts, definitions, gate results, erasures, changes of `readers`, rollbacks and revocations (repeat them or give them up, and run `furrow confirm-restore --reason TEXT`)"
          .formatted(Times.format(restoredAt), Times.format(backupAsOf));
    }
  }

  public Restores {
    all = List.copyOf(all);
  }

  /** The oldest restore that had not been confirmed at an acceptance time. Every read asks. */
  public @Nullable Restore unconfirmedAt(long asOf) {
    for (int i = 0; i < all.size(); i++) {
      Restore restore = all.get(i);
      if (restore.restoredAt() <= asOf && asOf < restore.confirmedAt()) {
        return restore;
      }
    }
    return null;
  }

  /** {@link Restore#describe} of that restore, if there is one. */
  public @Nullable String problemAt(long asOf) {
    return unconfirmedAt(asOf) instanceof Restore restore ? restore.describe() : null;
  }

  /**
   * Whether a token came from a backup that is not confirmed, so that its revocation may be lost.
   */
  public boolean doubts(Token token) {
    return doubts(token.createdAt()) && !token.name().equals(spared);
  }

  /** The same for any right that was granted at this time. */
  public boolean doubts(long grantedAt) {
    for (int i = 0; i < all.size(); i++) {
      Restore restore = all.get(i);
      if (restore.confirmedAt() == Times.NEVER && grantedAt < restore.restoredAt()) {
        return true;
      }
    }
    return false;
  }

  public Restores plus(Restore restore) {
    return new Restores(Stream.concat(all.stream(), Stream.of(restore)).toList(), null);
  }

  public Restores sparing(@Nullable String token) {
    return new Restores(all, token);
  }

  public boolean awaitConfirmation() {
    return doubts(Times.BEGINNING);
  }

  public Restores allConfirmed(long time, boolean withoutArchive) {
    return new Restores(
        all.stream()
            .map(
                one ->
                    one.confirmedAt() <= time
                        ? one
                        : new Restore(one.backupAsOf(), one.restoredAt(), time, withoutArchive))
            .toList(),
        null);
  }

  public boolean awaitArchive() {
    return all.stream().anyMatch(Restore::awaitsArchive);
  }

  public Restores withArchiveRead() {
    return new Restores(
        all.stream()
            .map(one -> new Restore(one.backupAsOf(), one.restoredAt(), one.confirmedAt()))
            .toList(),
        spared);
  }
}
