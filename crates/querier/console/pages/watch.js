// Asks a question on a timer. Every point is a saved answer, so earlier watches of the question are
// shown too.

import { get, mayAsk } from "../api.js";
import { button, fill, h, link, sleep, table } from "../dom.js";
import { ask } from "../failover.js";
import { clock, moment, number, percent, sentence } from "../format.js";
import { accountView, statusBadge, warningsView } from "../parts/answer.js";
import { chart } from "../parts/chart.js";
import { editor } from "../parts/editor.js";
import * as explain from "../explain.js";
import sentences from "../sentences.js";

const PERIODS_S = [
  [2, "2 seconds"],
  [10, "10 seconds"],
  [60, "minute"],
  [300, "5 minutes"],
];
const USUAL_PERIOD_S = 10;
const MAX_POINTS = 500;
const EARLIER_POINTS = 60;
/** Answers older than this would squeeze the new ones into a corner. */
const EARLIER_MS = 3600_000;
const ROWS_SHOWN = 12;
const COLUMNS = [
  ["th", "Asked"],
  ["th", "Status"],
  ["th.figure", "Matched"],
  ["th.figure", "Likely, by chance"],
  ["th.figure", "At most"],
  ["th.figure", "Unheard"],
  ["th.figure", "Switched off"],
  ["th.wide", "Remarks"],
];

export function watchPage({ where }, left) {
  const option = ([value, label]) =>
    h("option", { value, selected: value === USUAL_PERIOD_S }, `every ${label}`);
  const period = h("select", { "aria-label": "How often" }, PERIODS_S.map(option));
  const start = h("button.primary", { disabled: !mayAsk() }, "Start");
  const stop = button("", "Stop", () => {
    run.abort();
    showRunning(false);
    start.focus();
  });
  const box = editor({ where, controls: [period, start, stop], onSubmit: watch });
  const result = h("div.stack");
  let run = new AbortController();

  function showRunning(running) {
    [start.hidden, stop.hidden] = [running, !running];
  }

  /** Stops any earlier run, and shows the answers that are already saved. */
  async function begin(where) {
    run.abort();
    run = new AbortController();
    const ended = AbortSignal.any([run.signal, left]);
    const points = await earlierAnswers(where);
    if (!ended.aborted) fill(result, points.length > 0 && watchView(where, points));
    return { points, ended };
  }

  async function watch(where) {
    history.replaceState(null, "", link("watch", { where }));
    showRunning(true);
    const { points, ended } = await begin(where);
    while (!ended.aborted) {
      const asked = Date.now();
      const point = await ask(where).catch((refusal) => gap(asked, refusal));
      if (ended.aborted) return;
      if (point.refusal?.line) {
        box.markMistake(point.refusal);
        return showRunning(false);
      }
      if (points.push(point) > MAX_POINTS) points.shift();
      fill(result, watchView(where, points));
      await sleep(asked + period.value * 1000 - Date.now(), ended);
    }
  }

  showRunning(false);
  if (where) begin(where);
  return [h("h1.unseen", "Watch"), box.element, result, box.help];
}

async function earlierAnswers(where) {
  const search = new URLSearchParams({ where, limit: EARLIER_POINTS, explain: true });
  const { answers } = await get(`/v1/queries?${search}`).catch(() => ({ answers: [] }));
  return answers
    .filter((answer) => Date.now() - new Date(answer.asked_at) < EARLIER_MS)
    .sort((a, b) => new Date(a.asked_at) - new Date(b.asked_at));
}

/** A point for a time at which there was no answer. It is drawn as a gap, and not as zero. */
function gap(asked, refusal) {
  const [explanation, reason] = [{ headline: sentences.no_answer }, refusal.message];
  return { asked_at: asked, status: "refused", count: null, reason, refusal, explanation };
}

function watchView(where, points) {
  const latest = points.at(-1);
  const key = (kind, label) => h("li", h(`span.swatch.${kind}`), label);
  return [
    h(
      `article.card.answer.${explain.tone(latest)}`,
      h(
        "div.row",
        statusBadge(latest),
        h("code", where),
        h("span.quiet.end", moment(latest.asked_at)),
      ),
      h("h2.headline", explain.headline(latest)),
      latest.id && accountView(latest),
      h("p.advice", trendInWords(explain.trend(points))),
      warningsView(latest),
      chart(points),
      h(
        "ul.key",
        key("matched", "verified"),
        key("band", "likely, if hosts go unheard by chance"),
        key("doubtful", "suspect or incomplete: may be low"),
        key("gap", "no answer"),
      ),
      mayAsk() &&
        h(
          "div.row",
          h("a.button", { href: link("monitors", { where }) }, "Make this a monitor"),
          h("span.quiet.small", "A watch ends with this tab. A monitor goes on, and can alert."),
        ),
    ),
    h(
      "section.card",
      h("h2", "Latest answers"),
      table(COLUMNS, h("tbody", points.slice(-ROWS_SHOWN).reverse().map(row))),
    ),
  ];
}

function trendInWords(trend) {
  if (!trend) return "It takes another answer to tell whether this is growing.";
  const doubt = ({ status }) => (status === "verified" ? "" : ` (${status}, so perhaps more)`);
  const at = (answer) => `${explain.count(answer)} at ${clock(answer.asked_at)}${doubt(answer)}`;
  return [h("strong", `${trend.direction}: `), `from ${at(trend.first)} to ${at(trend.last)}.`];
}

function row(point) {
  const time = clock(point.asked_at);
  return h(
    "tr",
    h("td", point.saved ? h("a", { href: link("ask", { answer: point.id }) }, time) : time),
    h("td", statusBadge(point)),
    h("td.figure", h("strong", explain.count(point))),
    h("td.figure.quiet", explain.likelyInterval(point)?.map(number).join(" to ")),
    h("td.figure.quiet", point.likely_interval && number(point.interval[1])),
    h(
      `td.figure.${point.silent_share ? "notable" : "quiet"}`,
      point.id && percent(point.silent_share),
    ),
    h("td.figure.quiet", point.id && percent(explain.switchedOffShare(point))),
    h(
      "td.wide.quiet",
      point.saved === false && "Not saved. ",
      point.reason && sentence(point.reason),
    ),
  );
}
