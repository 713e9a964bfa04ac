// Why one decision came out as it did, and what has been learnt since.

import { get, url } from "./api.js";
import { outcomeBadge } from "./decisions.js";
import { h, svg } from "./dom.js";
import { count, measure, plural, span, words } from "./format.js";
import { gapsCard } from "./gaps.js";
import { judgedBy } from "./gate.js";
import { borrowerLink, featureLink, link } from "./navigation.js";
import {
  badge,
  card,
  code,
  facts,
  figures,
  heading,
  muted,
  notice,
  readAt,
  table,
  time,
} from "./parts.js";
import { pairs, rowTable } from "./rows.js";

/** @import { Decision, ExplainedFeature, Explanation, GateResult, Numeral, Reason, Value, Visit } from "./types.js" */

/** @param {Visit} visit */
export async function decisionPage({ path: [id = ""] }) {
  /** @type {(Explanation | {decision: Decision}) & {entity_type?: string}} */
  const answer = await get(url`/v1/decisions/${id}`, { exact: true });
  const { decision, entity_type } = answer;
  // The title goes into the browser's history, so it does not name the borrower.
  const top = heading(
    "Decision",
    [`For ${entity_type ?? "key"} `, h("strong", {}, decision.entity), " · ", code(decision.id)],
    readAt(),
    outcomeBadge(decision),
    borrowerLink(decision.entity, "History of this key", entity_type),
  );
  if (!("features" in answer)) {
    return [
      top,
      notice("warn", `The request was refused: ${decision.refusal}`),
      requestCard(decision),
    ];
  }
  return [
    top,
    decision.unknown_entity &&
      notice(
        "warn",
        `No table had a row of ${decision.entities ? "one of these keys" : "this key"}, so the model saw nothing about it.`,
      ),
    answer.not_replayed &&
      notice("warn", `The score could not be replayed: ${answer.not_replayed}`),
    figures([
      [
        "Score",
        score(decision.score),
        link(
          ["models", decision.model, decision.version ?? ""],
          `${decision.model} v${decision.version}`,
        ),
      ],
      ["As of", time(decision.as_of), `With ${span(Number(decision.lag_ms ?? 0))} of lag`],
      answer.not_replayed
        ? ["Replay", badge("warn", "not possible"), "The features were computed again"]
        : [
            "Replay",
            answer.reproduced ? badge("good", "reproduced") : badge("bad", "differs"),
            "Computed again from the rows of the time",
          ],
      ["With today's knowledge", score(answer.corrected_score), changesSince(answer)],
    ]),
    decision.reasons && reasonsCard(decision.reasons, answer.corrected_reasons),
    featuresCard(answer),
    gapsCard(answer.gaps ?? []),
    h("div", { class: "columns" }, requestCard(decision), provenanceCard(answer)),
    ...answer.rows.map(rowsCard),
  ];
}

/** @param {Numeral | undefined} value */
const score = (value) =>
  value === undefined ? muted("None") : h("span", { title: String(value) }, measure(value));

/** @param {Value} value */
const shown = ({ value, status, degraded }) => [
  value === null ? muted(status === "present" ? "null" : words(status)) : String(value),
  degraded && h("span", { class: "after" }, badge("warn", "degraded")),
];

/**
 * A gap that was found or settled since changes a value's mark, or withholds it, and corrects nothing.
 * @param {ExplainedFeature} feature
 */
const wasCorrected = ({ then, corrected }) =>
  corrected.status !== "not_available" &&
  (then.value !== corrected.value || then.status !== corrected.status);

/** @param {Explanation} explanation */
function changesSince({ features, rows }) {
  const changed = features.filter(wasCorrected).length;
  const withheld = features.filter(
    ({ then, corrected }) =>
      corrected.status === "not_available" && then.status !== "not_available",
  ).length;
  const changes = [
    changed > 0 && `${plural(changed, "feature")} corrected since`,
    withheld > 0 && `${plural(withheld, "feature")} no longer available`,
  ];
  return (
    changes.filter(Boolean).join(", ") ||
    (rows.some(({ later }) => later.length > 0)
      ? "No feature changed"
      : "Nothing was corrected since")
  );
}

/** @param {ExplainedFeature} feature */
function correction(feature) {
  const { then, corrected } = feature;
  if (wasCorrected(feature)) {
    return h("mark", {}, shown(corrected));
  }
  const same = then.status === corrected.status && then.degraded === corrected.degraded;
  return same ? muted("same") : shown(corrected);
}

/**
 * @param {Reason[]} served
 * @param {Reason[]} [corrected]
 */
