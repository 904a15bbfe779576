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
 * @param {string} packed A mark, and a SHA-256 in base64.
 * @returns {string}
 */
function inHexadecimal(packed) {
  const bytes = [...atob(packed.slice(1))];
  const digits = bytes.map((it) => it.charCodeAt(0).toString(16).padStart(2, "0")).join("");
  return packed.startsWith("\x02") ? digits.toUpperCase() : digits;
}

/**
 * @param {string} value A list, or its start, as docs/evidence.md has it under Groups.
 * @returns {string}
 */
function entries(value) {
  if (value === "") return "(failed)";
  const [start = ""] = value.split("\x03");
  const json = start.replace(/\p{Cc}[A-Za-z0-9+/]{43}/gu, inHexadecimal);
  try {
    return JSON.parse(json).join(", ");
  } catch {
    return `${json.replace(/^\["/, "").replaceAll('","', ", ")}…`;
  }
}
