// One answer. It leads with what is known, and never lets silence pass for "no".

import { file, mayAsk, post, session } from "../api.js";
import { button, download, fill, h, link, withCode } from "../dom.js";
import { csv, moment, number, percent, plural, roughly, sentence } from "../format.js";
import * as reading from "../reading.js";
import { fixButton, slip } from "./editor.js";
import { hostsView, nameList, placesOf } from "./hosts.js";
import { namingForm } from "./questions.js";

const NAMES_SHOWN = 24;

/** `reword` puts another expression in the box. */
export function answerView(answer, reword) {
  const advice = [answer.reason && `${sentence(answer.reason)} `, reading.advice(answer)];
  return [
    h(
      `article.card.answer.${reading.tone(answer)}`,
      h(
        "div.row",
        statusBadge(answer),
        savedBadge(answer),
        h("span.quiet.end", provenance(answer)),
      ),
      h("h2.headline", reading.headline(answer)),
      h("p.advice", advice, answer.status === "suspect" && whoIsSilent()),
      warningsView(answer, reword),
      reading.failsNearlyEverywhere(answer) && slips(answer, reword),
      breakdown(answer),
      h("p.asked", h("span.quiet", "Asked "), h("code", answer.where)),
      actions(answer),
    ),
    trouble(answer),
    answer.hosts.length > 0 && hostsView(answer),
  ];
}

export function refusalView(refusal) {
  const others = session.configured.map((origin) => h("li", h("a", { href: origin }, origin)));
  const unreachable = [
    h("p.quiet", "If this browser has yet to accept a querier’s certificate, open it directly:"),
    h("ul.names", others),
  ];
  return h(
    "article.card.answer.bad",
    h("div.row", h("span.badge.bad", refusal.code ? "refused" : "unreachable")),
    h("h2.headline", refusal.line ? "Not asked: the expression has a mistake" : "No answer"),
    h(
      "p.advice",
      withCode(sentence(refusal.message)),
      " This says nothing about whether any host matches.",
    ),
    refusal.code === 0 && unreachable,
  );
}

/** Answers that were saved before there were warnings have none. */
export function warningsView({ warnings = [], where }, reword) {
  if (warnings.length === 0) return false;
  const lines = warnings.map((warning) => h("p", h("strong", "Warning: "), withCode(warning)));
  const offer = ({ fixed }) => lines.at(-1).append(fill(h("span"), fixButton(fixed, reword)));
  if (reword) post("/v1/check", { where }).then(offer, () => {});
  return h("div.slips.warnings", lines);
}

export function statusBadge(answer) {
  return h(`span.badge.${reading.tone(answer)}`, answer.status);
}

/** The fleet as one bar. A part that is not empty always gets a few pixels. */
export function bar(answer) {
  const parts = Object.entries(reading.split(answer)).filter(([, hosts]) => hosts > 0);
  const part = ([kind, hosts]) => h(`span.${kind}`, { style: { flexGrow: hosts } });
  return h("div.bar", { "aria-hidden": "true" }, parts.map(part));
}

function breakdown(answer) {
  const { matched, notMatched, failed, unheard } = reading.split(answer);
  const share = (hosts) => `${percent(hosts / Math.max(1, answer.registered))} of the fleet`;
  const estimate = (hosts) => (hosts ? `≈ ${roughly(hosts)}` : "None seen");
  const allHeard = answer.exact && failed + unheard === 0;
  const tile = (kind, label, hosts, figure, remark) =>
    h(
      `div.tile${hosts ? "" : ".empty"}`,
      { "data-part": kind },
      h("dt", h(`span.swatch.${kind}`), label),
      h("dd.figure", figure),
      h("dd.quiet", remark),
    );
  const answered = [
    tile("matched", "Matched", true, reading.count(answer), certainty(answer)),
    tile(
      "notMatched",
      "Did not match",
      notMatched,
      (allHeard ? number : estimate)(notMatched),
      share(notMatched),
    ),
  ];
  const unknown = [
    tile(
      "failed",
      "Failed",
      failed,
      estimate(failed),
      failed ? share(failed) : "missing fact or wrong type",
    ),
    tile(
      "unheard",
      "No answer",
      unheard,
      estimate(unheard),
      unheard ? share(unheard) : "on the secret roll call",
    ),
  ];
  const group = (title, tiles) => h("section", h("h3", title), h("dl", tiles));
  return [
    bar(answer),
    h(
      "div.tiles",
      group("Hosts that told us", answered),
      group("Hosts that could be either", unknown),
    ),
  ];
}

