package dev.furrow.server.scheduling;

import dev.furrow.core.Times;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what has ended one node from ending the rest. Each job that was under way at a crash is a
 * {@link Suspect}, and no node begins it for a while, which grows with each crash.
 *
 * <p>A crash is a process's own doing: it ran out of memory, lost a thread, or its JVM failed. Only
 * these leave a mark, so a kill or a power cut makes no suspects.
 */
public final class CrashGuard {
  private static final Logger LOG = LoggerFactory.getLogger(CrashGuard.class);

  /** A crash ends the whole process, so all of its jobs have one guard. */
  public static final CrashGuard OF_PROCESS = new CrashGuard(Times::wallClock);

  /** What {@code status} says of a suspect. */
  public record Problem(String job, String problem) {}

  /** For a node that is back to tell of its crash. */
  private static final long TO_TELL = 10 * Times.SECOND;

  /**
   * @param holds until when it waits for each node that has gone down since its own end
   */
  private record Pause(Suspect suspect, long ownEnd, Map<String, Long> holds) {
    long until() {
      return holds.values().stream().reduce(ownEnd, Math::max);
    }

    void follow(Set<String> wereLive, Set<String> live, long now) {
      holds.replaceAll((node, end) -> live.contains(node) ? Math.min(end, now + TO_TELL) : end);
      for (String node : wereLive) {
        if (ownEnd <= now && !live.contains(node)) {
          holds.put(node, now + suspect.pause());
        }
      }
    }
  }

  private final LongSupplier clock;
  private final Map<Job, Pause> pauses = new HashMap<>();
  private Supplier<Set<String>> liveNodes = Set::of;
  private Set<String> lastLive = Set.of();
  private volatile @Nullable CrashFiles files;

  CrashGuard(LongSupplier clock) {
    this.clock = clock;
  }

  /** Call it once the folder is this process's, and before any job starts. */
  public synchronized void open(Path dataFolder) {
    CrashFiles opened = new CrashFiles(dataFolder);
    try {
      learn(opened.suspects());
      files = opened;
      learn(opened.jobsAtLastCrash().stream().map(this::blamed).toList());
    } catch (IOException e) {
      files = opened;
      LOG.warn("Can't tell whether this node has crashed: {}", e.toString());
    }
  }

  private Suspect blamed(Job job) {
    return pauses.get(job) instanceof Pause(Suspect known, _, _)
        ? known.with(known.crashes() + 1, clock.getAsLong())
        : new Suspect(job, 1, clock.getAsLong());
  }

  /** For a crash that the JVM does not mark by itself. */
  public void markCrash() {
    if (files instanceof CrashFiles opened) {
      opened.markCrash();
    }
  }

  /** Does the work on this thread, unless the job has to wait. */
  public void runUnlessPaused(Job job, Runnable work) {
    if (whyPaused(List.of(job)) == null) {
      run(List.of(job), work);
    }
  }

  /** Does the work on this thread. A crash meanwhile counts against all of these jobs. */
  public void run(List<Job> jobs, Runnable work) {
    var _ =
        call(
            jobs,
            () -> {
              work.run();
              return true;
            });
  }

  /** The same, for work that has a result. */
  public <T> T call(List<Job> jobs, Supplier<T> work) {
    if (!(files instanceof CrashFiles opened)) {
      return work.get();
    }
    int note = opened.note(jobs);
    // No `finally`: an Error is about to end the node, and the note must outlast it.
    try {
      T result = work.get();
      opened.erase(note);
      return result;
    } catch (RuntimeException e) {
      opened.erase(note);
      throw e;
    }
  }

  /** Null if all of the jobs may begin. */
  public synchronized @Nullable String whyPaused(List<Job> jobs) {
    long now = review();
    for (Job job : jobs) {
      if (pauses.get(job) instanceof Pause pause && pause.until() > now) {
        return job + ": " + describe(pause, now);
      }
    }
    return null;
  }

  /** Says that these jobs have got past whatever they were at when a node crashed. */
  public synchronized void clear(List<Job> jobs) {
    if (!pauses.isEmpty()) {
      learn(
          jobs.stream()
              .map(pauses::get)
              .filter(pause -> pause != null && pause.suspect.crashes() > 0)
              .map(pause -> pause.suspect.with(0, clock.getAsLong()))
              .toList());
    }
  }

  public synchronized List<Problem> problems() {
    long now = review();
    return pauses.values().stream()
        .filter(pause -> pause.suspect.crashes() > 0)
        .map(pause -> new Problem(pause.suspect.job().toString(), describe(pause, now)))
        .sorted(Comparator.comparing(Problem::job))
        .toList();
  }

  synchronized List<Suspect> suspects() {
    var _ = review();
    return pauses.values().stream().map(Pause::suspect).toList();
  }

  /** Takes those of the records that are news. */
  synchronized void learn(Collection<Suspect> suspects) {
    long now = review();
    boolean hasChanged = false;
    for (Suspect suspect : suspects) {
      boolean isKnown =
          pauses.get(suspect.job()) instanceof Pause(Suspect known, _, _)
              && known.at() >= suspect.at();
      if (!isKnown && !suspect.isForgottenAt(now)) {
        Pause pause =
            new Pause(suspect, Math.min(now, suspect.at()) + suspect.pause(), new HashMap<>());
        pauses.put(suspect.job(), pause);
        hasChanged = true;
        if (pause.until() > now) {
          LOG.warn("{}: {}", suspect.job(), describe(pause, now));
        }
      }
    }
    if (hasChanged && files instanceof CrashFiles opened) {
      opened.keep(suspects());
    }
  }

  synchronized void watch(Supplier<Set<String>> live) {
    liveNodes = live;
  }

  /**
   * Returns the time. A node that goes down may have been trying a suspect, so those that had
   * resumed pause again, until it is back and can say so.
   */
  private long review() {
    long now = clock.getAsLong();
    Set<String> live = liveNodes.get();
    if (!pauses.isEmpty()) {
      pauses.values().removeIf(pause -> pause.suspect.isForgottenAt(now));
      pauses.values().forEach(pause -> pause.follow(lastLive, live, now));
    }
    lastLive = live;
    return now;
  }

  private static String describe(Pause pause, long now) {
    int crashes = pause.suspect.crashes();
    return "it was under way when a node crashed%s, and may be the cause (see that node's log); %s"
        .formatted(
            crashes == 1 ? "" : ", " + crashes + " times",
            pause.until() > now
                ? "it waits until " + Times.format(pause.until())
                : "it has resumed");
  }
}
