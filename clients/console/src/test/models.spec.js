import { expect } from "@playwright/test";
import { card, open, row, test } from "./browser.js";
import { api, apply, daysAgo, holdout, promoteEach, register, streamedView } from "./lending.js";

const TOTAL = "spend@v1:total_30d";

/** @param {string} model */
const champion = async (model) => (await api(`/v1/models/${model}/aliases/champion`)).version;

test("a gate report has its charts, and says why a version is held back", async ({ page }) => {
  await open(page, "models/credit_risk");
  await expect(row(page, "auc")).toContainText("Passed");
  await expect(page.getByRole("group", { name: "ROC curve" }).locator("polyline")).toHaveCount(1);
  await expect(page.locator(".bar")).toHaveCount(2);

  await page.getByRole("navigation", { name: "Versions" }).getByText("v2").click();
  await expect(row(page, "auc")).toContainText("Failed");
  await expect(card(page, "Gate report for v2").getByRole("status")).toContainText("check auc");
});

test("a rollback needs a dry run, a reason and a confirmation", async ({ page }) => {
  await promoteEach("limits", [TOTAL, TOTAL]);
  await open(page, "models");
  await expect(row(page, "limits")).toContainText("Ready for v1");
  await page.getByRole("link", { name: "limits" }).click();
  const dialog = page.getByRole("dialog");

  await page.getByRole("button", { name: "Roll back champion" }).click();
  await expect(dialog).toContainText("champion would move from v2 to v1");
  await dialog.getByRole("button", { name: "Roll back to v1" }).click();
  await expect(dialog.locator("input:invalid")).toBeFocused();
  await dialog.getByRole("button", { name: "Cancel" }).click();
  expect(await champion("limits")).toBe(2);

  await page.getByRole("button", { name: "Roll back champion" }).press("Enter");
  await expect(dialog).toContainText("Dry run");
  await page.keyboard.type("approvals fell");
  await page.keyboard.press("Enter");
  await expect(card(page, "Alias history").locator("tbody tr").first()).toContainText(
    /Rollback.*v2 → v1.*approvals fell/,
  );
  expect(await champion("limits")).toBe(1);
});

test("a rollback is refused if someone moved the alias after its dry run", async ({ page }) => {
  await promoteEach("raced", [TOTAL, TOTAL, TOTAL]);
  let moving = false;
  await page.route("**/rollback", async (route) => {
    const response = await route.fetch();
    // The dialog must not learn of the move before the click.
    await (moving && route.request().postDataJSON().dry_run
      ? route.abort()
      : route.fulfill({ response }));
  });
  await open(page, "models/raced");
  await page.getByRole("button", { name: "Roll back champion" }).click();
  await page.getByLabel("Return to").selectOption("v1");
  await expect(page.getByRole("dialog")).toContainText("from v3 to v1");

  moving = true;
  await api("/v1/models/raced/rollback", {});
  await page.getByLabel("Reason").fill("too late");
  await page.getByRole("button", { name: "Roll back to v1" }).click();
  await expect(page.getByRole("dialog").getByRole("alert")).toContainText("was expected");
  expect(await champion("raced")).toBe(2);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a rollback to a version whose feed has stopped must be forced", async ({ page }) => {
  await apply({ views: [streamedView("bureau")] });
  await promoteEach("starved", ["bureau@v1:score", TOTAL]);
  await api("/v1/views/bureau@v1/stop", { force: true });

  await open(page, "models/starved");
  await expect(page.getByRole("main")).toContainText("Needs force for v1");
  await page.getByRole("button", { name: "Roll back champion" }).click();
  const confirm = page.getByRole("dialog").getByRole("button", { name: "Roll back" });
  await expect(page.getByRole("alert")).toContainText("bureau@v1");
  await expect(confirm).toBeDisabled();
  await page.getByLabel("Force it").check();
  await page.getByLabel("Reason").fill("the new version is worse than none");
  await confirm.click();
  await expect(card(page, "Alias history")).toContainText("Forced rollback");
});

