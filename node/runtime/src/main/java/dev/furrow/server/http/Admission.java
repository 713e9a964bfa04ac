package dev.furrow.server.http;

import dev.furrow.server.scheduling.Account;
import dev.furrow.server.scheduling.Room;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of requests, from their heads until their answers have left. Large ones and
 * those without a token have rooms apart, so scoring goes on.
 */
final class Admission {
  /** What a request costs besides its body, with a usual head and a tiny answer. */
  private static final int BYTES_PER_REQUEST = 4 << 10;

  private static final int USUAL_HEAD_BYTES = 2 << 10;

  private static final int TINY_ANSWER_BYTES = 1 << 10;
  private static final int LARGE_BODY_BYTES = 32 << 10;
  private static final int LARGE_ANSWER_BYTES = 64 << 10;

  private final Room requests;
  private final Room publicRequests;
  private final Room largeBodies;
  private final Room answers;
  private final Room largeAnswers;
  private final JsonMemory parsed;

  Admission(long heapBytes) {
    requests = new Room(heapBytes / 8, "requests are under way");
    publicRequests = new Room(heapBytes / 64, "requests without a token are under way");
    largeBodies = new Room(heapBytes / 16, "large requests are under way");
    answers = new Room(heapBytes / 16, "answers wait for their clients");
    largeAnswers = new Room(heapBytes / 4, "large answers wait for their clients");
    parsed = new JsonMemory(heapBytes / 3);
  }

  /** It holds nothing yet. */
  Seat seat(Account team, Routes.Route route, Head head) {
    Room room = route.access.equals(Access.PUBLIC) ? publicRequests : requests;
    return new Seat(
        team,
        route.isVital ? null : room.shareFor(team),
        BYTES_PER_REQUEST + Math.max(0, head.weight() - USUAL_HEAD_BYTES));
  }

  /** What one request holds. Each method throws OVERLOADED if its team has no more room. */
  final class Seat {
    final JsonMemory.Share parsed;
    private final Account team;
    private final int bytesWithoutBody;
    private final Room.@Nullable Share small;
    private Room.@Nullable Share large;
    private Room.@Nullable Share answer;

    private Seat(Account team, Room.@Nullable Share small, int bytesWithoutBody) {
      this.team = team;
      this.small = small;
      this.bytesWithoutBody = bytesWithoutBody;
      parsed = Admission.this.parsed.new Share(team);
    }

    void holdBody(long bytes) {
      boolean isLarge = bytes > LARGE_BODY_BYTES;
      if (isLarge) {
        large = large == null ? largeBodies.shareFor(team) : large;
        large.growTo(bytes);
      }
      if (small != null) {
        small.growTo(bytesWithoutBody + (isLarge ? 0 : bytes));
      }
    }

    void holdAnswer(Response response) {
      int bytes = response.body().length;
      if (bytes > TINY_ANSWER_BYTES) {
        answer = (bytes < LARGE_ANSWER_BYTES ? answers : largeAnswers).shareFor(team);
        answer.growTo(bytes);
      }
    }

    void releaseBody() {
      parsed.release();
      close(large);
    }

    void release() {
      releaseBody();
      close(small);
      close(answer);
    }

    private static void close(Room.@Nullable Share share) {
      if (share != null) {
        share.close();
      }
    }
  }

  boolean idle() {
    return requests.isEmpty();
  }
}
