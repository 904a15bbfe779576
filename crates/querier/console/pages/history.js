// Saved answers, newest first.

import { get } from "../api.js";
import { button, complaint, fill, form, h, link, table } from "../dom.js";
import { percent, searchable } from "../format.js";
import { bar, optionBadges, statusBadge } from "../parts/answer.js";
import { questionsView } from "../parts/questions.js";
import { count, switchedOffShare } from "../explain.js";

const PAGE_SIZE = 25;
/** A watch saves thousands of answers to one question, which would bury all the others. */
const PER_QUESTION = 3;
const STATUSES = ["", "verified", "suspect", "incomplete"];
const COLUMNS = [
  ["th", "Asked"],
  ["th", "By"],
  ["th", "Question"],
  ["th", "Status"],
  ["th.figure", "Matched"],
  ["th.figure", "Unheard"],
  ["th.figure", "Off"],
  ["th.figure", "Failed"],
  ["th", "The fleet"],
];

/** `where` lists every answer to one question. */
export function historyPage({ text = "", asked_by = "", status = "", where = "" }, left) {
  const rows = h("tbody");
  const footer = h("p.quiet", { role: "status" }, "Searching…");
  const listed = new Map();

  /** Each page of the API has its own share of every question, so the count is kept here. */
  function rowIfRoom(answer) {
    const position = (listed.get(answer.where) ?? 0) + 1;
    listed.set(answer.where, position);
    if (where || position < PER_QUESTION) return [row(answer)];
    const all = link("history", { where: answer.where, text, asked_by, status });
    return position === PER_QUESTION ? [row(answer, all)] : [];
  }

  async function load(before) {
    const query = new URLSearchParams({ text, asked_by, status, where, limit: PAGE_SIZE });
    query.set("explain", true);
    query.set("utc_offset_min", utcOffsetMin(text));
    if (!where) query.set("per_question", PER_QUESTION);
    if (before != null) query.set("before", before);
    const { answers, next } = await get(`/v1/queries?${query}`);
    const added = answers.flatMap(rowIfRoom);
    rows.append(...added);
    // A querier searches only so many answers at a time.
    if (next != null && added.length === 0 && !left.aborted) return load(next);
    if (next != null)
      fill(
        footer,
        button("", "Look further back", () => load(next)),
      );
    else fill(footer, rows.rows.length === 0 && "No saved answer fits.");
  }
  load().catch((error) => fill(footer, h("span.problem", complaint(error))));

  const option = (value) => h("option", { value, selected: value === status }, value || "any");
  const filters = form(
    ".row.filters",
    search,
    h(
      "label.wide",
      "Words of a question, the start of an ID, or a day",
      h("input", {
        name: "text",
        type: "search",
        value: text,
        autofocus: true,
        placeholder: "patch 7.2 2027-01-31",
      }),
    ),
    h(
      "label",
      "Asked by",
      h("input", { name: "asked_by", value: asked_by, placeholder: "anyone" }),
    ),
    h("label", "Status", h("select", { name: "status" }, STATUSES.map(option))),
    h("button.primary", "Search"),
  );
  const saved = h(
    "section.card.saved",
    h("h2", "Saved answers", where && [" to ", h("code", where)]),
    filters,
    table(COLUMNS, rows),
    footer,
  );
  return [h("h1.unseen", "History"), questionsView(), saved];
}

/** The offset at the day and time that a search names, since the clocks may have changed since. */
function utcOffsetMin(text) {
  const [day] = text.match(/\d{4}-\d\d-\d\d/) ?? [];
  const [time] = text.match(/\d\d:\d\d/) ?? ["12:00"];
  const named = new Date(`${day}T${time}`);
  return -(day && !isNaN(named) ? named : new Date()).getTimezoneOffset();
}

/** Fires `popstate` by hand, so that repeating the same search loads newer answers. */
function search(fields) {
  history.pushState(null, "", link("history", fields));
  dispatchEvent(new PopStateEvent("popstate"));
}

const warned = ({ warnings, explanation }) =>
  h("span.badge.warn", { title: warnings.join(" ") }, explanation.listed_status);

/** `all` is a link to the earlier answers that are left out. */
function row(answer, all) {
  const share = (value) => h(`td.figure.${value ? "notable" : "quiet"}`, percent(value));
  return h(
    "tr",
    h("td.quiet", searchable(answer.asked_at)),
    h("td", answer.asked_by),
    h(
      "td.wide",
      h("a", { href: link("ask", { answer: answer.id }) }, h("code", answer.where)),
      optionBadges(answer),
      all && h("div.small", h("a", { href: all }, "All answers to this question")),
    ),
    h("td", answer.warnings?.length ? warned(answer) : statusBadge(answer)),
    h("td.figure", h("strong", count(answer))),
    share(answer.silent_share),
    h("td.figure.quiet", switchedOffShare(answer)),
    share(answer.error_share),
    h("td", bar(answer)),
  );
}
