// Shows one answer. It leads with what is known, and never presents an unheard host as a "no".

import { file, get, mayAsk, post, session } from "../api.js";
import { button, download, fill, h, link, withCode } from "../dom.js";
import { csv, moment, number, percent, plural, roughly, sentence } from "../format.js";
import * as explain from "../explain.js";
import sentences from "../sentences.js";
import { fixButton, slip } from "./editor.js";
import { groupsView } from "./groups.js";
import { hostLink, hostsView, nameList, placesOf } from "./hosts.js";
import { exportHosts, listsView } from "./lists.js";
import { namingForm } from "./questions.js";

const NAMES_SHOWN = 12;

/** `reword` puts another expression in the box. */
export function answerView(answer, reword) {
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
      explain.failsTooOften(answer) && likelyMistakes(answer, reword),
      breakdown(answer),
      h("p.asked", h("span.quiet", "Asked "), h("code", answer.where), optionBadges(answer)),
      actions(answer),
    ),
    groupsView(answer),
    trouble(answer),
    answer.hosts.length > 0 && hostsView(answer),
    hasLists(answer) && listsView(answer),
  ];
}

const hasLists = (answer) => explain.hasFullLists(answer) && answer.saved;

export function optionBadges({ group_by }) {
  return group_by && [" ", h("span.quiet", "by "), h("code", group_by)];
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
  const { matched, notMatched, failed, unheard, switchedOff } = explain.split(answer);
  const hasReceipts = explain.hasReceipts(answer);
  const share = (hosts) => `${percent(hosts / Math.max(1, answer.registered))} of the fleet`;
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
    tile("notMatched", "Did not match", notMatched),
  ];
  const kinds = explain.unheardKinds(answer).map((kind) => h("div", kind));
  const unknown = [
    tile("failed", "Failed", failed),
    tile("unheard", "Unheard", unheard, [share(unheard), ...kinds]),
    hasReceipts && tile("switchedOff", "Switched off", switchedOff),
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

/** Chance does not explain who is missing from a suspect answer, so it is given no range. */
function certainty(answer) {
  const { status, count, interval, matching_receipts: receipts } = answer;
  if (count == null || !interval) return "no count";
  const range = ([low, high]) => (low < high ? `${number(low)} to ${number(high)}` : number(low));
  const likely = explain.likelyInterval(answer);
  const ranges = [
    answer.likely_interval && range(interval),
    (!answer.likely_interval || likely[1] < interval[1]) &&
      `${range(likely)} if hosts went unheard by chance`,
  ];
  const remarks = [
    receipts != null && receipts !== count && "by their receipts",
    ...(status === "suspect"
      ? [answer.silent_share + explain.switchedOffShare(answer) > 0 && "and any of the missing"]
      : ranges.filter(() => interval[0] < interval[1])),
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
  return [" ", h("a", { href: link("outages") }, "See who is out of reach"), "."];
}

function likelyMistakes(answer, reword) {
  const list = h("div.likely-mistakes");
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
    button("", "Download CSV", () =>
      hasLists(answer) && explain.listsOnlySome(answer)
        ? exportHosts(id, "csv")
        : downloadCsv(answer),
    ),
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

/**
 * Each row carries the answer's status and the kind of list, because the file is often read without
 * this page.
 */
async function downloadCsv(answer) {
  const about = [
    explain.listsOnlySome(answer)
      ? "sample"
      : answer.exact
        ? "every match heard"
        : "proven matches",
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

/** Each list of what the count leaves out, with what to do about it. */
function trouble(answer) {
  const { withheld_hosts = [], silent_hosts = [], switched_off_hosts = [] } = answer;
  const relay = ({ relay }) => h("a", { href: link("fleet", { relay }) }, relay);
  const store = (store) => h("a", { href: link("fleet", { store }) }, store);
  const charges = Map.groupBy(
    answer.named_relays.toSorted((a, b) => b.proven - a.proven),
    ({ offence, proven }) =>
      proven
        ? `Proven: ${explain.OFFENCES[offence] ?? offence}. Choose one to see the proof.`
        : offence === "forged_witness"
          ? "Unproven: sent a forged witness. This answer holds no proof of that."
          : `Unproven: ${explain.OFFENCES[offence] ?? offence}. A firewall can look the same.`,
  );
  const sections = [
    names("Withheld hosts", sentences.withheld_hosts, withheld_hosts.map(hostLink), {
      tone: "bad",
    }),
    names("Earlier matches now unheard", sentences.silent_hosts, silent_hosts.map(hostLink)),
    names(
      "Earlier matches switched off",
      sentences.switched_off_hosts,
      switched_off_hosts.map(hostLink),
    ),
    names(
      "Unheard stores",
      `${sentences.unheard_stores} The Outages page says which are down and which are cut off.`,
      answer.unheard_stores.map(store),
    ),
    ...[...charges].map(([charge, relays]) =>
      names("Named relays", charge, relays.map(relay), { tone: relays[0].proven ? "bad" : "warn" }),
    ),
    unheardHosts(answer),
  ];
  return sections.some(Boolean) && h("div.trouble", sections);
}

function unheardHosts({ id, saved, unheard_count: total, unheard_hosts: hosts = [] }) {
  const downloadAll = async () => {
    const { hosts } = await get(`/v1/queries/${id}/hosts?state=unheard`);
    const rows = [["host", "state", "answer"], ...hosts.map((host) => [host, "unheard", id])];
    download(`unheard-${id}.csv`, new Blob([csv(rows)], { type: "text/csv" }));
  };
  const some = total > hosts.length ? `These are ${hosts.length} of them. ` : "";
  return names("Unheard hosts", some + sentences.unheard_hosts, hosts.map(hostLink), {
    total,
    action: saved && h("div.row.actions", button("", "Download all unheard hosts", downloadAll)),
  });
}

function names(title, remark, items, { tone = "warn", total = items.length, action } = {}) {
  if (items.length === 0) return false;
  const heading = h("h2", title, h(`span.badge.${tone}`, number(total)));
  const list = nameList(items, NAMES_SHOWN);
  return h("section.card", heading, h("p.quiet", withCode(remark)), list, action);
}
