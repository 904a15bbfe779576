// Questions that the queriers keep asking, whether or not anybody is looking.

import { get, mayAsk, remove, session, submit, trigger } from "../api.js";
import { button, complaint, fill, h, link, sleep, table, withCode } from "../dom.js";
import { clock, moment, number, plural, sentence } from "../format.js";
import { chart } from "../parts/chart.js";
import { hostLink, nameList } from "../parts/hosts.js";
import { monitorForm, monitorPath } from "../parts/monitor-form.js";
import { period, periodBadge } from "../parts/period.js";

const REFRESH_MS = 2000;
const CHECKS_DRAWN = 240;
const NOT_KNOWN = { tone: "warn", words: "Not known now" };
const EVENTS = {
  "monitor.firing": ["bad", "Fired"],
  "monitor.spread": ["bad", "Spread"],
  "monitor.changed": ["bad", "New matches"],
  "monitor.recovered": ["good", "Recovered"],
  "monitor.suspect": ["warn", "Suspect"],
  "monitor.stopped": ["warn", "Stopped"],
  "monitor.resumed": ["good", "Resumed"],
};

/** `name` shows one monitor, and `edit` its form. `where` or `create` starts a new one. */
export function monitorsPage({ name, edit, create, where, since_s, every_s }, left) {
  const body = h("div.stack");
  const failure = h("p.problem", { role: "alert" });
  const complain = (error) => fill(failure, complaint(error));

  /** Draws again only when something has changed, so that focus and tooltips stay. */
  async function follow(load, view) {
    let [data, drawn] = [null, null];
    while (!left.aborted) {
      try {
        data = await load();
        fill(failure);
      } catch (error) {
        data = error.code === 404 ? null : asLastKnown(data);
        complain(error);
      }
      if (JSON.stringify(data) !== drawn) fill(body, data && view(data));
      drawn = JSON.stringify(data);
      await sleep(REFRESH_MS, left);
    }
  }

  if (where || create) fill(body, monitorForm({ where, since_s, every_s }));
  else if (edit) get(monitorPath(name)).then((it) => fill(body, monitorForm(it)), complain);
  else if (name) {
    const paths = [monitorPath(name), `${monitorPath(name)}/history?limit=${CHECKS_DRAWN}`];
    const actions = actionsFor(name);
    follow(
      () => Promise.all(paths.map(get)),
      ([monitor, history]) => detailView(monitor, history, actions),
    );
  } else follow(() => get("/v1/monitors"), listView);
  return [h("h1.unseen", "Monitors"), failure, body];
}

/**
 * What was last read, with no monitor in it shown as OK any longer.
 * @param {unknown} data
 */
function asLastKnown(data) {
  /** @type {(key: string, value: any) => unknown} */
  const doubt = (key, value) =>
    key === "badges" ? [...value.filter(({ tone }) => tone === "bad"), NOT_KNOWN] : value;
  return JSON.parse(JSON.stringify(data, doubt));
}

function listView({ monitors }) {
  const columns = [
    ["th", "Name"],
    ["th", "State"],
    ["th.figure", "Matched"],
    ["th.figure", "Fires above"],
    ["th", "Question"],
    ["th", "Every"],
    ["th", "Checked"],
    ["th", "Owner"],
    ["th", "Webhook"],
  ];
  const row = (monitor) =>
    h(
      "tr",
      h("th.monitor-name", { scope: "row" }, h("a", { href: pageOf(monitor) }, monitor.name)),
      h("td", h("div.row", stateBadges(monitor))),
      h("td.figure", h("strong", monitor.figure)),
      h("td.figure.quiet", { "data-label": "Fires above" }, number(monitor.above)),
      h("td.wide", h("code", monitor.asks ?? monitor.where)),
      h("td.quiet", { "data-label": "Every" }, period(monitor.every_s)),
      h("td.quiet", { "data-label": "Checked" }, monitor.last_check && when(monitor.last_check.at)),
      h("td.quiet", { "data-label": "Owner:" }, monitor.owner),
      h(
        "td.quiet",
        { "data-label": "Webhook:" },
        monitor.webhook_error ? h("span.badge.bad", "Failing") : host(monitor.webhook),
      ),
    );
  const none = "None yet. A monitor asks on a schedule, and can call a webhook when a count rises.";
  return h(
    "section.card.monitors",
    h(
      "div.row",
      h("h2", "Monitors"),
      mayAsk() && h("a.button.end", { href: link("monitors", { create: 1 }) }, "New monitor"),
    ),
    monitors.length ? table(columns, h("tbody", monitors.map(row))) : h("p.quiet", none),
  );
}

