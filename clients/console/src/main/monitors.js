// What a model's monitors have found on live traffic.

import { h } from "./dom.js";
import { count, words } from "./format.js";
import { limits } from "./gate.js";
import { badge, card, facts, notice, table, time } from "./parts.js";

/** @import { Tone } from "./parts.js" */
/** @import { Monitor, MonitorResult } from "./types.js" */

/** @type {Record<Monitor["status"], Tone>} */
const TONES = { passing: "good", failing: "bad", unmeasured: "warn", idle: "plain" };

/** @param {Monitor} monitor */
export function monitorCard(monitor) {
  const { name, alias, status, results } = monitor;
  const latest = results.filter(({ measured_at }) => measured_at === results[0]?.measured_at);
  const earlier = results.slice(latest.length);
  return card(
    `Monitor ${name}`,
    badge(TONES[status], status),
    monitor.rolled_back && notice("warn", `This monitor made the ${alias}'s last move.`),
    facts([
      ["Watches", `The ${alias}, every ${monitor.every}, over the last ${monitor.window}`],
      [
        "Checks",
        monitor.checks.map((check) =>
          h("div", {}, `${words(check.kind)}: ${limits(check).join(", ")}`),
        ),
      ],
      ["On failure", monitor.on_fail === "rollback" ? "Rolls back" : "Alerts"],
      ["Owner", monitor.team],
    ]),
    resultTable(latest),
    earlier.length > 0 &&
      h("details", {}, h("summary", {}, `Earlier runs of ${name}`), resultTable(earlier)),
  );
}

/** @param {MonitorResult} result */
function resultBadge({ passed }) {
  if (passed === undefined) {
    return badge("warn", "unmeasured");
  }
  return passed ? badge("good", "passed") : badge("bad", "failed");
}

/** @param {MonitorResult[]} results */
function resultTable(results) {
  return table(
    results,
    [
      ["When", (result) => time(result.measured_at)],
      ["Version", (result) => `v${result.version}`],
      ["Check", (result) => words(result.check)],
      ["Result", resultBadge],
      ["Requests", (result) => count(result.requests), "number"],
      [
        "Evidence",
        ({ evidence, action }) => [evidence, action && h("div", {}, h("strong", {}, action))],
        "wide",
      ],
    ],
    "It has not run yet.",
  );
}
