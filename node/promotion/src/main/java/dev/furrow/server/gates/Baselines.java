package dev.furrow.server.gates;

import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.monitors.Baseline;
import dev.furrow.core.Bytes;
import dev.furrow.core.FieldType;
import dev.furrow.core.Futures;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.Plan;
import dev.furrow.registry.Command;
import dev.furrow.replication.Shards;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.TimelyChanges;
import dev.furrow.server.node.Blobs;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.timeline.Timeline;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Keeps in the shards what each version made of its holdout, for monitors to compare with. */
public final class Baselines {
  private static final int FORMAT = 1;

  private final Timeline timeline;
  private final FairPool threads;
  private final Blobs files;

  public Baselines(Timeline timeline, Shards shards, ShardCalls calls, Workers workers) {
    this.timeline = timeline;
    threads = workers.background();
    files =
        new Blobs(
            TableSchema.BASELINES_ID,
            "baseline",
            timeline,
            shards,
            calls,
            ShardCalls.Pace.BACKGROUND,
            threads);
  }

  /**
   * Stores the file of a baseline. Null if the holdout is too small for the gate, or can't be
   * evaluated. A baseline can move an alias, so it is taken only from the model's team, or the one
   * that runs its gate.
   */
  @Nullable Baseline prepare(Actor actor, Evidence evidence) {
    Contest contest = evidence.contest();
    if (!actor.administrator()
        && !actor.team().equals(contest.catalog().model(contest.model()).team())
        && !actor.team().equals(contest.gate().definition().runBy())) {
      return null;
    }
    Observations seen;
    try {
      seen = evidence.onHoldout();
    } catch (Unmeasurable _) {
      return null;
    }
    Plan plan = Plan.compile(contest.catalog(), contest.candidate().spec());
    byte[] file = Futures.await(threads.run(Ticket.current(), () -> encode(seen, plan)));
    files.store(file);
    return new Baseline(
        contest.model(),
        contest.candidate().version(),
        evidence.holdout().digest(),
        Sha256.hex(file));
  }

  void keep(Request request, Baseline baseline) {
    String detail =
        "monitors compare version %d with the holdout %s"
            .formatted(baseline.version(), baseline.holdout());
    Command note = new Command.Note("keep_baseline", baseline.model(), detail, null);
    TimelyChanges.submitSequel(request.actor(), timeline, request, note);
    TimelyChanges.submitSequel(
        Actor.CLUSTER, timeline, request, new Command.KeepBaseline(baseline));
  }

  Observations read(Baseline baseline) {
    byte[] file = files.read(baseline.file(), timeline.time());
    return Futures.await(threads.run(Ticket.current(), () -> decode(file)));
  }

  /**
   * Only distributions matter, so keys become ordinals and each column of numbers is sorted: no
   * borrower's row is kept.
   */
  private static byte[] encode(Observations seen, Plan plan) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(FORMAT);
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(bytes)))) {
      out.writeUTF(seen.origin());
      write(
          seen.scores() instanceof double[] scores
              ? DoubleStream.of(scores).sorted()
              : DoubleStream.empty(),
          out);
      out.writeInt(plan.size() + 1);
      for (int feature = 0; feature < plan.size(); feature++) {
        DoubleStream column = DoubleStream.of(seen.feature(feature));
        write(plan.type(feature).equals(FieldType.STRING) ? column : column.sorted(), out);
      }
      Map<Double, Integer> ordinals = new HashMap<>();
      write(
          DoubleStream.of(seen.entities())
              .map(key -> ordinals.computeIfAbsent(key, _ -> ordinals.size())),
          out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(DoubleStream column, DataOutputStream out) throws IOException {
    double[] values = column.toArray();
    out.writeInt(values.length);
    for (double value : values) {
      out.writeDouble(value);
    }
  }

  private static Observations decode(byte[] file) {
    new Bytes.Reader(file).expectVersion(FORMAT, "a baseline");
    try (DataInputStream in =
        new DataInputStream(
            new BufferedInputStream(
                new GZIPInputStream(new ByteArrayInputStream(file, 1, file.length - 1))))) {
      String origin = in.readUTF();
      double[] scores = column(in);
      int width = in.readInt();
      List<double[]> rows = new ArrayList<>();
      for (int feature = 0; feature < width; feature++) {
        double[] column = thinned(column(in), Sample.mostRows(width));
        for (int row = 0; row < column.length; row++) {
          if (feature == 0) {
            rows.add(new double[width]);
          }
          rows.get(row)[feature] = column[row];
        }
      }
      return new Observations(scores.length == 0 ? null : scores, rows, origin);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A node with a larger heap may have kept more rows. Evenly spaced ones keep a sorted column's
   * shape.
   */
  private static double[] thinned(double[] column, int most) {
    return column.length <= most
        ? column
        : IntStream.range(0, most)
            .mapToDouble(i -> column[(2 * i + 1) * column.length / (2 * most)])
            .toArray();
  }

  private static double[] column(DataInputStream in) throws IOException {
    double[] values = new double[in.readInt()];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.readDouble();
    }
    return values;
  }
}
