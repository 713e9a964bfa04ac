// A feature's values over the last week.

import { get, isVerdict, url } from "./api.js";
import { chartFigure } from "./charts.js";
import { h } from "./dom.js";
import { capitalized, count, measure } from "./format.js";
import { badge, card, muted, note, slot, table, time } from "./parts.js";

/** @import { Chart, Distribution } from "./types.js" */

// The usual readings of a population stability index.
const SOME_SHIFT = 0.1;
const LARGE_SHIFT = 0.25;

/**
 * It is asked for once, since it costs the cluster a small training set.
 * @param {string} ref
 */
export function distributionCard(ref) {
  const content = slot();
  content.show(
    get(url`/v1/features/${ref}/distribution?days=7`).then(week, (error) =>
      isVerdict(error) ? note(capitalized(error.message)) : Promise.reject(error),
    ),
  );
  return card(
    "Distribution and drift",
    "A sample of entities, as the page opened",
    content.element,
  );
}

/** @param {Distribution} distribution */
function week({ days, chart }) {
  const first = days.find((day) => day.psi !== undefined);
  return [
    chart && h("div", { class: "charts" }, [chart, driftChart(days)].map(chartFigure)),
    table(
      days,
      [
        ["At", (day) => time(day.time)],
        [
          "Entities",
          (day) => (day.problem ? muted(capitalized(day.problem)) : count(day.entities)),
        ],
        ["Median", (day) => day.median !== undefined && measure(day.median), "number"],
        ["Null", (day) => percent(day.null_share), "number"],
        ["Degraded", (day) => percent(day.degraded_share), "number"],
        ["PSI", (day) => day.psi !== undefined && measure(day.psi), "number"],
        [
          "Drift",
          (day) => (day === first ? muted("Baseline") : day.psi !== undefined && shift(day.psi)),
        ],
      ],
      "",
    ),
  ];
}

/**
 * @param {Distribution["days"]} days
 * @returns {Chart}
 */
function driftChart(days) {
  const measured = days.filter((day) => day.psi !== undefined);
  const dates = measured.map((day) => day.time.slice(0, 10));
  return {
    title: "Drift",
    kind: "bars",
    x_label: "day",
    y_label: "PSI",
    categories: dates,
    series: [{ name: `since ${dates[0]}`, x: [], y: measured.map((day) => day.psi ?? 0) }],
  };
}

/** @param {number | undefined} share */
const percent = (share) => share !== undefined && `${measure(100 * share)}%`;

/** @param {number} psi */
function shift(psi) {
  if (psi >= LARGE_SHIFT) {
    return badge("bad", "large");
  }
  return psi >= SOME_SHIFT ? badge("warn", "some") : badge("good", "stable");
}
