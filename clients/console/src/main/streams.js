// The feeds that lag, lack rows, or are not being read in full.

import { url } from "./api.js";
import { h } from "./dom.js";
import { howFed, isBehind, lagOf } from "./feeds.js";
import { plural } from "./format.js";
import { gapsCard } from "./gaps.js";
import { featuresOf } from "./inventory.js";
import { badge, card, code, table } from "./parts.js";

/** @import { Feed } from "./feeds.js" */
/** @import { Watch } from "./live.js" */
/** @import { Catalog, Shortfall, TableStanding } from "./types.js" */
/** @typedef {Feed & {shortfalls: string[]}} WatchedFeed */

const REASONS_SHOWN = 3;

/**
 * Every table but those that someone has stopped or retired.
 * @param {Watch} live
 * @returns {Promise<WatchedFeed[]>}
 */
export async function loadFeeds(live) {
  /** @type {[Catalog, {shortfalls: Record<string, Shortfall>}]} */
  const [catalog, { shortfalls }] = await Promise.all([
    live.get("/v1/catalog"),
    live.get("/v1/shortfalls"),
  ]);
  const { tables, views, retired } = catalog;
  const served = [...featuresOf([catalog, { manifests: [] }]).values()].filter(
    ({ state, view }) => state.published_at && view.pauses.every((pause) => pause.resumed_at),
  );
  // Only the node knows how often a table's loads are due. A window that is filling is no trouble.
  const reasons = Map.groupBy(
    served.filter(({ ref }) => shortfalls[ref] && !shortfalls[ref].whole_from),
    ({ view }) => view.table_id,
  );
  const stopped = views
    .filter((view) => view.definition.kind === "stored")
    .filter((view) => view.pauses.some((pause) => !pause.resumed_at))
    .map((view) => view.table_id);
  return Promise.all(
    tables
      .filter(({ schema }) => !stopped.includes(schema.id) && !retired.includes(schema.name))
      .map(async (table) => {
        /** @type {TableStanding} */
        const standing = await live.get(url`/v1/tables/${table.schema.name}`);
        const short = table.stream ? [] : (reasons.get(table.schema.id) ?? []);
        const why = new Set(short.flatMap(({ ref }) => shortfalls[ref]?.reason ?? []));
        return { table, ...standing, shortfalls: [...why].slice(0, REASONS_SHOWN) };
      }),
  );
}

/** @param {Feed} feed */
const openGaps = (feed) => feed.stream_gaps.filter(({ status }) => status === "open");

/** @param {WatchedFeed} feed */
function troubles(feed) {
  const gaps = openGaps(feed).length;
  const lag =
    feed.lag_ms === undefined
      ? "It has no watermark yet"
      : "Models that tolerate less lag refuse to score";
  return [
    ...(gaps > 0 ? [plural(gaps, "open gap")] : []),
    ...(isBehind(feed) ? [lag] : []),
    ...(feed.kafka?.problems ?? []),
    ...(feed.problems ?? []),
    ...feed.shortfalls,
  ];
}

/** @param {WatchedFeed[]} feeds */
export function troubleCards(feeds) {
  const streams = feeds.filter(({ table }) => table.stream);
  // One that was never loaded is not due yet.
  const loaded = feeds.filter(({ table, lag_ms }) => !table.stream && lag_ms !== undefined);
  return [
    troubleCard("Streams in trouble", "stream", streams),
    troubleCard("Batch tables in trouble", "table", loaded),
  ];
}

/**
 * @param {string} title
 * @param {string} noun
 * @param {WatchedFeed[]} feeds
 */
function troubleCard(title, noun, feeds) {
  const troubled = feeds.filter((feed) => troubles(feed).length > 0);
  return (
    troubled.length > 0 &&
    card(
      title,
      badge("bad", `${troubled.length} of ${plural(feeds.length, noun)}`),
      table(troubled, [
        ["Table", (feed) => code(feed.table.schema.name)],
        ["Owner", (feed) => feed.table.team],
        ["Fed by", (feed) => howFed(feed.table)],
        ["Lag", (feed) => lagOf([feed])],
        ["Trouble", (feed) => troubles(feed).map((why) => h("div", {}, why)), "wide"],
      ]),
    )
  );
}

/** @param {Feed[]} feeds */
export const standingGapsCard = (feeds) =>
  gapsCard([
    ...feeds.flatMap(openGaps),
    ...feeds.flatMap((feed) => feed.stream_gaps.filter(({ status }) => status === "accepted")),
  ]);
