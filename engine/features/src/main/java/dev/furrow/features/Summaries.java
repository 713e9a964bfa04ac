package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.features.fold.FoldPlan;
import dev.furrow.features.fold.Summariser;
import dev.furrow.features.fold.SummaryPlan;
import dev.furrow.store.FileSet;
import dev.furrow.store.Rounds;
import dev.furrow.store.RowComparison;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.StoreReader;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryOffer;
import dev.furrow.store.SummaryWriter;
import dev.furrow.store.engine.Reader;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes serving summaries for the {@linkplain WantedViews wanted views}. They never change an
 * answer, so a copy may take another's or write its own. One thread at a time may write a store's.
 */
public final class Summaries {
  private static final Logger LOG = LoggerFactory.getLogger(Summaries.class);

  /**
   * The longest that one summary serves. Shorter ones have shorter edges, but more copies of the
   * pages.
   */
  private static final long STRETCH = 8 * Times.HOUR;

  /** With this many, a summary is due to be written again with all their measures. */
  private static final int MAX_SUPPLEMENTS = 16;

  /** A load of less summarised time than this slows reads too little to be worth waiting for. */
  private static final long FORESEEN_FROM = 6 * Times.HOUR;

  private record Wanted(
      List<Division.Member> members, SummaryPlan plan, Division<List<Division.Member>> division) {
    Wanted(List<Division.Member> members) {
      this(members, Summaries.plan(members), new Division<>(members, share -> share));
    }
  }

  private record Lack(int tableId, Summary base, List<Division.Member> members) {}

  private final Supplier<Catalog> catalog;
  private final WantedViews<Wanted> wanted;

  /** Takes the source of the node's newest catalog. */
  public Summaries(Supplier<Catalog> catalog) {
    this.catalog = catalog;
    wanted = new WantedViews<>(catalog, Summaries::wantedOf);
  }

  /**
   * Whether a table that may have busy entities is due for new summaries: because time has passed,
   * a load reached into them, they have many supplements, or a file was lost.
   */
  public boolean areLacking(ShardStore store) {
    long now = store.readableAt();
    Sight sight = Sight.at(now, catalog.get()::loadStates);
    return plansFor(store).entrySet().stream()
        .anyMatch(
            table -> {
              Summary summary = store.summary(table.getKey(), now, sight);
              return summary == null
                  || summary.supplements().size() >= MAX_SUPPLEMENTS
                  || summary.isOvertaken(table.getValue().start(now), sight);
            });
  }

  /** Whether a view was added or resumed that the summaries of the present don't have. */
  public boolean needSupplements(ShardStore store) {
    return !findLacks(store).isEmpty();
  }

  /** Writes, beside the summaries of the present and the later ones, just what they lack. */
  public void supplement(ShardStore store) {
    for (Lack lack : findLacks(store)) {
      long asOf = lack.base().asOf();
      Sight sight = Sight.at(store.readableAt(), catalog.get()::loadStates);
      List<TimeRange> serves = new ArrayList<>(List.of(lack.base().serves()));
      while (store.summary(lack.tableId(), serves.getLast().to(), sight) instanceof Summary next
          && next.asOf() == asOf) {
        serves.add(next.serves());
      }
      SummaryPlan plan = plan(lack.members());
      write(store, lack.tableId(), plan, plan.order(asOf, serves, lack.base()));
    }
  }

  private List<Lack> findLacks(ShardStore store) {
    long now = store.readableAt();
    Sight sight = Sight.at(now, catalog.get()::loadStates);
    List<Lack> lacks = new ArrayList<>();
    for (Map.Entry<Integer, Wanted> table : wantedIn(store).entrySet()) {
      if (store.summary(table.getKey(), now, sight) instanceof Summary base) {
        List<Summary> all = Division.withSupplements(base);
        var last = table.getValue().division().among(all).getLast();
        if (last.summary() == all.size()) {
          lacks.add(new Lack(table.getKey(), base, last.compiled()));
        }
      }
    }
    return lacks;
  }

  /** When the oldest of the summaries that serve now was made, or now if there is none. */
  public long madeAt(ShardStore store) {
    long now = store.readableAt();
    Sight sight = Sight.at(now, catalog.get()::loadStates);
    return wanted.plans().keySet().stream()
        .mapToLong(
            tableId ->
                store.summary(tableId, now, sight) instanceof Summary summary
                    ? summary.asOf()
                    : now)
        .min()
        .orElse(now);
  }

  /**
   * Replaces a store's summaries.
   *
   * @param asOf a time that the store has flushed
   * @param until they serve reads from {@code asOf} up to this time
   */
  public void write(ShardStore store, long asOf, long until) {
    var _ = takeOrWrite(store, asOf, until, List.of(), store.files(), store.files());
  }

  /** The same, taking those that another copy offers if they pass a check. Returns how many did. */
  public int takeOrWrite(
      ShardStore store,
      long asOf,
      long until,
      List<SummaryOffer> offers,
      FileSet.Source source,
      RowComparison.Peer builder) {
    List<TimeRange> serves = stretches(asOf, until);
    Map<Integer, SummaryPlan> plans = plansFor(store);
    store.dropSummariesExcept(plans.keySet());
    int taken = 0;
    for (SummaryOffer offer : offers) {
      int tableId = offer.files().tableId();
      if (plans.get(tableId) instanceof SummaryPlan plan) {
        SummaryWriter.Order order = plan.order(asOf, serves, null);
        try {
          fill(store.files().receive(offer, order, source, builder), store, tableId, plan, order);
          plans.remove(tableId);
          taken++;
        } catch (FurrowException | UncheckedIOException e) {
          LOG.info("This copy writes a summary of its own: {}", e.getMessage());
        }
      }
    }
    plans.forEach((tableId, plan) -> write(store, tableId, plan, plan.order(asOf, serves, null)));
    return taken;
  }

