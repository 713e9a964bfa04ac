// The pieces that pages are made of.

import { Refusal } from "./api.js";
import { fill, h } from "./dom.js";
import { capitalized, count, toSecond, words } from "./format.js";

/** @import { Attributes, Child } from "./dom.js" */
/** @typedef {"good" | "warn" | "bad" | "plain"} Tone */

const PAGE_ROWS = 50;

/**
 * @param {string} title
 * @param {Child} summary
 * @param {Child[]} actions
 */
export function heading(title, summary, ...actions) {
  return h(
    "header",
    { class: "heading" },
    h("div", {}, h("h1", { tabindex: -1 }, title), h("p", {}, summary)),
    h("div", { class: "actions" }, ...actions),
  );
}

/**
 * @param {string} title
 * @param {Child} aside
 * @param {Child[]} body
 */
export function card(title, aside, ...body) {
  return h(
    "section",
    { class: "card", "aria-label": title },
    h("header", {}, h("h2", {}, title), h("div", {}, aside)),
    ...body,
  );
}

/** @param {[label: string, value: Child, detail?: Child][]} items */
export function figures(items) {
  return h(
    "dl",
    { class: "figures" },
    items.map(([label, value, detail]) =>
      h("div", {}, h("dt", {}, label), h("dd", {}, value), h("dd", { class: "muted" }, detail)),
    ),
  );
}

/** @param {[label: string, value: Child][]} items those without a value are left out */
export function facts(items) {
  return h(
    "dl",
    { class: "facts" },
    items
      .filter(([, value]) => value !== undefined)
      .map(([label, value]) => [h("dt", {}, label), h("dd", {}, value)]),
  );
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export const badge = (tone, text) =>
  h("span", { class: `badge ${tone}` }, capitalized(words(text)));

/** @param {Child[]} content */
export const muted = (...content) => h("span", { class: "muted" }, ...content);

/** @param {Child[]} content */
export const code = (...content) => h("code", {}, ...content);

/** @param {Child[]} content */
export const note = (...content) => h("p", { class: "note" }, ...content);

/** @param {string} instant */
export const time = (instant) => h("time", { title: instant }, toSecond(instant));

/**
 * @param {Tone} tone
 * @param {Child} message
 * @param {string[]} [points]
 */
export function notice(tone, message, points = []) {
  return h(
    "div",
    { class: `notice ${tone}`, role: tone === "bad" ? "alert" : "status" },
    h("p", {}, message),
    points.length > 0 &&
      h(
        "ul",
        {},
        points.map((point) => h("li", {}, point)),
      ),
  );
}

/** @param {unknown} error */
export function failure(error) {
  const message = capitalized(error instanceof Error ? error.message : String(error));
  const reasons = error instanceof Refusal ? error.reasons : [];
  return notice(
    "bad",
    message,
    reasons.filter((reason) => !message.includes(reason)),
  );
}

/**
 * A table that draws its rows a page at a time.
 * @template T
 * @param {T[]} rows
 * @param {[title: string, cell: (row: T) => Child, style?: "number" | "wide"][]} columns
 * @param {string} [whenEmpty]
 */
export function table(rows, columns, whenEmpty = "None.") {
  if (rows.length === 0) {
    return note(whenEmpty);
  }
  const body = h("tbody");
  const more = h("button", { type: "button", class: "more", click: showMore });
  function showMore() {
    for (const row of rows.slice(body.rows.length, body.rows.length + PAGE_ROWS)) {
      body.append(
        h(
          "tr",
          {},
          columns.map(([, cell, style]) => h("td", { class: style }, cell(row))),
        ),
      );
    }
    more.hidden = body.rows.length === rows.length;
    fill(more, `Show more (${count(rows.length - body.rows.length)} left)`);
  }
  showMore();
  const titles = columns.map(([title, , style]) => h("th", { scope: "col", class: style }, title));
  return h(
    "div",
    { class: "table" },
    h("table", {}, h("thead", {}, h("tr", {}, titles)), body),
    more,
  );
}

/**
 * @param {string} label
 * @param {HTMLElement} control
 */
export const field = (label, control) =>
  h("label", { class: "field" }, h("span", {}, label), control);

/** @param {Attributes} attributes */
export const input = (attributes) =>
  h("input", { autocomplete: "off", spellcheck: "false", ...attributes });

/**
 * Drops the spaces around what is typed or pasted. A value that it is given stays exact.
 * @param {Attributes} attributes
 */
export function trimmedInput(attributes) {
  const control = input(attributes);
  control.addEventListener("change", () => {
    control.value = control.value.trim();
  });
  return control;
}

/**
 * @param {[value: string, label: string][]} options
 * @param {string} [chosen]
 * @param {Attributes} [attributes]
 */
export function select(options, chosen, attributes = {}) {
  return h(
    "select",
    attributes,
    options.map(([value, label]) => h("option", { value, selected: value === chosen }, label)),
  );
}

/**
 * @param {string} any the label of the choice that matches everything
 * @param {string[]} values
 * @param {string} [chosen]
 */
export function filter(any, values, chosen) {
  const distinct = [...new Set(values)].sort();
  return select(
    [["", any], ...distinct.map((value) => /** @type {[string, string]} */ ([value, value]))],
    chosen,
  );
}

/**
 * A form that the browser never submits itself, so that its values can't reach a URL.
 * @param {string} style
 * @param {() => unknown} action
 * @param {Child[]} controls
 */
export function form(style, action, ...controls) {
  /** @param {Event} event */
  const submit = (event) => {
    event.preventDefault();
    action();
  };
  return h("form", { class: style, submit }, ...controls);
}

/** @param {string} label */
export const submitButton = (label) => h("button", { type: "submit", class: "primary" }, label);

/** A place for content that has to be fetched. Only what was asked for last is ever shown. */
export function slot() {
  const element = h("div", { class: "slot" });
  let newest = 0;
  /** @param {Promise<Child>} content */
  async function show(content) {
    const mine = ++newest;
    element.ariaBusy = "true";
    const result = await content.catch(failure);
    if (mine === newest) {
      fill(element, result);
      element.ariaBusy = null;
    }
  }
  return { element, show };
}

/** For the result of a search, which is not kept up to date. */
export const readAt = () => muted("Read at ", time(new Date().toISOString()));
