// How complete and how current the tables behind features are.

import { url } from "./api.js";
import { h } from "./dom.js";
import { milliseconds, plural, span, toSecond } from "./format.js";
import { related, tablesBehind } from "./inventory.js";
import { badge, muted } from "./parts.js";

/** @import { Feature } from "./inventory.js" */
/** @import { Watch } from "./live.js" */
/** @import { Shortfall, Table, TableStanding } from "./types.js" */
/** @typedef {{table: Table, stoppedAt?: string} & TableStanding} Feed */

/** Beyond this, a model that tolerates no more refuses to score. */
const STRICT_LAG_MS = 5000;

/**
 * @param {Watch} live
 * @param {Feature} feature
 * @returns {Promise<Feed[]>}
 */
export function feedsBehind(live, feature) {
  /** @type {(table: Table) => Promise<TableStanding>} */
  const standingOf = (table) => live.get(url`/v1/tables/${table.schema.name}`);
  // A stored view that is stopped takes no rows, whatever its watermark claims.
  /** @type {(table: Table) => string | undefined} */
  const stoppedAt = (table) =>
    related(feature, "uses")
      .find((used) => used.table === table && table.kind === "stored_view")
      ?.view.pauses.find((pause) => !pause.resumed_at)?.stopped_at;
  return Promise.all(
    tablesBehind(feature).map(async (table) => ({
      table,
      stoppedAt: stoppedAt(table),
      ...(await standingOf(table)),
    })),
  );
}

/**
 * What the cluster says keeps the feature, or those that it is made from, from being whole.
 * @param {Watch} live
 * @param {Feature} feature
 */
export async function shortfallsOf(live, feature) {
  /** @type {{shortfalls: Record<string, Shortfall>}} */
  const { shortfalls } = await live.get("/v1/shortfalls");
  return related(feature, "uses").flatMap((used) => shortfalls[used.ref] ?? []);
}

/**
 * @param {Watch} live
 * @param {Feature} feature
 */
export const liveLag = (live, feature) => live.region(() => feedsBehind(live, feature), lagOf);

/**
 * @param {Watch} live
 * @param {Feature} feature
 */
export const liveCoverage = (live, feature) =>
  live.region(
    () => Promise.all([feedsBehind(live, feature), shortfallsOf(live, feature)]),
    ([feeds, shortfalls]) =>
      h(
        "span",
        { title: shortfalls.map(({ reason }) => reason).join("\n") },
        coverageOf(feeds, shortfalls),
      ),
  );

/** @param {Feed} feed */
function shareOfAllowance({ table, lag_ms }) {
  const batchAllowance = table.max_lag ? milliseconds(table.max_lag) : Infinity;
  return lag_ms === undefined ? Infinity : lag_ms / (table.stream ? STRICT_LAG_MS : batchAllowance);
}

/** @param {Feed} feed */
export const isBehind = (feed) => shareOfAllowance(feed) > 1;

/**
 * The lag of the slowest feed. A faster one may be allowed far less, and is named if it is behind.
 * @param {Feed[]} feeds
 */
export function lagOf(feeds) {
  /** @param {Feed} feed */
  const slowness = ({ stoppedAt, lag_ms }) => (stoppedAt ? Infinity : (lag_ms ?? Number.MAX_VALUE));
  const [slowest, ...others] = feeds.toSorted((a, b) => slowness(b) - slowness(a));
  if (!slowest) {
    return muted("No feed");
  }
  return [
    ownLag(slowest),
    others
      .filter((feed) => feed.stoppedAt || isBehind(feed))
      .map((feed) => h("div", {}, muted(`${feed.table.schema.name}: `), ownLag(feed))),
  ];
}

/** @param {Feed} feed */
function ownLag(feed) {
  if (feed.stoppedAt) {
    return badge("bad", `stopped since ${toSecond(feed.stoppedAt)}`);
  }
  if (feed.lag_ms === undefined) {
    return badge("warn", "unknown");
  }
  return isBehind(feed) ? badge("bad", `${span(feed.lag_ms)} behind`) : span(feed.lag_ms);
}

/**
 * @param {Feed[]} feeds those behind a feature
 * @param {Shortfall[]} shortfalls
 */
function coverageOf(feeds, shortfalls) {
  const starts = feeds.map((feed) => feed.coverage[0]?.from);
  const gaps = feeds.flatMap((feed) => feed.gaps).length;
  const accepted = feeds.flatMap(acceptedGaps).length;
  if (starts.includes(undefined)) {
    return badge("warn", "no data");
  }
  const waits = shortfalls
    .filter(({ status }) => status === "not_available")
    .map(({ whole_from }) => whole_from);
  if (waits.length > 0) {
    const filled = waits.every(Boolean) && waits.sort().at(-1)?.slice(0, 10);
    return filled && gaps === 0
      ? badge("warn", `window fills ${filled}`)
      : badge("bad", "not available");
  }
  if (shortfalls.length > 0) {
    return badge("warn", "degraded");
  }
  if (gaps + accepted > 0) {
    return badge("warn", plural(gaps + accepted, "gap"));
  }
  const start = starts.sort().at(-1);
  return start === undefined || start === "-infinity" ? "All time" : `Since ${start.slice(0, 10)}`;
}

/**
 * The times whose rows are done without. They count as covered, so `gaps` lacks them.
 * @param {Feed} feed
 */
export const acceptedGaps = (feed) =>
  feed.stream_gaps.filter(({ status }) => status === "accepted").flatMap(({ missing }) => missing);

/** @param {Table} table */
export function howFed({ stream }) {
  return stream?.kafka
    ? `Kafka topic ${stream.kafka.topic}`
    : stream
      ? "HTTP stream"
      : "Batch loads";
}