  /** Whether a store has a table that is worth summaries. */
  public boolean areWanted(ShardStore store) {
    return !plansFor(store).isEmpty();
  }

  /** Whether a load could reach far into some store's summaries. */
  public boolean mayForesee(int tableId, LoadState load) {
    return wanted.plans().containsKey(tableId)
        && !catalog.get().table(tableId).isBatchSource()
        && reachesFar(load, Times.BEGINNING, load.sealedAt());
  }

  /** Whether publishing a load would take much of the use out of a store's summaries. */
  public boolean shouldForesee(ShardStore store, int tableId, LoadState load) {
    long now = store.readableAt();
    Summary summary = store.summary(tableId, now, Sight.at(now, catalog.get()::loadStates));
    return summary != null
        && wanted.plans().get(tableId) instanceof Wanted ofTable
        && reachesFar(load, ofTable.plan().start(now), summary.asOf());
  }

  private static boolean reachesFar(LoadState load, long from, long to) {
    return load.ownsRange()
        && Math.min(to, load.range().to()) > Math.max(from, load.range().from()) + FORESEEN_FROM;
  }

  /**
   * Like {@link #write}, for one table, and for the time when a load that was sealed by {@code
   * asOf} has been published. The present summaries serve until then.
   */
  public void foresee(ShardStore store, int tableId, long loadId, long asOf, long until) {
    if (wantedIn(store).get(tableId) instanceof Wanted ofTable) {
      SummaryPlan plan = ofTable.plan();
      write(
          store, tableId, plan, plan.order(asOf, stretches(asOf, until), null).foreseeing(loadId));
    }
  }

  private List<TimeRange> stretches(long asOf, long until) {
    List<TimeRange> serves = new ArrayList<>();
    for (long from = asOf; from < until; from = serves.getLast().to()) {
      // Across midnight, a window that hops by a day would put that whole day in the edge.
      long midnight = from - Math.floorMod(from, Times.DAY) + Times.DAY;
      long to = Math.min(Math.min(from + STRETCH, midnight), until);
      for (Wanted ofTable : wanted.plans().values()) {
        for (Division.Member member : ofTable.members()) {
          to = Math.min(to, member.window().nextLeap(from));
        }
      }
      serves.add(new TimeRange(from, to));
    }
    return serves;
  }

  private void write(ShardStore store, int tableId, SummaryPlan plan, SummaryWriter.Order order) {
    fill(store.summarise(tableId, order), store, tableId, plan, order);
  }

  private static void fill(
      SummaryWriter writer,
      ShardStore store,
      int tableId,
      SummaryPlan plan,
      SummaryWriter.Order order) {
    StoreReader reader = Reader.waiting();
    MappedCheckpoint checkpoints = new MappedCheckpoint(/* residentOnly= */ false);
    try (writer) {
      Summariser summariser = new Summariser(plan, order.serves(), writer);
      for (long leastRows = plan.leastRows(); writer.next(leastRows); ) {
        EntityKey entity = writer.entity();
        int slices =
            reader.events(store, tableId, entity, order.from(), Times.NEVER, writer.sight());
        if (slices > 0) {
          summariser.write(reader, slices, checkpoints);
        }
      }
      writer.commit();
    }
  }

  /**
   * Only a table with large blocks can have an entity that is worth a record. A batch source's
   * windows end before the times that a summary serves.
   */
  private Map<Integer, SummaryPlan> plansFor(ShardStore store) {
    Map<Integer, Wanted> all = wantedIn(store);
    Map<Integer, SummaryPlan> ofBusy = new HashMap<>();
    store.forEachSegment(
        segment -> {
          Wanted ofTable = all.get(segment.tableId());
          if (ofTable != null
              && !ofBusy.containsKey(segment.tableId())
              && segment.largeBlockCount() > 0
              && !catalog.get().table(segment.tableId()).isBatchSource()) {
            ofBusy.put(segment.tableId(), ofTable.plan());
          }
        });
    return ofBusy;
  }

  /**
   * An aggregate whose window reaches into the archive is left out until the store has fetched it.
   */
  private Map<Integer, Wanted> wantedIn(ShardStore store) {
    Map<Integer, Wanted> local = new HashMap<>();
    long earliest = store.readableAt() - 2 * Rounds.LENGTH;
    wanted
        .plans()
        .forEach(
            (tableId, all) -> {
              long from = store.archived().localFrom(tableId);
              if (all.plan().start(earliest) >= from) {
                local.put(tableId, all);
                return;
              }
              List<Division.Member> some =
                  all.members().stream()
                      .filter(one -> SummaryPlan.start(one.window(), earliest) >= from)
                      .toList();
              if (!some.isEmpty()) {
                local.put(tableId, new Wanted(some));
              }
            });
    return local;
  }

  private static Wanted wantedOf(List<WantedViews.Wanted> features, Table source) {
    List<Division.Member> members = new ArrayList<>();
    for (WantedViews.Wanted feature : features) {
      members.add(
          new Division.Member(members.size(), feature.over(source.schema()), feature.window()));
    }
    return new Wanted(members);
  }

  private static SummaryPlan plan(List<Division.Member> members) {
    FoldPlan.Builder fold = new FoldPlan.Builder();
    IntSortedSet fields = new IntAVLTreeSet();
    for (Division.Member member : members) {
      member.aggregation().measures().forEach(measure -> fold.add(measure, member.window()));
      member.aggregation().fields().forEach(fields::add);
    }
    return new SummaryPlan(fold.build(), fields.toIntArray());
  }
}
