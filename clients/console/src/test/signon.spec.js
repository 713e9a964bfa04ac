import { execFileSync } from "node:child_process";
import { connect } from "node:net";
import { text } from "node:stream/consumers";
import { expect } from "@playwright/test";
import { row, test } from "./browser.js";
import { FURROW } from "./cluster.js";
import { PASSWORD, startKeycloak } from "./keycloak.js";
import { api, apply, promoteEach } from "./lending.js";

/** @import { Page } from "@playwright/test" */

const GROUPS = {
  "/analysts": { team: "cards", roles: ["reader", "scorer"] },
  "/engineers": { team: "cards", roles: ["writer"] },
  "/validators": { team: "risk", roles: ["approver"] },
};

/** @type {Awaited<ReturnType<typeof startKeycloak>>} */
let keycloak;

/** @param {object} groups */
const useGroups = (groups) =>
  apply({ oidc: { issuer: keycloak.issuer, audience: "furrow", groups } });

test.beforeAll(async () => {
  test.setTimeout(300_000);
  keycloak = await startKeycloak({
    ann: ["analysts", "engineers", "choir"],
    bo: ["analysts", "validators"],
    cy: ["choir"],
    di: ["canteen/analysts"],
  });
  process.env.ISSUER_ORIGIN = keycloak.origin;
});

test.beforeEach(() => useGroups(GROUPS));

test.afterAll(async () => {
  await keycloak.stop();
  await useGroups({});
});

test("a JWT is a token, and the records name its person", async () => {
  const jwt = await jwtOf("ann");
  const me = await (await call(jwt, "/v1/whoami")).json();
  expect(me).toMatchObject({ team: "cards", roles: ["reader", "scorer", "writer"] });
  expect(me.name).toBe(`ann oidc:${me.identity.subject}`);

  const fields = { salary: "double" };
  const source = { name: "pay", team: "cards", entity: "who", time: "at", id: "id", fields };
  const definitions = JSON.stringify({
    sources: [{ ...source, feed: "batch", max_lag: "36h", readers: [] }],
  });
  await succeed(jwt, "/v1/apply", { files: [{ name: "pay.json", text: definitions }] });
  expect((await api("/v1/audit?subject=pay")).entries[0].author).toBe(me.name);

  /** @param {string[]} words */
  const furrow = (...words) =>
    execFileSync(FURROW, words, { env: { ...process.env, FURROW_TOKEN: jwt }, encoding: "utf8" });
  furrow("history", "7", "pay");
  await expect.poll(() => furrow("disclosures", "--target", "pay")).toContain(me.name);
  expect(furrow("catalog")).toMatch(/validators +risk +approver/);

  await promoteEach("signed", ["spend@v1:total_30d"]);
  const { decision_id } = await succeed(jwt, "/v1/models/signed/score", { entity: 7 });
  await expect
    .poll(async () => (await call(jwt, `/v1/decisions/${decision_id}`)).text())
    .toContain(me.name);
  await succeed(await jwtOf("ann"), "/v2/models/signed");
  expect(await (await call(await jwtOf("ann"), "/metrics")).text()).toContain('team="cards"');
});

test("a JWT gets no more than the definitions give it now", async () => {
  const ann = await jwtOf("ann");
  expect(await verdict(await jwtOf("bo"))).toMatch(/^403 .*teams cards and risk/);
  expect(await verdict(await jwtOf("cy"))).toMatch(/^403 .*no group.*choir/);
  expect(await verdict(await jwtOf("di"))).toMatch(/^403 .*no group.*canteen/);
  expect(await verdict(await jwtOf("ann", "payroll"))).toMatch(/^401 .*audience furrow/);
  expect(await verdict(ann)).toMatch(/^200 .*writer/);

  await useGroups({ "/analysts": GROUPS["/analysts"] });
  expect(await verdict(ann)).toMatch(/^200 (?!.*writer)/);
  await useGroups({});
  expect(await verdict(ann)).toMatch(/^401 /);
});

