// Who changed what, when and why.

import { get, url } from "./api.js";
import { h } from "./dom.js";
import { capitalized, count, plural, words } from "./format.js";
import { remember } from "./navigation.js";
import {
  card,
  code,
  field,
  form,
  heading,
  input,
  muted,
  readAt,
  slot,
  submitButton,
  table,
  time,
} from "./parts.js";

/** @import { AuditEntry, Visit } from "./types.js" */

const MOST_ENTRIES = 1000;

/** @param {Visit} visit */
export async function auditPage({ state }) {
  const subject = input({
    type: "search",
    value: state.subject,
    placeholder: "The exact name of a model, table or token",
  });
  const results = slot();
  function search() {
    remember({ subject: subject.value });
    return results.show(entriesAbout(subject.value.trim()));
  }
  await search();
  return [
    heading("Audit log", "Who changed what, when and why."),
    form("filters", search, field("Subject", subject), submitButton("Search")),
    results.element,
  ];
}

/** @param {string} subject empty for all */
async function entriesAbout(subject) {
  /** @type {{entries: AuditEntry[]}} */
  const { entries } = await get(
    `/v1/audit?limit=${MOST_ENTRIES}${subject && url`&subject=${subject}`}`,
  );
  return card(
    "Changes",
    [
      entries.length < MOST_ENTRIES
        ? plural(entries.length, "change")
        : `The newest ${count(MOST_ENTRIES)}`,
      " · ",
      readAt(),
    ],
    table(entries, [
      ["When", (entry) => time(entry.time)],
      ["Who", ({ author, team }) => [author, team !== author && muted(` ${team}`)]],
      ["Action", (entry) => capitalized(words(entry.action))],
      ["Subject", (entry) => code(entry.subject)],
      ["Detail", (entry) => [entry.detail, h("div", { class: "muted" }, entry.reason)], "wide"],
    ]),
  );
}
