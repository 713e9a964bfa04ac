// The list of models, and one model with its versions and aliases.

import { url } from "./api.js";
import { h } from "./dom.js";
import { capitalized, measure, plural } from "./format.js";
import { gateReport, resultsCard } from "./gate.js";
import { monitorCard } from "./monitors.js";
import { featureLink, link } from "./navigation.js";
import { badge, card, code, facts, figures, heading, muted, notice, table, time } from "./parts.js";
import {
  obstacles,
  readinessBadge,
  readinessDetail,
  readinessNotice,
  rollbackButton,
  rolledBackNotice,
} from "./rollback.js";

/** @import { Child } from "./dom.js" */
/** @import { Catalog, Model, ModelSummary, ModelVersion, Monitor, Move, Readiness, Status, Verdict, Visit } from "./types.js" */

/** @param {Visit} visit */
export async function modelsPage({ live }) {
  async function load() {
    /** @type {[{models: ModelSummary[]}, Status, {monitors: Monitor[]}]} */
    const [{ models }, { rollbacks }, { monitors }] = await Promise.all([
      live.get("/v1/models"),
      live.get("/v1/status"),
      live.get("/v1/monitors"),
    ]);
    const failing = monitors.filter(({ status }) => status === "failing").map(({ model }) => model);
    const withdrawn = (await Promise.all(models.map(nameIfWithdrawn))).flat();
    return { models, rollbacks, failing, withdrawn };
  }
  /** @param {ModelSummary} model */
  async function nameIfWithdrawn({ name, aliases }) {
    /** @type {{moves: Move[]}} */
    const { moves } = aliases.champion
      ? { moves: [] }
      : await live.get(url`/v1/models/${name}/history`);
    return moves.some(({ alias }) => alias === "champion") ? [name] : [];
  }
  return [
    heading("Models", "What is serving, and whether it could be rolled back right now."),
    live.region(load, registryCard),
  ];
}

/** @param {{models: ModelSummary[], rollbacks: Readiness[], failing: string[], withdrawn: string[]}} registry */
function registryCard({ models, rollbacks, failing, withdrawn }) {
  /** @param {ModelSummary} model */
  const aliasesOf = (model) => rollbacks.filter((readiness) => readiness.model === model.name);
  return card(
    "Registry",
    plural(models.length, "model"),
    table(
      models,
      [
        [
          "Model",
          ({ name, description }) => [
            link(["models", name], name),
            description && h("div", { class: "prose" }, description),
          ],
        ],
        ["Owner", ({ team }) => team],
        ["Versions", ({ versions }) => versions, "number"],
        [
          "Serving",
          (model) => [
            aliasesOf(model).map((held) =>
              h(
                "div",
                {},
                `v${held.version}${withCanary(held)} `,
                muted(held.alias),
                refusingBadge(held),
              ),
            ),
            withdrawn.includes(model.name) && badge("bad", "champion withdrawn"),
            failing.includes(model.name) && badge("bad", "monitor failing"),
          ],
        ],
        [
          "Rollback",
          (model) =>
            aliasesOf(model).map((readiness) =>
              h(
                "div",
                {},
                readinessBadge(readiness),
                " ",
                muted(obstacles(readiness).join("; ") || readinessDetail(readiness)),
              ),
            ),
          "wide",
        ],
      ],
      "Register one with furrow model register.",
    ),
  );
}

/** @param {Readiness | Move} state */
const withCanary = ({ canary }) =>
  canary ? `, and v${canary.version} for ${measure(canary.share * 100)}% of keys` : "";

/** @param {Readiness} readiness */
const refusingBadge = ({ holder_refusals }) =>
  holder_refusals.length > 0 && h("span", { class: "after" }, badge("bad", "refusing"));

