import { expect } from "@playwright/test";
import { card, open, test } from "./browser.js";
import { api, apply, promoteEach, register } from "./lending.js";

test("a model's page follows a canary until its monitor ends it", async ({ page }) => {
  await promoteEach("observed", ["spend@v1:total_30d", "spend@v1:total_30d"]);
  const model = { kind: "logistic", bias: 3, missing: 0, weights: [0.01] };
  await register("observed", ["spend@v1:total_30d"], { model });
  await api("/v1/models/observed/versions/3/gate-results", { check: "review", passed: true });
  await api("/v1/models/observed/promote", { version: 3, share: 0.5 });
  const checks = { shadow: { max_shift: 0.01 } };
  await apply({
    monitors: [
      {
        name: "lookout",
        model: "observed",
        team: "cards",
        every: "2s",
        checks,
        on_fail: "rollback",
      },
    ],
  });
  await open(page, "models/observed");
  const monitor = card(page, "Monitor lookout");
  await expect(page.getByRole("main")).toContainText("Share of keys50%");
  await expect(page.getByRole("navigation", { name: "Versions" })).toContainText("v3 canary");
  await expect(monitor).toContainText(/Unmeasured.*max shift 0.01.*Rolls back/);
  await monitor.getByText("Earlier runs").click();

  for (let entity = 0; entity < 300; entity++) {
    await api("/v1/models/observed/score", { entity });
  }
  await expect(monitor).toContainText("This monitor made the champion's last move");
  await expect(monitor.getByRole("row", { name: /v3 shadow Failed/ })).toBeVisible();
  await expect(monitor.locator("details")).toHaveAttribute("open");
  await expect(page.getByRole("main")).not.toContainText("Share of keys");
});
