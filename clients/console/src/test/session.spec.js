import { expect } from "@playwright/test";
import { card, open, test } from "./browser.js";

/** @import { Page } from "@playwright/test" */

/** @param {Page} page */
const stored = (page) => page.evaluate(() => JSON.stringify([sessionStorage, localStorage]));

test("a copy of the tab that was elsewhere at sign-out is signed out after Back", async ({
  page,
}) => {
  await open(page, "models");
  await expect(card(page, "Registry")).toBeVisible();
  const [copy] = await Promise.all([
    page.waitForEvent("popup"),
    page.evaluate(() => void window.open(location.href)),
  ]);
  await expect(card(copy, "Registry")).toBeVisible();
  await copy.goto(`${process.env.FURROW_URL}/health`);

  await page.getByRole("button", { name: "Sign out" }).click();
  await expect(page.getByLabel("Token")).toBeVisible();
  await copy.goBack();

  await expect(copy.getByLabel("Token")).toBeVisible();
  expect(await stored(copy)).not.toMatch(/furrow\.(token|session)/);
});

test("a tab that signed in by itself outlasts another's sign-out", async ({ page, context }) => {
  const other = await context.newPage();
  for (const tab of [other, page]) {
    await open(tab, "models");
    await expect(card(tab, "Registry")).toBeVisible();
  }
  await page.getByRole("button", { name: "Sign out" }).click();
  await other.reload();
  await expect(card(other, "Registry")).toBeVisible();
});

test("a sign-in that got no answer keeps no token", async ({ page }) => {
  await page.route("**/v1/whoami", (route) => route.abort());
  await open(page, "models");
  await expect(page.getByRole("alert")).toContainText("did not answer");
  expect(await stored(page)).not.toContain(process.env.FURROW_TOKEN);
});

test("a reload in an outage keeps the session, until the user signs out", async ({ page }) => {
  async function reloadInOutage() {
    await expect(card(page, "Registry")).toBeVisible();
    await page.route("**/v1/whoami", (route) => route.abort());
    await page.reload();
    await expect(page.getByRole("main")).toContainText("still signed in");
  }
  await open(page, "models");
  await reloadInOutage();
  await page.unrouteAll();

  await reloadInOutage();
  await page.getByRole("button", { name: "Sign out" }).click();
  await expect(page.getByLabel("Token")).toBeVisible();
  expect(await stored(page)).not.toContain(process.env.FURROW_TOKEN);
});

test("a page that was opened in an outage recovers by itself", async ({ page }) => {
  await page.route("**/v1/models/**", (route) => route.abort());
  await open(page, "models/credit_risk");
  await expect(page.getByRole("main")).toContainText("could not be shown");
  await page.unrouteAll();
  await expect(card(page, "Gate report for v1")).toBeVisible();
});

test("a mistyped token is not said to have been accepted once", async ({ page }) => {
  await open(page, "models", "mistyped");
  await expect(page.getByRole("alert")).toBeVisible();
  // A node that is behind the registry says only that it can't tell.
  await expect(async () => {
    await page.getByLabel("Token").fill("mistyped");
    await page.keyboard.press("Enter");
    await expect(page.getByRole("alert")).toContainText("token is unknown or revoked", {
      timeout: 2000,
    });
  }).toPass({ timeout: 20_000 });
});
