// One feature: its definition, its lineage and its feeds.

import { url } from "./api.js";
import { distributionCard } from "./distribution.js";
import {
  acceptedGaps,
  feedsBehind,
  howFed,
  lagOf,
  liveCoverage,
  liveLag,
  shortfallsOf,
} from "./feeds.js";
import { capitalized, plural } from "./format.js";
import { gapsCard, ranges } from "./gaps.js";
import { featuresOf, loadInventory, manifestsOver, stateBadge, tablesBehind } from "./inventory.js";
import { lineage } from "./lineage.js";
import { card, code, facts, figures, heading, muted, notice, table, time } from "./parts.js";

/** @import { Feed } from "./feeds.js" */
/** @import { Feature } from "./inventory.js" */
/** @import { Watch } from "./live.js" */
/** @import { Gap, Shortfall, Table, Visit } from "./types.js" */

/** @param {Visit} visit */
export async function featurePage({ path: [ref = ""], live }) {
  /** @param {Awaited<ReturnType<typeof loadInventory>>} inventory */
  function featureIn(inventory) {
    const feature = featuresOf(inventory).get(ref);
    if (!feature) {
      throw new Error(`there is no feature ${ref}`);
    }
    return feature;
  }
  /** @param {(feature: Feature) => import("./dom.js").Child} draw */
  const about = (draw) =>
    live.region(
      () => loadInventory(live),
      (inventory) => draw(featureIn(inventory)),
    );
  const { name } = featureIn(await loadInventory(live));
  return [
    heading(name, code(ref), about(stateBadge)),
    about((feature) => details(live, feature)),
    distributionCard(ref),
  ];
}

/**
 * @param {Watch} live
 * @param {Feature} feature
 */
function details(live, feature) {
  const { definition, entity } = feature.view;
  const serving = manifestsOver(feature).filter((manifest) => manifest.aliases.length > 0);
  const standbys = manifestsOver(feature).filter((manifest) => manifest.rollback_for.length > 0);
  /** @type {(table: Table) => Promise<{gaps: Gap[]}>} */
  const gapsOf = (table) => live.get(url`/v1/gaps?target=${table.schema.name}`);
  return [
    live.region(() => shortfallsOf(live, feature), shortfallNotice),
    figures([
      ["Owner", definition.team, `${capitalized(definition.kind)} view ${definition.id}`],
      ["Coverage", liveCoverage(live, feature), "Of the tables behind it"],
      ["Lag", liveLag(live, feature), "Of its slowest feed"],
      [
        "Serving",
        plural(serving.length, "model version"),
        standbys.length > 0
          ? `And ${plural(standbys.length, "rollback target")}`
          : "Under an alias",
      ],
    ]),
    card("Lineage", "From source to model", lineage(feature)),
    card(
      "Definition",
      null,
      facts([
        ["Description", feature.description],
        ["Value", code(feature.formula)],
        ...namesIn(feature),
        ["Entity", code(entity)],
        ...aboutItsOrigins(feature),
        ["Defined", time(feature.state.defined_at)],
        ["Published", feature.state.published_at ? time(feature.state.published_at) : "Not yet"],
      ]),
    ),
    card(
      "Feeds",
      null,
      live.region(() => feedsBehind(live, feature), feedTable),
    ),
    live.region(
      () => Promise.all(tablesBehind(feature).map(gapsOf)),
      (lists) => gapsCard(lists.flatMap(({ gaps }) => gaps)),
    ),
  ];
}

/**
 * @param {Feature} feature
 * @returns {[string, string | undefined][]}
 */
function aboutItsOrigins(feature) {
  const tables = tablesBehind(feature).map(({ schema }) => schema.name);
  return [...new Set([feature.view.definition.id, ...tables])].map((subject) => [
    `About ${subject}`,
    feature.descriptions[subject],
  ]);
}

/**
 * What the names in an expression stand for, since the lineage shows no `via` or `ago`.
 * @param {Feature} feature
 * @returns {[string, Node][]}
 */
function namesIn({ view: { definition }, formula }) {
  const words = formula.split(/\W/);
  return Object.entries((definition.kind === "derived" && definition.uses) || {})
    .filter(([name]) => words.includes(name))
    .map(([name, ref]) => ["With", code(`${name} = ${ref}`)]);
}

/** @param {Shortfall[]} shortfalls */
function shortfallNotice(shortfalls) {
  const refused = shortfalls.some(({ status }) => status === "not_available");
  return (
    shortfalls.length > 0 &&
    notice(refused ? "bad" : "warn", refused ? "It is not available now." : "It is degraded now.", [
      ...new Set(shortfalls.map(({ reason }) => reason)),
    ])
  );
}

/** @param {Feed[]} feeds */
function feedTable(feeds) {
  const problems = feeds.flatMap((feed) => feed.kafka?.problems ?? []);
  return [
    problems.length > 0 && notice("bad", "A topic is not being read in full.", problems),
    table(
      feeds,
      [
        ["Table", (feed) => code(feed.table.schema.name)],
        ["Owner", (feed) => feed.table.team],
        ["Fed by", (feed) => howFed(feed.table)],
        ["Covers", (feed) => ranges(feed.coverage)],
        ["Gaps", (feed) => ranges([...feed.gaps, ...acceptedGaps(feed)])],
        [
          "Complete up to",
          ({ watermark, stoppedAt }) =>
            watermark
              ? time(stoppedAt && stoppedAt < watermark ? stoppedAt : watermark)
              : muted("Unknown"),
        ],
        ["Lag", (feed) => lagOf([feed])],
      ],
      "It is computed from the request alone.",
    ),
  ];
}
