package dev.furrow.bench.workload;

import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import java.util.random.RandomGenerator;

/** The keys of a card payment, or of the request to score one. */
public record Swipe(int card, int merchant, int device) {
  public static final int CARDS_PER_BORROWER = 2;

  /** At one of the so many busiest merchants, which follow a Zipf law. */
  public static Swipe of(int borrower, int merchants, RandomGenerator random) {
    return new Swipe(
        borrower * CARDS_PER_BORROWER + random.nextInt(CARDS_PER_BORROWER),
        new Zipf(merchants, 0.5).pick(random.nextDouble()),
        borrower);
  }

  public int borrower() {
    return card / CARDS_PER_BORROWER;
  }

  /** No two types share a number, since equal keys share a shard. */
  public long id(Party party) {
    return switch (party) {
      case CARD -> 1_000_000_000_000L + card;
      case MERCHANT -> 2_000_000_000_000L + merchant;
      case DEVICE -> 3_000_000_000_000L + device;
    };
  }

  public EntityKey key(Party party) {
    return EntityKey.of(id(party));
  }

  public ScoreRequest request() {
    return ScoreRequest.of(FraudModel.NAME, key(Party.CARD))
        .withEntity(Party.MERCHANT.column(), key(Party.MERCHANT))
        .withEntity(Party.DEVICE.column(), key(Party.DEVICE));
  }
}
