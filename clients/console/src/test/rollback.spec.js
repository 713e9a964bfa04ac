import { expect } from "@playwright/test";
import { card, open, test, visit } from "./browser.js";
import { api, apply, MARKUP, promoteEach, streamedView } from "./lending.js";

/** @import { Page, Route } from "@playwright/test" */

const TOTAL = "spend@v1:total_30d";

/**
 * @param {Page} page
 * @param {string} model
 */
async function openDialog(page, model) {
  await open(page, `models/${model}`);
  await page.getByRole("button", { name: "Roll back champion" }).click();
  const dialog = page.getByRole("dialog");
  await expect(dialog).toContainText("Dry run");
  await page.getByLabel("Reason").fill("approvals fell");
  return { dialog, confirm: dialog.getByRole("button", { name: "Roll back" }) };
}

/**
 * Handles the first request that is no dry run.
 * @param {Page} page
 * @param {(route: Route) => Promise<void>} handle
 */
async function onFirstMove(page, handle) {
  let first = true;
  await page.route("**/rollback", (route) => {
    if (!first || route.request().postDataJSON().dry_run) {
      return route.continue();
    }
    first = false;
    return handle(route);
  });
}

test("a refusal is not repeated once its cause is gone", async ({ page }) => {
  await apply({ views: [streamedView("fickle")] });
  await promoteEach("second_try", ["fickle@v1:score", TOTAL]);
  const { dialog, confirm } = await openDialog(page, "second_try");
  await onFirstMove(page, async (route) => {
    await api("/v1/views/fickle@v1/stop", { force: true });
    await route.continue();
  });
  const refused = page.waitForResponse(
    (response) => response.status() === 409 && !response.request().postDataJSON().dry_run,
  );
  await confirm.click();
  await refused;

  await api("/v1/views/fickle@v1/resume", {});
  await api("/v1/views/fickle@v1/rows", [{ borrower_id: 1, event_time: new Date(), score: 1 }]);
  await expect(async () => {
    if (await dialog.isVisible()) {
      await confirm.click({ timeout: 1000 });
    }
    await expect(dialog).toBeHidden({ timeout: 5000 });
  }).toPass({ timeout: 40_000 });
  await expect(card(page, "Alias history")).toContainText("v2 → v1");
});

test("the dry run turns grey without an answer, and red once the alias has moved", async ({
  page,
}) => {
  await promoteEach("watched", [TOTAL, TOTAL]);
  const { dialog, confirm } = await openDialog(page, "watched");

  await page.route("**/rollback", (route) => route.abort());
  await expect(dialog.locator(".stale")).toContainText("Dry run");

  await api("/v1/models/watched/rollback", {});
  await page.unrouteAll();
  await expect(dialog.getByRole("alert")).toContainText("was expected");
  await expect(confirm).toBeDisabled();
});

test("a move whose answer was lost can be confirmed again, and happens once", async ({ page }) => {
  await promoteEach("unheard", [TOTAL, TOTAL, TOTAL]);
  const { dialog, confirm } = await openDialog(page, "unheard");
  await onFirstMove(page, async (route) => {
    await route.fetch();
    await route.abort();
  });
  await confirm.click();
  await expect(dialog).toContainText("may have been rolled back");
  await expect(dialog).toContainText("leaving v2 (approvals fell)");
  await expect(dialog.getByText("was not rolled back")).toBeHidden();

  await confirm.click();
  await expect(page.getByRole("main")).toContainText("Rolled champion back from v3 to v2");
});

test("a lost answer lets no other move pass untried", async ({ page }) => {
  await promoteEach("undecided", [TOTAL, TOTAL, TOTAL]);
  const { dialog, confirm } = await openDialog(page, "undecided");
  await page.route("**/rollback", (route) => route.abort());
  await confirm.click();
  await expect(confirm).toBeEnabled();

  await expect(dialog.getByLabel("Return to")).toBeDisabled();
  await expect(dialog.getByLabel("Reason")).toBeDisabled();
  await expect(confirm).toContainText("v2");
});

test("a move's outcome is shown, whatever the user does while it is sent", async ({ page }) => {
  await promoteEach("hasty", [TOTAL, TOTAL]);
  const { dialog, confirm } = await openDialog(page, "hasty");
  /** @type {Route[]} */
  const held = [];
  await onFirstMove(page, async (route) => void held.push(route));
  await confirm.click();
  await expect(dialog.getByRole("button", { name: /Cancel|Close/ })).toBeDisabled();
  await page.keyboard.press("Escape");
  await page.keyboard.press("Escape");
  await expect(dialog).toBeVisible();

  await expect.poll(() => held.length).toBe(1);
  await visit(page, "models");
  await held[0]?.abort();
  await expect(dialog).toContainText("may have been rolled back");
});

test("an alias that moved away and back does not arm the dialog again", async ({ page }) => {
  await promoteEach("returned", [TOTAL, TOTAL]);
  const { dialog, confirm } = await openDialog(page, "returned");
  await api("/v1/models/returned/rollback", {});
  await api("/v1/models/returned/versions/2/gate-results", { check: "review", passed: true });
  await api("/v1/models/returned/promote", { version: 2, reason: MARKUP });

  await expect(dialog).toContainText(`leaving v2 (${MARKUP})`);
  await expect(confirm).toBeDisabled();
});

test("a dialog that offered to end a canary does not undo its promotion", async ({ page }) => {
  await promoteEach("overtaken", [TOTAL, TOTAL, TOTAL]);
  await api("/v1/models/overtaken/rollback", {});
  await api("/v1/models/overtaken/versions/3/gate-results", { check: "review", passed: true });
  await api("/v1/models/overtaken/promote", { version: 3, share: 0.05 });
  const { dialog, confirm } = await openDialog(page, "overtaken");
  await onFirstMove(page, async (route) => {
    await api("/v1/models/overtaken/promote", { version: 3 });
    await route.continue();
  });
  const answered = page.waitForResponse(
    (response) =>
      response.url().endsWith("/rollback") && !response.request().postDataJSON().dry_run,
  );
  await confirm.click();
  const response = await answered;

  expect((await api("/v1/models/overtaken/aliases/champion")).version).toBe(3);
  expect(response.request().headers()).toHaveProperty("furrow-deadline");
  await expect(dialog).toContainText("has moved since this dialog opened");
  await expect(confirm).toBeDisabled();
  await expect(dialog.getByRole("alert")).toHaveCount(1);
});
