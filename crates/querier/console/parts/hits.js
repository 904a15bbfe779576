// @ts-check
// Which entries of lists each match has, in an answer that is grouped by `hits(...)`.

import { get, mayAsk, post } from "../api.js";
import { button, complaint, fill, h, table, withCode } from "../dom.js";
import { hostLink } from "./hosts.js";

/** @typedef {{host: string, verdict: string, value: string}} Witness */

/**
 * @param {{id: string, saved: boolean, exact: boolean, hosts: string[], where: string, since_s?: number, group_by?: string}} answer
 * @returns {HTMLElement | false}
 */
export function hitsView({ id, saved, exact, hosts, where, since_s, group_by: by }) {
  if (!saved || hosts.length === 0 || !by?.startsWith("hits(")) return false;
  const body = h("div", h("p.quiet", "Reading…"));
  /** @type {(host: string, json: string) => HTMLElement} */
  const cell = (host, json) => {
    const askHost = async () => {
      const reply = await post(`/v1/hosts/${encodeURIComponent(host)}/why`, { where, since_s });
      fill(element, withCode(reply.sentence));
    };
    const text = entries(json);
    const rest = mayAsk() ? button(".plain", "Ask it for all its entries", askHost) : "(cut short)";
    const element = h("td", text, text.endsWith("…") && [" ", rest]);
    return element;
  };
  /** @type {(evidence: {witnesses: Witness[]}) => void} */
  const show = ({ witnesses }) => {
    const values = new Map(witnesses.map((it) => [it.host, it.value]));
    const rows = hosts.map((it) => h("tr", h("td", hostLink(it)), cell(it, values.get(it) ?? "")));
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
    fill(body, h("p.problem", complaint(error))),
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
