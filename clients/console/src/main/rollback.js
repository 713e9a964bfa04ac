// Rolling an alias back. Nothing moves until a dry run has shown the user what will happen.

import { get, isVerdict, post, Refusal, url } from "./api.js";
import { fill, h } from "./dom.js";
import { toSecond, words } from "./format.js";
import { address, go } from "./navigation.js";
import { badge, failure, field, form, input, notice, select } from "./parts.js";
import { randomId, session } from "./session.js";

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
 * @param {Move[]} moves
 * @param {Actor} actor
 * @param {Watch} live
 */
export function rollbackButton(model, readiness, moves, actor, live) {
  const allowed =
    actor.roles.includes("administrator") ||
    (actor.roles.includes("model_owner") && actor.team === model.team);
  const obstacle = allowed
    ? readiness.targets.length === 0 && readinessDetail(readiness)
    : `Only a model owner of ${model.team} may`;
  // The history is asked for apart, and may have moves that the readiness doesn't show yet.
  const shown = moves.findLastIndex(
    ({ alias, version, canary }) =>
      alias === readiness.alias &&
      version === readiness.version &&
      canary?.version === readiness.canary?.version,
  );
  const click = () =>
    openDialog(readiness, moves.slice(0, shown < 0 ? undefined : shown + 1), live);
  return h(
    "button",
    { type: "button", disabled: Boolean(obstacle), title: obstacle, click },
    `Roll back ${readiness.alias}…`,
  );
}

/**
 * @param {Readiness} readiness
 * @param {Move[]} seen the model's moves that the page showed
 * @param {Watch} live
 */
function openDialog({ model, alias, version, canary, target, targets }, seen, live) {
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
  const cancel = h("button", { type: "button", click: () => dialog.close() }, "Cancel");
  const meanwhile = h("div");
  const plan = h("div");
  const problem = h("div");
  // `expect` alone would miss an alias that moved away and came back, or a canary that was promoted.
  const unmoved_since = seen.findLast((move) => move.alias === alias)?.accepted_at;
  const order = () => ({
    alias,
    expect,
    unmoved_since,
    to: Number(to.value),
    force: force.checked,
  });
  /**
   * The key of a request that may have moved the alias. Until the cluster says whether it did, only
   * that same request can be sent.
   * @type {string | undefined}
   */
  let unsettled;
  let allowed = false;
  let sending = false;
  /** @type {{inPlan?: string, inAnswer?: string}} */
  const refused = {};

  function offer() {
    const inDoubt = unsettled !== undefined;
    for (const control of [to, force, reason]) {
      control.disabled = inDoubt;
    }
    // A move that went through makes its own dry run fail.
    plan.hidden = inDoubt;
    problem.hidden =
      !inDoubt && refused.inPlan !== undefined && refused.inPlan === refused.inAnswer;
    confirm.disabled = sending || !(allowed || inDoubt);
    fill(confirm, allowed || inDoubt ? `Roll back to v${to.value}` : "Roll back");
    cancel.disabled = sending;
    fill(cancel, inDoubt ? "Close" : "Cancel");
    dialog.setAttribute("closedby", sending ? "none" : "closerequest");
  }

  async function laterMoves() {
    /** @type {{moves: Move[]}} */
    const { moves } = await get(url`/v1/models/${model}/history`);
    return moves.slice(seen.length).filter((move) => move.alias === alias);
  }

  function rehearse() {
    const asked = order();
    allowed = false;
    offer();
    const region = live.region(
      async () => ({ ...(await dryRun(path, asked)), later: await laterMoves() }),
      ({ move, refusal, forceHelps, later }) => {
        const unmoved = later.length === 0;
        if (region.isConnected) {
          allowed = move !== undefined && unmoved;
          refused.inPlan = refusal?.message;
          forceField.hidden &&= !(forceHelps && unmoved);
          fill(meanwhile, !unmoved && movedNotice(alias, later));
          offer();
        }
        return move && unmoved
          ? notice(
              move.warnings.length > 0 ? "warn" : "good",
              canary && move.version === version
                ? `Dry run: v${expect}, the canary, would end, and v${version} would take all keys.`
                : `Dry run: ${alias} would move from v${version} to v${move.version}${canary ? `, and v${expect}, the canary, would end` : ""}.`,
              [...move.resumed.map((view) => `${view} would be resumed.`), ...move.warnings],
            )
          : refusal && failure(new Refusal(refusal));
      },
    );
    fill(plan, region);
  }

  async function rollBack() {
    const body = { ...order(), reason: reason.value.trim() };
    unsettled ??= randomId();
    fill(problem, notice("plain", "Waiting for the cluster's answer…"));
    sending = true;
    offer();
    try {
      /** @type {Rehearsal} */
      const { accepted_at = "", warnings } = await post(path, body, { idempotencyKey: unsettled });
      go(address("models", model), { movedAt: accepted_at, warnings: JSON.stringify(warnings) });
    } catch (error) {
      if (isVerdict(error)) {
        unsettled = undefined; // The cluster would repeat the refusal for this key.
        refused.inAnswer = error.message;
        fill(problem, failure(error));
      } else {
        fill(
          problem,
          notice(
            "warn",
            `The ${alias} may have been rolled back. Confirm again to be sure: nothing moves twice.`,
            [error instanceof Error ? error.message : String(error)],
          ),
        );
      }
      sending = false;
      offer();
      // Back takes the dialog away, and the user is still owed the outcome.
      if (!dialog.isConnected && session.isOpen()) {
        show();
      }
    }
  }

  function show() {
    dialog.open = false;
    document.body.append(dialog);
    dialog.showModal();
    rehearse();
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
        `Live requests switch at once. Returning to v${expect}${canary ? ", the canary," : ""} takes a new promotion.`,
      ),
      field("Return to", to),
      plan,
      meanwhile,
      forceField,
      field("Reason, for the audit log", reason),
      problem,
      h("div", { class: "actions" }, cancel, confirm),
    ),
  );
  show();
}

/**
 * @param {string} alias
 * @param {Move[]} moves
 */
const movedNotice = (alias, moves) =>
  notice(
    "warn",
    `The ${alias} has moved since this dialog opened. For another rollback, open it again.`,
    moves.map(
      ({ accepted_at, kind, author, version, reason }) =>
        `${toSecond(accepted_at)}: ${words(kind)} by ${author}, leaving v${version}${reason ? ` (${reason})` : ""}`,
    ),
  );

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
