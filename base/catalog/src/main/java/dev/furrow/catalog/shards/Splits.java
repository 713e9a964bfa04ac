package dev.furrow.catalog.shards;

/**
 * How far the splitting of shards has got. Shards split in the order of their ids, so each count is
 * also an id.
 *
 * @param done the shards below this have split
 * @param begun the others below this are having their children prepared
 * @param wanted the others below this wait for their turn
 */
public record Splits(int done, int begun, int wanted) {
  public static final Splits NONE = new Splits(0, 0, 0);
}
