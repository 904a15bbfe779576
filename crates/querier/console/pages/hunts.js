// @ts-check
// Questions that stay open until each host has answered, and stacks of their values.

import { get, mayAsk } from "../api.js";
import { button, fill, h, keepFresh, link, table } from "../dom.js";
import { moment, number } from "../format.js";
import { huntForm } from "../parts/hunt-form.js";
import { countsBar, huntView, stateBadge } from "../parts/hunt.js";

const REFRESH_MS = 3000;
const COLUMNS = [
  ["th", "Name"],
  ["th", "State"],
  ["th", "Question"],
  ["th.figure", "Matched"],
  ["th.figure", "Failed"],
  ["th.figure", "Pending"],
  ["th", "Answers"],
  ["th", "Started"],
];

/**
 * `name` shows one hunt. `create` is "hunt" or "stack", and shows that form.
 *
 * @param {Record<string, string | undefined>} given
 * @param {AbortSignal} left
 * @returns {unknown}
 */
export function huntsPage(given, left) {
  if (given.name) return huntView(given.name, left);
  if (given.create && mayAsk()) return huntForm(given);

  const [body, status] = [h("div.stack"), h("p.quiet", { role: "status" }, "Loading…")];
  let drawn = "";
  async function refresh() {
    const { hunts, next } = await get(`/v1/hunts?after=${Number(given.after) || 0}`);
    fill(status);
    if (drawn === (drawn = JSON.stringify(hunts))) return;
    const none = "A hunt asks each host once, and waits for those that are off. There are none.";
    const older = () => (location.hash = link("hunts", { after: next }));
    fill(
      body,
      hunts.length
        ? h("section.card.hunts", table(COLUMNS, h("tbody", hunts.map(row))))
        : h("p.card.quiet", none),
      next && h("div.row", button("", "Older hunts", older)),
    );
  }
  keepFresh(refresh, REFRESH_MS, status, left);
  const actions = h(
    "div.row",
    h("a.button", { href: link("hunts", { create: "hunt" }) }, "Start a hunt"),
    h("a.button", { href: link("hunts", { create: "stack" }) }, "Stack a value"),
  );
  return [h("h1.unseen", "Hunts"), mayAsk() && actions, h("div.stack", status, body)];
}

/**
 * @param {import("../parts/hunt.js").Summary} hunt
 * @returns {HTMLElement}
 */
function row(hunt) {
  const { name, where, select, matched, failed, pending } = hunt;
  return h(
    "tr",
    h("th", { scope: "row" }, h("a", { href: link("hunts", { name }) }, name)),
    h("td", stateBadge(hunt)),
    h("td.wide", h("code", where), select && [h("span.quiet", " select "), h("code", select)]),
    [matched, failed, pending].map((it) => h("td.figure", number(it))),
    h("td", countsBar(hunt)),
    h("td.quiet", moment(hunt.started_at)),
  );
}
