import { expect } from "@playwright/test";
import { card, open, row, test, visit } from "./browser.js";
import { api, apply, daysAgo, decideThenCorrect, register, streamedView } from "./lending.js";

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
  await expect(page.getByRole("main")).toContainText("Nothing was corrected since");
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
  await expect(page.getByRole("main")).not.toContainText("Nothing was corrected since");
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
