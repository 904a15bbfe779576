// An answer's groups, as a bar chart, and then all of them with their hosts.

import { get } from "../api.js";
import { button, download, fill, h } from "../dom.js";
import { csv, number, plural } from "../format.js";
import { listsOnlySome } from "../explain.js";
import { narrowed } from "./narrow.js";
import { label, text, valuesTable } from "./values.js";

export { label };

// Where an interval ends if any number of hosts may match.
const NO_UPPER_END = 2 ** 32 - 1;
const GROUPS_SHOWN = 12;
const VALUES_PER_PAGE = 20;

export function groupsView(answer) {
  const { other_groups: others, group_by, status } = answer;
  const groups = [...(answer.groups ?? []), ...(answer.unheard_groups ?? [])];
  const figures = answer.explanation.group_figures;
  const figure = (group) => (group === others ? figures.at(-1) : figures[groups.indexOf(group)]);
  if (groups.length === 0) return false;
  const hasHosts = answer.unnamed_groups != null;
  const estimated = !hasHosts && !answer.groups_exact && listsOnlySome(answer);
  // Show the interval only for a verified answer, since otherwise its upper end is unreliable.
  const hasRange = ({ interval: [low, high] }) =>
    status === "verified" && low < high && high !== NO_UPPER_END;
  // A range allows for every unheard host, and so may be cut off, or the bars would vanish.
  const reach = (group) =>
    hasRange(group) ? Math.min(group.interval[1], 2 * group.count) : group.count;
  const scale = Math.max(1, ...groups.map(reach));
  const width = (hosts) => `${100 * Math.min(1, hosts / scale)}%`;

  const bar = (group) => {
    const [low, high] = group.interval;
    const whisker = { left: width(low), right: `calc(100% - ${width(high)})` };
    return [
      h(`span.${group.failed ? "failed" : "matched"}`, { style: { width: width(group.count) } }),
      hasRange(group) && h("span.whisker", { style: whisker }),
    ];
  };
  const row = (group, name, drawn) =>
    h(
      "div",
      h("dt", name),
      h("dd.track", { "aria-hidden": "true" }, drawn),
      h("dd.figure", figure(group)),
      h("dd.range", hasRange(group) && group.interval.map(number).join(" to ")),
    );
  const chart = h("dl.groups");
  const show = (shown) =>
    fill(
      chart,
      shown.map((group) => row(group, label(group, narrowed(answer, group)), bar(group))),
      // The remaining values get no bar, since they are not one group and their total could dwarf
      // the rest.
      others && shown.length === groups.length && row(others, h("em", "all others"), false),
    );
  const showAll = (element) => {
    show(groups);
    element.remove();
  };
  const more = groups.length - GROUPS_SHOWN;
  show(groups.slice(0, GROUPS_SHOWN));

  const breakdown = h(
    "section.card.breakdown",
    h(
      "div.row.actions",
      h("h2", "By", h("code", group_by), h("span.badge", estimated ? "estimated" : "counted")),
      button(".end", "Download groups", () => downloadGroups({ ...answer, groups }, estimated)),
    ),
    chart,
    more > 0 && button(".plain", plural(more, "more value"), showAll),
    answer.groups_summary && summaryView(answer.groups_summary),
    h("p.quiet.small", answer.explanation.about_groups),
  );
  return [breakdown, hasHosts && answer.saved && answer.count > 0 && valuesView(answer)];
}

/** @type {(summary: object) => HTMLElement} */
function summaryView({ sum, least, greatest, mean, percentiles }) {
  const figures = [
    ...Object.entries({ sum, least, greatest, mean: Number(mean.toPrecision(6)) }),
    ...percentiles.map(({ percent, value }) => [`p${percent}`, value]),
  ];
  const inFull = (value) =>
    value.toLocaleString(
      "en-US",
      typeof value === "bigint" ? {} : { maximumSignificantDigits: 16 },
    );
  return h(
    "dl.summary",
    figures.map(([name, value]) => h("div", h("dt", name), h("dd", inFull(value)))),
  );
}

/** @type {(answer: object) => HTMLElement} */
function valuesView(answer) {
  const load = async (order, after) => {
    const asked = new URLSearchParams({ order, after, limit: VALUES_PER_PAGE });
    const page = await get(`/v1/queries/${answer.id}/groups?${asked}`);
    return { ...page, rows: page.groups };
  };
  const linkOf = (row) => narrowed(answer, row);
  return h("section.card", h("h2", "Every value"), valuesTable({ load, linkOf }));
}

function downloadGroups({ groups, other_groups: others, id, status }, estimated) {
  const about = [estimated, status, id];
  const ends = ([low, high]) => [low, high === NO_UPPER_END ? "" : high];
  const row = (name, { count, interval }) => [name, count, ...ends(interval), ...about];
  const rows = groups.map((group) => row(text(group), group));
  if (others) rows.push(row("(all others)", others));
  const titles = ["value", "count", "low", "high", "estimated", "status", "answer"];
  download(`groups-${id}.csv`, new Blob([csv([titles, ...rows])], { type: "text/csv" }));
}
