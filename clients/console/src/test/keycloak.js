// A real OpenID Connect issuer on loopback, set up as docs/guides/sign-on.md says.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { expect } from "@playwright/test";
import { FURROW } from "./cluster.js";

const FETCH = fileURLToPath(new URL("../../../../scripts/keycloak", import.meta.url));
export const PASSWORD = "only for tests";

/** @param {Record<string, string[]>} people the groups of each */
export async function startKeycloak(people) {
  const dir = mkdtempSync(join(tmpdir(), "furrow-keycloak-"));
  const archive = execFileSync(FETCH, { encoding: "utf8" }).trim();
  execFileSync("tar", ["-xf", archive, "-C", dir, "--strip-components=1"]);
  mkdirSync(join(dir, "data/import"), { recursive: true });
  writeFileSync(join(dir, "data/import/bank-realm.json"), JSON.stringify(realmOf(people)));
  const server = spawn(
    join(dir, "bin/kc.sh"),
    ["start-dev", "--import-realm", "--http-host=127.0.0.1", "--http-port=0"],
    {
      env: { ...process.env, JAVA_HOME: javaHome(), JAVA_OPTS_APPEND: "-XX:TieredStopAtLevel=1" },
      stdio: ["ignore", "pipe", "inherit"],
    },
  );
  const ended = once(server, "exit").then(() => rmSync(dir, { recursive: true }));
  const origin = await new Promise((resolve, reject) => {
    let log = "";
    server.stdout.on("data", (text) => {
      log += text;
      const address = /Listening on: (http:\/\/[\d.]+:\d+)\D/.exec(log);
      if (address) {
        resolve(address[1]);
      }
    });
    ended.then(() => reject(new Error(log)));
  });
  const issuer = `${origin}/realms/bank`;

  /**
   * @param {string} username
   * @returns {Promise<{id_token: string, access_token: string}>}
   */
  async function logIn(username, client_id = "furrow") {
    const form = { grant_type: "password", scope: "openid", password: PASSWORD };
    const response = await fetch(`${issuer}/protocol/openid-connect/token`, {
      method: "POST",
      body: new URLSearchParams({ ...form, client_id, username }),
    });
    expect(response.status, await response.clone().text()).toBe(200);
    return response.json();
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  async function manage(method, path, body) {
    const { access_token } = await logIn("keeper");
    const response = await fetch(`${origin}/admin/realms/bank${path}`, {
      method,
      headers: { authorization: `Bearer ${access_token}`, "content-type": "application/json" },
      body: JSON.stringify(body),
    });
    expect(response.ok, await response.text()).toBe(true);
  }

  async function stop() {
    server.kill("SIGKILL");
    await ended;
  }
  return { origin, issuer, server, logIn, manage, stop };
}

/** The JDK that Furrow has found, since the one on the path may be too old. */
const javaHome = () =>
  /runtime: (.*)/.exec(execFileSync(FURROW, ["mvn", "--version"], { encoding: "utf8" }))?.[1];

/** @param {Record<string, string[]>} people */
function realmOf(people) {
  /** @param {string} username */
  const user = (username) => ({
    username,
    enabled: true,
    email: `${username}@example.com`,
    firstName: username,
    lastName: "Tester",
    credentials: [{ type: "password", value: PASSWORD }],
  });
  const groupsClaim = {
    name: "groups",
    protocol: "openid-connect",
    protocolMapper: "oidc-group-membership-mapper",
    config: { "claim.name": "groups", "full.path": "true", "id.token.claim": "true" },
  };
  return {
    realm: "bank",
    enabled: true,
    groups: [...new Set(Object.values(people).flat())].map((path) => {
      const [name, subgroup] = path.split("/");
      return { name, subGroups: subgroup ? [{ name: subgroup }] : [] };
    }),
    users: [
      ...Object.entries(people).map(([name, groups]) => ({ ...user(name), groups })),
      { ...user("keeper"), clientRoles: { "realm-management": ["realm-admin"] } },
    ],
    clients: ["furrow", "payroll"].map((clientId) => ({
      clientId,
      publicClient: true,
      directAccessGrantsEnabled: true,
      redirectUris: [`${process.env.FURROW_URL}/`],
      webOrigins: ["+"],
      attributes: { "pkce.code.challenge.method": "S256" },
      protocolMappers: [groupsClaim],
    })),
  };
}
