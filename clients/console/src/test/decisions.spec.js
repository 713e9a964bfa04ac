import { expect } from "@playwright/test";
import { card, open, row, test } from "./browser.js";
import { api, apply, daysAgo, decideThenCorrect, HUGE, holdout, register } from "./lending.js";

test("a decision is found, explained, and set against what was learnt later", async ({ page }) => {
  const { decision_id } = await decideThenCorrect("applicant-1");
  await open(page, "decisions");
  await page.getByLabel("Borrower", { exact: true }).fill("applicant-1");
  await page.keyboard.press("Enter");
  await expect(page.locator("tbody tr")).toHaveCount(1);
  await expect(row(page, "applicant-1").getByRole("link").first()).toHaveAttribute(
    "href",
    `#/decisions/${decision_id}`,
  );

  await page.getByLabel("Decision id").fill(decision_id);
  await page.keyboard.press("Enter");
  await expect(page.getByRole("main")).toContainText("Reproduced");
  await expect(row(page, "total_30d").getByRole("cell")).toHaveText([
    "spend@v1:total_30d",
    "490.00",
    "49.00",
    "49.00",
    "+4.9",
  ]);
  await expect(card(page, "Rows of account_events")).toContainText(
    "Learnt after the decision: 1 row",
  );
  expect(page.url() + (await page.title())).not.toContain("applicant");

  await page.route(`**/v1/decisions/${decision_id}*`, async (route) => {
    const explained = await (await route.fetch()).json();
    await route.fulfill({ json: { ...explained, reproduced: false, not_replayed: "a Dropout" } });
  });
  await page.reload();
  await expect(page.getByRole("main")).toContainText("could not be replayed: a Dropout");
  await expect(page.getByRole("main")).not.toContainText("Differs");
});

test("a correction is drawn above its decision, and is gone as of that decision", async ({
  page,
}) => {
  const { as_of } = await decideThenCorrect("applicant-2");
  await open(page, "borrowers");
  await page.getByLabel("Borrower", { exact: true }).fill("applicant-2");
  await page.keyboard.press("Enter");
  await expect(row(page, "Superseded")).toContainText(`amount 490.00account ${HUGE}`);

  /** @param {string} selector */
  async function centre(selector) {
    const {
      x = NaN,
      y = NaN,
      width = 0,
      height = 0,
    } = (await page.locator(selector).boundingBox()) ?? {};
    return { x: Math.round(x + width / 2), y: Math.round(y + height / 2) };
  }
  const miskeyed = await centre(".dot.hollow");
  const corrected = await centre(".dot:not(.hollow)");
  const decision = await centre(".decision path:not(.horizon)");
  expect(corrected.x).toBe(miskeyed.x);
  expect(decision.x).toBeGreaterThan(miskeyed.x);
  expect(decision.y).toBeLessThanOrEqual(miskeyed.y);
  expect(corrected.y).toBeLessThan(decision.y);
  expect(page.url()).not.toContain("applicant");

  await page.getByLabel("As known at", { exact: true }).fill(as_of);
  await page.keyboard.press("Enter");
  await expect(card(page, "Rows").locator("tbody tr")).toHaveText([/Current.*490\.00/]);
});

test("a decision shows an unknown borrower, and what its model passed and had failed", async ({
  page,
}) => {
  await apply({ gates: [{ model: "retried", team: "cards", checks: { auc: { min: 0.7 } } }] });
  await register("retried", ["spend@v1:total_30d"]);
  const rows = holdout((await api("/v1/status")).time);
  for (const labels of [rows.map((one) => ({ ...one, label: 1 - one.label })), rows]) {
    await api("/v1/models/retried/versions/1/gate-runs", { holdout: labels });
  }
  await api("/v1/models/retried/promote", { version: 1 });
  const asked = { entity: "nobody", durable: true };
  const { decision_id } = await api("/v1/models/retried/score", asked);

  await open(page, `decisions/${decision_id}`);
  await expect(page.getByRole("main")).toContainText("No table had a row of this key");
  await expect(card(page, "Who stood behind the model")).toContainText(
    /Passed.*200 holdout rows.*Judged by min 0.7.*Had failed.*under the min of 0.7/,
  );
});

test("a borrower without rows still has their decisions", async ({ page }) => {
  await api("/v1/models/credit_risk/score", { entity: "stranger", durable: true });
  await open(page, "borrowers");
  await page.getByLabel("Borrower", { exact: true }).fill("stranger");
  await page.keyboard.press("Enter");
  await expect(card(page, "Decisions")).toContainText("credit_risk v1");
  await expect(page.getByRole("main")).toContainText("no such rows");
});

test("an erased borrower's pages say so", async ({ page }) => {
  const entity = "leaver";
  const { decision_id } = await api("/v1/models/credit_risk/score", { entity, durable: true });
  await api("/v1/erasures", { entity_type: "borrower_id", entity, reason: "asked" });
  await open(page, "borrowers");
  await page.getByLabel("Borrower", { exact: true }).fill(entity);
  await page.keyboard.press("Enter");
  await expect(page.getByRole("main")).toContainText("earlier rows and decisions were erased");
  await page.evaluate((id) => location.assign(`#/decisions/${id}`), decision_id);
  await expect(page.getByRole("main")).toContainText("was erased with its entity");
});

test("decisions are found by a pasted key, and by their days", async ({ page }) => {
  const { as_of } = await api("/v1/models/credit_risk/score", { entity: "dated", durable: true });
  /** @param {number} offset */
  const day = (offset) =>
    new Date(Date.parse(as_of) + offset * 86_400_000).toISOString().slice(0, 10);
  await open(page, "decisions");
  await page.getByLabel("Borrower", { exact: true }).pressSequentially(" dated ");
  await page.keyboard.press("Enter");
  await expect(page.locator("tbody tr")).toHaveText([/dated/]);

  for (const offset of [-1, 0, 1]) {
    await page.getByLabel("First day").fill(day(offset));
    await page.getByLabel("Last day").fill(day(offset));
    await page.getByRole("button", { name: "Search" }).click();
    await expect(page.locator("tbody tr")).toHaveCount(offset === 0 ? 1 : 0);
    await expect(page.getByRole("alert")).toHaveCount(0);
  }
});

test("a busy borrower's newest rows come first, and the rest follow", async ({ page }) => {
  const events = Array.from({ length: 6000 }, (_, age) => ({
    event_id: `age-${age}`,
    borrower_id: "busy",
    event_time: daysAgo(1 + age / 1000),
    type: "purchase",
    amount: 1,
    account: null,
  }));
  await api("/v1/sources/account_events/events", events);
  await open(page, "borrowers");
  await page.getByLabel("Borrower", { exact: true }).fill("busy ");
  await page.keyboard.press("Enter");
  const newest = card(page, "Rows").locator("tbody tr").first();
  await expect(newest).toContainText("age-0");

  const shown = await page.locator(".dot").count();
  await page.getByRole("button", { name: "Earlier rows" }).click();
  await expect(newest).toContainText(`age-${shown}`);
  await expect(page.locator(".dot")).toHaveCount(events.length - shown);
});
