// Calls to the node that served the page.

import { session } from "./session.js";
import { renewToken } from "./signon.js";

const TIMEOUT_MS = 30_000;

export class Refusal extends Error {
  /** @param {{code: string, message: string, reasons?: string[]}} error */
  constructor({ code, message, reasons = [] }) {
    super(message);
    this.code = code;
    this.reasons = reasons;
  }
}

/**
 * Whether the cluster has decided against a request, and not just failed to answer it.
 * @param {unknown} error
 * @returns {error is Refusal}
 */
export const isVerdict = (error) =>
  error instanceof Refusal &&
  ["refused", "gone", "bad_input", "forbidden", "not_found"].includes(error.code);

/**
 * A template tag that escapes each value as one part of a URL.
 * @param {TemplateStringsArray} text
 * @param {(string | number)[]} values
 */
export function url(text, ...values) {
  return String.raw(text, ...values.map(encodeURIComponent));
}

/**
 * @template T
 * @param {string} path
 * @param {{exact?: boolean, token?: string}} [options] `token` is one to try in place of the
 *   session's; see {@link post} for `exact`
 * @returns {Promise<T>}
 */
export function get(path, { exact = false, token } = {}) {
  return call(path, { method: "GET" }, exact, token);
}

/**
 * @template T
 * @param {string} path
 * @param {object} body
 * @param {{exact?: boolean, idempotencyKey?: string}} [options] `exact` keeps every number as its
 *   digits, because JavaScript would round a borrower's 64-bit integers and decimals
 * @returns {Promise<T>}
 */
export async function post(path, body, { exact = false, idempotencyKey } = {}) {
  const headers = {
    "content-type": "application/json",
    ...(idempotencyKey && {
      "idempotency-key": idempotencyKey,
      ...(await validity()),
    }),
  };
  return call(path, { method: "POST", headers, body: JSON.stringify(body) }, exact);
}

/** Keeps a change that this page has given up on from landing late, or after a later one. */
async function validity() {
  /** @type {{time: string, slowdown: number}} */
  const { time, slowdown } = await get("/v1/time");
  const deadline = new Date(Date.parse(time) + TIMEOUT_MS / slowdown).toISOString();
  return { "furrow-sent-at": time, "furrow-deadline": deadline };
}

/**
 * @param {string} path
 * @param {RequestInit} request
 * @param {boolean} exact
 * @param {string | null} token
 * @returns {Promise<any>}
 */
async function call(
  path,
  request,
  exact,
  token = session.token(),
  mayRenew = token === session.token(),
) {
  const id = session.id();
  const response = await fetch(`.${path}`, {
    ...request,
    headers: { ...request.headers, authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(() => {
    throw new Error("The node did not answer. Try again, or open the console of another node.");
  });
  if (!response.headers.get("content-type")?.includes("json")) {
    throw new Error(`Something between you and the node answered with status ${response.status}.`);
  }
  const answer = JSON.parse(await response.text(), exact ? keepDigits : undefined);
  if (response.ok) {
    return answer;
  }
  if (response.status === 401 && mayRenew) {
    if (token === session.token()) {
      await renewToken();
    }
    if (session.isOpen() && session.id() === id && token !== session.token()) {
      return call(path, request, exact, session.token(), false);
    }
  }
  if (response.status === 401 && token !== null && token === session.token()) {
    session.expire("The cluster no longer accepts your token.");
  }
  throw new Refusal(answer.error);
}

/**
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function keepDigits(_key, value, context) {
  return typeof value === "number" ? (context?.source ?? value) : value;
}
