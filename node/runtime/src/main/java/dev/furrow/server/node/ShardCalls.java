package dev.furrow.server.node;

import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.ShardMap;
import dev.furrow.net.LocalNode;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.server.node.Attempts.Call;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Runs named functions on whichever copy of a shard can answer, this node's first. */
public final class ShardCalls {
  /** How long a call may take, and whose threads it uses. */
  @SuppressWarnings("ImmutableEnumChecker") // MessageType is a record of constants.
  public enum Pace {
    /** A user waits: a slow copy is raced against the next. */
    INTERACTIVE(
        MessageType.INTERACTIVE_CALL,
        Duration.ofSeconds(2),
        Duration.ofSeconds(10),
        Duration.ofMillis(50)),
    /** Batch work: the next copy is asked only if the first fails or its node dies. */
    BACKGROUND(
        MessageType.BULK_CALL, Duration.ofSeconds(15), Duration.ofHours(1), Duration.ofSeconds(1)),
    /**
     * The same, for work on all of a copy's data, which queues behind that of its node's others.
     */
    WHOLE_COPY(
        BACKGROUND.message, BACKGROUND.catchUpWait, Duration.ofHours(12), BACKGROUND.patience);

    final MessageType message;
    private final Duration catchUpWait;
    final Duration timeout;
    private final Duration patience;

    Pace(MessageType message, Duration catchUpWait, Duration timeout, Duration patience) {
      this.message = message;
      this.catchUpWait = catchUpWait;
      this.timeout = timeout;
      this.patience = patience;
    }
  }

  /** The work of a call. It runs on a worker thread, so it may wait for the disk. */
  @FunctionalInterface
  public interface Work<Q, R> {
    R run(int shard, ShardStore store, Q request);
  }

  /** The work of a call that starts on an event loop, and so must not wait. */
  @FunctionalInterface
  public interface AsyncWork {
    CompletableFuture<byte[]> start(int shard, ShardStore store, byte[] request);
  }

  /** The same, for work that may take long enough to be worth giving up half way. */
  @FunctionalInterface
  public interface CancellableWork {
    CompletableFuture<byte[]> start(int shard, ShardStore store, byte[] request, Ticket ticket);
  }

  private record Registered(Pace pace, CancellableWork work) {}

  /** One node's call to another. */
  private record CallId(String caller, long number) {}

  private final LocalNode self;
  private final Transport transport;
  private final Timeline timeline;
  private final Shards shards;
  private final Workers workers;
  private final Accounts accounts;
  private final NotFoundCheck notFoundCheck;
  private final CopyChoice copies;
  private final Attempts attempts;
  private final Map<String, Registered> functions = new ConcurrentHashMap<>();
  private final Map<CallId, Ticket> running = new ConcurrentHashMap<>();

  public ShardCalls(
      LocalNode self,
      Transport transport,
      Timeline timeline,
      Shards shards,
      Workers workers,
      Accounts accounts) {
    this.self = self;
    this.transport = transport;
    this.timeline = timeline;
    this.shards = shards;
    this.workers = workers;
    this.accounts = accounts;
    notFoundCheck = new NotFoundCheck(timeline);
    copies = new CopyChoice(self.name(), transport, timeline, shards);
    attempts =
        new Attempts(
            self.name(),
            transport,
            timeline,
            copies,
            (call, ticket) -> runHere(call.name(), call.shard(), call.time(), call.body(), ticket));
    transport.on(Pace.INTERACTIVE.message, (caller, body) -> answer(caller, body, false));
    transport.on(Pace.BACKGROUND.message, (caller, body) -> answer(caller, body, false));
    transport.on(MessageType.TIMED_CALL, (caller, body) -> answer(caller, body, true));
    transport.on(MessageType.CALL_ON_BEHALF, (_, body) -> callOnBehalf(new Bytes.Reader(body)));
    transport.on(
        MessageType.CANCEL_CALL,
        (caller, body) -> {
          CallId id = new CallId(caller, new Bytes.Reader(body).int64());
          if (running.get(id) instanceof Ticket ticket) {
            ticket.cancel();
          }
          return CompletableFuture.completedFuture(Transport.EMPTY);
        });
  }

