package dev.furrow.core;

/** Calendar months as users write them: {@code 3mo}. */
public final class Months {
  public static final long SHORTEST = 28 * Times.DAY;
  public static final long LONGEST = 31 * Times.DAY;

  private static final String SUFFIX = "mo";
  private static final int MOST = 1_200;

  private Months() {}

  public static boolean areNamedIn(String text) {
    return text.contains(SUFFIX);
  }

  public static int parse(String text) {
    int count = text.matches("\\d{1,4}" + SUFFIX) ? Integer.parseInt(text.replace(SUFFIX, "")) : 0;
    if (count < 1 || count > MOST) {
      throw FurrowException.badInput(
          "'%.100s' is not a number of months from 1mo to %s".formatted(text, format(MOST)));
    }
    return count;
  }

  public static String format(int count) {
    return count + SUFFIX;
  }
}
