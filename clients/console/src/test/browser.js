// A page that fails its test on any script error, alert, breach of the policy or outside request.

import { test as base, expect } from "@playwright/test";

/** @import { Page } from "@playwright/test" */

export const test = base.extend({
  page: async ({ page }, use) => {
    /** @type {string[]} */
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("dialog", (dialog) => problems.push(`alert ${dialog.message()}`));
    page.on("console", (message) => {
      if (/Content Security Policy|Trusted/.test(message.text())) {
        problems.push(message.text());
      }
    });
    page.on("request", (request) => {
      const url = request.url();
      if (
        ![process.env.FURROW_URL, process.env.ISSUER_ORIGIN].includes(new URL(url).origin) ||
        url.includes(`${process.env.FURROW_TOKEN}`)
      ) {
        problems.push(`request for ${url}`);
      }
    });
    await use(page);
    expect(problems).toEqual([]);
  },
});

/**
 * Opens an address, and signs in by keyboard.
 * @param {Page} page
 * @param {string} path
 */
export async function open(page, path, token = process.env.FURROW_TOKEN ?? "") {
  await page.goto(`${process.env.FURROW_URL}/#/${path}`);
  await expect(page.getByLabel("Token")).toBeFocused();
  await page.keyboard.insertText(token);
  await page.keyboard.press("Enter");
}

/**
 * @param {Page} page
 * @param {string} path
 */
export async function visit(page, path) {
  await page.goto(`${process.env.FURROW_URL}/#/${path}`);
  await expect(page.getByRole("heading", { level: 1 })).toBeFocused();
}

/**
 * @param {Page} page
 * @param {string} name
 */
export const card = (page, name) => page.getByRole("region", { name, exact: true });

/**
 * @param {Page} page
 * @param {string} text
 */
export const row = (page, text) => page.getByRole("row").filter({ hasText: text });