test("a version that was rolled back over is offered, and the banner ends with its move", async ({
  page,
}) => {
  await promoteEach("stepped", [TOTAL, TOTAL, TOTAL]);
  await api("/v1/models/stepped/rollback", { to: 1 });
  await open(page, "models/stepped");
  await page.getByRole("button", { name: "Roll back champion" }).click({ timeout: 20_000 });
  await page.getByLabel("Return to").selectOption("v2");
  await expect(page.getByRole("dialog")).toContainText("from v1 to v2");
  await page.getByLabel("Reason").fill("too far");
  await page.getByRole("button", { name: "Roll back to v2" }).click();
  await expect(page.getByRole("main")).toContainText("Rolled champion back from v1 to v2");

  await api("/v1/models/stepped/versions/3/gate-results", { check: "review", passed: true });
  await api("/v1/models/stepped/promote", { version: 3 });
  await expect(card(page, "Gate report for v3")).toBeVisible();
  await expect(page.getByRole("main")).not.toContainText("Rolled champion back");
  await page.reload();
  await expect(card(page, "Gate report for v3")).toBeVisible();
  await expect(page.getByRole("main")).not.toContainText("Rolled champion back");
});

test("a champion's result shows the limit that it was judged by, and today's objection", async ({
  page,
}) => {
  /** @param {number} min */
  const gate = (min) =>
    apply({ gates: [{ model: "tightened", team: "cards", checks: { auc: { min } } }] });
  await gate(0.7);
  await register("tightened", [TOTAL]);
  await api("/v1/models/tightened/versions/1/gate-runs", {
    holdout: holdout((await api("/v1/status")).time),
  });
  await api("/v1/models/tightened/promote", { version: 1 });
  await gate(0.99);

  await open(page, "models/tightened");
  const report = card(page, "Gate report for v1");
  await expect(report.getByRole("row").last()).toContainText(
    /min 0.99.*No longer counts.*Judged by min 0.7/,
  );
  await expect(report.getByRole("status")).toContainText(/today's gate objects.*check auc/);
});

test("a failure stays readable after a pass", async ({ page }) => {
  await promoteEach("redone", [TOTAL]);
  const results = "/v1/models/redone/versions/1/gate-results";
  await api(results, { check: "review", passed: false, evidence: "it uses postcodes" });
  await api(results, { check: "review", passed: true, evidence: "on second thoughts" });

  await open(page, "models/redone");
  await expect(card(page, "Gate report for v1")).toContainText("on second thoughts");
  await expect(card(page, "Earlier results of v1").locator("tbody tr")).toHaveText([
    /Failed.*it uses postcodes/,
    /Passed, and promoted on/,
  ]);
});

test("a model that was registered again still shows its failure", async ({ page }) => {
  await promoteEach("reborn", [TOTAL]);
  const failure = { check: "review", passed: false, evidence: "it uses postcodes" };
  await api("/v1/models/reborn/versions/1/gate-results", failure);
  await promoteEach("reborn", [TOTAL]);

  await open(page, "models/reborn");
  await expect(card(page, "Gate report for v2")).toContainText("Passes its gate");
  await expect(card(page, "Earlier results of v2")).toContainText(
    /Failed.*as v1, the same model.*it uses postcodes/,
  );
});

test("a model whose stream has stopped is shown as refusing, as is its rollback target", async ({
  page,
}) => {
  await apply({ views: [streamedView("halted", "event_time")] });
  await api("/v1/views/halted@v1/heartbeat", { time: daysAgo(0) });
  await promoteEach("impatient", ["halted@v1:score", "halted@v1:score"], { tolerate_lag: "5s" });

  await open(page, "models/impatient");
  await expect(page.getByRole("alert")).toContainText("The champion, v2, is refusing requests");
  await expect(page.getByRole("main")).toContainText(
    /If the champion went back to v1 now.*halted@v1/,
  );
  await page.getByRole("link", { name: "Models" }).click();
  await expect(row(page, "impatient")).toContainText("Refusing");
});

test("a canary is shown, a rollback only ends it, and a withdrawal is named", async ({ page }) => {
  await promoteEach("tried", [TOTAL, TOTAL]);
  await api("/v1/models/tried/promote", { version: 1, share: 0.05 });
  await open(page, "models/tried");
  await expect(page.getByRole("main")).toContainText("v2, and v1 for 5% of keys");

  await page.getByRole("button", { name: "Roll back champion" }).click();
  await expect(page.getByRole("dialog")).toContainText("only ends the canary");
  await page.getByLabel("Reason").fill("worse");
  await page.getByRole("button", { name: "Roll back to v2" }).click();
  await expect(card(page, "Alias history")).toContainText("Canary ended");
  expect(await champion("tried")).toBe(2);

  await api("/v1/models/tried/withdraw", { alias: "champion" });
  await expect(page.getByRole("main")).toContainText("withdrew the champion");
});
