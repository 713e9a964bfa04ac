// Nodes, shards, streams, loads and backfills, kept up to date.

import { h } from "./dom.js";
import { capitalized, count, plural, words } from "./format.js";
import { badge, card, code, figures, heading, muted, notice, table, time } from "./parts.js";
import { legend } from "./plot.js";
import { loadFeeds, standingGapsCard, troubleCards } from "./streams.js";

/** @import { Backfill, Copy, Load, NodeStatus, ShardProblem, Status, Visit } from "./types.js" */

const LOADS_SEARCHED = 1000;
const FINISHED_LOADS_SHOWN = 10;

/** @param {Visit} visit */
export async function clusterPage({ live }) {
  return [
    heading("Cluster", "Streams, nodes, shards and work in progress."),
    live.region(() => loadFeeds(live), troubleCards),
    live.region(() => live.get("/v1/status"), overview),
    live.region(() => loadFeeds(live), standingGapsCard),
    // These need a majority of the registry, and this page matters most when there is none.
    live.region(
      () => Promise.all([live.get(`/v1/loads?limit=${LOADS_SEARCHED}`), live.get("/v1/backfills")]),
      workInProgress,
    ),
  ];
}

/** @param {Status} status */
function overview(status) {
  const { nodes, nightly } = status;
  const problems = status.shard_problems;
  const unwritable = problems.filter(({ kind }) => kind === "unwritable").length;
  const whole = status.shards - problems.length;
  const liveNodes = nodes.filter((node) => node.live).length;
  return [
    status.time_problem && notice("bad", `Scores are stale: ${status.time_problem}.`),
    status.restore_problem && notice("warn", `Values are degraded: ${status.restore_problem}.`),
    ...(status.archive?.problems ?? []).map((problem) => notice("warn", `Archive: ${problem}.`)),
    status.restore_point?.problem && notice("warn", `Backup: ${status.restore_point.problem}.`),
    status.registry_problem && notice("warn", `${status.registry_problem}.`),
    figures([
      [
        "Live nodes",
        `${liveNodes} of ${nodes.length}`,
        liveNodes < nodes.length
          ? badge("bad", `${nodes.length - liveNodes} down`)
          : "All are answering",
      ],
      [
        "Shards with every copy",
        `${whole} of ${status.shards}`,
        unwritable > 0
          ? badge("bad", `${plural(unwritable, "shard")} can't take writes`)
          : problems.length > 0
            ? badge("warn", `${problems.length} short`)
            : `${status.copies} of each, all current`,
      ],
      ["Loads in progress", status.pending_loads, "Invisible until published"],
      [
        "Nightly run",
        nightly ? time(nightly.finished_at) : "Not yet",
        nightly &&
          `${count(nightly.mismatches)} wrong of ${plural(nightly.checked, "checkpoint")} checked`,
      ],
    ]),
    problems.length > 0 && problemsCard(problems),
    card(
      "Nodes and shards",
      legend([
        ["copy primary", "Primary"],
        ["copy", "Follower"],
        ["copy behind", "Moving, catching up or failing"],
      ]),
      table(nodes, [
        ["Node", (node) => [h("strong", {}, node.name), h("div", { class: "muted" }, node.url)]],
        ["Zone", (node) => node.zone || muted("None")],
        ["State", stateOf],
        ["Shards", (node) => h("div", { class: "copies" }, node.copies.map(copySquare)), "wide"],
      ]),
    ),
  ];
}

/** @param {Copy} copy */
const isHealthy = ({ state, role }) =>
  state === "current" && (role === "primary" || role === "follower");

/** @param {NodeStatus} node */
function stateOf({ live, slow, draining, disk, leader, seated }) {
  return [
    live ? badge("good", "live") : badge("bad", "down"),
    slow !== undefined && [" ", badge("warn", `slow: ${slow}`)],
    draining && [" ", badge("warn", "draining")],
    disk !== "ample" && [" ", badge("warn", `disk ${disk}`)],
    seated && [" ", badge("plain", leader ? "registry leader" : "registry member")],
  ];
}

/** @param {Copy} copy */
function copySquare(copy) {
  const style = isHealthy(copy) ? copy.role : "behind";
  const title = `Shard ${copy.shard}: ${copy.role}, ${words(copy.state)}, epoch ${copy.epoch}, applied ${copy.applied} of ${copy.accepted}`;
  return h("span", { class: `copy ${style}`, role: "img", title }, copy.shard);
}

/** @param {ShardProblem[]} problems */
function problemsCard(problems) {
  const alike = Map.groupBy(
    problems,
    ({ kind, reason }) => `${kind === "unwritable" ? 0 : 1}${reason}`,
  );
  return card(
    "Shards in trouble",
    plural(problems.length, "shard"),
    table(
      [...alike].sort().map(([, same]) => same),
      [
        [
          "State",
          ([first]) =>
            first?.kind === "unwritable"
              ? badge("bad", "takes no writes")
              : badge("warn", "short of copies"),
        ],
        ["Why", ([first]) => capitalized(first?.reason ?? ""), "wide"],
        ["Shards", (same) => same.map(({ shard }) => shard).join(", "), "wide"],
      ],
    ),
  );
}

/** @param {[{loads: Load[]}, {pending: Backfill[]}]} work */
function workInProgress([{ loads }, { pending }]) {
  const isOpen = (/** @type {Load} */ load) =>
    load.status === "staging" || load.status === "sealed";
  const shown = [
    ...loads.filter(isOpen),
    ...loads.filter((load) => !isOpen(load)).slice(0, FINISHED_LOADS_SHOWN),
  ];
  return [
    card(
      "Loads",
      "Those in progress, then the newest",
      table(shown, [
        ["Id", (load) => load.id, "number"],
        ["Table", (load) => code(load.target)],
        ["Kind", (load) => load.kind],
        [
          "Status",
          (load) =>
            badge(
              isOpen(load) ? "warn" : load.status === "published" ? "good" : "plain",
              load.status,
            ),
        ],
        [
          "Event times",
          ({ from, to }) =>
            from && to ? [time(from), " to ", time(to)] : muted("The rows it names"),
          "wide",
        ],
        ["Begun", (load) => time(load.begun_at)],
        ["By", (load) => load.author],
      ]),
    ),
    card(
      "Backfills",
      null,
      table(
        pending,
        [
          ["View", ({ view }) => code(view)],
          [
            "Progress",
            ({ view, shards_done, shards }) => [
              h("progress", { value: shards_done, max: shards, "aria-label": view }),
              ` ${shards_done} of ${plural(shards, "shard")}`,
            ],
            "wide",
          ],
        ],
        "None is running.",
      ),
    ),
  ];
}
