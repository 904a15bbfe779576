// @ts-check
// How a hunt's hosts have answered over time. What is left empty is pending.

import { h, svg } from "../dom.js";
import { moment, number, plural } from "../format.js";

/** @typedef {import("./hunt.js").Counts & {at: string}} Moment */

/**
 * From the top down, each with how many hosts lie under its upper edge.
 * @type {[string, (at: Moment) => number][]}
 */
const LAYERS = [
  ["notMatched", (at) => at.matched + at.failed + at.not_matched],
  ["failed", (at) => at.matched + at.failed],
  ["matched", (at) => at.matched],
];
/** In hundredths of the height, so that three hosts in a fleet still show. */
const THINNEST = 1.5;

/**
 * @param {Moment[]} moments Oldest first. All the hosts are pending in the first.
 * @param {string | undefined} closedAt
 * @returns {HTMLElement}
 */
export function huntChart(moments, closedAt) {
  const times = moments.map((it) => Date.parse(it.at));
  const [start, hosts] = [times[0], moments[0].pending];
  const last = Math.max(closedAt ? Date.parse(closedAt) : Date.now(), ...times);
  // The last counts need some width of their own.
  const across = [...times.map((it) => (97 * (it - start)) / Math.max(last - start, 1)), 100];

  /** @type {(layer: (typeof LAYERS)[number]) => SVGElement} */
  const area = ([kind, under]) => {
    const steps = moments.map((it, n) => {
      const height = under(it) && Math.max(THINNEST, (100 * under(it)) / hosts);
      return `V${100 - height}H${across[n + 1]}`;
    });
    return svg(`path.${kind}`, { d: `M0,100${steps.join("")}V100z` });
  };
  /** @type {(it: Moment, n: number) => SVGElement} */
  const tip = (it, n) =>
    svg(
      "rect",
      { x: across[n], width: across[n + 1] - across[n], height: 100 },
      svg(
        "title",
        `${moment(it.at)}: ${number(it.matched)} matched, ${number(it.pending)} pending`,
      ),
    );
  const about = `The answers of ${plural(hosts, "host")}, over time`;
  const frame = { viewBox: "0 0 100 100", preserveAspectRatio: "none" };
  return h(
    "figure.hunt-chart",
    svg("svg", { ...frame, role: "img", "aria-label": about }, LAYERS.map(area), moments.map(tip)),
    h("figcaption.row.quiet.small", h("span", moment(start)), h("span.end", moment(last))),
  );
}
