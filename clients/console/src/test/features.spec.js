import { expect } from "@playwright/test";
import { card, open, row, test, visit } from "./browser.js";
import { api, apply, daysAgo, promoteEach, register, streamedView } from "./lending.js";

test("search draws one page of 2,000 features, and asks about each table once a round", async ({
  page,
}) => {
  /** @type {string[]} */
  const asked = [];
  page.on("request", (request) => request.url().includes("/v1/") && asked.push(request.url()));
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 60_000);
  await open(page, "features");
  await expect(page.getByRole("status")).toHaveText("2,004 of 2,004 features");
  await expect(page.locator("tbody tr")).toHaveCount(50);
  await page.getByRole("button", { name: "Show more" }).click();
  await expect(page.locator("tbody tr")).toHaveCount(100);

  await page.keyboard.press("/");
  await page.keyboard.type("trait_49 profile_3");
  await expect(page.getByRole("status")).toHaveText("11 of 2,004 features");
  await page.getByLabel("Owner").selectOption("team_3");
  await expect(page.locator("tbody a")).toHaveText([
    "profile_3@v1:trait_49",
    "profile_35@v1:trait_49",
  ]);
  expect(asked).toEqual([...new Set(asked)]);

  await page.locator("tbody a").first().click();
  await expect(card(page, "Lineage")).toBeVisible();
  await page.goBack();
  await expect(page.getByRole("status")).toHaveText("2 of 2,004 features");
});

test("coverage tells a full window from one that is filling, and from no data", async ({
  page,
}) => {
  await open(page, "features");
  for (const [name, coverage] of Object.entries({
    "spend@v1:total_30d": "Since 20",
    unfilled: "Window fills",
    "profile_7@v1:trait_7": "No data",
  })) {
    await page.getByLabel("Search").fill(name);
    await expect(row(page, name)).toContainText(coverage);
  }
});

test("lineage leads from the source through a derived feature to the model", async ({ page }) => {
  await open(page, "features/ratios@v1:daily");
  await expect(card(page, "Lineage").locator(".title")).toHaveText([
    "account_events",
    "total_30d",
    "daily",
    "credit_risk",
  ]);
  await expect(card(page, "Lineage").locator(".edge")).toHaveCount(3);
  await expect(card(page, "Definition")).toContainText(" = spend@v1:total_30d");
  await expect(row(page, "account_events")).toContainText(/platform.*HTTP stream.*\d m?s/);
  await card(page, "Lineage").getByRole("link", { name: "credit_risk" }).press("Enter");
  await expect(card(page, "Gate report for v1")).toBeVisible();
});

test("a feature that only a rollback target uses names its model", async ({ page }) => {
  await apply({ views: [streamedView("former")] });
  await promoteEach("fallback", ["former@v1:score", "spend@v1:odd"]);
  await open(page, "features");
  await page.getByLabel("Search").fill("former@v1");
  await expect(row(page, "former@v1")).toContainText("fallback (on rollback)");
  await visit(page, "features/former@v1:score");
  await expect(card(page, "Lineage")).toContainText("v1 · rollback target");
});

test("no edge of a lineage passes behind a box", async ({ page }) => {
  const derived = { name: "doubled", version: 1, team: "risk", uses: { score: "base@v1:score" } };
  await apply({
    views: [streamedView("base"), { ...derived, features: { twice: { expr: "score * 2" } } }],
  });
  await register("direct", ["base@v1:score"]);
  await register("indirect", ["doubled@v1:twice"]);
  await open(page, "features/base@v1:score");
  await expect(page.locator(".edge")).toHaveCount(4);

  const crossed = await page.evaluate(() =>
    [...document.querySelectorAll("path")].flatMap((edge) =>
      Array.from({ length: 100 }, (_, step) => {
        const along = edge.getPointAtLength(3 + ((edge.getTotalLength() - 6) * step) / 99);
        const { x, y } = along.matrixTransform(edge.getScreenCTM() ?? undefined);
        return document.elementFromPoint(x, y)?.closest(".box")?.textContent ?? [];
      }).flat(),
    ),
  );
  expect(crossed).toEqual([]);
});

test("an open page follows a stream that stops, and keeps the reader's place", async ({ page }) => {
  await apply({ views: [streamedView("beating", "event_time")] });
  await api("/v1/views/beating@v1/heartbeat", { time: daysAgo(1 / 24) });
  await open(page, "features");
  await page.getByLabel("Search").fill("beating");
  await expect(row(page, "beating")).toContainText("1 h behind");

  await api("/v1/views/beating@v1/heartbeat", { time: daysAgo(0) });
  await expect(row(page, "beating")).toContainText(/\d s behind/);
  await expect(page.getByLabel("Search")).toBeFocused();
});

test("a formula has every part of its definition", async ({ page }) => {
  const features = {
    least: { agg: "percentile", p: 0, of: "amount", newest: 3, window: "7d" },
    debt: {
      agg: "sum",
      of: "amount",
      latest_per: "account",
      window: "3mo",
      align: "month",
      where: "type == 'open'",
    },
  };
  await apply({
    views: [{ name: "usual", version: 1, team: "cards", source: "account_events", features }],
  });
  await open(page, "features/usual@v1:least");
  await expect(card(page, "Definition")).toContainText(
    "percentile(amount, 0) of the newest 3 over 7d",
  );
  await visit(page, "features/usual@v1:debt");
  await expect(card(page, "Definition")).toContainText(
    "sum(amount) of the latest event for each account over the last 3 whole months and of those, where type == 'open'",
  );
});