test("requests that wait for their JWTs keep their bodies and their order", async () => {
  const jwts = [await jwtOf("ann"), "not.a.jwt", await jwtOf("cy"), await jwtOf("ann")];
  const file = { name: "empty.yaml", text: `views: []\n${"# padding\n".repeat(20_000)}` };
  const body = JSON.stringify({ files: [file], dry_run: true });
  const { hostname, port } = new URL(`${process.env.FURROW_URL}`);
  const socket = connect(Number(port), hostname);
  for (const jwt of [...jwts, ...jwts]) {
    socket.write(`POST /v1/apply HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer ${jwt}\r\n`);
    socket.write(`Content-Length: ${body.length}\r\n\r\n${body}`);
  }
  socket.write("GET /v1/whoami HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n");
  const statuses = (await text(socket)).match(/(?<=HTTP\/1.1 )\d+/g);
  expect(statuses?.join(" ")).toBe("200 401 403 200 200 401 403 200 401");
});

test("a new key works at once, and a frozen issuer holds up only the JWTs that need it", async () => {
  const [seen, unseen] = [await jwtOf("ann"), await jwtOf("ann")];
  expect(await verdict(seen)).toMatch(/^200 /);
  await keycloak.manage("POST", "/components", {
    name: "next",
    providerId: "rsa-generated",
    providerType: "org.keycloak.keys.KeyProvider",
    config: { priority: ["200"] },
  });
  const withNewKey = await jwtOf("ann");

  keycloak.server.kill("SIGSTOP");
  try {
    const waiting = verdict(withNewKey);
    for (const token of [seen, unseen, `${process.env.FURROW_TOKEN}`]) {
      expect(await Promise.race([waiting, verdict(token)])).toMatch(/^200 /);
    }
    expect(await waiting).toMatch(/^503 .*can't be fetched/);
  } finally {
    keycloak.server.kill("SIGCONT");
  }
  expect(await verdict(withNewKey)).toMatch(/^200 /);
});

test("the console says why the cluster refuses a person", async ({ page }) => {
  await signOn(page, "bo");
  await expect(page.getByRole("alert")).toContainText("teams cards and risk");
  expect(await page.evaluate(() => sessionStorage.length)).toBe(0);

  await page.goto(`${process.env.FURROW_URL}/?code=old&state=bookmarked`);
  await expect(page.getByRole("alert")).toContainText("did not begin in this tab");
});

test("the console signs in, and outlasts its JWT until the issuer ends the session", async ({
  page,
}) => {
  await keycloak.manage("PUT", "", { accessTokenLifespan: 8 });
  await signOn(page, "ann");
  await expect(page.getByRole("complementary")).toContainText("ann");
  await expect(row(page, "group /validators has team risk").first()).toBeVisible();
  await expect(page).toHaveURL(`${process.env.FURROW_URL}/#/audit`);

  const held = () => page.evaluate(() => sessionStorage.getItem("furrow.token") ?? "");
  const first = await held();
  await page.getByRole("link", { name: "Cluster" }).click();
  await expect.poll(held).not.toBe(first);
  expect(await verdict(first)).toMatch(/^401 .*expired/);
  await expect(page.getByRole("main")).toContainText("3 of 3");

  await keycloak.manage("POST", "/logout-all");
  await expect(page.getByRole("alert")).toContainText("no longer accepts");
  expect(await page.evaluate(() => sessionStorage.length)).toBe(0);
});

/**
 * @param {Page} page
 * @param {string} person
 */
async function signOn(page, person) {
  await page.goto(`${process.env.FURROW_URL}/#/audit`);
  await page.getByRole("button", { name: "Use single sign-on" }).click();
  await page.locator("#username").fill(person);
  await page.locator("#password").fill(PASSWORD);
  await page.keyboard.press("Enter");
}

/**
 * @param {string} person
 * @param {string} [client]
 */
const jwtOf = async (person, client) => (await keycloak.logIn(person, client)).id_token;

/**
 * @param {string} token
 * @param {string} path
 * @param {object} [body]
 */
const call = (token, path, body) =>
  fetch(process.env.FURROW_URL + path, {
    headers: { authorization: `Bearer ${token}` },
    ...(body && { method: "POST", body: JSON.stringify(body) }),
  });

/** @param {Parameters<typeof call>} request */
async function succeed(...request) {
  const response = await call(...request);
  expect(response.status, await response.clone().text()).toBe(200);
  return response.json();
}

/** @param {string} token */
async function verdict(token) {
  const response = await call(token, "/v1/whoami");
  return `${response.status} ${await response.text()}`;
}
