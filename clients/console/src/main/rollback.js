// Rolling an alias back. Nothing moves until a dry run has shown the user what will happen.

import { post, Refusal, url } from "./api.js";
import { fill, h } from "./dom.js";
import { address, go } from "./navigation.js";
import { badge, failure, field, form, input, notice, select } from "./parts.js";
import { randomId } from "./session.js";

/** @import { Watch } from "./live.js" */
/** @import { Actor, Model, Move, Readiness, Rehearsal } from "./types.js" */

/** @param {Readiness} readiness */
export function readinessBadge({ target, targets, ready, warnings }) {
  if (target === undefined) {
    return badge("plain", targets.length > 0 ? "by choice only" : "no target");
  }
  if (!ready) {
    return badge("bad", `needs force for v${target}`);
  }
  return warnings.length > 0
    ? badge("warn", `ready for v${target}, with warnings`)
    : badge("good", `ready for v${target}`);
}

/** @param {Readiness} readiness */
export const obstacles = ({ missing_feeds, refusals, warnings }) => [
  ...missing_feeds,
  ...refusals,
  ...warnings,
];

/** @param {Readiness} readiness */
export function readinessDetail(readiness) {
  const { target, targets, resumes, canary } = readiness;
  if (canary) {
    return `Only ends the canary, v${canary.version}`;
  }
  if (target === undefined) {
    return targets.length > 0
      ? `Can return to ${targets.map((held) => `v${held}`).join(" or ")}, which a rollback passed over`
      : "No earlier holder to return to";
  }
  const otherwise = obstacles(readiness).length > 0 ? "See why below" : "Nothing stands in the way";
  return resumes.map((view) => `Resumes ${view}`).join("; ") || otherwise;
}

/** @param {Readiness} readiness */
export const readinessNotice = (readiness) =>
  obstacles(readiness).length > 0 &&
  notice(
    "warn",
    `If the ${readiness.alias} went back to v${readiness.target} now:`,
    obstacles(readiness),
  );

/**
 * What the user's own rollback answered, for as long as it is the model's newest move.
 * @param {Record<string, string>} state
 * @param {Move[]} moves
 */
export function rolledBackNotice({ movedAt, warnings = "[]" }, moves) {
  const move = moves.at(-1);
  /** @type {string[]} */
  const points = JSON.parse(warnings);
  return (
    move &&
    move.accepted_at === movedAt &&
    notice(
      points.length > 0 ? "warn" : "good",
      `Rolled ${move.alias} back from v${move.previous} to v${move.version}.${points.length > 0 ? " At that moment:" : ""}`,
      points,
    )
  );
}

/**
 * @param {Model} model
 * @param {Readiness} readiness
 * @param {Actor} actor
 * @param {Watch} live
 */
export function rollbackButton(model, readiness, actor, live) {
  const allowed =
    actor.roles.includes("administrator") ||
    (actor.roles.includes("model_owner") && actor.team === model.team);
  const obstacle = allowed
    ? readiness.targets.length === 0 && readinessDetail(readiness)
    : `Only a model owner of ${model.team} may`;
  const click = () => openDialog(readiness, live);
  return h(
    "button",
    { type: "button", disabled: Boolean(obstacle), title: obstacle, click },
    `Roll back ${readiness.alias}…`,
  );
}

/**
 * @param {Readiness} readiness
 * @param {Watch} live
 */
