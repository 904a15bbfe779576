// Shows one answer. It leads with what is known, and never presents an unheard host as a "no".

import { file, liveLink, mayAsk, post, session } from "../api.js";
import { button, complaint, download, fill, h, link, withCode } from "../dom.js";
import { moment, number, percent, plural, roughly, sentence } from "../format.js";
import * as explain from "../explain.js";
import sentences from "../sentences.js";
import { fixButton, slip } from "./editor.js";
import { groupsView } from "./groups.js";
import { hitsView } from "./hits.js";
import { hostLink, hostsView, nameList } from "./hosts.js";
import { lateView } from "./late.js";
import { periodBadge } from "./period.js";
import { exportHosts, exportMatches, listsView } from "./lists.js";
import { namingForm } from "./questions.js";

const NAMES_SHOWN = 12;

/**
 * `reword` puts another expression in the box, and `regroup` in the one for groups. `askBy` asks the
 * same question with other groups.
 */
export function answerView(answer, reword, regroup, askBy) {
  const advice = [answer.reason && withCode(`${sentence(answer.reason)} `), explain.advice(answer)];
  return [
    h(
      `article.card.answer.${explain.tone(answer)}`,
      h(
        "div.row",
        statusBadge(answer),
        savedBadge(answer),
        h("span.quiet.end", provenance(answer)),
      ),
      h("h2.headline", explain.headline(answer)),
      accountView(answer),
      h("p.advice", advice, answer.status === "suspect" && whoIsSilent()),
      warningsView(answer, reword),
      explain.failsTooOften(answer) && likelyMistakes(answer.where, reword),
      answer.groups?.some((group) => group.failed) && likelyMistakes(answer.group_by, regroup),
      answer.scanned?.map((sentence) => h("p.quiet.small", withCode(sentence))),
      breakdown(answer),
      answer.explanation.waiting && h("p.quiet.small.waited-for", answer.explanation.waiting),
      h("p.asked", h("span.quiet", "Asked "), h("code", answer.where), optionBadges(answer)),
      actions(answer),
    ),
    answer.saved && answer.unheard_count > 0 && lateView(answer),
    groupsView(answer),
    hitsView(answer),
    trouble(answer),
    answer.hosts.length > 0 && hostsView(answer, askBy),
    hasLists(answer) && listsView(answer),
  ];
}

const hasLists = (answer) => explain.hasFullLists(answer) && answer.saved;

export function optionBadges({ group_by, since_s }) {
  return [group_by && [" ", h("span.quiet", "by "), h("code", group_by)], periodBadge(since_s)];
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
    h("p.advice", complaint(refusal), " This says nothing about whether any host matches."),
    refusal.code === 0 && unreachable,
  );
}

/** Answers saved by older releases have no `warnings` field. */
export function warningsView({ warnings = [], where }, reword) {
  if (warnings.length === 0) return false;
  const lines = warnings.map((warning) => h("p", h("strong", "Warning: "), withCode(warning)));
  const offer = ({ fixed }) => lines.at(-1).append(fill(h("span"), fixButton(fixed, reword)));
  if (reword) post("/v1/check", { where }).then(offer, () => {});
  return h("div.likely-mistakes.warnings", lines);
}

export function accountView(answer) {
  return h("p.account", explain.account(answer));
}

export function statusBadge(answer) {
  return h(`span.badge.${explain.tone(answer)}`, answer.status);
}

/** The fleet as one bar. A part that is not empty always gets a few pixels. */
export function bar(answer) {
  const parts = Object.entries(explain.split(answer)).filter(([, hosts]) => hosts > 0);
  const part = ([kind, hosts]) => h(`span.${kind}`, { style: { flexGrow: hosts } });
  return h("div.bar", { "aria-hidden": "true" }, parts.map(part));
}

function breakdown(answer) {
  const { matched, notMatched, failed, unheard, switchedOff, dormant } = explain.split(answer);
  const [hasReceipts, notAsked] = [explain.hasReceipts(answer), answer.not_asked ?? 0];
  const [asked, whole] = [answer.registered - notAsked, notAsked ? "those asked" : "the fleet"];
  const share = (hosts) => `${percent(hosts / Math.max(1, asked))} of ${whole}`;
  const estimate = (hosts) => (hosts ? `≈ ${roughly(hosts)}` : "None seen");
  const tile = (kind, label, hosts, remark = share(hosts), old = estimate(hosts)) =>
    h(
      `div.tile${hosts || kind === "matched" ? "" : ".empty"}`,
      { "data-part": kind },
      h("dt", h(`span.swatch.${kind}`), label),
      h("dd.figure", hasReceipts ? number(hosts) : old),
      h("dd.quiet", remark),
    );
  const answered = [
    tile("matched", "Matched", matched, certainty(answer), explain.count(answer)),
    tile("notMatched", "Did not match", notMatched - notAsked),
  ];
  const kinds = explain.unheardKinds(answer).map((kind) => h("div", kind));
  const unknown = [
    tile("failed", "Failed", failed),
    tile("unheard", "Unheard", unheard, [share(unheard), ...kinds]),
    hasReceipts && tile("switchedOff", "Switched off", switchedOff),
    dormant > 0 && tile("dormant", "Dormant", dormant),
  ];
  const ruledOut = tile("notAsked", "Ruled out", notAsked, "by their labels, whether on or off");
  const group = (title, tiles) => h("section", h("h3", title), h("dl", tiles));
  return [
    bar(answer),
    h(
      "div.tiles",
      group("Hosts that told us", answered),
      group("Hosts that could be either", unknown),
      notAsked > 0 && group("Hosts that were not asked", ruledOut),
    ),
  ];
}

