// Asks a question on a timer. Every point is a saved answer, so earlier watches of the question are
// shown too.

import { mayAsk, post } from "../api.js";
import { button, fill, h, link, table, withCode } from "../dom.js";
import { clock, moment, number, percent, sentence } from "../format.js";
import { accountView, statusBadge, warningsView } from "../parts/answer.js";
import { chart } from "../parts/chart.js";
import { editor } from "../parts/editor.js";
import { periodBadge, periodField, seconds } from "../parts/period.js";
import * as explain from "../explain.js";
import { earlierSeries, setPeriod, startWatch, stopWatch, watcher } from "../watcher.js";

const PERIODS_S = [
  [2, "2 seconds"],
  [10, "10 seconds"],
  [60, "minute"],
  [300, "5 minutes"],
];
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

export function watchPage({ where, since_s }, left) {
  let sinceS = where === undefined && watcher.running ? watcher.sinceS : seconds(since_s);
  where ??= watcher.running ?? undefined;
  const since = periodField(sinceS);
  const option = ([value, label]) =>
    h("option", { value, selected: value === watcher.periodS }, `every ${label}`);
  const period = h(
    "select",
    { "aria-label": "How often", onchange: () => setPeriod(Number(period.value)) },
    PERIODS_S.map(option),
  );
  const start = h("button.primary", { disabled: !mayAsk() }, "Start");
  const stop = button("", "Stop", () => {
    stopWatch();
    start.focus();
  });
  const options = h("div.row.options", since.element);
  const box = editor({ where, controls: [period, start, stop], options, onSubmit: watch });
  const result = h("div.stack");
  /** The answers that are already saved, which may be newer than this tab's own. */
  let saved = null;

  function show() {
    const isRunning = where != null && watcher.running === where && watcher.sinceS === sinceS;
    [start.hidden, stop.hidden] = [isRunning, !isRunning];
    const known = [watcher.series, saved].filter(
      (it) => it && it.where === where && it.sinceS === sinceS,
    );
    const age = ({ points }) => Date.now() - new Date(points.at(-1)?.asked_at ?? 0);
    const [series] = isRunning ? known : known.sort((a, b) => age(a) - age(b));
    fill(result, series?.points.length > 0 && watchView(series, isRunning));
  }

  async function watch(question) {
    const { running } = watcher;
    if (running) {
      const draft = { where: question, since_s: since.get() };
      const checked = await post("/v1/check", draft).catch((refusal) => refusal);
      const { code, line = 1, column = 1, message } = checked;
      if (code === 400) return box.markMistake({ line, column, message });
      if (running !== question && !confirm(`A tab runs one watch. End that of ${running}?`)) return;
    }
    [where, sinceS] = [question, since.get()];
    history.replaceState(null, "", link("watch", { where, since_s: sinceS }));
    const mistake = await startWatch(where, sinceS);
    if (mistake) box.markMistake(mistake);
  }

  since.element.addEventListener("change", () => stop.hidden || watch(where));
  watcher.addEventListener("change", show, { signal: left });
  show();
  if (where && (where !== watcher.running || sinceS !== watcher.sinceS)) {
    earlierSeries(where, sinceS).then((series) => {
      saved = series;
      show();
    });
  }
  return [h("h1.unseen", "Watch"), box.element, result, box.help];
}

function watchView({ where, sinceS, points, trend }, isRunning) {
  const latest = points.at(-1);
  const stopped = `This watch is not running. Its last answer is from ${moment(latest.asked_at)}.`;
  const key = (kind, label) => h("li", h(`span.swatch.${kind}`), label);
  return [
    h(
      `article.card.answer.${explain.tone(latest)}`,
      h(
        "div.row",
        statusBadge(latest),
        h("code", where),
        periodBadge(sinceS),
        h("span.quiet.end", moment(latest.asked_at)),
      ),
      !isRunning && h("p.notable.stopped", { role: "status" }, stopped),
      h("h2.headline", explain.headline(latest)),
      latest.id && accountView(latest),
      h("p.advice", trendInWords(trend)),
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
          h(
            "a.button",
            { href: link("monitors", { where, since_s: sinceS }) },
            "Make this a monitor",
          ),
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
    h("td.figure.quiet", point.explanation.at_most != null && number(point.explanation.at_most)),
    h(
      `td.figure.${point.silent_share ? "notable" : "quiet"}`,
      point.id && percent(point.silent_share),
    ),
    h("td.figure.quiet", point.id && explain.switchedOffShare(point)),
    h(
      "td.wide.quiet",
      point.saved === false && "Not saved. ",
      point.reason && withCode(sentence(point.reason)),
    ),
  );
}
