import { AxeBuilder } from "@axe-core/playwright";
import { expect } from "@playwright/test";
import { card, open, test, visit } from "./browser.js";
import { api, decideThenCorrect, MARKUP, promoteEach } from "./lending.js";

test("a wrong token is refused, and a right one lasts for the tab", async ({ page, context }) => {
  await open(page, "models", "wrong");
  await expect(page.getByRole("alert")).toContainText("token");
  await page.getByLabel("Token").fill(process.env.FURROW_TOKEN ?? "");
  await page.keyboard.press("Enter");
  await expect(card(page, "Registry")).toBeVisible();
  await page.reload();
  await expect(card(page, "Registry")).toBeVisible();
  expect(page.url() + JSON.stringify(await context.storageState())).not.toContain(
    process.env.FURROW_TOKEN,
  );

  await page.getByRole("button", { name: "Sign out" }).click();
  await expect(page.getByLabel("Token")).toBeVisible();
  expect(await page.evaluate(() => sessionStorage.length)).toBe(0);
});

test("a borrower's key survives Back, but not a sign-out", async ({ page }) => {
  const borrower = page.getByLabel("Borrower", { exact: true });
  await open(page, "borrowers");
  await borrower.fill("last-applicant");
  await page.keyboard.press("Enter");
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.goBack();
  await expect(borrower).toHaveValue("last-applicant");
  await page.goForward();

  await page.getByRole("button", { name: "Sign out" }).click();
  await page.goBack();
  await expect(page).toHaveURL(/borrowers$/);
  expect(await page.evaluate(() => JSON.stringify([history.state, sessionStorage]))).not.toContain(
    "applicant",
  );
  await page.getByLabel("Token").fill(process.env.FURROW_TOKEN ?? "");
  await page.keyboard.press("Enter");
  await expect(borrower).toHaveValue("");
});

test("signing out also ends a copy of the tab", async ({ page }) => {
  await open(page, "models");
  await expect(card(page, "Registry")).toBeVisible();
  const [copy] = await Promise.all([
    page.waitForEvent("popup"),
    page.evaluate(() => void window.open(location.href)),
  ]);
  await expect(card(copy, "Registry")).toBeVisible();

  await page.getByRole("button", { name: "Sign out" }).click();
  await expect(copy.getByLabel("Token")).toBeVisible();
});

test("a token does only what its roles allow, until it is revoked", async ({ page }) => {
  await promoteEach("guarded", ["spend@v1:odd", "spend@v1:odd"]);
  const { token } = await api("/v1/tokens", { name: "till", team: "cards", roles: ["scorer"] });
  await open(page, "models/guarded", token);
  await expect(page.getByRole("button", { name: "Roll back" })).toBeDisabled();
  await visit(page, "audit");
  await expect(page.getByRole("alert")).toContainText("reader");

  await api("/v1/tokens/till/revoke", {});
  await page.getByRole("link", { name: "Models" }).click();
  await expect(page.getByRole("alert")).toContainText("no longer accepts your token");
});

test("markup from users is shown as text", async ({ page }) => {
  await promoteEach("marked", ["spend@v1:odd"]);
  const { decision_id } = await decideThenCorrect(MARKUP);
  /** @param {string} text */
  async function shows(text) {
    await expect(page.getByRole("main")).toContainText(text);
    await expect(page.locator("main img, main script")).toHaveCount(0);
  }
  await open(page, "features/spend@v1:odd");
  await shows(JSON.stringify(MARKUP));
  await visit(page, "models/credit_risk");
  await shows(MARKUP.slice(0, 20)); // A chart shortens its labels.
  for (const path of [
    "models/marked",
    "audit",
    "decisions",
    `features/${encodeURIComponent(MARKUP)}`,
    `decisions/${decision_id}`,
  ]) {
    await visit(page, path);
    await shows(MARKUP);
  }
  await page.getByRole("link", { name: "History of this key" }).click();
  await expect(page.getByLabel("Borrower", { exact: true })).toHaveValue(MARKUP);
  await shows(MARKUP);
});

test("the policy would stop markup that got through", async ({ context }) => {
  const page = await context.newPage();
  await page.goto(`${process.env.FURROW_URL}/`);
  await expect(
    page.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b></b>")),
  ).rejects.toThrow("TrustedHTML");
});

for (const colorScheme of /** @type {const} */ (["light", "dark"])) {
  test(`every page passes axe's checks in ${colorScheme}`, async ({ page }) => {
    const { decision_id } = await decideThenCorrect(colorScheme);
    async function audit() {
      await expect(page.locator("[aria-busy]")).toHaveCount(0);
      const { violations } = await new AxeBuilder({ page }).analyze();
      expect
        .soft(
          violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html}`),
          page.url(),
        )
        .toEqual([]);
    }
    await page.emulateMedia({ colorScheme });
    await open(page, "features");
    await expect(card(page, "Catalog")).toBeVisible();
    await audit();
    for (const path of [
      "features/ratios@v1:daily",
      "models",
      "models/credit_risk/2",
      "cluster",
      "audit",
      "decisions",
      `decisions/${decision_id}`,
    ]) {
      await visit(page, path);
      await audit();
    }
    await page.getByRole("link", { name: "History of this key" }).click();
    await expect(card(page, "Rows")).toBeVisible();
    await audit();
  });
}
