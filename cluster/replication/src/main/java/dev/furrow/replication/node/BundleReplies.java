package dev.furrow.replication.node;

import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.net.MessageType;
import dev.furrow.replication.Receipt;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Answers {@link WriteBundles}. The reply comes once each write has its answer, and holds them all.
 * A stalled shard must not hold up its neighbours' writers, so answers that have waited for another
 * are also sent ahead, as are refusals. It runs in the protocol's turns.
 */
final class BundleReplies {
  static final int RECEIPT = 1;
  private static final int FAILURE = 0;

  /** Longer than a late copy is waited for, and the next cut takes. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(100).toNanos();

  private final class Reply {
    final String writer;
    final long id;
    final List<CompletableFuture<Receipt>> answers;
    final CompletableFuture<Bytes.Writer> whole;
    int missing;
    long dueAt;

    Reply(
        String writer,
        long id,
        List<CompletableFuture<Receipt>> answers,
        CompletableFuture<Bytes.Writer> whole) {
      this.writer = writer;
      this.id = id;
      this.answers = answers;
      this.whole = whole;
      missing = answers.size();
    }

    void noteAnswer(boolean isFailure) {
      if (--missing == 0) {
        withNews.remove(this);
        whole.complete(soFar());
      } else if (withNews.add(this) || isFailure) {
        dueAt = System.nanoTime() + (isFailure ? 0 : PATIENCE_NANOS);
      }
    }

    Bytes.Writer soFar() {
      Bytes.Writer out = ShardPeers.body(14 * answers.size()).int64(id);
      for (int i = 0; i < answers.size(); i++) {
        CompletableFuture<Receipt> answer = answers.get(i);
        if (answer.isCompletedExceptionally()) {
          FurrowException why = FurrowException.of(answer.exceptionNow());
          out.varint(i).int8(FAILURE).string(why.code().name()).string("" + why.getMessage());
        } else if (answer.isDone()) {
          answer.resultNow().writeTo(out.varint(i).int8(RECEIPT));
        }
      }
      return out;
    }
  }

  private final ShardPeers peers;
  private final Set<Reply> withNews = new LinkedHashSet<>();

  BundleReplies(ShardPeers peers) {
    this.peers = peers;
  }

  /** Completes {@code reply} after the last of the answers, which must all complete in turns. */
  void follow(
      String writer,
      long id,
      List<CompletableFuture<Receipt>> answers,
      CompletableFuture<Bytes.Writer> reply) {
    Reply its = new Reply(writer, id, answers, reply);
    for (CompletableFuture<Receipt> answer : answers) {
      var _ = answer.whenComplete((_, failure) -> its.noteAnswer(failure != null));
    }
  }

  void sendOverdue() {
    long now = System.nanoTime();
    withNews.removeIf(
        reply -> {
          boolean isDue = now - reply.dueAt >= 0;
          if (isDue) {
            peers.send(reply.writer, MessageType.EARLY_RECEIPTS, reply.soFar().toArray());
          }
          return isDue;
        });
  }
}
