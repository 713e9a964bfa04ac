package dev.furrow.core;

/**
 * One reason for a score.
 *
 * @param weight the score, less the score with this code's features at their baseline
 */
public record ReasonCode(String code, double weight) {
  /** The most that a manifest may have. Each costs a run of the model. */
  public static final int MOST = 100;

  /** Returns how many a request asks for, or throws BAD_INPUT. */
  public static int requireCount(int count) {
    if (count < 0 || count > MOST) {
      throw FurrowException.badInput("reasons must be a number from 0 to " + MOST);
    }
    return count;
  }
}
