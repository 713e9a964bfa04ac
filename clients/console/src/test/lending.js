// The tests' data: 2,000 features, a gated model, and markup wherever the API takes free text.

import { expect } from "@playwright/test";

export const MARKUP = `<img src=x onerror="alert(1)"></td><script>alert(2)</script>'&amp;`;

/** More digits than a JavaScript number holds. */
export const HUGE = "9007199254740993";

const BORROWERS = 200;

/** @param {number} days */
export const daysAgo = (days) => new Date(Date.now() - days * 86_400_000).toISOString();

/**
 * Calls the API as the administrator: a POST if there is a body.
 * @param {string} path
 * @param {unknown} [body]
 * @returns {Promise<any>}
 */
export async function api(path, body) {
  const response = await fetch(process.env.FURROW_URL + path, {
    method: body === undefined ? "GET" : "POST",
    headers: { authorization: `Bearer ${process.env.FURROW_TOKEN}` },
    body: JSON.stringify(body),
  });
  const text = await response.text();
  expect(response.ok, `${path}: ${text}`).toBe(true);
  return JSON.parse(text);
}

/** @param {object} definitions */
export async function apply(definitions) {
  await api("/v1/apply", { files: [{ name: "test.json", text: JSON.stringify(definitions) }] });
  await expect.poll(() => api("/v1/backfills"), { timeout: 60_000 }).toEqual({ pending: [] });
}

/**
 * @param {string} name
 * @param {string[]} features
 * @param {object} [more]
 */
export function register(name, features, more = {}) {
  const model = { kind: "logistic", bias: -2, missing: 0, weights: features.map(() => 0.01) };
  return api("/v1/models", {
    text: JSON.stringify({ name, team: "cards", features, model, ...more }),
  });
}

/**
 * Makes a model with one version for each feature, and promotes them in turn.
 * @param {string} name
 * @param {string[]} features
 * @param {object} [more] for each manifest
 */
export async function promoteEach(name, features, more = {}) {
  await apply({ gates: [{ model: name, team: "cards", checks: { recorded: ["review"] } }] });
  for (const feature of features) {
    const { version } = await register(name, [feature], { tags: { note: MARKUP }, ...more });
    await api(`/v1/models/${name}/versions/${version}/gate-results`, {
      check: "review",
      passed: true,
      evidence: MARKUP,
    });
    await api(`/v1/models/${name}/promote`, { version, reason: MARKUP });
  }
}

/**
 * @param {string} name
 * @param {number} completeForDays
 */
export function source(name, completeForDays) {
  return {
    name,
    team: "platform",
    entity: "borrower_id",
    id: "event_id",
    time: "event_time",
    fields: { type: "string", amount: "decimal(2)", account: "long" },
    complete_from: daysAgo(completeForDays),
    watermark: "caught_up",
  };
}

/** @param {string} name */
export function streamedView(name, watermark = "caught_up") {
  const columns = { entity: "borrower_id", time: "event_time", features: { score: "long" } };
  return {
    name,
    version: 1,
    team: "risk",
    feed: "stream",
    watermark,
    complete_from: daysAgo(1),
    ...columns,
  };
}

function definitions() {
  const total = { agg: "sum", of: "amount", window: "30d" };
  const bulk = Array.from({ length: 40 }, (_, view) => ({
    name: `profile_${view}`,
    version: 1,
    team: `team_${view % 8}`,
    entity: "borrower_id",
    time: "event_time",
    feed: "batch",
    max_lag: "36h",
    features: Object.fromEntries(Array.from({ length: 50 }, (_, i) => [`trait_${i}`, "double"])),
  }));
  const odd = { agg: "count", window: "1h", where: `type == ${JSON.stringify(MARKUP)}` };
  return {
    sources: [source("account_events", 60), source("new_events", 1)],
    views: [
      {
        name: "spend",
        version: 1,
        team: "cards",
        source: "account_events",
        features: { total_30d: total, odd },
      },
      {
        name: "young",
        version: 1,
        team: "cards",
        source: "new_events",
        features: { unfilled: total },
      },
      {
        name: "ratios",
        version: 1,
        team: "risk",
        uses: { spent: "spend@v1:total_30d" },
        features: { daily: { expr: "spent / 30.0" } },
      },
      ...bulk,
    ],
    gates: [
      {
        model: "credit_risk",
        team: "cards",
        checks: {
          auc: { min: 0.7 },
          adverse_impact: { column: "region", threshold: 0.5, min_ratio: 0.5 },
        },
      },
    ],
  };
}

/** @param {string} event_time */
export const holdout = (event_time) =>
  Array.from({ length: BORROWERS }, (_, id) => ({
    borrower_id: id,
    event_time,
    label: id + ((id * 37) % 80) > 160 ? 1 : 0,
    region: id % 2 ? "north" : MARKUP,
  }));

export async function seed() {
  await apply(definitions());
  const borrowers = Array.from({ length: BORROWERS }, (_, id) => id);
  const { accepted_at } = await api(
    "/v1/sources/account_events/events",
    borrowers.map((id) => ({
      event_id: id,
      borrower_id: id,
      event_time: daysAgo(3),
      type: "purchase",
      amount: id * 2,
      account: null,
    })),
  );
  const labels = { holdout: holdout(accepted_at) };
  await register("credit_risk", ["spend@v1:total_30d", "ratios@v1:daily"]);
  await api("/v1/models/credit_risk/versions/1/gate-runs", labels);
  await api("/v1/models/credit_risk/promote", { version: 1 });
  await register("credit_risk", ["spend@v1:odd"]);
  await api("/v1/models/credit_risk/versions/2/gate-runs", labels);
}

/**
 * Scores a borrower on a miskeyed purchase, and then corrects the purchase.
 * @param {string} borrower
 */
export async function decideThenCorrect(borrower) {
  const purchase = {
    event_id: "till",
    borrower_id: borrower,
    event_time: daysAgo(2),
    type: MARKUP,
    account: HUGE,
  };
  await api("/v1/sources/account_events/events", [{ ...purchase, amount: "490.00" }]);
  const decision = await api("/v1/models/credit_risk/score", {
    entity: borrower,
    reference: MARKUP,
    durable: true,
  });
  await api("/v1/sources/account_events/events", [{ ...purchase, amount: "49.00" }]);
  return decision;
}
