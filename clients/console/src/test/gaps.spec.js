import { join } from "node:path";
import { expect } from "@playwright/test";
import { card, open, row, test, visit } from "./browser.js";
import { PORT, startCluster } from "./cluster.js";
import { api } from "./lending.js";

test("a restore's gap is shown, open and then accepted", async ({ page }) => {
  const { FURROW_URL, FURROW_TOKEN } = process.env;
  const restored = startCluster((dir, furrow) => {
    const backup = join(dir, "backup");
    furrow("backup", backup);
    return ["--restore", backup, "--nothing-lost=a drill", "--nodes=1", `--port=${PORT + 30}`];
  });
  try {
    Object.assign(process.env, {
      FURROW_URL: restored.nodes[0]?.url,
      FURROW_TOKEN: restored.token,
    });
    await open(page, "features/ratios@v1:daily");
    await expect(page.getByRole("alert")).toContainText(/not available now.*restored/);
    await expect(card(page, "Gaps in the streams")).toContainText("Open");

    await visit(page, "cluster");
    await expect(
      card(page, "Streams in trouble").getByRole("row", { name: /account_events/ }),
    ).toContainText("1 open gap");
    await expect(card(page, "Gaps in the streams")).toContainText("account_events");
    await visit(page, "features/ratios@v1:daily");

    const { gaps } = await api("/v1/gaps?target=account_events");
    await api(`/v1/gaps/${gaps[0].id}/accept`, { reason: "nothing was sent meanwhile" });
    await expect(row(page, "nothing was sent meanwhile")).toContainText("Accepted");
    await expect(page.getByRole("status")).toContainText("It is degraded now");
    await expect(card(page, "Feeds").getByRole("cell").nth(4)).toContainText(" to ");

    const asked = { entity: 1, durable: true };
    const { decision_id } = await api("/v1/models/credit_risk/score", asked);
    await visit(page, `decisions/${decision_id}`);
    await expect(card(page, "Gaps in the streams")).toContainText("nothing was sent meanwhile");
    await expect(row(page, "total_30d").getByRole("cell").nth(1)).toHaveText(/2\.00.*Degraded/);
    await page.goto("about:blank");
  } finally {
    Object.assign(process.env, { FURROW_URL, FURROW_TOKEN });
    restored.stop();
  }
});
