// One host: its state and paths, what it found and matched, and a question for it alone.

import { get, mayAsk, post } from "../api.js";
import { button, complaint, fill, form, h, keepFresh, link, table, withCode } from "../dom.js";
import { ask } from "../failover.js";
import { moment } from "../format.js";
import { failsTooOften, tone } from "../explain.js";
import { likelyMistakes, refusalView, statusBadge, warningsView } from "../parts/answer.js";
import { findingsView } from "../parts/findings.js";
import { pairs, TONES } from "../parts/fleet-detail.js";
import { label } from "../parts/groups.js";
import { factsButton } from "../parts/hunt-form.js";
import { periodBadge, periodField } from "../parts/period.js";
import sentences from "../sentences.js";

const REFRESH_MS = 10_000;
const STATE_TONES = { on: ".good", cut_off: ".bad", unheard: ".warn", away: ".warn" };
const COLUMNS = [
  ["th", "Question"],
  ["th.figure", "Hosts"],
  ["th", "Asked"],
  ["th", "By"],
];

export function hostPage({ name = "" }, left) {
  const path = `/v1/hosts/${encodeURIComponent(name)}`;
  const [summary, rest] = [h("div.stack"), h("div.stack")];
  const status = h("p.quiet", { role: "status" }, "Loading…");
  let shown;

  async function refresh() {
    const host = await get(path);
    const { relays } = await get(`/v1/relays?${new URLSearchParams({ store: host.store })}`);
    fill(status);
    if (!shown) {
      const canAsk = mayAsk() && !["revoked", "expired"].includes(host.state);
      const findings = findingsView(path, { canAsk, isOn: host.state === "on" }, left);
      fill(rest, findings, matchesView(path), canAsk && askView(name, path));
    }
    // Redrawing takes away the keyboard focus, so it waits for a change.
    const latest = JSON.stringify([host, relays]);
    if (latest !== shown) fill(summary, summaryView(host, relays));
    shown = latest;
  }

  keepFresh(refresh, REFRESH_MS, status, left);
  return h("div.stack.host", status, summary, rest);
}

function summaryView(host, relays) {
  const times = {
    "Silent since": host.silent_since,
    "Checked in": host.checked_in_at,
    "Off until": host.off_until,
  };
  const store = h("a", { href: link("fleet", { store: host.store }) }, host.store);
  const known = Object.entries(times).filter(([, at]) => at);
  const relay = ({ name, state }) =>
    h(
      "li",
      h("a", { href: link("fleet", { relay: name }) }, name),
      state !== "ok" && [" ", h(`span.badge.${TONES[state]}`, state)],
    );
  const layers = Map.groupBy(
    relays.toSorted((a, b) => b.layer - a.layer),
    ({ layer }) => layer,
  );
  const paths = [...layers.values()].map((layer, n) => [
    n ? "Above those" : "Its relays",
    h("ul.names", layer.map(relay)),
  ]);
  return h(
    "section.card.presence",
    h(
      "div.row",
      h("h1", host.host),
      h(`span.badge${STATE_TONES[host.state] ?? ""}`, host.state.replace("_", " ")),
      h("span.quiet", sentences.host_states[host.state]),
      mayAsk() && host.state === "on" && factsButton(host.host),
    ),
    h(
      "div.halves",
      pairs([
        ["Store", [store, `, ${host.region}`]],
        ["Agent", host.agent ?? "Not known yet"],
        ["Path with no relay", host.direct_path ?? "Not known"],
        ["Last heard", host.last_heard_at ? moment(host.last_heard_at) : "Never"],
        ...known.map(([title, at]) => [title, moment(at)]),
      ]),
      pairs(paths),
    ),
  );
}

function matchesView(path) {
  const [monitorList, rows] = [h("ul.stack"), h("tbody")];
  const answersTable = Object.assign(table(COLUMNS, rows), { hidden: true });
  const footer = h("p.quiet.small", { role: "status" }, "Searching…");
  const monitor = ({ name, where, state, overdue }) =>
    h(
      "li.row",
      state === "firing" && h("span.badge.bad", "Firing"),
      state === "clearing" && h("span.badge.warn", "Clearing"),
      state === "ok" && h("span.badge", "Not firing"),
      overdue && h("span.badge.warn", "Not being checked"),
      h("a", { href: link("monitors", { name }) }, `Monitor ${name}`),
      h("code", where),
    );
  const row = (answer) =>
    h(
      "tr",
      h(
        "td.wide",
        h("a", { href: link("ask", { answer: answer.id }) }, h("code", answer.where)),
        periodBadge(answer.since_s),
        answer.late && [" ", h("span.badge.warn", "matched late")],
      ),
      h("td.figure", answer.status !== "verified" && [statusBadge(answer), " "], answer.figure),
      h("td.quiet", moment(answer.asked_at)),
      h("td.quiet", answer.asked_by),
    );

  async function load(query = "") {
    const { monitors, answers, searched_from, next } = await get(`${path}/matches${query}`);
    fill(monitorList, monitors.map(monitor));
    rows.append(...answers.map(row));
    const further = button(".plain", "Look further back", () => load(`?before=${next}`));
    answersTable.hidden = rows.rows.length === 0;
    fill(
      footer,
      answersTable.hidden && monitors.length === 0 && `${sentences.no_matches} `,
      next != null && [`Searched back to ${moment(searched_from)}. `, further],
    );
  }
  load().catch((error) => fill(footer, h("span.problem", complaint(error))));

  return h("section.card.matches", h("h2", "Matched lately"), monitorList, answersTable, footer);
}

function askView(name, path) {
  const result = h("div.stack", { "aria-live": "polite" });
  const input = (name, placeholder) =>
    h("input", { name, placeholder, spellcheck: "false", autocapitalize: "off" });
  const period = periodField();
  let latest;

  async function submit({ where, by }) {
    if (!where.trim() && !by.trim())
      return fill(result, h("p.card.problem", "Give a question, or a fact to show."));
    fill(result, h("p.card.waiting", "Asking the host…"));
    const options = { host: name, group_by: by.trim() || null, since_s: period.get() };
    const question = where.trim() ? where : "true";
    const asked = (latest = ask(question, options));
    const askWhy = async (element) => {
      const { sentence } = await post(`${path}/why`, { where: question, since_s: options.since_s });
      element.replaceWith(h("p.why", withCode(sentence)));
    };
    const view = await asked.then((answer) => verdictView(answer, askWhy), refusalView);
    if (asked === latest) fill(result, view);
  }

  const fields = form(
    ".row.filters",
    submit,
    h("label.wide", "Question", input("where", "22 in ports")),
    h("label.wide", "Show the value of", input("by", "os.name")),
    period.element,
    h("button.primary", "Ask"),
  );
  return [h("section.card", h("h2", "Ask this host alone"), fields), result];
}

function verdictView(answer, askWhy) {
  const whole = h("a.end", { href: link("ask", { answer: answer.id }) }, "The saved answer");
  return h(
    `article.card.answer.${tone(answer)}`,
    h("div.row", statusBadge(answer), h("h2", answer.explanation.verdict), answer.saved && whole),
    answer.groups?.map((group) => h("p", label(group))),
    answer.failed_count > 0 && h("div.row", button("", "Ask it why", askWhy)),
    warningsView(answer),
    failsTooOften(answer) && likelyMistakes(answer.where),
    answer.groups?.some((group) => group.failed) && likelyMistakes(answer.group_by),
  );
}
