// Signing in through the cluster's OpenID Connect issuer: the authorization code flow with PKCE.
// The ID token becomes the session's token. The node verifies it, so nothing here looks inside.

import { session } from "./session.js";

const ATTEMPT = "furrow.attempt";
const RENEWAL = "renewal";
const TIMEOUT_MS = 10_000;

/** @typedef {{issuer: string, audience: string}} Provider */

/** The issuer has said no, and not just failed to answer. */
class Denial extends Error {}

/** @type {Promise<void> | undefined} */
let renewing;

/** @returns {Promise<Provider | undefined>} nothing while single sign-on is off */
export async function findProvider() {
  const provider = await (await fetch("console/oidc.json")).json();
  return provider.issuer ? provider : undefined;
}

/** @param {Provider} provider */
export async function leaveForIssuer({ issuer, audience }) {
  const about = await ask(`${issuer.replace(/\/$/, "")}/.well-known/openid-configuration`);
  const [state, verifier] = [secret(), secret()];
  const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier));
  const scopes = ["profile", "email", "groups"].filter((one) =>
    about.scopes_supported?.includes(one),
  );
  const target = new URL(about.authorization_endpoint);
  for (const [name, value] of Object.entries({
    response_type: "code",
    client_id: audience,
    redirect_uri: home(),
    scope: ["openid", ...scopes].join(" "),
    state,
    code_challenge: base64url(new Uint8Array(challenge)),
    code_challenge_method: "S256",
  })) {
    target.searchParams.set(name, value);
  }
  const endpoint = about.token_endpoint;
  const attempt = { state, verifier, audience, endpoint, page: location.hash };
  sessionStorage.setItem(ATTEMPT, JSON.stringify(attempt));
  location.assign(target);
}

export const isBackFromIssuer = () => new URLSearchParams(location.search).has("state");

/**
 * Opens the session, on the page that the user had asked for.
 * @param {(token: string) => Promise<unknown>} check fails unless the cluster takes the token
 */
export async function finishSignOn(check) {
  const answer = new URLSearchParams(location.search);
  const {
    state,
    verifier,
    audience,
    endpoint,
    page = "",
  } = JSON.parse(sessionStorage.getItem(ATTEMPT) ?? "{}");
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", home() + page);
  if (answer.get("state") !== state) {
    throw new Error("That sign-in did not begin in this tab. Try again.");
  }
  const code = answer.get("code");
  if (code === null) {
    throw denial(Object.fromEntries(answer));
  }
  const tokens = await ask(endpoint, {
    grant_type: "authorization_code",
    client_id: audience,
    redirect_uri: home(),
    code,
    code_verifier: verifier,
  });
  await check(tokens.id_token);
  session.open(tokens.id_token);
  session.keep(RENEWAL, { endpoint, audience, refresh: tokens.refresh_token });
}

/** Gives the session a new token, if it has an issuer that agrees. Fails if that is away. */
export function renewToken() {
  // A refresh token may be good for one use only, so the calls of a page share it.
  renewing ??= renew().finally(() => {
    renewing = undefined;
  });
  return renewing;
}

async function renew() {
  const old = session.token();
  const { endpoint, audience, refresh } = session.kept(RENEWAL);
  if (!endpoint || !audience || !refresh) {
    return;
  }
  try {
    const form = { grant_type: "refresh_token", client_id: audience, refresh_token: refresh };
    const tokens = await ask(endpoint, form);
    if (tokens.id_token && session.token() === old) {
      session.replaceToken(tokens.id_token);
      session.keep(RENEWAL, { endpoint, audience, refresh: tokens.refresh_token ?? refresh });
    }
  } catch (error) {
    if (!(error instanceof Denial)) {
      throw error;
    }
  }
}

/**
 * @param {string} url
 * @param {Record<string, string>} [form]
 */
async function ask(url, form) {
  const response = await fetch(url, {
    ...(form && { method: "POST", body: new URLSearchParams(form) }),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(() => undefined);
  if (response?.status === 400 || response?.status === 401) {
    throw denial(await response.json());
  }
  if (!response?.ok) {
    throw new Error(`${url} did not answer, or does not allow calls from ${location.origin}.`);
  }
  return response.json();
}

/** @param {Record<string, string>} answer */
const denial = (answer) =>
  new Denial(`The identity provider refused: ${answer.error_description ?? answer.error}`);

const home = () => location.origin + location.pathname;

const secret = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

/** @param {Uint8Array} bytes */
const base64url = (bytes) =>
  btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
