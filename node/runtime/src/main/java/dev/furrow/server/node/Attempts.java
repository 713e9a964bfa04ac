package dev.furrow.server.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.Patience;
import dev.furrow.net.Crew;
import dev.furrow.net.MessageType;
import dev.furrow.net.NodeAddress;
import dev.furrow.net.Transport;
import dev.furrow.server.node.ShardCalls.Pace;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Takes this node's {@link ShardCalls} to the copies, and rations the further attempts at them. */
final class Attempts {
  /** A function, and what it is to run on. */
  @SuppressWarnings("ArrayRecordComponent")
  record Call(
      String name,
      Pace pace,
      Duration patience,
      int shard,
      long time,
      byte[] body,
      Ticket ticket) {}

  /** Runs a call on this node. */
  interface OwnCopy {
    CompletableFuture<byte[]> run(Call call, Ticket attempt);
  }

  private final String self;
  private final Transport transport;
  private final Timeline timeline;
  private final CopyChoice copies;
  private final OwnCopy ownCopy;
  private final HedgeBudget hedges = new HedgeBudget();
  private final Map<String, Patience> patienceByFunction = new ConcurrentHashMap<>();
  private final LongAdder furtherAttempts = new LongAdder();

  /** From a random start, so that a restarted node does not cancel the calls of its past life. */
  private final AtomicLong numbers = new AtomicLong(ThreadLocalRandom.current().nextLong());

  Attempts(
      String self, Transport transport, Timeline timeline, CopyChoice copies, OwnCopy ownCopy) {
    this.self = self;
    this.transport = transport;
    this.timeline = timeline;
    this.copies = copies;
    this.ownCopy = ownCopy;
  }

  long further() {
    return furtherAttempts.sum();
  }

  CompletableFuture<byte[]> onAnyCopy(Call call) {
    // Only an event loop sends calls together, and the cluster's one ticket is no single request's.
    boolean isBatched = Crew.Member.ofThisThread() != null && !call.ticket.equals(Ticket.CLUSTER);
    return race(call, nodesFor(call, isBatched ? call.ticket.lastCalled() : null));
  }

  CompletableFuture<byte[]> onAnotherNode(Call call) {
    List<String> others = nodesFor(call, null);
    others.remove(self);
    return others.isEmpty()
        ? Futures.refusal(FurrowException.unavailable("the shard has no other copy"))
        : race(call, others);
  }

  private List<String> nodesFor(Call call, @Nullable String called) {
    return copies.byPreference(timeline.catalog(), call.shard, call.time, called);
  }

  private CompletableFuture<byte[]> race(Call call, List<String> nodes) {
    hedges.earn();
    return Hedge.race(nodes, call.patience, new Outgoing(call));
  }

  /** One call of this node's, which may go to several copies. */
  private final class Outgoing implements Hedge.Caller<byte[]> {
    private final Catalog catalog = timeline.catalog();
    private final Call call;
    private final boolean isAwaited;
    private final Patience patience;
    private final long beganAt = System.nanoTime();
    private volatile boolean hasAsked;
    private volatile boolean wasRaced;

    Outgoing(Call call) {
      this.call = call;
      isAwaited = call.pace == Pace.INTERACTIVE;
      // A function that is seldom called may well be a slow one.
      patience =
          patienceByFunction.computeIfAbsent(
              call.name, _ -> new Patience(Patience.LEAST, call.patience, call.patience));
    }

    @Override
    public long nextLook(long waited) {
      return isAwaited ? patience.nextLook(waited, hedges.leftForRaces()) : Long.MAX_VALUE;
    }

    @Override
    public boolean isWorthRacing(String node, long waited) {
      if (!timeline.liveNodes().contains(node) || isSilent(node)) {
        return true;
      }
      if (!isAwaited || waited < patience.nanos()) {
        return false;
      }
      copies.noteOverdue(node, patience.nanos());
      boolean isPaid = waited >= patience.nanosWith(hedges.leftForRaces()) && hedges.spendOnRace();
      if (isPaid) {
        wasRaced = true;
      }
      return isPaid;
    }

