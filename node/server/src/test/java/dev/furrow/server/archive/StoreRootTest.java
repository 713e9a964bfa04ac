package dev.furrow.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.shards.ShardPlacement;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreRootTest {
  private static StoreRoot root(String node, int shard, long time) {
    return StoreRoot.parse(StoreRoot.fresh(new StoreRoot.Copy(node, shard), time).name());
  }

  @Test
  void theRootsOfAParentAndOfAFormerCopyWaitForEveryNewCopy() {
    List<ShardPlacement> child =
        List.of(new ShardPlacement(1, List.of("a"), List.of("new"), List.of(), List.of()));
    List<StoreRoot> roots =
        List.of(root("a", 0, 5), root("gone", 1, 6), root("a", 1, 7), root("a", 1, 8));
    assertThat(StoreRoot.outdated(roots, child)).isEqualTo(roots.subList(0, 3));

    StoreRoot renewed = root("a", 1, 11).confirmation();
    StoreRoot ofNew = root("new", 1, 12);
    assertThat(StoreRoot.areAllAfter(10, List.of(renewed), child)).isFalse();
    assertThat(StoreRoot.areAllAfter(10, List.of(renewed, ofNew), child)).isFalse();
    assertThat(StoreRoot.areAllAfter(10, List.of(renewed, ofNew.confirmation()), child)).isTrue();
    assertThat(StoreRoot.areAllAfter(11, List.of(renewed, ofNew.confirmation()), child)).isFalse();
  }
}
