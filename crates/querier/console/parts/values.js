// @ts-check
// A table of values with their hosts, from the rarest or the commonest. A value is hostile text.

import { button, fill, h, table } from "../dom.js";
import { number, plural, sentence } from "../format.js";
import { hostLink, nameList } from "./hosts.js";

const HOSTS_SHOWN = 3;

/**
 * @typedef {object} Shown
 * @property {unknown} value
 * @property {boolean} [cut]
 * @property {string} [digest]
 * @property {boolean} [failed]
 * @property {boolean} [unnamed]
 */
/** @typedef {Shown & {count: number, hosts: string[]}} Row */
/** @typedef {"rarest" | "commonest"} Order */
/** @typedef {{rows: Row[], total: number, next?: number | null}} Page */

/**
 * @param {object} source
 * @param {(order: Order, after: number) => Promise<Page>} source.load
 * @param {(row: Row) => string | undefined} source.linkOf Where a value leads, if anywhere.
 * @returns {HTMLElement}
 */
export function valuesTable({ load, linkOf }) {
  const [choices, body, foot] = [h("div.row"), h("tbody"), h("div.row")];
  /** Counts the requests, so that the reply to any but the latest is dropped. */
  let requests = 0;

  /** @type {(row: Row) => HTMLElement} */
  const rowView = (row) => {
    const more = row.count - row.hosts.length;
    return h(
      "tr",
      h("td.value", label(row, linkOf(row))),
      h("td.figure", number(row.count)),
      h("td", nameList(row.hosts.map(hostLink), HOSTS_SHOWN, more > 0 ? "more of them" : "more")),
    );
  };
  /** @type {(order: Order, after: number) => Promise<void>} */
  const add = async (order, after) => {
    const own = ++requests;
    const { rows, total, next } = await load(order, after);
    if (own !== requests) return;
    body.append(...rows.map(rowView));
    fill(
      foot,
      next != null && button(".plain", "More values", () => add(order, next)),
      h("span.quiet.small", `${number(body.childElementCount)} of ${plural(total, "value")}`),
    );
  };
  /** @type {(order: Order, element: Element) => Promise<void>} */
  const choose = (order, element) => {
    for (const it of choices.children) it.ariaPressed = String(it === element);
    fill(body);
    fill(foot, h("span.quiet", "Reading…"));
    return add(order, 0).catch((error) => fill(foot, h("span.problem", sentence(error.message))));
  };
  const rarest = button("", "Rarest first", () => choose("rarest", rarest));
  const commonest = button("", "Commonest first", () => choose("commonest", commonest));
  fill(choices, rarest, commonest);
  choose("rarest", rarest);
  const columns = [
    ["th", "Value"],
    ["th.figure", "Count"],
    ["th", "Hosts"],
  ];
  return h("div.stack.values", choices, table(columns, body), foot);
}

/**
 * @param {Shown} shown
 * @param {string} [href]
 * @returns {HTMLElement}
 */
export function label(shown, href) {
  const word = shown.failed ? "failed" : shown.unnamed && "unnamed";
  const name = word ? h("em", word) : h("code", text(shown));
  return href ? h("a", { href, title: "Narrow the question to these hosts" }, name) : name;
}

/**
 * A value is shown as JSON unless it is a string of one line, which starts with a letter or digit
 * and ends in no space.
 *
 * @param {Shown} shown
 * @returns {string}
 */
export function text({ value, cut, digest, failed, unnamed }) {
  if (failed || unnamed) return failed ? "(failed)" : "(unnamed)";
  if (cut) return `${value}…${digest ? ` ${digest.slice(0, 8)}` : ""}`;
  const isPlain = typeof value === "string" && /^[\p{L}\p{N}].*(?<!\s)$/u.test(value);
  return isPlain ? value : JSON.stringify(value);
}
