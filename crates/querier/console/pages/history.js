// Saved answers, newest first.

import { get } from "../api.js";
import { button, fill, form, h, link, table } from "../dom.js";
import { moment, percent, sentence } from "../format.js";
import { bar, optionBadges, statusBadge } from "../parts/answer.js";
import { questionsView } from "../parts/questions.js";
import { count, switchedOffShare } from "../explain.js";

const PAGE_SIZE = 25;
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

export function historyPage({ text = "", asked_by = "", status = "" }) {
  const rows = h("tbody");
  const footer = h("p.quiet", { role: "status" }, "Searching…");

  async function load(before) {
    const query = new URLSearchParams({ text, asked_by, status, limit: PAGE_SIZE, explain: true });
    if (before != null) query.set("before", before);
    const { answers, next } = await get(`/v1/queries?${query}`);
    rows.append(...answers.map(row));
    if (next != null)
      fill(
        footer,
        button("", "Look further back", () => load(next)),
      );
    else fill(footer, rows.rows.length === 0 && "No saved answer fits.");
  }
  load().catch((error) => fill(footer, h("span.problem", sentence(error.message))));

  const option = (value) => h("option", { value, selected: value === status }, value || "any");
  const filters = form(
    ".row.filters",
    search,
    h(
      "label.wide",
      "Part of a question, or an ID",
      h("input", { name: "text", type: "search", value: text, autofocus: true }),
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
    h("h2", "Saved answers"),
    filters,
    table(COLUMNS, rows),
    footer,
  );
  return [h("h1.unseen", "History"), questionsView(), saved];
}

/** Fires `popstate` by hand, so that repeating the same search loads newer answers. */
function search(fields) {
  history.pushState(null, "", link("history", fields));
  dispatchEvent(new PopStateEvent("popstate"));
}

function row(answer) {
  const share = (value) => h(`td.figure.${value ? "notable" : "quiet"}`, percent(value));
  return h(
    "tr",
    h("td.quiet", moment(answer.asked_at)),
    h("td", answer.asked_by),
    h(
      "td.wide",
      h("a", { href: link("ask", { answer: answer.id }) }, h("code", answer.where)),
      optionBadges(answer),
    ),
    h("td", statusBadge(answer)),
    h("td.figure", h("strong", count(answer))),
    share(answer.silent_share),
    h("td.figure.quiet", percent(switchedOffShare(answer))),
    share(answer.error_share),
    h("td", bar(answer)),
  );
}
