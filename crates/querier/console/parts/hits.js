// @ts-check
// Which entries of lists each match has, in an answer that is grouped by `hits(...)`.

import { file } from "../api.js";
import { fill, h, table } from "../dom.js";
import { sentence } from "../format.js";
import { hostLink } from "./hosts.js";
import { text } from "./values.js";

/** More matches than this are read by their groups. */
const MOST_HOSTS = 2000;

/**
 * @param {{id: string, saved: boolean, count: number | null, group_by?: string}} answer
 * @returns {HTMLElement | false}
 */
export function hitsView({ id, saved, count, group_by: by }) {
  if (!saved || !count || count > MOST_HOSTS || !by?.startsWith("hits(")) return false;
  const body = h("div", h("p.quiet", "Reading…"));
  /** @type {(exported: Blob) => Promise<void>} */
  const show = async (exported) => {
    const rows = (await exported.text())
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line))
      .map((it) => h("tr", h("td", hostLink(it.host)), h("td", entries(it))));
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
    fill(body, h("p.problem", sentence(error.message))),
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
