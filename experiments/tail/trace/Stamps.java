package dev.furrow.core;

/** The answer that this thread read last, which is the one whose future it is completing. */
public record Stamps(long sentAt, long readAt, String ofNode, Object socket) {
  public static final ThreadLocal<Stamps> LAST = new ThreadLocal<>();

  public static void answered(long sentAt, String ofNode, Object socket) {
    LAST.set(ofNode == null ? null : new Stamps(sentAt, System.nanoTime(), ofNode, socket));
  }
}
