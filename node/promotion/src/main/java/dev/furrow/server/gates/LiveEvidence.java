package dev.furrow.server.gates;

/** What the checks of live traffic draw on, in a gate's run or a monitor's. */
interface LiveEvidence {
  /** Under this, chance alone gives ten bins a PSI of about 0.1. */
  int LEAST_REQUESTS = 100;

  Contest contest();

  /** What the candidate made of the holdout. */
  Observations onHoldout();

  /** The candidate on live traffic, without the requests that it could not answer. */
  Observations live();

  /** There must be this many requests. */
  LiveTraffic traffic(int atLeast);
}
