import { expect } from "@playwright/test";
import { card, open, row, test, visit } from "./browser.js";
import {
  api,
  apply,
  daysAgo,
  decideThenCorrect,
  holdout,
  promoteEach,
  register,
  source,
  streamedView,
} from "./lending.js";

/** @import { Page } from "@playwright/test" */

/** @param {Page} page */
const lag = (page) => page.getByText("Of its slowest feed").locator("..");

test("a feature's lag is that of its slowest feed, and a stopped one has no end", async ({
  page,
}) => {
  const monthly = {
    name: "monthly",
    version: 1,
    team: "risk",
    entity: "borrower_id",
    time: "event_time",
  };
  const uses = { old: "monthly@v1:score", young: "instant@v1:score" };
  await apply({
    views: [
      { ...monthly, features: { score: "long" } },
      streamedView("instant"),
      { name: "blend", version: 1, team: "risk", uses, features: { sum: { expr: "old + young" } } },
    ],
  });
  const { id } = await api("/v1/loads", {
    target: "monthly@v1",
    from: daysAgo(50),
    to: daysAgo(20),
  });
  await api(`/v1/loads/${id}/publish`, { rows: 0, allow_empty: true });
  await open(page, "features/blend@v1:sum");
  await expect(lag(page)).toContainText("20 d");

  await api("/v1/views/instant@v1/stop", { force: true });
  await expect(lag(page)).toContainText("Stopped since");
  await visit(page, "features/instant@v1:score");
  await expect(row(page, "HTTP stream")).toContainText("Stopped since");
});

test("a forbidden feature fails its check in the gate's report", async ({ page }) => {
  const checks = { forbidden: ["spend@v1:odd"], recorded: ["review"] };
  await apply({ gates: [{ model: "choosy", team: "cards", checks }] });
  await register("choosy", ["spend@v1:total_30d"]);
  await register("choosy", ["spend@v1:odd"]);

  await open(page, "models/choosy/1");
  await expect(
    card(page, "Gate report for v1").getByRole("row", { name: /^forbidden/ }),
  ).toContainText("Passed");
  await visit(page, "models/choosy/2");
  await expect(
    card(page, "Gate report for v2").getByRole("row", { name: /^forbidden/ }),
  ).toContainText(/Failed.*spend@v1:odd is forbidden/);
});

test("a value whose mark has changed does not count as corrected", async ({ page }) => {
  const { decision_id } = await decideThenCorrect("applicant-marked");
  await page.route(`**/v1/decisions/${decision_id}*`, async (route) => {
    const explained = await (await route.fetch()).json();
    for (const feature of explained.features) {
      feature.corrected = { ...feature.then, degraded: true };
    }
    await route.fulfill({ json: explained });
  });

  await open(page, `decisions/${decision_id}`);
  await expect(row(page, "total_30d").getByRole("cell").nth(2)).toContainText("Degraded");
  await expect(page.getByRole("main")).toContainText("No feature changed");
});

test("a value that is withheld now does not pass for an unchanged one", async ({ page }) => {
  const { decision_id } = await decideThenCorrect("applicant-withheld");
  await page.route(`**/v1/decisions/${decision_id}*`, async (route) => {
    const explained = await (await route.fetch()).json();
    for (const feature of explained.features) {
      feature.corrected = { value: null, status: "not_available" };
    }
    await route.fulfill({ json: explained });
  });

  await open(page, `decisions/${decision_id}`);
  await expect(page.getByRole("main")).toContainText(/features? no longer available/);
  await expect(page.getByRole("main")).not.toContainText(
    /Nothing was corrected|No feature changed/,
  );
});

test("the cluster's page names a stream for as long as it lags", async ({ page }) => {
  await apply({ views: [streamedView("tardy", "event_time")] });
  await api("/v1/views/tardy@v1/heartbeat", { time: daysAgo(0.5) });
  await open(page, "cluster");
  await expect(row(page, "tardy@v1")).toContainText("12 h behind");

  await expect(async () => {
    await api("/v1/views/tardy@v1/heartbeat", { time: daysAgo(0) });
    await expect(row(page, "tardy@v1")).toHaveCount(0, { timeout: 500 });
  }).toPass({ timeout: 20_000 });
});