/** @param {Visit} visit */
export async function modelPage({ path: [name = "", chosen], actor, state, live }) {
  /** @type {() => Promise<Model>} */
  const loadModel = () => live.get(url`/v1/models/${name}`);
  async function loadAliases() {
    /** @type {[Model, {moves: Move[]}, {time?: string}]} */
    const [model, { moves }, { time: now }] = await Promise.all([
      loadModel(),
      live.get(url`/v1/models/${name}/history`),
      live.get("/v1/time").catch(() => ({})),
    ]);
    const override = model.overrides.at(-1);
    return { model, moves, override: override && override.until > (now ?? "") && override };
  }
  // Without the readiness, whose words change with every lag, so that charts are not drawn again.
  async function loadVersion() {
    const { model, moves } = await loadAliases();
    const version = versionOf(model, chosen);
    /** @type {Catalog} */
    const { policies = [] } = await live.get("/v1/catalog");
    /** @type {Verdict} */
    const verdict = await live.get(
      url`/v1/models/${name}/versions/${version.version}/gate-results`,
    );
    const isTarget = model.rollbacks.some(({ targets }) => targets.includes(version.version));
    return { model: { ...model, rollbacks: [] }, moves, version, verdict, policies, isTarget };
  }
  /** @type {() => Promise<{monitors: Monitor[]}>} */
  const loadMonitors = () => live.get(url`/v1/monitors?model=${name}`);
  await loadVersion();
  return [
    heading(
      name,
      live.region(loadModel, ({ team, versions, description }) =>
        [description, `Owned by ${team}`, plural(versions.length, "version")]
          .filter(Boolean)
          .join(" · "),
      ),
      live.region(loadAliases, ({ model, moves }) =>
        model.rollbacks.map((readiness) => rollbackButton(model, readiness, moves, actor, live)),
      ),
    ),
    live.region(loadAliases, ({ model, moves, override }) => [
      rolledBackNotice(state, moves),
      withdrawnNotices(moves),
      model.rollbacks.map(refusingNotice),
      override &&
        notice("warn", [
          `${override.author} accepts up to ${override.tolerate_lag} of lag until `,
          time(override.until),
          `: ${override.reason}`,
        ]),
      aliasFigures(model, moves),
      model.rollbacks.map((held) => canaryFigures(held, moves)),
      model.rollbacks.map(readinessNotice),
    ]),
    live.region(loadMonitors, ({ monitors }) => monitors.map(monitorCard)),
    live.region(loadVersion, ({ model, moves, version, verdict, policies, isTarget }) => [
      h(
        "nav",
        { class: "tabs", "aria-label": "Versions" },
        model.versions.toReversed().map((each) => versionTab(model, each.version, version.version)),
      ),
      gateReport(model, version.version, verdict, policies, isTarget),
      resultsCard(model, version.version, verdict, moves),
      h("div", { class: "columns" }, historyCard(moves), manifestCard(version)),
    ]),
  ];
}

/**
 * @param {Model} model
 * @param {string} [chosen] absent for the champion, or else the newest
 */
function versionOf(model, chosen) {
  const number = chosen
    ? Number(chosen)
    : (model.aliases.champion ?? model.versions.at(-1)?.version);
  const version = model.versions.find((candidate) => candidate.version === number);
  if (!version) {
    throw new Error(`${model.name} has no version ${chosen}`);
  }
  return version;
}

/** @param {Readiness} held */
const refusingNotice = ({ alias, canary, refusing, holder_refusals }) =>
  refusing.length > 0 &&
  notice(
    "bad",
    refusing
      .map(
        (version) =>
          `The ${version === canary?.version ? "canary" : alias}, v${version}, is refusing requests.`,
      )
      .join(" "),
    holder_refusals,
  );

/**
 * @param {Model} model
 * @param {Move[]} moves
 */
function aliasFigures(model, moves) {
  return model.rollbacks.map((readiness) => {
    const move = moves.findLast(
      ({ alias, kind }) => alias === readiness.alias && ["promote", "rollback"].includes(kind),
    );
    const spec = model.versions.find(({ version }) => version === readiness.version)?.spec;
    return figures([
      [
        capitalized(readiness.alias),
        [`v${readiness.version}${withCanary(readiness)}`, refusingBadge(readiness)],
        spec && `${capitalized(spec.model.kind)}, ${plural(spec.features.length, "feature")}`,
      ],
      [
        "Serving since",
        move && time(move.accepted_at),
        move && `${move.kind === "promote" ? "Promoted" : "Rolled back"} by ${move.author}`,
      ],
      ["Tolerates lag of", spec?.tolerate_lag, "Beyond it, requests are refused"],
      ["Rollback", readinessBadge(readiness), readinessDetail(readiness)],
    ]);
  });
}

