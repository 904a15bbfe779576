// @ts-check
// The paths that the queriers have added round relays that are down. There is no card while there are none.

import { h, table, withCode } from "../dom.js";
import { number } from "../format.js";

const SHOWN = 10;

/** @typedef {{kind: "relay" | "store", from: string, to: string | null, round: string[]}} ExtraPath */

/** @param {ExtraPath} path */
const row = ({ kind, from, to, round }) =>
  h("tr", h("td", `${kind} ${from}`), h("td", to ?? "the queriers"), h("td", round.join(", ")));

/** @param {ExtraPath[]} paths */
export function extraPathsView(paths) {
  const columns = ["From", "To", "Round"].map((title) => ["th", title]);
  return (
    paths.length > 0 &&
    h(
      "section.card.extra-paths",
      h("h2", "Extra paths", h("span.badge.warn", number(paths.length))),
      h("p.quiet", "They go round relays that are down, and end once those are back or removed."),
      table(columns, h("tbody", paths.slice(0, SHOWN).map(row))),
      paths.length > SHOWN && h("p.quiet", withCode("`tallyproof relay paths` lists them all.")),
    )
  );
}
