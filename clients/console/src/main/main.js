// Signing in, the frame around every page, and which page an address opens.

import { get, isVerdict } from "./api.js";
import { auditPage } from "./audit.js";
import { borrowerPage } from "./borrower.js";
import { clusterPage } from "./cluster.js";
import { decisionPage } from "./decision.js";
import { decisionsPage } from "./decisions.js";
import { fill, h } from "./dom.js";
import { featurePage } from "./feature.js";
import { featuresPage } from "./features.js";
import { capitalized, words } from "./format.js";
import { REFRESH_MS, watch } from "./live.js";
import { modelPage, modelsPage } from "./models.js";
import { address, currentPath, link, remembered } from "./navigation.js";
import {
  failure,
  field,
  form,
  heading,
  input,
  muted,
  notice,
  select,
  slot,
  submitButton,
} from "./parts.js";
import { SIGNED_OUT, session } from "./session.js";
import { findProvider, finishSignOn, isBackFromIssuer, leaveForIssuer } from "./signon.js";

/** @import { Child } from "./dom.js" */
/** @import { Actor, Visit } from "./types.js" */
/** @typedef {(visit: Visit) => Promise<Child>} Page */

const THEME = "furrow.theme";

/** @type {Map<string, {list: Page, detail?: Page}>} */
const SECTIONS = new Map([
  ["features", { list: featuresPage, detail: featurePage }],
  ["models", { list: modelsPage, detail: modelPage }],
  ["decisions", { list: decisionsPage, detail: decisionPage }],
  ["borrowers", { list: borrowerPage }],
  ["cluster", { list: clusterPage }],
  ["audit", { list: auditPage }],
]);

/** @type {Actor | undefined} */
let actor;
let visit = new AbortController();

async function start() {
  const problem = isBackFromIssuer()
    ? await finishSignOn((token) => get("/v1/whoami", { token })).then(() => undefined, failure)
    : undefined;
  if (!session.isOpen()) {
    return showSignIn(problem);
  }
  const signal = newVisit();
  const answer = await get("/v1/whoami").catch((error) => error);
  if (signal.aborted) {
    return;
  }
  if (answer instanceof Error) {
    showOutage(answer);
    return retry(start, signal);
  }
  actor = answer;
  await showPage();
}

function newVisit() {
  visit.abort();
  visit = new AbortController();
  return visit.signal;
}

/**
 * @param {() => unknown} attempt
 * @param {AbortSignal} signal
 */
function retry(attempt, signal) {
  setTimeout(() => signal.aborted || attempt(), REFRESH_MS);
}

/** @param {Error} error */
function showOutage(error) {
  showAlone(
    "Waiting for the cluster",
    signOut,
    failure(error),
    muted("You are still signed in. This page tries again by itself."),
    h("button", { type: "submit" }, "Sign out"),
  );
}

function signOut() {
  history.replaceState(null, "", address());
  showSignIn();
}

/**
 * Whoever sees this form takes the tab for signed out, so it must be.
 * @param {Child} [problem]
 */
function showSignIn(problem) {
  session.close();
  actor = undefined;
  visit.abort();
  document.title = "Sign in · Furrow";
  const token = input({ type: "password", required: true, pattern: "\\s*[!-~]+\\s*" });
  const signIn = async () => {
    const given = token.value.trim();
    const answer = await get("/v1/whoami", { token: given }).catch((error) => error);
    if (!token.isConnected) {
      return;
    }
    if (answer instanceof Error) {
      return showSignIn(failure(answer));
    }
    session.open(given);
    actor = answer;
    await showPage();
  };
  const submit = submitButton("Sign in");
  showAlone(
    "Sign in",
    signIn,
    problem,
    field("Token", token),
    submit,
    muted("An administrator makes one with furrow tokens create. It is kept in this tab only."),
  );
  token.focus();
  offerSignOn(submit);
}

/** @param {Element} after */
async function offerSignOn(after) {
  // A node that does not answer is reported once a token is tried.
  const provider = await findProvider().catch(() => undefined);
  if (provider) {
    const click = () =>
      leaveForIssuer(provider).catch((error) => after.isConnected && showSignIn(failure(error)));
    after.after(h("button", { type: "button", click }, "Use single sign-on"));
  }
}

/**
 * Shows a form without the frame.
 * @param {string} title
 * @param {() => unknown} action
 * @param {Child[]} content
 */
function showAlone(title, action, ...content) {
  const body = form("card", action, brand(), h("h1", {}, title), ...content);
  fill(document.body, h("main", { class: "sign-in" }, body));
}

async function showPage() {
  if (!actor || !session.isOpen()) {
    return;
  }
  const signal = newVisit();
  const [name = "features", ...path] = currentPath();
  const section = SECTIONS.get(name);
  const page = (path.length > 0 ? section?.detail : section?.list) ?? missingPage;
  const content = slot();
  const live = watch(signal);
  fill(document.body, sidebar(actor, name), h("main", {}, live.header, content.element));
  const opening = { path, state: remembered(), actor, live };
  async function draw() {
    await content.show(
      page(opening).catch((error) => {
        if (!isVerdict(error)) {
          retry(draw, signal);
        }
        return [heading(capitalized(name), "This page could not be shown."), failure(error)];
      }),
    );
    if (!signal.aborted) {
      const title = document.querySelector("h1");
      document.title = `${title?.textContent} · Furrow`;
      if (document.activeElement === document.body) {
        title?.focus();
      }
    }
  }
  live.start();
  await draw();
}

async function missingPage() {
  return heading("Not found", "The console has no such page.");
}

function brand() {
  return h("div", { class: "brand" }, h("img", { src: "console/logo.svg", alt: "" }), "Furrow");
}

/**
 * @param {Actor} actor
 * @param {string} current
 */
function sidebar(actor, current) {
  const links = [...SECTIONS.keys()].map((name) => {
    const item = link([name], capitalized(name));
    item.ariaCurrent = name === current ? "page" : null;
    return item;
  });
  const theme = select(
    [
      ["", "System theme"],
      ["light", "Light"],
      ["dark", "Dark"],
    ],
    document.documentElement.dataset.theme,
    { "aria-label": "Theme", change: () => useTheme(theme.value) },
  );
  return h(
    "aside",
    { class: "sidebar" },
    brand(),
    h("nav", {}, links),
    h(
      "div",
      { class: "account" },
      h("strong", { title: actor.name }, actor.identity?.username ?? actor.name),
      muted(`${actor.team} · ${actor.roles.map(words).join(", ")}`),
      theme,
      h("button", { type: "button", click: signOut }, "Sign out"),
      muted("Times are in UTC."),
    ),
  );
}

/** @param {string} theme empty to follow the system */
function useTheme(theme) {
  localStorage.setItem(THEME, theme);
  document.documentElement.dataset.theme = theme;
}

/** @param {KeyboardEvent} event */
function focusSearch(event) {
  const search = document.querySelector("main input[type=search]");
  const typing = document.activeElement?.matches("input, select, textarea");
  if (event.key === "/" && !typing && search instanceof HTMLInputElement) {
    event.preventDefault();
    search.select();
  }
}

useTheme(localStorage.getItem(THEME) ?? "");
window.addEventListener("popstate", showPage);
window.addEventListener("keydown", focusSearch);
window.addEventListener(SIGNED_OUT, (event) =>
  showSignIn(notice("bad", /** @type {CustomEvent<string>} */ (event).detail)),
);
// The browser may keep a page that was left, and show it again after a sign-out.
window.addEventListener("pagehide", () => {
  visit.abort();
  fill(document.body);
});
window.addEventListener("pageshow", ({ persisted }) => persisted && start());
start();
