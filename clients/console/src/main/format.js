// Numbers, times and durations as people read them. Times are always UTC, like the API's.

/** @import { Numeral } from "./types.js" */

/** @type {Record<string, number>} */
const UNIT_MS = { d: 86_400_000, h: 3_600_000, m: 60_000, s: 1000, ms: 1 };
const COUNT = new Intl.NumberFormat("en");
const MEASURE = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 4,
  maximumFractionDigits: 0,
  roundingPriority: "morePrecision",
});

/** @param {Numeral} value */
export const count = (value) => COUNT.format(Number(value));

/** @param {Numeral} value */
export const measure = (value) => MEASURE.format(Number(value));

/**
 * @param {Numeral} number
 * @param {string} noun
 */
export const plural = (number, noun) =>
  `${count(number)} ${noun}${Number(number) === 1 ? "" : "s"}`;

/** @param {string} name */
export const words = (name) => name.replaceAll("_", " ");

/** @param {string} text */
export const capitalized = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @param {string} instant RFC 3339 */
export const toSecond = (instant) => instant.slice(0, 19).replace("T", " ");

/**
 * A time as `toSecond` shows it stands for all of its second, and a date or a minute for its start.
 * Without a zone they are UTC. Any other text is left to the API.
 * @param {string} text
 */
export function fromShown(text) {
  const [, day, minute = "00:00", second, fraction = ".999999"] =
    /^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d)(?:(:\d\d)(\.\d+)?)?)?(?: ?UTC)?$/i.exec(text) ?? [];
  return day ? `${day}T${minute}${second ? second + fraction : ":00"}Z` : text;
}

/**
 * The next microsecond, which ends a range that includes this one.
 * @param {string} instant as the API gives it
 */
export function justAfter(instant) {
  const micros = Number(instant.slice(20, -1).padEnd(6, "0")) + 1;
  const second = Date.parse(`${instant.slice(0, 19)}Z`) + 1000 * Math.floor(micros / 1e6);
  return `${new Date(second).toISOString().slice(0, 20)}${String(micros % 1e6).padStart(6, "0")}Z`;
}

/** @param {number} ms */
export function span(ms) {
  const [unit, size] = Object.entries(UNIT_MS).find(([, size]) => ms >= size) ?? ["ms", 1];
  const amount = ms / size;
  return `${amount < 10 ? Number(amount.toFixed(1)) : Math.round(amount)} ${unit === "m" ? "min" : unit}`;
}

/** @param {string} duration such as `1d12h` */
export function milliseconds(duration) {
  return [...duration.matchAll(/(\d+)([a-z]+)/g)].reduce(
    (sum, [, amount, unit = ""]) => sum + Number(amount) * (UNIT_MS[unit] ?? 0),
    0,
  );
}