function reasonsCard(served, corrected) {
  /** @param {Reason[]} reasons */
  const listed = (reasons) =>
    reasons.length === 0
      ? muted("None is adverse")
      : reasons.map((reason) => h("div", {}, code(reason.code), ` ${measure(reason.weight)}`));
  return card(
    "Reasons",
    "Largest first, with their weights",
    facts([
      ["Served", listed(served)],
      ["With today's knowledge", corrected && listed(corrected)],
    ]),
  );
}

/** @param {Explanation} explanation */
function featuresCard({ features, bias, provenance }) {
  const largest = Math.max(
    Number.MIN_VALUE,
    ...features.map(({ share = 0 }) => Math.abs(Number(share))),
  );
  const scale = provenance.kind === "logistic" ? "log-odds" : "score";
  /** @type {[string, (feature: ExplainedFeature) => import("./dom.js").Child][]} */
  const contribution =
    bias === undefined
      ? []
      : [["Contribution", ({ share = 0 }) => shareBar(Number(share), largest)]];
  return card(
    "Features",
    bias !== undefined && `Contributions add to the ${scale}, from a bias of ${measure(bias)}`,
    table(features, [
      ["Feature", ({ feature, name }) => featureLink(feature, name), "wide"],
      ["The model saw", ({ then }) => shown(then), "number"],
      ["Corrected", correction, "number"],
      ["Today", ({ now }) => shown(now), "number"],
      ...contribution,
    ]),
  );
}

/**
 * @param {number} share
 * @param {number} largest
 */
function shareBar(share, largest) {
  const half = 80;
  const length = (Math.abs(share) / largest) * half;
  return h(
    "div",
    { class: "share" },
    svg(
      "svg",
      { width: 2 * half, height: 16, "aria-hidden": "true" },
      svg("rect", {
        class: `bar series-${share < 0 ? 0 : 1}`,
        x: share < 0 ? half - length : half,
        y: 3,
        width: length,
        height: 10,
      }),
      svg("path", { class: "axis", d: `M${half} 0v16` }),
    ),
    `${share > 0 ? "+" : ""}${measure(share)}`,
  );
}

/** @param {Decision} decision */
function requestCard(decision) {
  return card(
    "Request",
    null,
    facts([
      ["Asked for", `${decision.alias} of ${decision.model}`],
      ["Instant", code(decision.as_of)],
      ["Caller", decision.caller],
      ["Reference", decision.reference],
      ["Other entities", decision.entities && pairs(decision.entities)],
      ["Inputs", decision.inputs && pairs(decision.inputs)],
    ]),
  );
}

/** @param {Explanation} explanation */
function provenanceCard({
  provenance: { author, registered_at, move, results, earlier_failures },
}) {
  return card(
    "Who stood behind the model",
    null,
    facts([
      ["Registered", [time(registered_at), ` by ${author}`]],
      [
        move.kind === "rollback"
          ? "Rolled back to"
          : `Promoted${move.canary ? " as a canary" : ""}`,
        [time(move.accepted_at), ` by ${move.author}`],
      ],
      ["Reason", move.reason],
      ["Passed", results.map(finding)],
      ["Had failed", earlier_failures.length === 0 ? undefined : earlier_failures.map(finding)],
    ]),
  );
}

/** @param {GateResult} result */
const finding = (result) =>
  h(
    "div",
    {},
    code(result.check),
    ` of v${result.version}`,
    muted(` by ${result.author}, `, time(result.recorded_at)),
    h("div", {}, result.evidence),
    h("div", { class: "muted" }, judgedBy(result)),
  );

/** @param {Explanation["rows"][number]} rows */
function rowsCard({ target, whose, seen, seen_count, later, later_count }) {
  /**
   * @param {string} label
   * @param {typeof seen} rows
   * @param {Numeral} total
   * @param {boolean} open
   */
  const group = (label, rows, total, open) =>
    rows.length > 0 &&
    h(
      "details",
      { open },
      h(
        "summary",
        {},
        `${label}: ${plural(total, "row")}`,
        rows.length < Number(total) && muted(` (the newest ${count(rows.length)})`),
      ),
      rowTable(rows),
    );
  const key = whose ? ` for ${whose.entity_type} ${whose.entity}` : "";
  return card(
    `Rows of ${target}${key}${whose?.ago ? `, ${whose.ago} ago` : ""}`,
    seen.length + later.length === 0 && "None",
    group("Learnt after the decision", later, later_count, true),
    group("Seen by the decision", seen, seen_count, false),
  );
}