    @Override
    public boolean isWorthRetrying() {
      return !isAwaited || hedges.spendOnRetry();
    }

    @Override
    public boolean isSilent(String node) {
      // Asking sends a ping, which a call that is only a little late is not worth.
      return isAwaited
          && System.nanoTime() - beganAt >= call.patience.toNanos()
          && copies.isSilent(node);
    }

    @Override
    public @Nullable FurrowException whyEnded() {
      return call.ticket.whyEnded();
    }

    @Override
    public CompletableFuture<byte[]> ask(String node) {
      boolean isFurther = hasAsked;
      hasAsked = true;
      if (isFurther) {
        furtherAttempts.increment();
      }
      return node.equals(self) ? askOwnCopy() : askPeer(node, isFurther);
    }

    private CompletableFuture<byte[]> askOwnCopy() {
      Ticket ticket = call.ticket.forAttempt();
      CompletableFuture<byte[]> attempt = Futures.copy(ownCopy.run(call, ticket));
      var _ =
          attempt.whenComplete(
              (_, failure) -> {
                if (isGivenUp(attempt, failure)) {
                  ticket.cancel();
                }
              });
      return attempt;
    }

    private CompletableFuture<byte[]> askPeer(String node, boolean isFurther) {
      long began = System.nanoTime();
      NodeAddress address = Addresses.of(catalog.node(node));
      long number = numbers.incrementAndGet();
      CompletableFuture<byte[]> attempt = send(node, address, number);
      var _ =
          attempt.whenComplete(
              (_, failure) -> {
                if (isGivenUp(attempt, failure)) {
                  byte[] which = new Bytes.Writer().int64(number).toArray();
                  transport.send(address, MessageType.CANCEL_CALL, which);
                }
                if (isAwaited) {
                  judge(node, isFurther, began, attempt.isCancelled(), failure);
                }
              });
      return attempt;
    }

    private void judge(
        String node, boolean isFurther, long began, boolean hasLost, @Nullable Throwable failure) {
      copies.note(node, began, hasLost ? null : failure);
      long took = System.nanoTime() - began;
      boolean wasPrompt = wasRaced ? patience.isPrompt(took) : took < call.patience.toNanos();
      if (failure == null && isFurther && wasPrompt) {
        hedges.refund(wasRaced);
      }
      if (failure == null || (hasLost && took >= patience.nanos())) {
        patience.answeredAfter(took);
      }
    }

    private CompletableFuture<byte[]> send(String node, NodeAddress address, long number) {
      Bytes.Writer out = new Bytes.Writer(call.body.length + 96).int64(number);
      call.ticket.writeTo(out);
      call.ticket.noteCallTo(node);
      out.string(call.name).varint(call.shard).int64(call.time).sized(call.body);
      boolean isTimed = isAwaited && catalog.cluster().level().isAtLeast(Level.V0_6);
      MessageType type = isTimed ? MessageType.TIMED_CALL : call.pace.message;
      CompletableFuture<byte[]> attempt = new CompletableFuture<>();
      var _ =
          transport
              .call(address, type, out.toArray(), call.pace.timeout)
              .whenComplete(
                  (reply, failure) -> {
                    copies.heardFrom(node);
                    if (failure != null) {
                      Futures.refuse(attempt, FurrowException.of(failure));
                      return;
                    }
                    try {
                      attempt.complete(isTimed ? untimed(reply, call.ticket) : reply);
                    } catch (RuntimeException malformed) {
                      attempt.completeExceptionally(malformed);
                    }
                  });
      return attempt;
    }
  }

  private static byte[] untimed(byte[] reply, Ticket ticket) {
    Bytes.Reader in = new Bytes.Reader(reply);
    ticket.noteQueued(in.varint());
    return in.sized();
  }

  /** Whether an attempt has ended by losing a race or timing out, while its work may go on. */
  private static boolean isGivenUp(CompletableFuture<?> attempt, @Nullable Throwable failure) {
    return attempt.isCancelled()
        || (failure != null && FurrowException.of(failure).code() == ErrorCode.OUTCOME_UNKNOWN);
  }
}
