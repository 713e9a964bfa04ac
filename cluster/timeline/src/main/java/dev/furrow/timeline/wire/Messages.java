package dev.furrow.timeline.wire;

import static dev.furrow.net.MessageType.Lane.CONTROL;

import dev.furrow.core.Bytes;
import dev.furrow.core.Json;
import dev.furrow.net.MessageType;

/** The timeline's kinds of message, and the envelope of those that are rare enough to be JSON. */
public final class Messages {
  /** Between members: Raft itself. */
  public static final MessageType RAFT = new MessageType(1, CONTROL);

  /** From a starting member: what does your disk hold? */
  public static final MessageType INQUIRE = new MessageType(2, CONTROL);

  /** From a member that waits for a witness: which voter are you, if you are past your gate? */
  public static final MessageType PAST_GATE = new MessageType(16, CONTROL);

  /** From a member that stops as planned: this is all that I have promised. */
  public static final MessageType FAREWELL = new MessageType(19, CONTROL);

  /** From the leader: become a member. */
  public static final MessageType ENLIST = new MessageType(3, CONTROL);

  /** From the leader: you are a member no longer. */
  public static final MessageType DISMISS = new MessageType(4, CONTROL);

  public static final MessageType HEARTBEAT = new MessageType(5, CONTROL);
  public static final MessageType UPDATE = new MessageType(6, CONTROL);

  /** From anyone: send your heartbeats there. */
  public static final MessageType LEADER_HINT = new MessageType(7, CONTROL);

  /** From the leader: you must not go on. */
  public static final MessageType HALT = new MessageType(8, CONTROL);

  /** From the leader: show how fast you can send. */
  public static final MessageType BALLAST = new MessageType(11, MessageType.Lane.BULK);

  /** From the leader: get a newer catalog to start from. */
  public static final MessageType BEHIND = new MessageType(14, CONTROL);

  /** To the leader: the catalog's image from this offset on. */
  public static final MessageType IMAGE = new MessageType(15, MessageType.Lane.BULK);

  public static final MessageType SUBMIT = new MessageType(9, CONTROL);

  /** To a node that hung up, or whose name another claims: which process are you? */
  public static final MessageType PING = new MessageType(10, CONTROL);

  static final int VERSION = 1;

  private Messages() {}

  public static byte[] encode(Object message) {
    return new Bytes.Writer().int8(VERSION).sized(Json.bytes(message)).toArray();
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return Json.read(
        new Bytes.Reader(bytes).expectVersion(VERSION, type.getSimpleName()).sized(), type);
  }
}