test("the cluster's page names an overdue batch view, and no retired stream", async ({ page }) => {
  const columns = { entity: "borrower_id", time: "event_time", features: { score: "long" } };
  const ended = streamedView("ended", "event_time");
  await apply({
    views: [ended, { name: "weekly", version: 1, team: "risk", max_lag: "7d", ...columns }],
  });
  await api("/v1/views/ended@v1/heartbeat", { time: daysAgo(0.5) });
  const { id } = await api("/v1/loads", {
    target: "weekly@v1",
    from: daysAgo(50),
    to: daysAgo(20),
  });
  await api(`/v1/loads/${id}/publish`, { rows: 0, allow_empty: true });
  await open(page, "cluster");
  await expect(card(page, "Batch tables in trouble")).toContainText(/weekly@v1.*20 d behind/);
  await expect(card(page, "Streams in trouble")).toContainText("ended@v1");

  await apply({ views: [{ ...ended, retired: true }] });
  await expect(row(page, "ended@v1")).toHaveCount(0);
});

test("a canary is called one, and is blamed alone", async ({ page }) => {
  await apply({ views: [streamedView("steady"), streamedView("wavering", "event_time")] });
  await promoteEach("pair", ["steady@v1:score"]);
  await register("pair", ["steady@v1:score", "wavering@v1:score"]);
  await api("/v1/models/pair/versions/2/gate-results", { check: "review", passed: true });
  await expect(async () => {
    await api("/v1/views/wavering@v1/heartbeat", { time: daysAgo(0) });
    await api("/v1/models/pair/promote", { version: 2, share: 0.2 });
  }).toPass({ timeout: 20_000 });

  await open(page, "features/steady@v1:score");
  await expect(card(page, "Lineage")).toContainText("Model v1 · champion");
  await expect(card(page, "Lineage")).toContainText("Model v2 · canary");
  await visit(page, "models/pair");
  await expect(page.getByRole("alert")).toContainText("The canary, v2, is refusing requests");
  await expect(page.getByRole("alert")).not.toContainText("The champion");
  await page.getByRole("button", { name: "Roll back champion" }).click();
  await expect(page.getByRole("dialog")).toContainText("v2, the canary, would end");
});

test("a former champion that a rollback can return to is not held back", async ({ page }) => {
  await apply({
    gates: [{ model: "elder", team: "cards", checks: { auc: { min: 0.7, max_drop: 0.1 } } }],
  });
  const labels = { holdout: holdout((await api("/v1/status")).time) };
  for (const feature of ["spend@v1:total_30d", "ratios@v1:daily"]) {
    const { version } = await register("elder", [feature]);
    await api(`/v1/models/elder/versions/${version}/gate-runs`, labels);
    await api("/v1/models/elder/promote", { version });
  }
  await open(page, "models/elder/1");
  await expect(card(page, "Gate report for v1")).toContainText(
    /Passed when promoted.*rolled back to/,
  );
});

test("a feature is found by the words of its description", async ({ page }) => {
  const features = { n: { agg: "count", window: "1h", description: "Tills visited lately" } };
  await apply({
    views: [{ name: "told", version: 1, team: "cards", source: "account_events", features }],
  });
  await open(page, "features");
  await page.getByLabel("Search").fill("tills visited");
  await expect(row(page, "told@v1")).toContainText("Tills visited lately");
  await visit(page, "features/told@v1:n");
  await expect(card(page, "Definition")).toContainText("Tills visited lately");
});

test("a decision is listed as known at its own instant, exact or as shown", async ({ page }) => {
  const { as_of } = await decideThenCorrect("applicant-timed");
  await open(page, "borrowers");
  await page.getByLabel("Borrower", { exact: true }).fill("applicant-timed");
  for (const [typed, meant] of [
    [as_of, as_of],
    [as_of.slice(0, 19).replace("T", " "), `${as_of.slice(0, 19)}.999999Z`],
    [`${as_of.slice(0, -1).replace("T", " ")} UTC`, as_of],
  ]) {
    await page.getByLabel("As known at", { exact: true }).fill(typed);
    await page.keyboard.press("Enter");
    await expect(page.getByRole("main")).toContainText(`As known at ${meant}`);
    await expect(card(page, "Decisions")).toContainText("credit_risk v1");
  }
});

test("a date or a minute is taken as UTC", async ({ page }) => {
  const minute = (await api("/v1/time")).time.slice(0, 16);
  await open(page, "borrowers");
  await page.getByLabel("Borrower", { exact: true }).fill("1");
  for (const [typed, meant] of [
    [minute.replace("T", " "), `${minute}:00Z`],
    [minute.slice(0, 10), `${minute.slice(0, 10)}T00:00:00Z`],
  ]) {
    await page.getByLabel("As known at", { exact: true }).fill(typed);
    const asked = page.waitForRequest((request) => `${request.postData()}`.includes(meant));
    await page.keyboard.press("Enter");
    await asked;
  }
});

