/**
 * Continuous backup to the archive, and restores from it. A shard at an instant is a {@link
 * dev.furrow.backup.Base} and the log after it. The registry is a snapshot and the rulings after
 * it.
 *
 * <p>Each second the leader's {@link dev.furrow.backup.PointWriter} has every primary's {@link
 * dev.furrow.backup.Shipper} upload what is new, and then puts one {@link dev.furrow.backup.Point}.
 * That put commits. Nothing is remembered but the last point, so after any failure, in any process,
 * recording goes on from the newest point in the archive, in a {@link dev.furrow.backup.Chapter} of
 * its own.
 *
 * <p>A shard's {@link dev.furrow.backup.ArchivedProgress} is <b>unstarted</b>, then <b>logging</b>,
 * and <b>restorable</b> once it has a base. It is logging again if every copy has trimmed what was
 * not shipped, and unstarted if the registry has lost entries.
 *
 * <p>The invariants, which {@code verify/models/points.py} checks:
 *
 * <ol>
 *   <li>A point names only accepted entries, and only objects whose upload has succeeded.
 *   <li>A track's log has no hole after its base. A reply counts only for the track that was sent.
 *   <li>A chapter has one writer, so two leaders may branch but never mix.
 *   <li>The pruner writes its floor and then reads the holds. A restore writes its hold and then
 *       reads the floor. So a restore is refused, or keeps what it needs until its hold expires.
 *   <li>The newest restorable instant is never pruned.
 * </ol>
 */
@NullMarked
package dev.furrow.backup;

import org.jspecify.annotations.NullMarked;