function certainty(answer) {
  const { status, count, interval, matching_receipts: receipts, explanation } = answer;
  if (count == null || !interval) return "no count";
  const remarks = [
    receipts != null && receipts !== count && "by their receipts",
    status === "suspect" && interval[0] < interval[1] && "and any of the missing",
    ...explanation.ranges,
  ].filter(Boolean);
  if (remarks.length) return remarks.map((remark) => h("div", remark));
  if (explain.isWhole(answer)) return "an exact count";
  return receipts == null ? "estimated from a sample" : "by their receipts";
}

function savedBadge({ saved }) {
  if (saved) return h("span.badge", "saved");
  return [
    h("span.badge.bad", "not saved"),
    h("span.problem", "Too few queriers confirmed it. Download what you need now."),
  ];
}

function provenance({ asked_at, answered_at, asked_by, witnesses, registered, explanation }) {
  const seconds = (new Date(answered_at) - new Date(asked_at)) / 1000;
  const effort = `${plural(registered, "host")} in ${seconds.toFixed(2)} s`;
  const facts = explanation.facts_age && `facts ${explanation.facts_age}`;
  return [effort, facts, `${number(witnesses)} witnesses`, asked_by, moment(asked_at)]
    .filter(Boolean)
    .join(" · ");
}

function whoIsSilent() {
  return [" ", h("a", { href: link("outages") }, "See who is out of reach"), "."];
}

export function likelyMistakes(where, reword) {
  const list = h("div.likely-mistakes");
  const show = ({ unknown }) =>
    fill(
      list,
      unknown.map((name) => h("p", slip(name, where, reword))),
    );
  post("/v1/check", { where }).then(show, () => list.remove());
  return list;
}

function actions(answer) {
  const { id, saved, where } = answer;
  const [evidence, registry] = [`evidence-${id}.json`, `fleet-${id}.json`];
  const howToCheck = h("p.quiet.small.how-to-check", { role: "status" });
  const save = (name, path) => async () => {
    download(name, await file(path));
    const command = h("code", `tallyproof verify ${evidence} --fleet ${registry}`);
    fill(howToCheck, "With both the evidence and the registry, run ", command);
  };
  const permanent = link("ask", { answer: id });
  const copyLink = async (element) => {
    await navigator.clipboard.writeText(await liveLink(permanent));
    fill(element, "Copied");
  };
  return h(
    "div.row.actions",
    saved && [
      h("a.button", { href: `${session.queriers[0]}/${permanent}` }, "Permanent link"),
      button("", "Copy link", copyLink),
    ],
    button("", "Download CSV", () => exportMatches(answer)),
    !saved &&
      explain.listsOnlySome(answer) &&
      h(
        "span.problem",
        `It has only the ${number(answer.hosts.length)} of ${number(answer.count)} matches that signed.`,
      ),
    saved && [
      button("", "Download evidence", save(evidence, `/v1/queries/${id}/evidence`)),
      button("", "Download registry", save(registry, `/v1/fleet?answer=${id}`)),
    ],
    h("a.button.end", { href: link("watch", { where, since_s: answer.since_s }) }, "Watch"),
    mayAsk() &&
      button("", "Name this question", (element) => {
        const naming = namingForm(where);
        element.replaceWith(naming);
        naming.elements.name.focus();
      }),
    howToCheck,
  );
}

/** Each list of what the count leaves out, with what to do about it. */
function trouble(answer) {
  const { hosts_to_check: lists = [], charges = [] } = answer.explanation;
  const relay = ({ relay }) => h("a", { href: link("fleet", { relay }) }, relay);
  const store = (store) => h("a", { href: link("fleet", { store }) }, store);
  const allUnheard = () => exportHosts(answer.id, "csv", { state: "unheard" });
  const hosts = ({ title, kind, total, hosts, advice }) =>
    names(title, advice, hosts.map(hostLink), {
      total,
      tone: kind === "withheld" ? "bad" : "warn",
      action:
        kind === "unheard" &&
        answer.saved &&
        h("div.row.actions", button("", "Download all unheard hosts", allUnheard)),
    });
  const charged = answer.named_relays.map((named, n) => ({ ...named, charge: charges[n] }));
  const relays = ([charge, named]) =>
    names(
      "Named relays",
      `Each ${charge}. ${named[0].proven ? "Choose one to see the proof." : sentences.unproven_relays}`,
      named.map(relay),
      { tone: named[0].proven ? "bad" : "warn" },
    );
  const sections = [
    ...lists.filter(({ kind }) => kind !== "unheard").map(hosts),
    names(
      "Unheard stores",
      `${sentences.unheard_stores} The Outages page says which are down and which are cut off.`,
      answer.unheard_stores.map(store),
    ),
    ...[
      ...Map.groupBy(
        charged.toSorted((a, b) => b.proven - a.proven),
        ({ charge }) => charge,
      ),
    ].map(relays),
    ...lists.filter(({ kind }) => kind === "unheard").map(hosts),
  ];
  return sections.some(Boolean) && h("div.trouble", sections);
}

function names(title, remark, items, { tone = "warn", total = number(items.length), action } = {}) {
  if (items.length === 0) return false;
  const heading = h("h2", title, h(`span.badge.${tone}`, total));
  const list = nameList(items, NAMES_SHOWN);
  return h("section.card", heading, h("p.quiet", withCode(remark)), list, action);
}
