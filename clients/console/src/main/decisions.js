// Searching the decision log.

import { get, post } from "./api.js";
import { h } from "./dom.js";
import { measure, milliseconds, span } from "./format.js";
import { address, borrowerLink, go, link, remember } from "./navigation.js";
import {
  badge,
  card,
  field,
  filter,
  form,
  heading,
  input,
  readAt,
  slot,
  submitButton,
  table,
  time,
  trimmedInput,
} from "./parts.js";

/** @import { Tone } from "./parts.js" */
/** @import { Catalog, Decision, DecisionPage, ModelSummary, Table, Visit } from "./types.js" */

const PAGE = 50;

/** @type {Record<string, Tone>} */
const OUTCOMES = { answered: "good", degraded: "warn", replayed: "plain", refused: "bad" };

/** @param {Decision} decision */
export const outcomeBadge = ({ outcome }) => badge(OUTCOMES[outcome] ?? "plain", outcome);

/**
 * @param {Table[]} tables
 * @param {string | undefined} chosen
 */
export const entityTypeFilter = (tables, chosen) =>
  filter(
    "Whichever has the key",
    tables.flatMap(({ schema }) => [schema.entity_column, ...schema.entity_column.split("|")]),
    chosen,
  );

/** @param {number} ms NaN from an empty field */
const instant = (ms) => (Number.isNaN(ms) ? undefined : new Date(ms).toISOString());

/** @param {Visit} visit */
export async function decisionsPage({ state }) {
  /** @type {{models: ModelSummary[]}} */
  const { models } = await get("/v1/models");
  /** @type {Catalog} */
  const { tables } = await get("/v1/catalog");
  const id = input({ type: "search", required: true });
  const entity = trimmedInput({ value: state.entity });
  const entityType = entityTypeFilter(tables, state.entityType);
  const reference = trimmedInput({ value: state.reference });
  const model = filter(
    "All models",
    models.map(({ name }) => name),
    state.model,
  );
  const outcome = filter("All outcomes", Object.keys(OUTCOMES), state.outcome);
  const firstDay = input({ type: "date", value: state.firstDay });
  const lastDay = input({ type: "date", value: state.lastDay, min: state.firstDay });
  firstDay.addEventListener("change", () => {
    lastDay.min = firstDay.value;
  });
  const results = slot();

  /** @param {string} [cursor] */
  function search(cursor) {
    const typed = {
      entity: entity.value,
      entityType: entityType.value,
      reference: reference.value,
      model: model.value,
      outcome: outcome.value,
      firstDay: firstDay.value,
      lastDay: lastDay.value,
    };
    const query = {
      entity: entity.value || undefined,
      entity_type: entityType.value || undefined,
      reference: reference.value || undefined,
      model: model.value || undefined,
      outcomes: outcome.value ? [outcome.value] : undefined,
      from: instant(firstDay.valueAsNumber),
      to: instant(lastDay.valueAsNumber + milliseconds("1d")),
    };
    /** @type {(from?: string) => Promise<void>} */
    const turnTo = (from) => {
      remember({ ...typed, cursor: from ?? "" });
      return results.show(find(query, from, turnTo));
    };
    return turnTo(cursor);
  }

  /**
   * @param {{entity_type: string | undefined} & Record<string, unknown>} query
   * @param {string | undefined} cursor
   * @param {(cursor: string) => unknown} turnTo
   * @returns {Promise<HTMLElement>}
   */
  async function find(query, cursor, turnTo) {
    /** @type {DecisionPage} */
    const { decisions, next } = await post("/v1/decisions/search", {
      ...query,
      cursor,
      limit: PAGE,
    });
    const older = next && h("button", { type: "button", click: () => turnTo(next) }, "Older");
    return card(
      cursor ? "Older decisions" : "Newest decisions",
      h("div", { class: "actions" }, readAt(), older),
      decisionTable(
        decisions,
        next
          ? "None in this stretch of the log, but there are older ones to search."
          : "No decision matches.",
        query.entity_type,
      ),
    );
  }

  await search(state.cursor || undefined);
  return [
    heading(
      "Decisions",
      "Every score that was served, replayed or refused.",
      form(
        "filters",
        () => go(address("decisions", id.value.trim())),
        field("Decision id", id),
        h("button", { type: "submit" }, "Explain"),
      ),
    ),
    form(
      "filters",
      () => search(),
      field("Borrower", entity),
      field("Key type", entityType),
      field("Reference", reference),
      field("Model", model),
      field("Outcome", outcome),
      h("div", { class: "actions" }, field("First day", firstDay), field("Last day", lastDay)),
      submitButton("Search"),
    ),
    results.element,
  ];
}

/**
 * @param {Decision[]} decisions
 * @param {string} whenEmpty
 * @param {string | undefined} entityType of all their keys, if it is known
 */
export function decisionTable(decisions, whenEmpty, entityType) {
  return table(
    decisions,
    [
      ["As of", (decision) => link(["decisions", decision.id], time(decision.as_of))],
      ["Borrower", ({ entity }) => borrowerLink(entity, entity, entityType)],
      ["Model", ({ model, version }) => (version ? `${model} v${version}` : model)],
      ["Outcome", outcomeBadge],
      ["Score", ({ score }) => score !== undefined && measure(score), "number"],
      ["Lag", ({ lag_ms }) => lag_ms !== undefined && span(Number(lag_ms)), "number"],
      ["Caller", ({ caller }) => caller],
      ["Reference", ({ reference }) => reference, "wide"],
    ],
    whenEmpty,
  );
}