/** The buttons are made once, so that the result of a webhook test survives the next redraw. */
function actionsFor(name) {
  const outcome = h("span", { role: "status" });
  const excused = h("span.quiet", { role: "status" });
  const test = async () => {
    fill(outcome);
    await trigger(`${monitorPath(name)}/test`);
    fill(outcome, h("span.badge.good", "The webhook accepted the call"));
  };
  const erase = async () => {
    if (!confirm(`Delete ${name} and its history, for everyone?`)) return;
    const from = location.hash;
    await remove(monitorPath(name));
    if (location.hash === from) location.hash = link("monitors");
  };
  /** @param {string[]} hosts */
  const excuse = async (hosts) => {
    const which = plural(hosts.length, "host");
    if (!confirm(`Let ${name} recover without a no from ${which}? They may still match.`)) return;
    await submit(`${monitorPath(name)}/excuse`, { hosts });
    fill(excused, `Excused ${which}. The next check will show it.`);
    setTimeout(() => fill(excused), 5 * REFRESH_MS);
  };
  return {
    excuse,
    excused,
    test: h("span.row", button("", "Test the webhook", test), outcome),
    edit: h("a.button", { href: link("monitors", { name, edit: 1 }) }, "Edit"),
    erase: h("span.row.end", button(".danger", "Delete", erase)),
  };
}

function detailView(monitor, { checks, events }, actions) {
  const { name, owner, above, webhook, webhook_error, last_check, firing_since } = monitor;
  const where = monitor.asks ?? monitor.where;
  const isAdmin = session.user.role === "admin";
  const isOwner = mayAsk() && owner.toLowerCase() === session.user.name.toLowerCase();
  const [mayChange, mayExcuse] = [isAdmin || (isOwner && !webhook), isAdmin || isOwner];
  const open = firing_since ? [...monitor.unconfirmed_hosts, ...monitor.awaited_hosts] : [];
  const key = (kind, label) => h("li", h(`span.swatch.${kind}`), label);
  const points = checks.toReversed().map((check) => ({
    ...check,
    asked_at: check.at,
    interval: check.count == null ? null : [check.count, check.at_most],
  }));
  const began = monitor.clearing_since ? "Fired" : "Firing since";
  const waiting = `${plural(monitor.pending_calls, "call")} will be tried again.`;
  return [
    h(
      `article.card.answer.${monitor.badges[0].tone}`,
      h(
        "div.row",
        stateBadges(monitor),
        h("strong", name),
        h("code", where),
        periodBadge(monitor.since_s),
        last_check && h("span.quiet.end", `Checked ${moment(last_check.at)}`),
      ),
      h("h2.headline", monitor.headline ?? "Waiting for the first check"),
      h(
        "p.advice",
        firing_since && h("strong", `${began} ${moment(firing_since)}. `),
        monitor.clearing_since && h("strong", `Clearing since ${moment(monitor.clearing_since)}. `),
        `It is asked every ${period(monitor.every_s)}, and fires above ${number(above)}. `,
        `It belongs to ${owner}. `,
        webhook ? `It calls ${host(webhook)}. ` : "It has no webhook. ",
        firing_since && last_check?.count <= above && stillFiring(last_check, above),
      ),
      monitor.warnings.map((warning) => h("p.notable", withCode(sentence(warning)))),
      namedHosts(
        "These matched, and count until they say no or are excused: ",
        monitor.unconfirmed_hosts,
        monitor.unconfirmed_count,
      ),
      namedHosts(
        "These could match, and hold up its recovery until they say no or are excused: ",
        monitor.awaited_hosts,
        monitor.awaited_count,
      ),
      last_check?.reason &&
        monitor.blind_spot !== "faulty_question" &&
        h("p.notable", withCode(sentence(last_check.reason))),
      webhook_error && h("p.problem", `${sentence(webhook_error)} ${waiting}`),
      points.length > 0 && [
        chart(points, {
          threshold: above,
          describe: ({ count }) => (count == null ? "no count" : number(count)),
        }),
        h(
          "ul.key",
          key("matched", "verified"),
          key("band", "what missing hosts could add"),
          key("threshold", "fires above"),
          key("doubtful", "suspect or incomplete: may be low"),
          key("gap", "no answer"),
        ),
      ],
      h(
        "div.row",
        h("a.button", { href: link("ask", { where, since_s: monitor.since_s }) }, "Ask it now"),
        mayExcuse &&
          open.length > 0 &&
          button("", "Excuse these hosts", () => actions.excuse(open)),
        actions.excused,
        mayChange
          ? [actions.edit, webhook && actions.test, actions.erase]
          : h("span.quiet", `Only ${webhook ? "" : "its owner or "}an admin can change it.`),
      ),
    ),
    h("section.card.events", h("h2", "Events"), eventsView(events)),
  ];
}

