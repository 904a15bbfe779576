// @ts-check
// Which entries of lists each match has, in an answer that is grouped by `hits(...)`.

import { file, mayAsk, post } from "../api.js";
import { button, complaint, fill, h, table, withCode } from "../dom.js";
import { parse } from "../json.js";
import { hostLink } from "./hosts.js";
import { text } from "./values.js";

/** More matches than this are read by their groups. */
const MOST_HOSTS = 2000;

/**
 * @param {{id: string, saved: boolean, count: number | null, where: string, since_s?: number, group_by?: string}} answer
 * @returns {HTMLElement | false}
 */
export function hitsView({ id, saved, count, where, since_s, group_by: by }) {
  if (!saved || !count || count > MOST_HOSTS || !by?.startsWith("hits(")) return false;
  const body = h("div", h("p.quiet", "Reading…"));
  /** @type {(match: {host: string} & import("./values.js").Shown) => HTMLElement} */
  const cell = (match) => {
    const askHost = async () => {
      const path = `/v1/hosts/${encodeURIComponent(match.host)}/why`;
      fill(element, withCode((await post(path, { where, since_s })).sentence));
    };
    const rest = mayAsk() ? button(".plain", "Ask it for all its entries", askHost) : "(cut short)";
    const element = h("td", entries(match), Boolean(match.cut) && [" ", rest]);
    return element;
  };
  /** @type {(exported: Blob) => Promise<void>} */
  const show = async (exported) => {
    const rows = (await exported.text())
      .trim()
      .split("\n")
      .map(parse)
      .filter((it) => "value" in it)
      .map((it) => h("tr", h("td", hostLink(it.host)), cell(it)));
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
  file(`/v1/queries/${id}/export?format=jsonl&state=matched`).then(show, (error) =>
    fill(body, h("p.problem", complaint(error))),
  );
  return h("section.card", h("h2", "Entries by host"), body);
}

/**
 * @param {import("./values.js").Shown} shown
 * @returns {string}
 */
function entries(shown) {
  const { value, cut } = shown;
  if (Array.isArray(value)) return value.join(", ");
  return cut ? `${String(value).replace(/^\["/, "").replaceAll('","', ", ")}…` : text(shown);
}
