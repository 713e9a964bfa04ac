package dev.furrow.store.purge;

import dev.furrow.core.EntityKey;
import dev.furrow.core.HashRange;
import dev.furrow.store.Removal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes the rows that splits have left of other shards. They are never read here, and only their
 * own shard has the notes that say which keys they lose.
 */
record SiblingRule(HashRange own) implements Removal.Rule {
  @Override
  public @Nullable Predicate<Removal.Row> of(EntityKey entity) {
    return own.contains(entity.hash()) ? null : _ -> true;
  }

  @Override
  public List<HashRange> hashes() {
    List<HashRange> others = new ArrayList<>();
    if (own.first() != HashRange.ALL.first()) {
      others.add(new HashRange(HashRange.ALL.first(), own.first() - 1));
    }
    if (own.last() != HashRange.ALL.last()) {
      others.add(new HashRange(own.last() + 1, HashRange.ALL.last()));
    }
    return others;
  }
}
