package dev.furrow.server.http;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.server.scheduling.Account;
import dev.furrow.server.scheduling.Room;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the objects that bodies are parsed into. A body's length does not, since {@code [1],}
 * takes four bytes there and a hundred on the heap.
 */
public final class JsonMemory {
  /** A score's body is never larger, and pays for no counting. */
  static final int UNCOUNTED_BYTES = 32 << 10;

  private static final int BYTES_PER_CONTAINER = 128;
  private static final int BYTES_PER_NAME = 48;
  private static final int BYTES_PER_VALUE = 64;

  /** With its place in its file, the definition that is made of it, and that one's plan. */
  private static final int BYTES_PER_DEFINED_VALUE = 256;

  private final Room room;

  JsonMemory(long limit) {
    room = new Room(limit, "large bodies are under way");
  }

  /** One request's room, which it keeps until it is answered. Throws TOO_LARGE or OVERLOADED. */
  public final class Share {
    private final Account team;
    private Room.@Nullable Share held;

    Share(Account team) {
      this.team = team;
    }

    void cover(byte[] json) {
      if (json.length > UNCOUNTED_BYTES && held == null) {
        take(parsedBytes(json));
      }
    }

    /** For values of the YAML files that a body carries as texts. */
    public void coverDefined(int values) {
      take((long) values * BYTES_PER_DEFINED_VALUE);
    }

    private void take(long bytes) {
      if (held == null) {
        held = room.shareFor(team);
      }
      if (held.bytes() + bytes > room.limit()) {
        throw new FurrowException(
            ErrorCode.TOO_LARGE,
            "the body has more values than this node has memory for; send fewer at a time");
      }
      held.growTo(held.bytes() + bytes);
    }

    void release() {
      if (held != null) {
        held.close();
      }
    }
  }

  /** An estimate from the punctuation outside of texts. */
  private static long parsedBytes(byte[] json) {
    long bytes = 0;
    boolean inText = false;
    for (int i = 0; i < json.length; i++) {
      switch (json[i]) {
        case '\\' -> i++;
        case '"' -> inText = !inText;
        case '{', '[' -> bytes += inText ? 0 : BYTES_PER_CONTAINER;
        case ':' -> bytes += inText ? 0 : BYTES_PER_NAME;
        case ',' -> bytes += inText ? 0 : BYTES_PER_VALUE;
        default -> {}
      }
    }
    return bytes;
  }
}
