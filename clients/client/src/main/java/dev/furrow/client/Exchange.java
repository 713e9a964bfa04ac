package dev.furrow.client;

import java.util.Map;

/** One request to one node. All of its methods run on one event loop. */
interface Exchange {
  Request request();

  /** Those that differ between attempts or sendings of one request, such as a deadline. */
  Map<String, String> headers();

  /** How much longer the caller waits. */
  long nanosLeft();

  /** False once the caller has its answer, so that a request still queued need not be sent. */
  boolean wanted();

  /** The request is on its way; {@code abort} closes its connection. */
  void sent(Runnable abort);

  void answered(Response response);

  void failed(Throwable cause);
}
