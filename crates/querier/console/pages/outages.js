// Hosts and stores that are not heard, by what their check-ins say.

import { get, session, submit } from "../api.js";
import { button, fill, h, keepFresh, link, table } from "../dom.js";
import { clock, moment, number, plural } from "../format.js";
import { hostLink, nameList } from "../parts/hosts.js";

const REFRESH_MS = 5_000;
const HOSTS_LISTED = 500;
const NAMES_SHOWN = 24;
// Ten thousand rows would freeze the page for seconds at each refresh.
const STORES_SHOWN = 200;
const STATES = {
  cut_off: { title: "Cut off", tone: "bad" },
  silent: { title: "Silent", tone: "warn" },
  partly_cut_off: { title: "Partly cut off", tone: "warn" },
  down: { title: "Down", tone: "plain" },
};
const COLUMNS = [
  ["th", "Store"],
  ["th", "Region"],
  ["th.figure", "Hosts"],
  ["th.figure", "Cut off"],
  ["th.figure", "Unheard"],
  ["th.figure", "Away"],
  ["th", "Since"],
  ["th", "Relays"],
  ["th", ""],
];

export function outagesPage(_, left) {
  const [summary, lists] = [h("dl.summary"), h("div.stack")];
  const freshness = h("p.quiet.small", { role: "status" }, "Loading…");
  let shown;

  async function refresh() {
    const outages = await get("/v1/outages");
    const path = `/v1/hosts?state=cut_off&limit=${HOSTS_LISTED}`;
    const cutOff = outages.cut_off ? (await get(path)).hosts.map(({ host }) => host) : [];
    fill(summary, figures(outages));
    fill(freshness, `As of ${clock(Date.now())}`);
    // Redrawing takes away the keyboard focus, so it waits for a change.
    const none = session.outOfDate.has("/v1/outages")
      ? "No outage is on record, but the latest sweep is not known."
      : "Every store is heard, and no host is cut off.";
    const latest = JSON.stringify([outages.stores, cutOff, none]);
    if (latest === shown) return;
    shown = latest;
    const alike = [...Map.groupBy(outages.stores, (it) => it.state + it.advice).values()];
    fill(
      lists,
      alike.map((stores) => storesView(stores, refresh)),
      alike.length === 0 && h("p.card.quiet", none),
      cutOff.length > 0 && hostsView(cutOff, outages.cut_off),
    );
  }

  keepFresh(refresh, REFRESH_MS, freshness, left);
  return [h("h1.unseen", "Outages"), summary, lists, freshness];
}

function figures({ cut_off, unheard, away, switched_off, check_in_s }) {
  const long = check_in_s < 60 ? `${2 * check_in_s} s` : `${Math.round(check_in_s / 30)} min`;
  const figure = (label, hosts, remark) =>
    h(
      `div.card.tile${hosts ? "" : ".empty"}`,
      h("dt", label),
      h("dd.figure", number(hosts)),
      h("dd.quiet", remark),
    );
  return [
    figure("Hosts cut off", cut_off, "check in, and are not heard"),
    figure("Hosts unheard", unheard, "may be down, or hidden"),
    figure("Hosts away", away, `no sign of life for ${long}`),
    figure("Hosts switched off", switched_off, "gave notice"),
  ];
}

function storesView(stores, onConfirmed) {
  const [{ state, advice }] = stores;
  const { title, tone } = STATES[state];
  const mayConfirm = state === "silent" && session.user.role === "admin";
  const confirming = (label, some) =>
    button("", label, async () => {
      const names = some.map(({ store }) => store);
      const which = names.length === 1 ? `${names[0]} is` : `${plural(names.length, "store")} are`;
      if (!confirm(`Do you know by other means that ${which} down?`)) return;
      await submit("/v1/outages", { stores: names });
      await onConfirmed();
    });
  const relay = (relay) => [h("a", { href: link("fleet", { relay }) }, relay), " "];
  const row = (it) =>
    h(
      "tr",
      h("td", h("a", { href: link("fleet", { store: it.store }) }, it.store)),
      h("td", it.region),
      [it.hosts, it.cut_off, it.unheard, it.away].map((hosts) => h("td.figure", number(hosts))),
      h("td", it.since && moment(it.since)),
      h("td", it.relays.map(relay)),
      h("td", mayConfirm && confirming("Confirm outage", [it])),
    );
  const regions = [...Map.groupBy(stores, ({ region }) => region)];
  const together = regions
    .filter(([, some]) => mayConfirm && some.length > 1)
    .map(([region, some]) => confirming(`Confirm all ${number(some.length)} in ${region}`, some));
  const rows = h("tbody", stores.slice(0, STORES_SHOWN).map(row));
  const showAll = (element) => {
    fill(rows, stores.map(row));
    element.remove();
  };
  return h(
    "section.card.outages",
    { "aria-label": title },
    h("div.row", h("h2", title, h(`span.badge.${tone}`, number(stores.length))), together),
    h("p.quiet", advice),
    table(COLUMNS, rows),
    stores.length > STORES_SHOWN && button("", `Show all ${number(stores.length)}`, showAll),
  );
}

function hostsView(names, total) {
  const rest = h("p.quiet", "For all: ", h("code", "tallyproof host list --state cut_off"));
  return h(
    "section.card.outages",
    h("h2", "Hosts that are cut off", h("span.badge.bad", number(total))),
    nameList(names.map(hostLink), NAMES_SHOWN),
    names.length === HOSTS_LISTED && rest,
  );
}
