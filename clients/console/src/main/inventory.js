// Every feature, with what it is made from and what uses it.

import { badge } from "./parts.js";

/** @import { Watch } from "./live.js" */
/** @import { Catalog, Manifest, Table, View, ViewDefinition } from "./types.js" */

/**
 * @typedef {object} Feature
 * @property {string} ref
 * @property {string} name
 * @property {View} view
 * @property {View["states"][number]} state
 * @property {string} formula
 * @property {string | undefined} description
 * @property {Record<string, string>} descriptions all that the catalog has, by subject
 * @property {Table | undefined} table what it reads, unless it is derived
 * @property {Feature[]} uses
 * @property {Feature[]} usedBy
 * @property {Manifest[]} manifests those that pin it directly
 */

/**
 * @param {Watch} live
 * @returns {Promise<[Catalog, {manifests: Manifest[]}]>}
 */
export const loadInventory = (live) =>
  Promise.all([live.get("/v1/catalog"), live.get("/v1/manifests")]);

/**
 * @param {[Catalog, {manifests: Manifest[]}]} inventory
 * @returns {Map<string, Feature>} by reference
 */
export function featuresOf([catalog, { manifests }]) {
  const tables = new Map(catalog.tables.map((table) => [table.schema.id, table]));
  /** @type {Map<string, Feature>} */
  const features = new Map();
  for (const view of catalog.views) {
    for (const [index, { name, ...meaning }] of formulas(view.definition, catalog).entries()) {
      const ref = `${view.definition.id}:${name}`;
      const state = /** @type {Feature["state"]} */ (view.states[index]);
      const table = tables.get(view.table_id);
      features.set(ref, {
        ref,
        name,
        view,
        state,
        ...meaning,
        description: catalog.descriptions?.[ref],
        descriptions: catalog.descriptions ?? {},
        table,
        uses: [],
        usedBy: [],
        manifests: [],
      });
    }
  }
  for (const feature of features.values()) {
    feature.uses = named(feature.state.uses).flatMap((ref) => features.get(ref) ?? []);
    for (const used of feature.uses) {
      used.usedBy.push(feature);
    }
  }
  for (const manifest of manifests) {
    for (const ref of named(manifest.features)) {
      features.get(ref)?.manifests.push(manifest);
    }
  }
  return features;
}

/**
 * The feature versions in references such as "a@v1:x via b@v1:y ago 90d".
 * @param {string[]} refs
 */
const named = (refs) => [...new Set(refs.flatMap((ref) => ref.match(/\S+:\S+/g) ?? []))];

/**
 * @param {ViewDefinition} view
 * @param {Catalog} catalog
 */
function formulas(view, catalog) {
  switch (view.kind) {
    case "aggregated":
      return view.features.map(({ name }) => ({
        name,
        formula: catalog.formulas?.[`${view.id}:${name}`] ?? `see furrow catalog ${view.id}`,
      }));
    case "stored":
      return view.schema.fields.map(({ name, type }) => ({
        name,
        formula: `latest ${type}${view.ttl ? ` within ${view.ttl}` : ""}`,
      }));
    case "derived":
      return view.features.map(({ name, expr }) => ({ name, formula: expr }));
  }
}

/**
 * A feature, and all that it is made from or all that are made from it.
 * @param {Feature} feature
 * @param {"uses" | "usedBy"} direction
 */
export function related(feature, direction) {
  const found = new Set([feature]);
  for (const next of found) {
    for (const neighbour of next[direction]) {
      found.add(neighbour);
    }
  }
  return [...found];
}

/** @param {Feature} feature */
export const tablesBehind = (feature) => [
  ...new Set(related(feature, "uses").flatMap((used) => used.table ?? [])),
];

/** @param {Feature} feature */
export const manifestsOver = (feature) => [
  ...new Set(related(feature, "usedBy").flatMap((user) => user.manifests)),
];

/** @param {Feature} feature */
export function stateBadge({ view, state }) {
  if (view.pauses.some((pause) => !pause.resumed_at)) {
    return badge("warn", "stopped");
  }
  return state.published_at ? badge("good", "published") : badge("warn", "backfilling");
}
