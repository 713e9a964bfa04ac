package dev.furrow.net;

/**
 * Every kind of message between nodes. A number is sent, so it never changes, and a new kind is
 * sent only to nodes whose release knows it.
 */
public enum MessageType {
  // The registry and its feed
  /** Between members: Raft itself. */
  RAFT(1, Lane.CONTROL),
  /** From a starting member: what does your disk hold? */
  INQUIRE(2, Lane.CONTROL),
  /** From the leader: become a member. */
  ENLIST(3, Lane.CONTROL),
  /** From the leader: you are a member no longer. */
  DISMISS(4, Lane.CONTROL),
  /** To the leader: all that it needs to know of a node. */
  HEARTBEAT(5, Lane.CONTROL),
  /** From the leader: the newest entries. */
  UPDATE(6, Lane.CONTROL),
  /** From anyone: send your heartbeats there. */
  LEADER_HINT(7, Lane.CONTROL),
  /** From the leader: you must not go on. */
  HALT(8, Lane.CONTROL),
  /** To the leader: decide this command. */
  SUBMIT(9, Lane.CONTROL),
  /** To a node that hung up, or whose name another claims: which process are you? */
  WHICH_PROCESS(10, Lane.CONTROL),
  /** From the leader: show how fast you can send. */
  BALLAST(11, Lane.BULK),
  /** From the leader: get a newer catalog to start from. */
  BEHIND(14, Lane.CONTROL),
  /** To the leader: the catalog's image from this offset on. */
  CATALOG_IMAGE(15, Lane.BULK),
  /** From a member that waits for a witness: which voter are you, if you are past your gate? */
  PAST_GATE(16, Lane.CONTROL),
  /** From a member that stops as planned: this is all that I have promised. */
  FAREWELL(19, Lane.CONTROL),

  /** Between members, from level 6 on: this is how long I wait. */
  WAITS(23, Lane.CONTROL),

  // Shards' logs and copies
  SHARD_SIGNALS(32, Lane.CONTROL),
  SHARD_APPENDS(33, Lane.DATA),
  SHARD_SUPPLIES(34, Lane.BULK),
  STREAMED_WRITE(35, Lane.DATA),
  STAGED_WRITE(36, Lane.BULK),
  LEASE_BEGIN(37, Lane.BULK),
  LEASE_READ(38, Lane.BULK),
  STORE_DIGEST(39, Lane.BULK),
  STORE_SCRUB(40, Lane.BULK),
  LEASE_RENEW(41, Lane.BULK),
  LEASE_AT(46, Lane.DATA),
  LEASE_SCRUB(47, Lane.BULK),
  STREAMED_VIA(48, Lane.DATA),
  STAGED_VIA(49, Lane.BULK),
  CHECK_LINK(50, Lane.DATA),
  LINK_COMPLAINT(51, Lane.CONTROL),
  /** From a primary, from level 6 on: these writes of your bundle are answered already. */
  EARLY_RECEIPTS(58, Lane.DATA),

  // Requests and administration
  INTERACTIVE_CALL(64, Lane.REQUESTS),
  BULK_CALL(65, Lane.BULK),
  NODE_STATUS(66, Lane.CONTROL),
  LOAD_MODEL(67, Lane.CONTROL),
  /** To the registry's leader: make this call for me. */
  CALL_ON_BEHALF(68, Lane.DATA),
  /** An interactive call whose answer starts with how long its work queued. From level 6. */
  TIMED_CALL(69, Lane.REQUESTS),
  /** On the calls' own lanes it could wait behind the answers that it is meant to spare. */
  CANCEL_CALL(71, Lane.CONTROL),
  PING_COPY(72, Lane.CONTROL),
  REHEARSE(75, Lane.DATA),
  SHARE_RECENT_CALLS(76, Lane.DATA),
  FETCH_RECENT_CALLS(77, Lane.BULK),

  // Writes and streams
  CONFIRM_DEFINITION(79, Lane.CONTROL),
  AWAIT_WRITE(80, Lane.DATA),
  RELAY_HEARTBEAT(81, Lane.DATA),
  STREAM_REPORT(82, Lane.DATA),
  /** Beside the heartbeats, so a leader that does not get these is replaced. */
  FLOOR_REPORT(83, Lane.CONTROL),
  /** From level 6 on: where do these partitions stand in these shards? */
  STORED_LANES(84, Lane.DATA),

  // Upkeep
  CONFIRM_ANNEX(88, Lane.DATA),
  PREPARE_UPKEEP(91, Lane.BULK),
  NODE_STATUS_OF(92, Lane.CONTROL),
  READ_SHARED_FILE(97, Lane.BULK),
  LIST_SHARED_FILES(98, Lane.BULK),
  BUILD_SUMMARIES(99, Lane.BULK),
  /** To a round's builder, from level 6 on: do you have these rows? */
  COMPARE_ROWS(100, Lane.BULK),
  /** Between copies, from level 6 on: do you have this segment's checkpoints, or will you soon? */
  OFFER_CHECKPOINTS(101, Lane.BULK),
  READ_CHECKPOINTS(102, Lane.BULK),
  /** Between copies, from level 6 on: has this nightly run done this shard? Or: it has now. */
  NIGHTLY_PROGRESS(103, Lane.DATA),

  // The archive, purges and crashes
  FETCH_FOR_MODEL(105, Lane.DATA),
  FETCH_WHOLE_TABLE(106, Lane.DATA),
  SHIP_LOGS(110, Lane.DATA),
  HAS_COPIES(111, Lane.DATA),
  MEND_ARCHIVE(112, Lane.DATA),
  ADOPT_SCRUB(113, Lane.DATA),
  IS_STORE_WHOLE(114, Lane.DATA),
  RECORD_POINT_NOW(115, Lane.DATA),
  LOGS_SHIPPED(116, Lane.DATA),
  PURGE_CALL(120, Lane.BULK),
  CRASH_SUSPECTS(125, Lane.DATA);

  /** Each has its own connection, and CONTROL its own thread, so no file delays a heartbeat. */
  public enum Lane {
    CONTROL,
    DATA,
    BULK,
    /**
     * For what a client waits for. From a loop that serves clients it goes straight to such a loop
     * of the other node, which spares four wake-ups, and from elsewhere as DATA. So it has no
     * order.
     */
    REQUESTS
  }

  private final int id;
  private final Lane lane;

  MessageType(int id, Lane lane) {
    this.id = id;
    this.lane = lane;
  }

  public int id() {
    return id;
  }

  public Lane lane() {
    return lane;
  }
}
