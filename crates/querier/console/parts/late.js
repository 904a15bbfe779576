// @ts-check
// The hosts that answered after their answer. A late match is a match that the count lacks.

import { file, get } from "../api.js";
import { button, download, fill, h } from "../dom.js";
import { number, plural, sentence } from "../format.js";
import { hostLink, nameList } from "./hosts.js";

const NAMES_SHOWN = 12;
const ASK_EVERY_MS = 1000;

/**
 * @typedef {object} LateRecord
 * @property {boolean} closed
 * @property {string} [reason]
 * @property {string} [signature]
 * @property {number} heard
 * @property {string[]} matched
 * @property {string[]} failed
 * @property {string[]} not_matched
 */

/**
 * Fills itself in once the record is closed, and stops asking when it leaves the page.
 *
 * @param {{id: string, unheard_count: number}} answer
 * @returns {HTMLElement}
 */
export function lateView({ id, unheard_count: unheard }) {
  const path = `/v1/queries/${id}/late`;
  const view = h("section.card.late");
  /** @type {(text: string) => void} */
  const say = (text) => fill(view, h("h2", "Late hosts"), h("p.quiet", text));
  const refresh = async () => {
    try {
      const record = await get(path);
      if (record.closed) {
        fill(view, closedView(record, unheard), record.signature && downloadButton(id, path));
        return;
      }
    } catch (error) {
      say(`Cannot read which hosts answered late: ${/** @type {Error} */ (error).message}`);
    }
    setTimeout(() => view.isConnected && refresh(), ASK_EVERY_MS);
  };
  say("Listening for the unheard hosts, for up to 15 s after the question…");
  refresh();
  return view;
}

/**
 * @param {LateRecord} record
 * @param {number} unheard
 * @returns {unknown[]}
 */
function closedView({ heard, matched, failed, not_matched: notMatched, reason }, unheard) {
  /** @type {(title: string, hosts: string[]) => unknown} */
  const list = (title, hosts) =>
    hosts.length > 0 && [h("h3", title), nameList(hosts.map(hostLink), NAMES_SHOWN)];
  const hasMatches = matched.length > 0;
  return [
    h("h2", "Late hosts", hasMatches && h("span.badge.bad", `${number(matched.length)} matched`)),
    h(
      "p.quiet",
      `${number(heard)} of ${plural(unheard, "unheard host")} replied after the answer. `,
      hasMatches && "The count above lacks those that matched. ",
      reason && `Others may have too. ${sentence(reason)}`,
    ),
    list("Matched", matched),
    list("Failed", failed),
    list("Did not match", notMatched),
  ];
}

/**
 * @param {string} id
 * @param {string} path
 * @returns {HTMLElement}
 */
function downloadButton(id, path) {
  const save = async () => download(`late-${id}.json`, await file(path));
  return h("div.row.actions", button("", "Download late record", save));
}