/** The interval assumes that silent hosts are like the rest, which a suspect answer puts in doubt. */
function certainty({ status, interval, exact }) {
  if (!interval) return "no count";
  if (status === "suspect") return "and any number of the silent";
  const [low, high] = interval;
  if (low < high) return `${number(low)} to ${number(high)}, 95% sure`;
  return exact ? "an exact count" : "estimated from a sample";
}

function savedBadge({ saved }) {
  if (saved) return h("span.badge", "saved");
  return [
    h("span.badge.bad", "not saved"),
    h("span.problem", "Too few queriers confirmed it. Download what you need now."),
  ];
}

function provenance({ asked_at, answered_at, asked_by, witnesses, registered, facts_age_s }) {
  const seconds = (new Date(answered_at) - new Date(asked_at)) / 1000;
  const effort = `${plural(registered, "host")} in ${seconds.toFixed(2)} s`;
  const age = facts_age_s < 120 ? `${facts_age_s} s` : `${Math.ceil(facts_age_s / 60)} min`;
  const facts = facts_age_s && `facts at most ${age} old`;
  return [effort, facts, `${number(witnesses)} witnesses`, asked_by, moment(asked_at)]
    .filter(Boolean)
    .join(" · ");
}

function whoIsSilent() {
  return [" ", h("a", { href: link("fleet") }, "See who is out of reach"), "."];
}

function slips(answer, reword) {
  const list = h("div.slips");
  const show = ({ unknown }) =>
    fill(
      list,
      unknown.map((name) => h("p", slip(name, answer.where, reword))),
    );
  post("/v1/check", { where: answer.where }).then(show, () => list.remove());
  return list;
}

function actions(answer) {
  const { id, saved, where } = answer;
  const save = (name, path) => async () => download(name, await file(path));
  const permanent = link("ask", { answer: id });
  const copyLink = async (element) => {
    await navigator.clipboard.writeText(new URL(permanent, location).href);
    fill(element, "Copied");
  };
  return h(
    "div.row.actions",
    saved && [
      h("a.button", { href: permanent }, "Permanent link"),
      button("", "Copy link", copyLink),
    ],
    button("", "Download CSV", () => downloadCsv(answer)),
    saved &&
      button("", "Download evidence", save(`evidence-${id}.json`, `/v1/queries/${id}/evidence`)),
    h("a.button.end", { href: link("watch", { where }) }, "Watch"),
    mayAsk() &&
      button("", "Name this question", (element) => {
        const naming = namingForm(where);
        element.replaceWith(naming);
        naming.elements.name.focus();
      }),
  );
}

/** Each row says how far to trust it, since a file is soon parted from this page. */
async function downloadCsv(answer) {
  const about = [
    answer.exact ? "every match heard" : "sample",
    answer.status,
    answer.where,
    answer.asked_at,
    answer.id,
  ];
  const rows = (await placesOf(answer.hosts)).map(({ host, store, region }) => [
    host,
    store,
    region,
    ...about,
  ]);
  const titles = ["host", "store", "region", "list", "status", "where", "asked_at", "answer"];
  download(`hosts-${answer.id}.csv`, new Blob([csv([titles, ...rows])], { type: "text/csv" }));
}

function trouble({ named_relays, unheard_stores, silent_hosts = [] }) {
  const relay = ({ relay }) => h("a", { href: link("fleet", { relay }) }, relay);
  const store = (store) => h("a", { href: link("fleet", { store }) }, store);
  const charges = Map.groupBy(
    named_relays.toSorted((a, b) => b.proven - a.proven),
    ({ offence, proven }) =>
      `${proven ? "Proven" : "Unproven"}: ${reading.OFFENCES[offence] ?? offence}`,
  );
  const sections = [
    ...[...charges].map(([charge, relays]) =>
      names("Named relays", charge, relays.map(relay), relays[0].proven),
    ),
    names("Stores out of reach", "Their hosts may match or not", unheard_stores.map(store)),
    names("Earlier matches now silent", "They were asked again by name", silent_hosts),
  ];
  return sections.some(Boolean) && h("div.trouble", sections);
}

function names(title, remark, items, proven = false) {
  if (items.length === 0) return false;
  const heading = h("h2", title, h(`span.badge.${proven ? "bad" : "warn"}`, number(items.length)));
  return h("section.card", heading, h("p.quiet", remark), nameList(items, NAMES_SHOWN));
}
