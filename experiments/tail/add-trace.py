#!/usr/bin/env python3
"""Adds the trace to the checkout that it is run in. `git checkout . && git clean -f` takes it out."""

import pathlib
import shutil

HERE = pathlib.Path(__file__).parent
CORE = "base/core/src/main/java/dev/furrow/core/"
NET = "base/net/src/main/java/dev/furrow/net/"
SERVER = "node/runtime/src/main/java/dev/furrow/server/"
BENCH = "verify/bench/src/main/java/dev/furrow/bench/"
CLIENT = "clients/client/src/main/java/dev/furrow/client/"
STAMPS = "dev.furrow.core.Stamps"

# Each is a file, a text that is in it once, and what takes its place. An @ stands for that text.
HOOKS = [
    (NET + "Rounds.java", "int events = own.run(post.maySleep() ? context : Awake.CONTEXT);", "Stalls.roundEnded(); @ Stalls.pollEnded();"),
    (SERVER + "scheduling/Ticket.java", "  public void noteCallTo(", """
  public long diskNanos; public long diskFrom; public long diskTo; public long diskThread;
  public void noteDisk(long from, long to) {
    diskFrom = diskNanos == 0 ? from : diskFrom; diskTo = to; diskNanos += to - from;
    diskThread = Thread.currentThread().threadId();
    if (parent != null) { parent.noteDisk(from, to); }
  }
@"""),
    (SERVER + "scheduling/LoopQueue.java", "door.forDisk.note(now - began);", "@ ticket.noteDisk(began, now);"),
    (SERVER + "http/Exchange.java", "  boolean keepAlive;", "@ long inSocket; long turnAt; long endedAt; long thread;"),
    (SERVER + "http/Exchange.java", "encoded = EncodedResponse.of(answer, head, keepAlive);", """
    String stamps = null;
    if (pass != null && turnAt != 0) {
      Ticket t = pass.ticket();
      stamps = dev.furrow.net.Stalls.NODE + " " + thread + " " + t.diskThread + " " + inSocket + " " + startedAt / 1000
          + " " + (turnAt - startedAt) / 1000 + " " + (t.diskNanos == 0 ? 0 : (t.diskFrom - startedAt) / 1000)
          + " " + t.diskNanos / 1000 + " " + (endedAt - startedAt) / 1000 + " 00000000";
    }
    encoded = EncodedResponse.of(answer, head, keepAlive, stamps);
    encoded.startedAt = stamps == null ? 0 : startedAt;"""),
    (SERVER + "http/EncodedResponse.java", "  static EncodedResponse of(Response response, Head request, boolean keepAlive) {",
     "long startedAt; @ return of(response, request, keepAlive, null); }"
     " static EncodedResponse of(Response response, Head request, boolean keepAlive, String stamps) {"),
    (SERVER + "http/EncodedResponse.java", "    return new EncodedResponse(", 'if (stamps != null) { text.append("\\r\\nfurrow-trace: ").append(stamps); } @'),
    (SERVER + "http/EncodedResponse.java", "    int end = first +", """
    if (first == 0 && startedAt != 0) {
      long took = (System.nanoTime() - startedAt) / 1000;
      for (int digit = 1; digit <= 8; digit++, took /= 10) { head[head.length - 4 - digit] = (byte) ('0' + took % 10); }
    }
@"""),
    (SERVER + "http/Connection.java", "Exchange exchange = new Exchange(head, now);",
     "@ exchange.inSocket = dev.furrow.net.Stalls.microsInSocket(context.channel()); exchange.thread = Thread.currentThread().threadId();"),
    (SERVER + "http/Connection.java", "long place = queue.enter();", "@ exchange.turnAt = System.nanoTime();"),
    (SERVER + "http/Connection.java", "    outbox.put(exchange, response);", "exchange.endedAt = System.nanoTime(); @"),
    (CLIENT + "Connection.java", "    unanswered.add(exchange);", "@ sentAt.add(System.nanoTime());"),
    (CLIENT + "Connection.java", "  private final Pool pool;", "@ private final Queue<Long> sentAt = new ArrayDeque<>();"),
    (CLIENT + "Connection.java", "    oldestId++;", f'@ {STAMPS}.answered(sentAt.remove(), http.headers().get("furrow-trace"), channel);'),
    (BENCH + "PlainConnection.java", "    socket.getOutputStream().write(bytes);", "sentAt = System.nanoTime(); @"),
    (BENCH + "PlainConnection.java", "  private final URI node;", "@ private long sentAt; private String stamps;"),
    (BENCH + "PlainConnection.java", "      if (header.regionMatches(true, 0, CONTENT_LENGTH",
     'if (header.startsWith("furrow-trace: ")) { stamps = header.substring(14); } @'),
    (BENCH + "PlainConnection.java", "    return new Response(", f"{STAMPS}.answered(sentAt, stamps, plain); stamps = null; @"),
    (BENCH + "Traffic.java", "    unanswered.incrementAndGet();", "@ long handedAt = System.nanoTime(); long late = Clock.now() - due;"),
    (BENCH + "Traffic.java", "              unanswered.decrementAndGet();",
     "if (measured.contains(due)) { Traces.add(due + Clock.behind(), latency, miss == null, handedAt, late); } @"),
    (BENCH + "Traffic.java", "    while (unanswered.get() > 0) {", "Clock.sleep(2 * Times.SECOND); @"),
    # A driver that starts late catches up within the warm-up.
    (BENCH + "Options.java", "start >= soonest,", "start >= soonest - 20 * Times.SECOND,"),
]  # fmt: skip

for name, folder in (("Stamps", CORE), ("Turns", CORE), ("Stalls", NET), ("Traces", BENCH)):
    shutil.copy(HERE / "trace" / f"{name}.java", folder)
for file, text, change in HOOKS:
    path = pathlib.Path(file)
    source = path.read_text()
    if source.count(text) != 1:
        print(f"{file} has {source.count(text)} times: {text}")
    path.write_text(source.replace(text, change.replace("@", text), 1))
