// Addresses name features, models and decisions. Borrowers' keys and search terms are kept in the session
// instead, under a random key in the history entry, so that they survive Back but not a sign-out.

import { h } from "./dom.js";
import { randomId, session } from "./session.js";

/** @import { Child } from "./dom.js" */

/** @param {(string | number)[]} segments */
export function address(...segments) {
  return `#/${segments.map(encodeURIComponent).join("/")}`;
}

export function currentPath() {
  try {
    return location.hash.split("/").slice(1).filter(Boolean).map(decodeURIComponent);
  } catch {
    return [];
  }
}

/**
 * @param {string} to
 * @param {Record<string, string>} [state]
 */
export function go(to, state = {}) {
  history.pushState(null, "", to);
  remember(state);
  redraw();
}

export function redraw() {
  window.dispatchEvent(new PopStateEvent("popstate"));
}

/** @param {Record<string, string>} state */
export function remember(state) {
  if (typeof history.state !== "string") {
    history.replaceState(randomId(), "");
  }
  session.keep(history.state, state);
}

export const remembered = () => session.kept(history.state);

/**
 * @param {(string | number)[]} segments
 * @param {Child[]} label
 */
export function link(segments, ...label) {
  return h("a", { href: address(...segments) }, ...label);
}

/** @param {string} ref */
export function featureLink(ref, label = ref) {
  return link(["features", ref.replace(/ .*/, "")], h("code", {}, label));
}

/**
 * @param {string} entity
 * @param {string} [entityType]
 */
export function borrowerLink(entity, label = entity, entityType = undefined) {
  const to = address("borrowers");
  /** @param {Event} event */
  const click = (event) => {
    event.preventDefault();
    go(to, entityType ? { entity, entityType } : { entity });
  };
  return h("a", { href: to, click }, label);
}