/**
 * @param {Readiness} held
 * @param {Move[]} moves
 */
function canaryFigures({ model, alias, version, canary }, moves) {
  const own = moves.filter((move) => move.alias === alias);
  const steps = own.slice(
    own.findLastIndex((move) => move.canary?.version !== canary?.version) + 1,
  );
  const [first] = steps;
  return (
    canary &&
    figures([
      [
        "Canary",
        link(["models", model, canary.version], `v${canary.version}`),
        `Beside the ${alias}, v${version}`,
      ],
      ["Canary since", first && time(first.accepted_at), first && `Started by ${first.author}`],
      [
        "Share of keys",
        `${measure(canary.share * 100)}%`,
        first?.canary && `Began at ${measure(first.canary.share * 100)}%`,
      ],
    ])
  );
}

/**
 * @param {Model} model
 * @param {number} version
 * @param {number} current
 */
function versionTab(model, version, current) {
  const aliases = Object.keys(model.aliases).filter((alias) => model.aliases[alias] === version);
  const tab = link(
    ["models", model.name, version],
    `v${version}`,
    aliases.map((alias) => muted(` ${alias}`)),
    Object.values(model.canaries ?? {}).some((canary) => canary.version === version) &&
      muted(" canary"),
  );
  tab.ariaCurrent = version === current ? "page" : null;
  return tab;
}

/** @param {Move[]} moves */
const withdrawnNotices = (moves) =>
  [...new Map(moves.map((move) => [move.alias, move])).values()]
    .filter(({ kind }) => kind === "withdraw")
    .map(({ alias, author }) =>
      notice("warn", `${author} withdrew the ${alias}, so it refuses requests.`),
    );

const MOVES = {
  promote: "promotion",
  canary: "canary",
  end_canary: "canary ended",
  rollback: "rollback",
  withdraw: "withdrawal",
};

/** @param {Move} move */
function moveBadge({ kind, forced }) {
  const forward = kind === "promote" || kind === "canary";
  if (forced) {
    return badge("warn", forward ? `${MOVES[kind]} accepting refusals` : "forced rollback");
  }
  return badge(forward ? "plain" : "warn", MOVES[kind]);
}

/** @param {Move} move */
function change(move) {
  const from = move.previous && !move.canary ? `v${move.previous} → ` : "";
  return `${move.alias}: ${from}${move.version ? `v${move.version}` : "none"}${withCanary(move)}`;
}

/** @param {Move[]} moves */
function historyCard(moves) {
  return card(
    "Alias history",
    null,
    table(
      moves.toReversed(),
      [
        ["When", (move) => [time(move.accepted_at), h("div", { class: "muted" }, move.author)]],
        [
          "Change",
          (move) => [moveBadge(move), " ", change(move), h("div", { class: "muted" }, move.reason)],
          "wide",
        ],
      ],
      "No version has been promoted.",
    ),
  );
}

/** @param {ModelVersion} version */
function manifestCard({ version, spec, digest, author, registered_at }) {
  const weights = spec.model.weights?.map(measure);
  /** @type {[string, Child][]} */
  const tags = Object.entries(spec.tags);
  return card(
    `Manifest of v${version}`,
    capitalized(spec.model.kind),
    table(
      [...spec.features.entries()],
      [
        [
          "Feature",
          ([, { ref, name }]) => [featureLink(ref), name && muted(` as ${name}`)],
          "wide",
        ],
        weights
          ? ["Weight", ([index]) => weights[index], "number"]
          : ["Input", ([index]) => index, "number"],
      ],
    ),
    facts([
      ["Registered", [time(registered_at), ` by ${author}`]],
      ["Digest", h("span", { title: digest }, code(digest.slice(0, 16)))],
      ...tags,
    ]),
  );
}
