// @ts-check
// One hunt: how far it has got, who is in each state, and its values.

import { file, get, mayAsk, remove } from "../api.js";
import { button, download, fill, h, keepFresh, link, withCode } from "../dom.js";
import { moment, number, sentence } from "../format.js";
import { parse } from "../json.js";
import { hostLink, nameList } from "./hosts.js";
import { huntChart } from "./hunt-chart.js";
import { periodBadge } from "./period.js";
import { valuesTable } from "./values.js";

const REFRESH_MS = 1500;
const HOSTS_SHOWN = 30;
const MAX_LISTED = 2000;

/** @typedef {Record<"matched" | "not_matched" | "failed" | "pending", number>} Counts */
/**
 * @typedef {Counts & {
 *   name: string, where: string, select: string | null, since_s: number | null, wait_for: string,
 *   started_by: string, started_at: string, ends_at: string, closed: {at: string} | null,
 * }} Summary
 */
/** @typedef {{cause: string, count: number, hosts: string[]}} Cause */
/**
 * @typedef {Summary & {
 *   headline: string, warnings: string[], failures: Cause[], without_value: Cause[],
 *   asks?: string, partial: number, cleared: number, ever_matched: number,
 *   pending_why: {why: string, words: string, count: number}[],
 *   progress: import("./hunt-chart.js").Moment[],
 * }} Hunt
 */

/** @type {(name: string) => string} */
export const huntPath = (name) => `/v1/hunts/${encodeURIComponent(name)}`;

/** @type {(hunt: Summary) => HTMLElement} */
export const stateBadge = ({ closed }) =>
  closed ? h("span.badge", "closed") : h("span.badge.warn", "open");

/** @type {(counts: Counts) => HTMLElement} */
export function countsBar({ matched, failed, not_matched: notMatched, pending }) {
  const parts = Object.entries({ matched, failed, notMatched, pending }).filter((it) => it[1] > 0);
  const spans = parts.map(([kind, hosts]) => h(`span.${kind}`, { style: { flexGrow: hosts } }));
  return h("div.bar", { "aria-hidden": "true" }, spans);
}

/**
 * @param {string} name
 * @param {AbortSignal} left
 * @returns {HTMLElement}
 */
export function huntView(name, left) {
  const [summary, hosts, values] = [h("div"), h("div"), h("div")];
  const [status, news] = [h("p.quiet", { role: "status" }, "Loading…"), h("span.end")];
  const closed = new AbortController();
  /** The lists of hosts that the reader has opened. @type {Set<string>} */
  const opened = new Set();
  /** How many rows the table of values was drawn from, and how many of those had ended. */
  let [drawn, valuesOf, ended] = ["", 0, 0];

  /** @type {(hunt: Hunt) => void} */
  const showValues = (hunt) => {
    [valuesOf, ended] = [hunt.ever_matched, hunt.ever_matched - hunt.matched];
    const heading = h("div.row", h("h2", hunt.select === "*" ? "Facts" : "Values"), fill(news));
    fill(values, h("section.card.stack", heading, valuesView(hunt)));
  };
  async function refresh() {
    const hunt = /** @type {Hunt} */ (await get(huntPath(name)));
    fill(status);
    if (hunt.closed) closed.abort();
    if (drawn === (drawn = JSON.stringify(hunt))) return;
    fill(summary, summaryView(hunt, refresh));
    fill(hosts, hostsView(hunt, opened));
    const isWrong = hunt.ever_matched - hunt.matched !== ended;
    if (!hunt.select || (hunt.ever_matched === valuesOf && !isWrong)) return;
    // New rows wait to be asked for, since they would move those that are being read.
    const isLong = !hunt.closed && hunt.wait_for !== "running_hosts";
    if (valuesOf === 0 || isWrong || !isLong) showValues(hunt);
    else {
      const more = `Add ${number(hunt.ever_matched - valuesOf)} newer`;
      fill(news, [button(".primary", more, () => showValues(hunt))]);
    }
  }
  keepFresh(refresh, REFRESH_MS, status, AbortSignal.any([left, closed.signal]));
  return h("div.stack.hunt", status, summary, values, hosts);
}

/**
 * @param {Hunt} hunt
 * @param {() => Promise<void>} onStopped
 * @returns {HTMLElement}
 */
