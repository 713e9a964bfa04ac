// Whatever a page says about the present is drawn through a watch, which asks again every few
// seconds, and greys out what it could not confirm.

import { get } from "./api.js";
import { fill, h } from "./dom.js";
import { capitalized } from "./format.js";
import { failure, input, muted, notice, time } from "./parts.js";

/** @import { Child } from "./dom.js" */
/** @typedef {ReturnType<typeof watch>} Watch */

/**
 * @typedef {object} Region
 * @property {HTMLElement} element
 * @property {() => Promise<void>} refresh
 * @property {{began: number, time?: string}} [shown] when what it shows was asked for
 * @property {string} [doubt] why that may not hold now
 */

export const REFRESH_MS = 5000;
const STALE_MS = 10_000;
const FOCUSABLE = "a, button, summary";

/** @param {AbortSignal} signal ends the watch */
export function watch(signal) {
  /** @type {Set<Region>} */
  const regions = new Set();
  let round = newRound();
  const enabled = input({ type: "checkbox", checked: true, change: nextRound });
  const summary = h("span");
  const alarm = h("div", { class: "alarm" });
  const bar = h(
    "div",
    { class: "freshness", hidden: true },
    summary,
    h("label", { class: "check" }, enabled, "Keep up to date"),
  );

  /**
   * A part of the page that is drawn again whenever its data changes.
   * @template T
   * @param {() => Promise<T>} load gives JSON, from calls made through this watch's `get`
   * @param {(data: T) => Child} draw
   */
  function region(load, draw) {
    const element = h("div", { class: "slot", "aria-busy": "true" });
    let drawn = "";
    let busy = false;
    /** @type {Region} */
    const self = { element, refresh };
    async function refresh() {
      if (busy) {
        return;
      }
      busy = true;
      const { began, ask } = round;
      try {
        // A node that is cut off still gives its status, as it last knew it.
        const [data, clock] = await Promise.all([load(), ask("/v1/time").catch((error) => error)]);
        const text = JSON.stringify([data]);
        if (text !== drawn) {
          redraw(element, draw(data));
          drawn = text;
        }
        self.shown = { began, time: clock.time ?? self.shown?.time };
        self.doubt = clock instanceof Error ? clock.message : undefined;
      } catch (error) {
        self.doubt = error instanceof Error ? error.message : String(error);
        if (!self.shown) {
          fill(element, failure(error));
        }
      }
      busy = false;
      element.ariaBusy = null;
      markSoon();
    }
    regions.add(self);
    refresh();
    return element;
  }

  function nextRound() {
    mark();
    if (enabled.checked && !document.hidden) {
      round = newRound();
      for (const each of regions) {
        if (each.element.isConnected) {
          each.refresh();
        } else {
          regions.delete(each);
        }
      }
    }
  }

  let marking = 0;
  function markSoon() {
    cancelAnimationFrame(marking);
    marking = requestAnimationFrame(mark);
  }

  function mark() {
    const visible = [...regions].filter((each) => each.shown && each.element.isConnected);
    const stale = visible.filter(isStale);
    for (const each of visible) {
      each.element.classList.toggle("stale", isStale(each));
    }
    const [oldest] = visible.flatMap((each) => each.shown?.time ?? []).sort();
    bar.hidden = visible.length === 0;
    fill(summary, oldest && muted("As of ", time(oldest)));
    const silence = enabled.checked ? "The node is not answering." : "Updates are paused.";
    const why = stale.length > 0 && (stale.find((each) => each.doubt)?.doubt ?? silence);
    const message = why
      ? `Out of date: what is greyed may no longer hold. ${capitalized(why)}`
      : "";
    if (alarm.textContent !== message) {
      fill(alarm, message !== "" && notice("bad", message));
    }
  }

  /** Starts the rounds, which drop any region that is not in the document. */
  function start() {
    const timers = [setInterval(nextRound, REFRESH_MS), setInterval(mark, 1000)];
    document.addEventListener("visibilitychange", nextRound, { signal });
    signal.addEventListener("abort", () => timers.forEach(clearInterval));
    mark();
  }

  /** @type {<T>(path: string) => Promise<T>} */
  const getOnce = (path) => round.ask(path);
  return { region, start, get: getOnce, header: [bar, alarm] };
}

/** Asks for each path once, however many regions need it. */
function newRound() {
  /** @type {Map<string, Promise<any>>} */
  const answers = new Map();
  /** @param {string} path */
  function ask(path) {
    const answer = answers.get(path) ?? get(path);
    answers.set(path, answer);
    return answer;
  }
  return { began: Date.now(), ask };
}

/** @param {Region} region */
const isStale = ({ shown, doubt }) =>
  doubt !== undefined || Math.abs(Date.now() - (shown?.began ?? 0)) > STALE_MS;

/**
 * Keeps the reader's place: what was opened, how far each table was unfolded, and the focus.
 * @param {HTMLElement} element
 * @param {Child} content
 */
function redraw(element, content) {
  const tables = () => [...element.querySelectorAll(".table")];
  const controls = () => [...element.querySelectorAll(FOCUSABLE)];
  const unfolded = tables().map((table) => table.querySelectorAll("tr").length);
  const focused = controls().find((control) => control === document.activeElement);
  const opened = [...element.querySelectorAll("details[open] > summary")].map(
    (summary) => summary.textContent,
  );
  fill(element, content);
  for (const details of element.querySelectorAll("details")) {
    details.open ||= opened.includes(details.querySelector("summary")?.textContent ?? "");
  }
  for (const [index, table] of tables().entries()) {
    const more = table.querySelector("button.more");
    while (
      more instanceof HTMLElement &&
      !more.hidden &&
      table.querySelectorAll("tr").length < (unfolded[index] ?? 0)
    ) {
      more.click();
    }
  }
  const same = focused && controls().find((control) => control.textContent === focused.textContent);
  if (same instanceof HTMLElement) {
    same.focus({ preventScroll: true });
  }
}
