// @ts-check
// How far a question has got. Nothing here may pass for an answer, and least of all for a no.

import { session } from "../api.js";
import { fill, h } from "../dom.js";
import { number } from "../format.js";

/**
 * Shows the figures in the card that says that the fleet is being asked.
 * @param {Element} card
 * @param {import("../events.js").Progress} progress
 */
export function showProgress(card, { heard, matched, pending }) {
  const others = session.registered - heard - pending;
  const parts = Object.entries({ matched, notMatched: heard - matched, pending });
  const bar = parts
    .filter(([, hosts]) => hosts > 0)
    .map(([kind, hosts]) => h(`span.${kind}`, { style: { flexGrow: hosts } }));
  // A screen reader would otherwise speak the figures several times a second.
  const figures =
    card.querySelector(".so-far") ?? card.appendChild(h("div.so-far", { "aria-live": "off" }));
  fill(
    figures,
    h("div.bar", { "aria-hidden": "true" }, bar),
    h(
      "p",
      matched > 0 && [h("strong", `${number(matched)} matching so far`), " · "],
      `${number(heard)} heard · ${number(pending)} to come`,
      others > 0 && ` · ${number(others)} not waited for`,
    ),
    h("p.small", "This is not the answer yet."),
  );
}
