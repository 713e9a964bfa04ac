package dev.furrow.faults.history;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** Everything that the clients of one run sent and got. */
public final class History {
  public static final int FORMAT = 1;

  private static final ObjectReader LINE = Json.MAPPER.readerFor(new TypeReference<Op<Fact>>() {});

  private final List<Op<?>> ops;
  private final Map<Class<?>, List<?>> byKind = new HashMap<>();
  private final NavigableMap<Long, Long> newestInstantByEnd = new TreeMap<>();

  public History(List<? extends Op<?>> recorded) {
    ops = new ArrayList<>(recorded);
    ops.sort(Comparator.comparingLong(Op::end));
    long newest = 0;
    for (Op<?> op : ops) {
      if (op.fact().instant() > newest) {
        newest = op.fact().instant();
        newestInstantByEnd.put(op.end(), newest);
      }
    }
  }

  public static History read(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      History history = new History(lines.map(LINE::<Op<Fact>>readValue).toList());
      if (history.began().format() != FORMAT) {
        throw FurrowException.badInput(file + " is not a history of format " + FORMAT);
      }
      return history;
    }
  }

  /** Adds faults that someone else made, as JSON Lines of {@code {kind, from, to, one_node?}}. */
  public History withFaults(Path file) throws IOException {
    long zero = began().wallClock();
    List<Op<?>> all = new ArrayList<>(ops);
    for (String line : Files.readAllLines(file)) {
      JsonNode fault = Json.MAPPER.readTree(line);
      long from = Times.parse(fault.required("from").asString()) - zero;
      long to = Times.parse(fault.required("to").asString()) - zero;
      String kind = fault.required("kind").asString();
      boolean oneNode = fault.path("one_node").asBoolean(false);
      all.add(new Op<>(from, to, null, null, null, new Fact.Fault(kind, "", oneNode)));
    }
    return new History(all);
  }

  public Fact.Began began() {
    return facts(Fact.Began.class).getFirst();
  }

  /** In the order in which they ended. */
  public List<Op<?>> all() {
    return ops;
  }

  /** The operations of one kind, failed ones too. */
  @SuppressWarnings("unchecked")
  public <F extends Fact> List<Op<F>> all(Class<F> kind) {
    return (List<Op<F>>)
        byKind.computeIfAbsent(
            kind, _ -> ops.stream().filter(op -> kind.isInstance(op.fact())).toList());
  }

  public <F extends Fact> List<Op<F>> succeeded(Class<F> kind) {
    return all(kind).stream().filter(Op::succeeded).toList();
  }

  public <F extends Fact> List<F> facts(Class<F> kind) {
    return succeeded(kind).stream().map(Op::fact).toList();
  }

  /** Each with the outcome that the topic shows, where that is not what its producer was told. */
  public List<Op<Fact.Transaction>> transactions() {
    List<Fact.Overturned> overturned = facts(Fact.Overturned.class);
    return all(Fact.Transaction.class).stream()
        .map(op -> overturned.contains(new Fact.Overturned(op.fact().rows())) ? overturn(op) : op)
        .toList();
  }

  private static Op<Fact.Transaction> overturn(Op<Fact.Transaction> op) {
    Fact.Transaction told = op.fact();
    var shown = new Fact.Transaction(told.partition(), told.rows(), told.bad(), !told.aborted());
    return new Op<>(op.start(), op.end(), op.node(), null, null, shown);
  }

  /** The newest instant that some client knew to be committed before this moment, or 0. */
  public long knownBefore(long moment) {
    Map.Entry<Long, Long> entry = newestInstantByEnd.lowerEntry(moment);
    return entry == null ? 0 : entry.getValue();
  }
}
