// Machines that run with another host's key. The card is hidden while there are none.

import { get, remove, session } from "../api.js";
import { button, fill, h, withCode } from "../dom.js";
import { moment, number, sentence } from "../format.js";

const SHOWN = 20;

export function clonesView() {
  const element = h("section.card.stack.clones", { hidden: true });
  let shown;

  async function dismiss(host) {
    await remove(`/v1/clones/${encodeURIComponent(host)}`);
    await refresh();
  }

  const describe = ({ host, store, machine, address, reason, since }) =>
    h(
      "div",
      h(
        "div.row",
        h("h3", host, h("span.quiet", store)),
        session.user.role === "admin" && button(".end", "It is unplugged", () => dismiss(host)),
      ),
      h("p", `On ${machine}, at ${address}, since ${moment(since)}. ${sentence(reason)}`),
    );

  async function refresh() {
    const { clones, advice } = await get("/v1/clones");
    // Redraw only when the data has changed, because redrawing takes away the keyboard focus.
    if (JSON.stringify(clones) === shown) return;
    shown = JSON.stringify(clones);
    fill(
      element,
      h("h2", "Clones", h("span.badge.warn", number(clones.length))),
      h("p", "These machines are in no count, so their hosts are never called clean."),
      clones.slice(0, SHOWN).map(describe),
      clones.length > SHOWN && h("p.quiet", withCode("`tallyproof host clones` lists them all.")),
      h("p", withCode(advice)),
    ).hidden = clones.length === 0;
  }

  return { element, refresh };
}