  public CopyChoice copies() {
    return copies;
  }

  /** How often a call has gone to a further copy, in a race or after a failure. */
  public long furtherAttempts() {
    return attempts.further();
  }

  /** Registers a function whose request and result travel as JSON. */
  public <Q, R> ShardCall<Q, R> json(
      String name, Pace pace, Class<Q> requestType, Class<R> resultType, Work<Q, R> work) {
    return json(name, pace, threadsFor(pace), requestType, resultType, work);
  }

  /** The same, on other threads than its pace's. */
  public <Q, R> ShardCall<Q, R> json(
      String name,
      Pace pace,
      FairPool threads,
      Class<Q> requestType,
      Class<R> resultType,
      Work<Q, R> work) {
    register(
        name,
        pace,
        offLoop(
            threads,
            (shard, store, body) ->
                Json.bytes(work.run(shard, store, Json.read(body, requestType)))));
    return caller(name, pace, Json::bytes, body -> Json.read(body, resultType));
  }

  public ShardCall<byte[], byte[]> binary(String name, Pace pace, Work<byte[], byte[]> work) {
    return cancellable(name, pace, offLoop(threadsFor(pace), work));
  }

  public ShardCall<byte[], byte[]> async(String name, Pace pace, AsyncWork work) {
    return cancellable(name, pace, (shard, store, body, _) -> work.start(shard, store, body));
  }

  public ShardCall<byte[], byte[]> cancellable(String name, Pace pace, CancellableWork work) {
    register(name, pace, work);
    return caller(name, pace, Function.identity(), Function.identity());
  }

  private void register(String name, Pace pace, CancellableWork work) {
    if (functions.putIfAbsent(name, new Registered(pace, work)) != null) {
      throw new IllegalStateException("two shard functions named " + name);
    }
  }

  private FairPool threadsFor(Pace pace) {
    return pace == Pace.INTERACTIVE ? workers.interactive() : workers.background();
  }

  private static CancellableWork offLoop(FairPool threads, Work<byte[], byte[]> work) {
    return (shard, store, body, ticket) -> threads.run(ticket, () -> work.run(shard, store, body));
  }

  private <Q, R> ShardCall<Q, R> caller(
      String name, Pace pace, Function<Q, byte[]> encode, Function<byte[], R> decode) {
    return new ShardCall<>() {
      @Override
      public CompletableFuture<R> on(int shard, long time, Q request) {
        return call(name, pace, pace.patience, shard, time, encode.apply(request), Ticket.current())
            .thenApply(decode);
      }

      @Override
      public CompletableFuture<R> elsewhere(int shard, long time, Q request) {
        byte[] body = encode.apply(request);
        return attempts
            .onAnotherNode(new Call(name, pace, pace.patience, shard, time, body, Ticket.current()))
            .thenApply(decode);
      }

      @Override
      public CompletableFuture<R> onHash(long hash, long time, Q request) {
        byte[] body = encode.apply(request);
        Ticket ticket = Ticket.current();
        return Rerouting.start(
                timeline,
                map -> call(name, pace, pace.patience, map.shardOf(hash), time, body, ticket))
            .thenApply(decode);
      }

      @Override
      public List<CompletableFuture<List<R>>> startOnAll(long time, Q request) {
        ShardMap map = timeline.shardMap();
        // The calls queue behind one another here, and racing them all would only triple the queue.
        Duration patience = pace.patience.plusMillis(map.count());
        byte[] body = encode.apply(request);
        Ticket ticket = Ticket.current();
        IntFunction<CompletableFuture<R>> ask =
            shard -> call(name, pace, patience, shard, time, body, ticket).thenApply(decode);
        return map.ids().stream().map(shard -> orChildren(shard, ask)).toList();
      }
    };
  }

