// @ts-check
// The period over which a question reads `seen`.

import { h } from "../dom.js";
import { plural } from "../format.js";

const DAY_S = 86_400;
const USUAL_S = [3600, DAY_S, 7 * DAY_S, 30 * DAY_S];
/** @type {[number, string][]} */
const UNITS = [
  [DAY_S, "day"],
  [3600, "hour"],
  [60, "minute"],
];

/**
 * From a link or a form, to what the API takes.
 * @param {string | number | null | undefined} given
 * @returns {number | undefined}
 */
export const seconds = (given) => Number(given) || undefined;

/**
 * A field named `since_s`.
 * @param {string | number} [initial]
 */
export function periodField(initial) {
  const select = /** @type {HTMLSelectElement} */ (h("select", { name: "since_s" }));
  /** @param {string | number} [given] */
  function set(given) {
    const chosen = seconds(given);
    const all = [...new Set([...USUAL_S, chosen ?? DAY_S])].sort((a, b) => a - b);
    const options = all.map((value) => h("option", { value }, `the last ${period(value)}`));
    select.replaceChildren(h("option", { value: "" }, "none"), ...options);
    select.value = `${chosen ?? ""}`;
  }
  set(initial);
  const title = "How far back seen.processes, seen.connections and seen.domains go";
  return {
    element: h("label.inline", { title }, "Period", select),
    get: () => seconds(select.value),
    set,
  };
}

/**
 * What follows a question that has a period.
 * @param {number | null | undefined} sinceS
 */
export function periodBadge(sinceS) {
  return sinceS ? h("span.quiet.period", ` in the last ${period(sinceS)}`) : null;
}

/**
 * Such as "minute" or "5 minutes", to follow "every" or "the last".
 * @param {number} lengthS
 */
export function period(lengthS) {
  const [size, unit] = UNITS.find(([it]) => lengthS % it === 0) ?? [1, "second"];
  return lengthS === size ? unit : plural(lengthS / size, unit);
}