function summaryView(hunt, onStopped) {
  const { name, select, since_s, closed } = hunt;
  const where = hunt.asks ?? hunt.where;
  /** @type {(format: string, title: string) => HTMLElement} */
  const exporter = (format, title) =>
    button("", title, async () =>
      download(`${name}.${format}`, await file(`${huntPath(name)}/rows?format=${format}`)),
    );
  const stop = () =>
    confirm(`Stop ${name}? Its pending hosts will not be asked.`) &&
    remove(huntPath(name)).then(onStopped);
  const create = hunt.wait_for === "running_hosts" ? "stack" : "hunt";
  const again = link("hunts", { create, where, select, since_s });
  const until = closed ? `closed ${moment(closed.at)}` : `open until ${moment(hunt.ends_at)}`;
  return h(
    "section.card.stack",
    h("div.row", h("h1", name), stateBadge(hunt), h("span.quiet", `${hunt.started_by} · ${until}`)),
    h(
      "p",
      h("code", where),
      periodBadge(since_s),
      select && [h("span.quiet", " select "), h("code", select)],
    ),
    h("p.hunt-headline", hunt.headline),
    hunt.warnings.map((it) => h("p.notable", withCode(it))),
    huntChart(hunt.progress, closed?.at),
    h(
      "div.row",
      hunt.ever_matched > 0 && [
        exporter("csv", "Export CSV"),
        exporter("jsonl", "Export signed rows"),
      ],
      mayAsk() && closed && h("a.button", { href: again }, "Hunt again"),
      mayAsk() && !closed && button(".danger.end", "Stop", stop),
    ),
  );
}

/**
 * @param {Hunt} hunt
 * @param {Set<string>} opened
 * @returns {HTMLElement}
 */
function hostsView(hunt, opened) {
  /** @type {(kind: string, count: number, words: string, query: string) => HTMLElement | false} */
  const group = (kind, count, words, query) => {
    const names = h("div", h("span.quiet", "Reading…"));
    /** @type {(list: {hosts: string[]}) => void} */
    const show = ({ hosts }) =>
      fill(
        names,
        nameList(hosts.slice(0, MAX_LISTED).map(hostLink), HOSTS_SHOWN),
        hosts.length > MAX_LISTED &&
          h("p.quiet", withCode(`The first ${number(MAX_LISTED)}. \`hunt show\` lists them all.`)),
      );
    const ontoggle = () =>
      element.open && get(`${huntPath(hunt.name)}/hosts?${query}`).then(show, complainIn(names));
    const onclick = () => (element.open ? opened.delete(query) : opened.add(query));
    const open = opened.has(query) || (kind === "matched" && count <= HOSTS_SHOWN);
    const title = h(
      "summary",
      { onclick },
      h(`span.swatch.${kind}`),
      h("strong", number(count)),
      ` ${words}`,
    );
    /** @type {HTMLDetailsElement} */
    const element = h("details", { ontoggle, open }, title, names);
    return count > 0 && element;
  };
  /** @type {(cause: Cause) => HTMLElement} */
  const cause = ({ cause, count, hosts }) =>
    h("p.cause.quiet", `${number(count)}, like `, hostLink(hosts[0]), ": ", withCode(cause));
  const lacking = hunt.without_value.reduce((sum, it) => sum + it.count, 0);
  return h(
    "section.card.stack",
    h("h2", "Hosts"),
    group("matched", hunt.matched, "matched", "state=matched"),
    group("matched", lacking, "of those have no value", "state=without_value"),
    hunt.without_value.map(cause),
    group("matched", hunt.partial, "of those know only part of their list", "state=partial"),
    group("failed", hunt.failed, "failed", "state=failed"),
    hunt.failures.map(cause),
    group("notMatched", hunt.not_matched, "did not match", "state=not_matched"),
    group("notMatched", hunt.cleared, "matched earlier, and no longer do", "state=cleared"),
    hunt.pending_why.map(({ why, words, count }) =>
      group("pending", count, `pending: ${words}`, `state=pending&why=${why}`),
    ),
    hunt.pending_why.length === 0 && group("pending", hunt.pending, "pending", "state=pending"),
  );
}

/**
 * @param {Hunt} hunt
 * @returns {HTMLElement}
 */
function valuesView({ name, select, since_s }) {
  if (select === "*") return factsView(name);
  return valuesTable({
    async load(order, after) {
      const page = await get(`${huntPath(name)}/values?order=${order}&after=${after}`);
      return { ...page, rows: page.values };
    },
    linkOf: (row) =>
      "where" in row && row.where ? link("ask", { where: row.where, since_s }) : undefined,
  });
}

/**
 * @param {string} name
 * @returns {HTMLElement}
 */
function factsView(name) {
  const view = h("div.stack");
  /** @type {(line: string) => unknown} */
  const facts = (line) => {
    const { value, hidden } = parse(line);
    return [
      hidden && h("p.notable", `Left out, since they are sensitive: ${hidden.join(", ")}`),
      h("pre.scrolls", JSON.stringify(value, null, 2)),
    ];
  };
  file(`${huntPath(name)}/rows`)
    .then(async (rows) => fill(view, (await rows.text()).trimEnd().split("\n").map(facts)))
    .catch(complainIn(view));
  return view;
}

/** @type {(element: Element) => (error: Error) => void} */
const complainIn = (element) => (error) =>
  fill(element, h("span.problem", withCode(sentence(error.message))));
