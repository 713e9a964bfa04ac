import java.util.concurrent.ThreadLocalRandom;

/**
 * Makes garbage beside a full heap, to show what a size of the young generation costs there.
 * Arguments: the percent of the heap that lives long, and the percent that is in flight.
 */
public final class FullHeap {
  private static final int PIECE_BYTES = 4096;

  public static void main(String[] arguments) {
    int piecesPerPercent = (int) (Runtime.getRuntime().maxMemory() / 100 / PIECE_BYTES);
    byte[][] old = new byte[piecesPerPercent * Integer.parseInt(arguments[0])][];
    byte[][] inFlight = new byte[1 + piecesPerPercent * Integer.parseInt(arguments[1])][];
    java.util.Arrays.setAll(old, _ -> new byte[PIECE_BYTES]);
    System.gc();
    System.out.println("filled");
    for (int i = 0; i < 2000 * piecesPerPercent; i++) {
      inFlight[i % inFlight.length] = new byte[PIECE_BYTES];
      if (i % 200 == 0) {
        old[ThreadLocalRandom.current().nextInt(old.length)] = new byte[PIECE_BYTES];
      }
    }
  }
}