function openDialog({ model, alias, version, canary, target, targets }, live) {
  const expect = canary?.version ?? version;
  const path = url`/v1/models/${model}/rollback`;
  const to = select(
    targets.map((held) => [String(held), `v${held}`]),
    String(target),
    { change: rehearse },
  );
  const force = input({ type: "checkbox", change: rehearse });
  const forceField = h(
    "label",
    { class: "check", hidden: true },
    force,
    "Force it, accepting the above",
  );
  const reason = input({ required: true, pattern: ".*\\S.*", maxlength: 500, autofocus: true });
  const confirm = h("button", { type: "submit", class: "danger" }, "Roll back");
  const plan = h("div");
  const problem = h("div");
  const order = () => ({ alias, expect, to: Number(to.value), force: force.checked });
  /**
   * The key of each request that may have moved the alias, so that trying again moves nothing twice.
   * @type {Map<string, string>}
   */
  const unsettled = new Map();
  let allowed = false;
  let sending = false;

  // A move whose answer was lost makes its own dry run fail, and must still be confirmable.
  function offer() {
    const isRetry = [...unsettled.keys()].some((sent) => JSON.parse(sent).to === order().to);
    confirm.disabled = sending || !(allowed || isRetry);
  }

  function rehearse() {
    const asked = order();
    allowed = false;
    fill(confirm, "Roll back");
    offer();
    const region = live.region(
      () => dryRun(path, asked),
      ({ move, refusal, forceHelps }) => {
        if (region.isConnected) {
          allowed = move !== undefined;
          forceField.hidden &&= !forceHelps;
          fill(confirm, move ? `Roll back to v${move.version}` : "Roll back");
          offer();
        }
        return move
          ? notice(
              move.warnings.length > 0 ? "warn" : "good",
              `Dry run: ${alias} would move from v${expect} to v${move.version}.`,
              [...move.resumed.map((view) => `${view} would be resumed.`), ...move.warnings],
            )
          : refusal && failure(new Refusal(refusal));
      },
    );
    fill(plan, region);
  }

  async function rollBack() {
    const body = { ...order(), reason: reason.value.trim() };
    const request = JSON.stringify(body);
    const idempotencyKey = unsettled.get(request) ?? randomId();
    unsettled.set(request, idempotencyKey);
    sending = true;
    offer();
    try {
      /** @type {Rehearsal} */
      const { accepted_at = "", warnings } = await post(path, body, { idempotencyKey });
      go(address("models", model), { movedAt: accepted_at, warnings: JSON.stringify(warnings) });
    } catch (error) {
      if (isVerdict(error)) {
        unsettled.delete(request); // The cluster would repeat the refusal for this key.
      }
      fill(problem, failure(error));
      sending = false;
      offer();
    }
  }

  /** @type {HTMLDialogElement} */
  const dialog = h(
    "dialog",
    { "aria-labelledby": "rollback-title", close: () => dialog.remove() },
    form(
      "",
      rollBack,
      h("h2", { id: "rollback-title" }, `Roll back ${model}`),
      h(
        "p",
        { class: "muted" },
        `Live requests switch at once. Returning to v${expect} takes a new promotion.`,
      ),
      field("Return to", to),
      plan,
      forceField,
      field("Reason, for the audit log", reason),
      problem,
      h(
        "div",
        { class: "actions" },
        h("button", { type: "button", click: () => dialog.close() }, "Cancel"),
        confirm,
      ),
    ),
  );
  document.body.append(dialog);
  dialog.showModal();
  rehearse();
}

/**
 * Throws if the cluster gives no verdict.
 * @param {string} path
 * @param {{force: boolean}} asked
 * @returns {Promise<{move?: Rehearsal, refusal?: ConstructorParameters<typeof Refusal>[0], forceHelps?: boolean}>}
 */
async function dryRun(path, asked) {
  try {
    return { move: await post(path, { ...asked, dry_run: true }) };
  } catch (error) {
    if (!isVerdict(error)) {
      throw error;
    }
    const forceHelps = await post(path, { ...asked, force: true, dry_run: true }).then(
      () => true,
      () => false,
    );
    const { code, message, reasons } = error;
    return { refusal: { code, message, reasons }, forceHelps };
  }
}

/**
 * Whether the cluster has decided against a request, and not just failed to answer it.
 * @param {unknown} error
 * @returns {error is Refusal}
 */
const isVerdict = (error) =>
  error instanceof Refusal &&
  ["refused", "bad_input", "forbidden", "not_found"].includes(error.code);
