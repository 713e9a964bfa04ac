package dev.furrow.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The files that the copies of a shard share. Taking another copy's changes no row, and no write or
 * read waits for it.
 */
public interface StoreFiles extends FileSet.Source, RowComparison.Peer {
  /**
   * The streamed runs of periods that have ended, and the published loads, unless they are merging.
   */
  List<ListedRun> runs();

  /** Whether this copy's dictionaries start as the files need. */
  boolean canRead(FileSet files);

  /**
   * Puts another copy's run in the place of the one with the same contents.
   *
   * @return false, with nothing changed, if their rows differ after all
   */
  CompletableFuture<Boolean> replace(ListedRun theirs, FileSet.Source source);

  /**
   * The same for runs of one table that have the loads of some of this copy's, grouped otherwise.
   */
  CompletableFuture<Boolean> regroup(
      List<ListedRun> own, List<ListedRun> theirs, FileSet.Source source);

  /** The summaries as of a time, that this copy has written since it was opened. */
  List<SummaryOffer> offers(long asOf);

  /**
   * Fetches another copy's summaries in place of {@link ShardStore#summarise}. The writer visits
   * only the sample, and throws at a record that the offer has otherwise.
   */
  SummaryWriter receive(
      SummaryOffer offer,
      SummaryWriter.Order order,
      FileSet.Source source,
      RowComparison.Peer builder);
}
