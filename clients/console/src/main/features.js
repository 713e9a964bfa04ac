// Searching the features.

import { fill, h } from "./dom.js";
import { liveCoverage, liveLag } from "./feeds.js";
import { count, plural } from "./format.js";
import { featuresOf, loadInventory, manifestsOver, stateBadge, tablesBehind } from "./inventory.js";
import { featureLink, link, remember } from "./navigation.js";
import { card, code, field, filter, form, heading, input, muted, table } from "./parts.js";

/** @import { Feature } from "./inventory.js" */
/** @import { Visit } from "./types.js" */

const MODELS_NAMED = 2;
const BY_NAME = new Intl.Collator("en", { numeric: true });

/** @param {Visit} visit */
export async function featuresPage({ state, live }) {
  const [{ views }] = await loadInventory(live);
  /** @type {ReturnType<typeof indexOf>} */
  let index = [];
  const query = input({
    type: "search",
    value: state.query,
    placeholder: "Name, description, source or model",
  });
  const team = filter(
    "All teams",
    views.map((view) => view.definition.team),
    state.team,
  );
  const kind = filter(
    "All kinds",
    views.map((view) => view.definition.kind),
    state.kind,
  );
  const tally = h("span", { role: "status" });
  let search = () => {};

  function matches() {
    const terms = query.value.toLowerCase().split(/\s+/);
    const found = index
      .filter(({ text }) => terms.every((term) => text.includes(term)))
      .map(({ feature }) => feature)
      .filter(({ view }) => ["", view.definition.team].includes(team.value))
      .filter(({ view }) => ["", view.definition.kind].includes(kind.value));
    fill(tally, `${count(found.length)} of ${plural(index.length, "feature")}`);
    return table(
      found,
      [
        [
          "Feature",
          (feature) => [
            featureLink(feature.ref),
            feature.description && h("div", {}, feature.description),
            h("div", { class: "muted" }, code(feature.formula)),
          ],
          "wide",
        ],
        ["Owner", ({ view }) => view.definition.team],
        ["Kind", ({ view }) => view.definition.kind],
        ["State", stateBadge],
        ["Coverage", (feature) => liveCoverage(live, feature)],
        ["Lag", (feature) => liveLag(live, feature)],
        ["Models", modelLinks],
      ],
      index.length === 0 ? "Define some with furrow apply." : "No feature matches.",
    );
  }

  const filters = form(
    "filters",
    () => search(),
    field("Search", query),
    field("Owner", team),
    field("Kind", kind),
  );
  filters.addEventListener("input", () => {
    remember({ query: query.value, team: team.value, kind: kind.value });
    search();
  });
  return [
    heading("Features", "What every team has defined, the most used first."),
    filters,
    live.region(
      () => loadInventory(live),
      (inventory) => {
        index = indexOf([...featuresOf(inventory).values()]);
        const results = h("div");
        search = () => fill(results, matches());
        search();
        return card("Catalog", tally, results);
      },
    ),
  ];
}

/** @param {Feature[]} features */
function indexOf(features) {
  return features
    .map((feature) => ({ feature, text: searchText(feature), used: modelsOver(feature).length }))
    .sort((a, b) => b.used - a.used || BY_NAME.compare(a.feature.ref, b.feature.ref));
}

/** @param {Feature} feature */
function searchText(feature) {
  const sources = tablesBehind(feature).map((source) => source.schema.name);
  const described = [
    feature.view.definition.id,
    ...sources,
    ...modelsOver(feature).map((model) => `model ${model}`),
  ];
  return [
    feature.ref,
    feature.formula,
    feature.description,
    feature.view.definition.team,
    ...sources,
    ...modelsOver(feature),
    ...described.map((subject) => feature.descriptions[subject]),
  ]
    .join(" ")
    .toLowerCase();
}

/** @param {Feature} feature */
function modelsOver(feature) {
  return [...new Set(manifestsOver(feature).map((manifest) => manifest.model))];
}

/** @param {Feature} feature */
function modelLinks(feature) {
  const models = modelsOver(feature);
  /** @param {string} model */
  function how(model) {
    const users = manifestsOver(feature).filter((manifest) => manifest.model === model);
    if (users.some(({ aliases }) => aliases.length > 0)) {
      return "";
    }
    return users.some(({ rollback_for }) => rollback_for.length > 0)
      ? " (on rollback)"
      : " (not serving)";
  }
  return [
    models
      .slice(0, MODELS_NAMED)
      .map((model) => h("div", {}, link(["models", model], model), muted(how(model)))),
    models.length > MODELS_NAMED && muted(`and ${models.length - MODELS_NAMED} more`),
    models.length === 0 && muted("None"),
  ];
}
