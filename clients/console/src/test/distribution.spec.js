import { expect } from "@playwright/test";
import { card, open, test, visit } from "./browser.js";
import { PORT, startCluster } from "./cluster.js";
import { api, apply, daysAgo, MARKUP } from "./lending.js";

/** @import { Page } from "@playwright/test" */

const { FURROW_URL, FURROW_TOKEN } = process.env;
const BORROWERS = 3_000;
const drift = ["", "", "Baseline", "Stable", "Stable", "Stable", "Large", "Large"];

/** @type {ReturnType<typeof startCluster>} */
let cluster;

/** @param {Page} page */
const week = (page) => card(page, "Distribution and drift");

/**
 * @param {Page} page
 * @param {number} place
 */
const column = (page, place) => week(page).locator(`td:nth-child(${place})`);

// Rows come on each of six simulated days. On the last two, incomes double and a region appears.
test.beforeAll(async () => {
  cluster = startCluster(() => ["--nodes=1", `--port=${PORT + 30}`], "-Dfurrow.simulateFrom=6d");
  Object.assign(process.env, { FURROW_URL: cluster.nodes[0]?.url, FURROW_TOKEN: cluster.token });
  const common = { version: 1, team: "risk" };
  const stream = { time: "at", feed: "stream", watermark: "caught_up", complete_from: daysAgo(9) };
  const features = { income: "long", region: "string", fees: "long" };
  await apply({
    views: [
      { name: "people", ...common, ...stream, entity: "borrower", features, readers: [] },
      {
        name: "visits",
        ...common,
        ...stream,
        entity: ["borrower", "shop"],
        features: { n: "long" },
      },
      {
        name: "asked",
        ...common,
        inputs: { amount: "double" },
        features: { twice: { expr: "amount * 2.0" } },
      },
    ],
  });
  for (const ago of [5.5, 4.5, 3.5, 2.5, 1.5, 0.5]) {
    await travelTo(ago);
    const rows = Array.from({ length: BORROWERS }, (_, borrower) => ({
      borrower,
      at: daysAgo(ago + 0.01),
      income: (ago < 2 ? 200 : 100) * (1 + (borrower % 3)),
      fees: borrower % 20 ? 0 : ago < 2 ? 5_000 : 5,
      region: borrower % 2 ? "north" : ago < 2 ? MARKUP : null,
    }));
    await api("/v1/views/people@v1/rows", rows);
  }
  await api("/v1/views/visits@v1/rows", [{ borrower: 1, shop: "a", at: daysAgo(0.6), n: 42 }]);
  await travelTo(0);
});

test.afterAll(() => {
  Object.assign(process.env, { FURROW_URL, FURROW_TOKEN });
  cluster.stop();
});

/** @param {number} ago in days */
async function travelTo(ago) {
  const target = Date.parse(daysAgo(ago));
  await api("/v1/simulation/clock", { behind_micros: ago * 86_400e6 });
  await expect.poll(async () => Date.parse((await api("/v1/time")).time)).toBeGreaterThan(target);
}

test("a feature's page shows the day on which its values moved", async ({ page }) => {
  await open(page, "features/people@v1:income");
  await expect(column(page, 3)).toHaveText(["", "", "200", "200", "200", "200", "400", "400"]);
  await expect(column(page, 7)).toHaveText(drift);
  await expect(column(page, 6).nth(2)).toHaveText("0");
  await expect(column(page, 2).first()).toHaveText("No entity had a row");
  await expect(column(page, 2).last()).toHaveText(/^1,0\d\d$/);

  await visit(page, "features/people@v1:region");
  await expect(week(page).getByRole("figure").first()).toContainText(MARKUP);
  await expect(column(page, 7)).toHaveText(drift);
  await expect(column(page, 6).nth(2)).toHaveText("0");
  await expect(column(page, 4).nth(2)).toHaveText(/^(4[5-9]|5[0-4])/);
  await expect(column(page, 4).last()).toHaveText("0%");

  await visit(page, "features/visits@v1:n");
  await expect(column(page, 3).last()).toHaveText("42");
  await visit(page, "features/asked@v1:twice");
  await expect(week(page)).toContainText("no distribution of its own");
});

test("a feature that is mostly zero drifts when the rest moves", async ({ page }) => {
  await open(page, "features/people@v1:fees");
  await expect(column(page, 7)).toHaveText(drift);
});

test("a distribution is for the feature's readers, and is a disclosure", async ({ page }) => {
  const reader = (/** @type {string} */ team) =>
    api("/v1/tokens", { name: team, team, roles: ["reader"] });
  await open(page, "features/people@v1:income", (await reader("marketing")).token);
  await expect(week(page)).toContainText("may not read people@v1");

  await page.getByRole("button", { name: "Sign out" }).click();
  await open(page, "features/people@v1:income", (await reader("risk")).token);
  await expect(week(page).getByRole("figure")).toHaveCount(2);
  const { disclosures } = await api("/v1/disclosures/search", { team: "risk" });
  expect(disclosures[0]).toMatchObject({ way: "distribution", targets: ["people@v1"] });
});