  private <R> CompletableFuture<List<R>> orChildren(
      int shard, IntFunction<CompletableFuture<R>> ask) {
    return Futures.attempt(() -> ask.apply(shard))
        .thenApply(Collections::singletonList)
        .exceptionallyCompose(
            thrown -> {
              FurrowException failure = FurrowException.of(thrown);
              ShardMap map = timeline.shardMap();
              if (failure.code() != ErrorCode.UNAVAILABLE || !map.hasSplit(shard)) {
                return Futures.refusal(failure);
              }
              List<Integer> children = map.childrenOf(shard);
              return orChildren(children.getFirst(), ask)
                  .thenCombine(
                      orChildren(children.getLast(), ask),
                      (lower, upper) -> Stream.concat(lower.stream(), upper.stream()).toList());
            });
  }

  private CompletableFuture<byte[]> call(
      String name, Pace pace, Duration patience, int shard, long time, byte[] body, Ticket ticket) {
    CompletableFuture<byte[]> direct =
        attempts.onAnyCopy(new Call(name, pace, patience, shard, time, body, ticket));
    // A client can turn to another node. The cluster's own work, such as reading a topic, can't.
    return ticket.equals(Ticket.CLUSTER) && pace == Pace.INTERACTIVE
        ? direct.exceptionallyCompose(
            failure -> askLeader(name, shard, time, body, FurrowException.of(failure)))
        : direct;
  }

  /** The leader reaches every live node, whichever links between the others are broken. */
  private CompletableFuture<byte[]> askLeader(
      String name, int shard, long time, byte[] body, FurrowException failure) {
    String leader = timeline.leader();
    if (!failure.anotherNodeMayDoBetter()
        || leader == null
        || leader.equals(self.name())
        || !CatalogFreshness.isCurrent(timeline)) {
      return Futures.refusal(failure);
    }
    return transport
        .call(
            Addresses.of(timeline.catalog().node(leader)),
            MessageType.CALL_ON_BEHALF,
            new Bytes.Writer().string(name).varint(shard).int64(time).sized(body).toArray(),
            Pace.INTERACTIVE.timeout)
        .exceptionallyCompose(_ -> Futures.refusal(failure));
  }

  private CompletableFuture<byte[]> callOnBehalf(Bytes.Reader in) {
    Pace pace = Pace.INTERACTIVE;
    return attempts.onAnyCopy(
        new Call(
            in.string(), pace, pace.patience, in.count(), in.int64(), in.sized(), Ticket.CLUSTER));
  }

  private CompletableFuture<byte[]> answer(String caller, byte[] message, boolean isTimed) {
    Bytes.Reader in = new Bytes.Reader(message);
    CallId id = new CallId(caller, in.int64());
    Ticket ticket = Ticket.readFrom(in, accounts);
    running.put(id, ticket);
    return Futures.attempt(() -> runHere(in.string(), in.count(), in.int64(), in.sized(), ticket))
        .whenComplete((_, _) -> running.remove(id))
        .thenApply(result -> isTimed ? timed(result, ticket) : result);
  }

  private static byte[] timed(byte[] result, Ticket ticket) {
    Bytes.Writer out = new Bytes.Writer(result.length + 16);
    return out.varint(ticket.longestQueueNanos()).sized(result).toArray();
  }

  private CompletableFuture<byte[]> runHere(
      String name, int shard, long time, byte[] body, Ticket ticket) {
    Registered function = functions.get(name);
    if (function == null) {
      throw FurrowException.unavailable("node " + self.name() + " is still starting");
    }
    return notFoundCheck
        .confirmed(
            () ->
                shards
                    .awaitReadable(shard, time, function.pace().catchUpWait)
                    .thenCompose(store -> function.work().start(shard, store, body, ticket)))
        .exceptionallyCompose(
            failure -> Futures.refusal(DiskFailure.explain(failure, ErrorCode.UNAVAILABLE)));
  }
}
