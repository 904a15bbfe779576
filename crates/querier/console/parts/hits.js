// @ts-check
// Which entries of lists each match has, in an answer that is grouped by `hits(...)`.

import { get } from "../api.js";
import { fill, h, table } from "../dom.js";
import { sentence } from "../format.js";
import { hostLink } from "./hosts.js";

/** @typedef {{host: string, verdict: string, value: string}} Witness */

/**
 * @param {{id: string, saved: boolean, exact: boolean, hosts: string[], group_by?: string}} answer
 * @returns {HTMLElement | false}
 */
export function hitsView({ id, saved, exact, hosts, group_by: by }) {
  if (!saved || hosts.length === 0 || !by?.startsWith("hits(")) return false;
  const body = h("div", h("p.quiet", "Reading…"));
  /** @type {(evidence: {witnesses: Witness[]}) => void} */
  const show = ({ witnesses }) => {
    const values = new Map(witnesses.map((it) => [it.host, it.value]));
    const rows = hosts.map((it) =>
      h("tr", h("td", hostLink(it)), h("td", entries(values.get(it) ?? ""))),
    );
    fill(
      body,
      table(
        [
          ["th", "Host"],
          ["th", "Entries"],
        ],
        h("tbody", rows),
      ),
    );
  };
  get(`/v1/queries/${id}/evidence`).then(show, (error) =>
    fill(body, h("p.problem", sentence(error.message))),
  );
  return h(
    "section.card",
    h("h2", exact ? "Entries by host" : "Entries of the hosts that signed"),
    body,
  );
}

/**
 * @param {string} json The start of a list.
 * @returns {string}
 */
function entries(json) {
  try {
    return JSON.parse(json).join(", ");
  } catch {
    return `${json.replace(/^\["/, "").replaceAll('","', ", ")}…`;
  }
}