test("the cluster's page names a batch view that has missed a load, and its hole", async ({
  page,
}) => {
  const columns = { entity: "borrower_id", time: "event_time", features: { score: "long" } };
  await apply({
    views: ["daily", "punctual"].map((name) => ({ name, version: 1, team: "risk", ...columns })),
  });
  const days = Array.from({ length: 10 }, (_, day) => daysAgo(day + 0.6));
  for (const day of [8, 7, 5, 4, 3, 2, 1, 0]) {
    const target = day >= 3 ? "daily@v1" : "punctual@v1";
    const { id } = await api("/v1/loads", { target, from: days[day + 1], to: days[day] });
    await api(`/v1/loads/${id}/publish`, { rows: 0, allow_empty: true });
  }
  await open(page, "cluster");
  const trouble = card(page, "Batch tables in trouble");
  await expect(trouble).toContainText(/daily@v1 is not current: its newest load ends/);
  await expect(trouble).not.toContainText("punctual@v1");
  await expect(card(page, "Gaps in the streams")).toContainText(/daily@v1.*Accepted/);
});

test("a model, a view and a source show their descriptions, and are found by them", async ({
  page,
}) => {
  const tills = { ...source("tills", 60), description: "Receipts of shops" };
  const features = { n: { agg: "count", window: "1h" } };
  const view = { name: "visits", version: 1, team: "cards", source: "tills", features };
  await apply({ sources: [tills], views: [{ ...view, description: "Footfall" }] });
  await register("shopper", ["visits@v1:n"], { description: "Predicts loyalty" });
  await open(page, "features");
  await page.getByLabel("Search").fill("receipts footfall loyalty");
  await expect(page.locator("tbody a code")).toHaveText(["visits@v1:n"]);
  await visit(page, "features/visits@v1:n");
  await expect(card(page, "Definition")).toContainText(/Footfall.*Receipts of shops/);
  await visit(page, "models");
  await expect(row(page, "shopper")).toContainText("Predicts loyalty");
  await visit(page, "models/shopper");
  await expect(page.getByRole("main")).toContainText("Predicts loyalty");
});

test("a decision shows the reasons that were served, and nothing is cut off", async ({ page }) => {
  const reasons = {
    baseline: { "spend@v1:total_30d": 0 },
    codes: { HIGH_SPEND: ["spend@v1:total_30d"] },
    adverse: "higher",
  };
  await promoteEach("reasoned", ["spend@v1:total_30d", "spend@v1:total_30d"], { reasons });
  const { decision_id } = await api("/v1/models/reasoned/score", {
    entity: 50,
    reasons: 2,
    durable: true,
  });
  await page.setViewportSize({ width: 1280, height: 800 });
  const clipped = () =>
    page
      .locator(".table, td")
      .evaluateAll((all) =>
        all.filter((one) => one.scrollWidth > one.clientWidth + 1).map((one) => one.textContent),
      );

  await open(page, `decisions/${decision_id}`);
  await expect(card(page, "Reasons")).toContainText(/Served\s*HIGH_SPEND 0\.\d/);
  expect(await clipped()).toEqual([]);
  await visit(page, "models/reasoned");
  await expect(card(page, "Alias history")).toContainText("v1 → v2");
  expect(await clipped()).toEqual([]);
});

test("older decisions and an audit's subject keep their place", async ({ page }) => {
  for (let n = 0; n < 51; n++) {
    await api("/v1/models/credit_risk/score", { entity: "pager", durable: n === 50 });
  }
  await open(page, "decisions");
  await page.getByLabel("Borrower", { exact: true }).fill("pager");
  await page.getByRole("button", { name: "Search" }).click();
  await page.getByRole("button", { name: "Older" }).click();
  await card(page, "Older decisions").getByRole("link").first().click();
  await expect(card(page, "Request")).toBeVisible();
  await page.goBack();
  await expect(card(page, "Older decisions")).toBeVisible();

  await visit(page, "audit");
  await page.getByLabel("Subject").fill("credit_risk");
  await page.keyboard.press("Enter");
  await page.reload();
  await expect(page.getByLabel("Subject")).toHaveValue("credit_risk");
});
