package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.fold.Checkpoint;
import dev.furrow.features.fold.CheckpointPlan;
import dev.furrow.features.fold.CheckpointTree;
import dev.furrow.features.fold.Measure;
import dev.furrow.store.Block;
import dev.furrow.store.Segment;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.ShardStore;
import dev.furrow.store.SharedSegment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps partial aggregates of large blocks for the {@linkplain WantedViews wanted views}. One
 * serves a whole node, as the {@link SegmentHook} of its storage.
 *
 * <p>A checkpoint is a pure function of immutable blocks. It never changes an answer, so a copy may
 * build its own whenever it likes, or {@linkplain CheckpointExchange take another's}.
 */
public final class Checkpoints implements SegmentHook {
  /** How many of a store's segments have the checkpoints that they should have. */
  public record Progress(int done, int segments) {
    public boolean complete() {
      return done == segments;
    }
  }

  /** How many checkpoints were compared with their rows, and how many were damaged or differed. */
  public record Verification(long checked, long wrong) {}

  /**
   * About so many of another copy's checkpoints are checked in each file, or one in 64 if fewer.
   */
  private static final double MOST_CHECKED = 64;

  private static final double CHECKED_SHARE = 1.0 / 64;

  private final WantedViews<CheckpointPlan> wanted;
  private final CheckpointExchange exchange = new CheckpointExchange();
  private final LongAdder fetchedFiles = new LongAdder();

  /** Takes the source of the node's newest catalog. */
  public Checkpoints(Supplier<Catalog> catalog) {
    wanted = new WantedViews<>(catalog, (views, source) -> plan(views, source.schema()));
  }

  @Override
  public void beforeVisible(Segment segment) {
    complete(segment, Times.NEVER);
  }

  @Override
  public void beforeVisible(SharedSegment shared) {
    Segment segment = shared.segment();
    CheckpointPlan plan = wanted.plans().get(segment.tableId());
    if (plan == null || segment.largeBlockCount() == 0) {
      beforeVisible(segment);
    } else if (exchange.takeOrBuild(
        shared, draft -> adopt(segment, plan, draft), () -> beforeVisible(segment))) {
      fetchedFiles.increment();
    }
  }

  public CheckpointExchange exchange() {
    return exchange;
  }

  /** How many segments have got their checkpoints from another copy. */
  public long fetchedFiles() {
    return fetchedFiles.sum();
  }

  /** Gives a new segment another copy's file, if it has the wanted measures and passes a check. */
  private boolean adopt(Segment segment, CheckpointPlan plan, Path draft) {
    Path path = Sidecars.path(segment, 0);
    try {
      Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
      Sidecars files = Sidecars.open(segment);
      segment.attach(files);
      if (files.size() == 1 && Arrays.equals(files.layout().encode(), plan.layout().encode())) {
        double share = Math.min(CHECKED_SHARE, MOST_CHECKED / segment.largeBlockCount());
        new Sampler(share, new SplittableRandom()).sampleOneAtLeast(segment);
        if (!files.isDamaged()) {
          return true;
        }
      }
      files.close();
      segment.attach(Sidecars.NONE);
      Files.delete(path);
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Builds whatever a store's segments lack: after a view is added or resumed, or a file is lost or
   * damaged. It is cheap when they lack nothing.
   *
   * @param betweenSegments runs after each segment built, and may pause the work or throw to end it
   * @return how many segments were built
   */
  public int build(ShardStore store, Runnable betweenSegments) {
    int[] built = {0};
    store.forEachSegment(
        segment -> {
          if (complete(segment, store.readableAt())) {
            built[0]++;
            betweenSegments.run();
          }
        });
    return built[0];
  }

  public Progress progress(ShardStore store) {
    List<Boolean> done = new ArrayList<>();
    store.forEachSegment(segment -> done.add(lacking(segment, store.readableAt()) == null));
    return new Progress((int) done.stream().filter(Boolean::booleanValue).count(), done.size());
  }

  /**
   * Compares a random share of a store's checkpoints with a fold of their rows. The files of a
   * segment with a wrong one are taken out of use, and the next {@link #build} replaces them.
   */
  public Verification verify(ShardStore store, double share, RandomGenerator random) {
    Sampler sampler = new Sampler(share, random);
    store.forEachSegment(sampler::sample);
    return new Verification(sampler.checked, sampler.wrong);
  }

  /** Returns whether it had to build anything. */
  private boolean complete(Segment segment, long now) {
    synchronized (segment) {
      if (segment.attachment() == null) {
        segment.attach(Sidecars.open(segment));
      }
      SidecarWriter.Order order = lacking(segment, now);
      if (order == null) {
        return false;
      }
      try {
        segment.attach(SidecarWriter.build(segment, order));
        return true;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * What to write for a segment, if anything. Its first file has every measure for every block. A
   * later one has only new measures, and only for the blocks that reads from now on can reach.
   *
   * @param now {@link Times#NEVER} to leave the later files out
   */
  private SidecarWriter.@Nullable Order lacking(Segment segment, long now) {
    CheckpointPlan plan = wanted.plans().get(segment.tableId());
    if (plan == null) {
      return null;
    }
    Sidecars kept = Sidecars.of(segment).usable();
    if (kept.size() == 0) {
      return new SidecarWriter.Order(kept, plan, Times.BEGINNING);
    }
    if (now == Times.NEVER || plan.beyond(kept.layout()).start(now) > segment.maxTime()) {
      return null;
    }
    kept = kept.size() < Sidecars.MAX_FILES ? kept : kept.first(1);
    CheckpointPlan rest = plan.beyond(kept.layout());
    return new SidecarWriter.Order(kept, rest, rest.start(now));
  }

  /** Views share measures filter by filter, so a filter's belong on one page. */
  private static CheckpointPlan plan(List<WantedViews.Wanted> features, TableSchema source) {
    Map<@Nullable String, List<CheckpointPlan.Need>> byFilter = new LinkedHashMap<>();
    for (WantedViews.Wanted feature : features) {
      Aggregate aggregate = feature.aggregate();
      long reach = feature.window().reach();
      for (Measure measure : feature.over(source).measures()) {
        byFilter
            .computeIfAbsent(aggregate.where(), _ -> new ArrayList<>())
            .add(new CheckpointPlan.Need(measure, reach));
      }
    }
    return new CheckpointPlan(List.copyOf(byFilter.values()));
  }

  private final class Sampler {
    private final MappedCheckpoint mapped = new MappedCheckpoint(/* residentOnly= */ false);
    private final double share;
    private final RandomGenerator random;
    private long checked;
    private long wrong;
    private int leastChecked;

    Sampler(double share, RandomGenerator random) {
      this.share = share;
      this.random = random;
    }

    /** It goes through all of the segment, so that the sample is spread over it. */
    void sampleOneAtLeast(Segment segment) {
      leastChecked = 1;
      sample(segment, visitor -> segment.forEachRun(run -> visitor.accept(run, share)));
    }

    void sample(Segment segment) {
      sample(segment, visitor -> segment.sampleRuns(share, random, visitor));
    }

    private void sample(Segment segment, Consumer<ObjDoubleConsumer<List<Block>>> runs) {
      CheckpointPlan plan = wanted.plans().get(segment.tableId());
      Sidecars files = Sidecars.of(segment);
      if (plan == null || files.size() == 0 || segment.largeBlockCount() == 0) {
        return;
      }
      CheckpointTree tree = new CheckpointTree(plan.within(files.layout()));
      runs.accept(
          (run, chance) -> {
            for (int first = 0; first < run.size() && !files.isDamaged(); first++) {
              if (random.nextDouble() < chance || checked < leastChecked) {
                check(tree, files, run, first);
              }
            }
          });
    }

    private void check(CheckpointTree tree, Sidecars files, List<Block> run, int first) {
      Checkpoint found = mapped.startingWith(run.get(first));
      if (found != null && !tree.agrees(run, first, found)) {
        files.condemn("one differs from its rows");
      }
      checked += found != null || files.isDamaged() ? 1 : 0;
      wrong += files.isDamaged() ? 1 : 0;
    }
  }
}