/**
 * @param {string} title
 * @param {string[]} first The first few of the hosts.
 * @param {number} count
 */
function namedHosts(title, first, count) {
  const links = first.map((name, n) => [n > 0 && ", ", hostLink(name)]);
  const more = count > first.length && `, and ${number(count - first.length)} more`;
  return first.length > 0 && h("p.notable", title, links, more);
}

function stillFiring({ status, reason, count, unconfirmed, awaited }, above) {
  if (status !== "verified") return "Only verified answers can show that it has recovered.";
  if (reason) return "It cannot recover while an outbreak could pass unseen.";
  const open = unconfirmed + (awaited ?? 0);
  return count + open > above
    ? `It is waiting for a no from ${plural(open, "host")}.`
    : "One more check like this, and it has recovered.";
}

function eventsView(events) {
  if (events.length === 0) return h("p.quiet", "It has had no events.");
  const columns = [
    ["th", "When"],
    ["th", "Event"],
    ["th", "What happened"],
    ["th", "Webhook"],
    ["td"],
  ];
  const row = ({ type, timestamp, data, delivery }) =>
    h(
      "tr",
      h("td.quiet", moment(timestamp)),
      h("td", h(`span.badge.${EVENTS[type][0]}`, EVENTS[type][1])),
      h(
        "td.wide",
        withCode(`${data.text}.`),
        data.hosts.length > 0 && nameList(data.hosts.map(hostLink), Infinity),
      ),
      h("td", { title: delivery?.error }, deliveryView(delivery)),
      h(
        "td",
        data.answer_id && h("a", { href: link("ask", { answer: data.answer_id }) }, "Answer"),
      ),
    );
  return table(columns, h("tbody", events.map(row)));
}

function deliveryView(delivery) {
  if (!delivery) return h("span.quiet", "None");
  if (delivery.state === "delivered") return h("span.quiet", "Delivered");
  if (delivery.state === "failed") return h("span.problem", "Given up");
  return delivery.error ? h("span.problem", `${plural(delivery.attempts, "failure")}`) : "Waiting";
}

const stateBadges = ({ badges }) => badges.map(({ tone, words }) => h(`span.badge.${tone}`, words));
const isToday = (time) => new Date(time).toDateString() === new Date().toDateString();
const when = (time) => (isToday(time) ? clock(time) : moment(time));
const host = (webhook) => (webhook ? new URL(webhook).host : "None");
const pageOf = ({ name }) => link("monitors", { name });
