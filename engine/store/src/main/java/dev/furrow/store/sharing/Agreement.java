package dev.furrow.store.sharing;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.store.FileSet;
import dev.furrow.store.ListedRun;
import dev.furrow.store.StoreFiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one copy's listed runs to the same bytes as the other members'.
 *
 * <p>Each copy builds every run itself, and nearly always writes the same bytes, which is the
 * strongest check and ships nothing. Where they differ, a copy takes the version that most members
 * list, and of two such the one with the lower SHA-256. A run is <i>own</i>, <i>fetched</i> (in no
 * manifest), or <i>agreed</i> (listed by a majority).
 *
 * <ul>
 *   <li>A fetched run is listed only once it is synced, has its SHA-256, and has the rows of the
 *       run that it replaces, read with this copy's saved dictionaries. So no step changes a row.
 *   <li>The own run is deleted only after the manifest that lists the other.
 *   <li>Lists may be stale or missing, and cost only a needless fetch. Once they hold still, copies
 *       with the same rows and dictionaries end with the same files.
 * </ul>
 *
 * <p>So nothing goes through the log, and no epoch or recovery can undo a step. {@code
 * verify/models/files.py} checks this. One thread at a time uses it.
 */
public final class Agreement {
  private static final Logger LOG = LoggerFactory.getLogger(Agreement.class);

  /** What another member has listed. */
  public record Peer(List<ListedRun> runs, FileSet.Source source) {}

  /**
   * How a copy's runs stand afterwards.
   *
   * @param fetched how many it took from others
   */
  public record Outcome(List<ListedRun> agreed, List<ListedRun> unagreed, int fetched) {}

  private record Held(ListedRun run, String sha256, FileSet.Source source) {}

  /** Versions whose rows are not this copy's. The audit finds out whose are wrong. */
  private final Set<String> refused = new HashSet<>();

  /** The {@code peers} are the other members that have answered. */
  public Outcome reconcile(StoreFiles files, List<Peer> peers, int majority) {
    Outcome first = agreeOnVersions(files, peers, majority);
    int regrouped =
        first.unagreed().isEmpty() ? 0 : regroup(first.unagreed(), files, peers, majority);
    if (regrouped == 0) {
      return first;
    }
    Outcome last = agreeOnVersions(files, peers, majority);
    return new Outcome(
        last.agreed(), last.unagreed(), first.fetched() + regrouped + last.fetched());
  }

  /**
   * Takes only runs that a majority has without this copy, so no two copies swap theirs. Returns
   * how many.
   */
  private int regroup(List<ListedRun> unagreed, StoreFiles files, List<Peer> peers, int majority) {
    Map<ListedRun.Contents, Long> holders =
        peers.stream()
            .flatMap(peer -> peer.runs().stream())
            .collect(Collectors.groupingBy(ListedRun::contents, Collectors.counting()));
    List<ListedRun> left = new ArrayList<>(unagreed);
    int taken = 0;
    for (Peer peer : peers) {
      List<ListedRun> usual =
          peer.runs().stream()
              .filter(run -> holders.getOrDefault(run.contents(), 0L) >= majority)
              .filter(run -> files.canRead(run.files()) && !refused.contains(run.files().sha256()))
              .toList();
      for (ListedRun run : unagreed) {
        if (Regrouping.around(run, left, usual) instanceof Regrouping group
            && group.own().getFirst().equals(run)
            && take(files, group, peer.source())) {
          left.removeAll(group.own());
          taken += group.theirs().size();
        }
      }
    }
    return taken;
  }

  private boolean take(StoreFiles files, Regrouping group, FileSet.Source source) {
    try {
      if (Futures.await(files.regroup(group.own(), group.theirs(), source))) {
        return true;
      }
      group.theirs().forEach(run -> refused.add(run.files().sha256()));
      LOG.error(
          "Another copy has other rows than this one around {}", group.own().getFirst().contents());
    } catch (FurrowException e) {
      LOG.info(
          "Keeping this copy's {} for now: {}", group.own().getFirst().contents(), e.getMessage());
    }
    return false;
  }

  private Outcome agreeOnVersions(StoreFiles files, List<Peer> peers, int majority) {
    List<ListedRun> own = files.runs();
    Map<ListedRun.Contents, List<Held>> versions =
        Stream.concat(Stream.of(new Peer(own, files)), peers.stream())
            .flatMap(
                peer ->
                    peer.runs().stream()
                        .map(run -> new Held(run, run.files().sha256(), peer.source())))
            .filter(held -> files.canRead(held.run().files()))
            .collect(Collectors.groupingBy(held -> held.run().contents()));
    List<ListedRun> agreed = new ArrayList<>();
    List<ListedRun> unagreed = new ArrayList<>();
    int fetched = 0;
    for (ListedRun run : own) {
      NavigableMap<String, List<Held>> holders =
          versions.getOrDefault(run.contents(), List.of()).stream()
              .collect(Collectors.groupingBy(Held::sha256, TreeMap::new, Collectors.toList()));
      String mine = run.files().sha256();
      holders.keySet().removeIf(version -> refused.contains(version) && !version.equals(mine));
      // The first of the largest.
      List<Held> best = Collections.max(holders.values(), Comparator.comparingInt(List::size));
      if (!best.getFirst().sha256().equals(mine) && take(files, best)) {
        fetched++;
        (best.size() + 1 >= majority ? agreed : unagreed).add(best.getFirst().run());
      } else {
        (holders.getOrDefault(mine, List.of()).size() >= majority ? agreed : unagreed).add(run);
      }
    }
    return new Outcome(agreed, unagreed, fetched);
  }

  private boolean take(StoreFiles files, List<Held> holders) {
    for (Held held : holders) {
      try {
        if (Futures.await(files.replace(held.run(), held.source()))) {
          return true;
        }
        refused.add(held.sha256());
        LOG.error("Another copy has other rows than this one in {}", held.run().contents());
        return false;
      } catch (FurrowException e) {
        LOG.info("Keeping this copy's {} for now: {}", held.run().contents(), e.getMessage());
      }
    }
    return false;
  }
}
