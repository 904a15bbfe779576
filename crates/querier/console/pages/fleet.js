// Every querier, relay and store, and which of them are in trouble.

import { get, readiness, session } from "../api.js";
import { fill, form, h, keepFresh, link } from "../dom.js";
import { clock, number, plural } from "../format.js";
import { clonesView } from "../parts/clones.js";
import { extraPathsView } from "../parts/extra-paths.js";
import { detailView, troubleView } from "../parts/fleet-detail.js";
import { fleetMap } from "../parts/fleet-map.js";
import { slowStoresView } from "../parts/flows.js";
import { keysView } from "../parts/keys.js";
import { rolloutView } from "../parts/rollout.js";
import { sensitiveView } from "../parts/sensitive.js";

const REFRESH_MS = 10_000;

export function fleetPage(chosen, left) {
  const summary = h("dl.summary");
  const [detail, trouble] = [h("div", { "aria-live": "polite" }), h("div")];
  const [slow, extra] = [h("div"), h("div")];
  const freshness = h("span.quiet.end", "Loading…");
  const notFound = h("span.problem", { role: "alert" });
  const map = fleetMap(choose);
  const clones = clonesView();
  let fleet = { relay: new Map(), store: new Map() };
  let shown;

  const chosenNode = () => fleet.relay.get(chosen.relay) ?? fleet.store.get(chosen.store);

  function choose(node) {
    chosen = node ? { [node.kind]: node.name } : {};
    history.replaceState(null, "", link("fleet", chosen));
    showChoice();
    detail.querySelector("h2")?.focus();
  }

  function showChoice() {
    const node = chosenNode();
    map.highlight(node);
    fill(detail, node && detailView(node, choose, refresh));
  }

  const showSlow = () => fill(slow, slowStoresView(fleet.store.values(), choose));

  async function find(typed) {
    const name = typed.name.trim();
    const node = fleet.relay.get(name) ?? fleet.store.get(name);
    fill(notFound);
    choose(node);
    if (node || !name) return;
    await get(`/v1/hosts/${encodeURIComponent(name)}`).then(
      () => notFound.isConnected && (location.hash = link("host", { name })),
      ({ code, message }) =>
        fill(notFound, code === 404 ? "No host, relay or store has that name." : message),
    );
  }

  async function refresh() {
    const lists = await Promise.all([get("/v1/relays"), get("/v1/stores")]);
    await clones.refresh();
    const { paths } = await get("/v1/extra-paths");
    fill(extra, extraPathsView(paths)).hidden = paths.length === 0;
    const queriers = await Promise.all(session.configured.map(querier));
    fill(freshness, `As of ${clock(Date.now())}`);
    // Redraw only when the data has changed, because redrawing takes away the keyboard focus.
    // `flow` and `lan_hosts` change with every sweep, so they count only when they come or go.
    const coarse = (key, value) => (["flow", "lan_hosts"].includes(key) ? Boolean(value) : value);
    const latest = JSON.stringify([lists, queriers], coarse);
    const current = linked(lists[0].relays, lists[1].stores);
    fill(summary, figures(current, queriers));
    if (latest === shown) {
      for (const { name, flow, lan_hosts } of current.store.values()) {
        Object.assign(fleet.store.get(name), { flow, lan_hosts });
      }
      if (!slow.contains(document.activeElement)) showSlow();
      if (chosen.store && !detail.contains(document.activeElement)) showChoice();
      return;
    }
    shown = latest;
    fleet = current;
    map.draw(fleet, queriers);
    fill(trouble, troubleView(fleet, choose));
    showSlow();
    showChoice();
  }

  keepFresh(refresh, REFRESH_MS, freshness, left);
  const name = h("input", {
    name: "name",
    type: "search",
    placeholder: "Find a host, relay or store",
    "aria-label": "Find a host, relay or store",
  });
  return [
    h("h1.unseen", "Fleet"),
    summary,
    h(
      "div.fleet",
      h(
        "div.stack",
        h("section.card", form(".row", find, name, notFound, freshness), map.element),
        extra,
        slow,
        rolloutView(left),
      ),
      h("aside.stack", detail, clones.element, trouble, keysView(left), sensitiveView()),
    ),
  ];
}

async function querier(origin) {
  return { name: new URL(origin).host, state: await readiness(origin) };
}

/** Relays and stores by name, each with the nodes directly `above` and `below` it. */
function linked(relays, stores) {
  const byName = (kind, list) =>
    new Map(list.map((node) => [node.name, { ...node, kind, below: [] }]));
  const fleet = { relay: byName("relay", relays), store: byName("store", stores) };
  for (const node of [...fleet.relay.values(), ...fleet.store.values()]) {
    node.above = (node.parents ?? node.relays).flatMap((name) => fleet.relay.get(name) ?? []);
    for (const parent of node.above) parent.below.push(node);
  }
  return fleet;
}

function figures(fleet, queriers) {
  const having = (kind, state) => [...fleet[kind].values()].filter((node) => node.state === state);
  const [unheard, accused, quarantined] = [
    having("store", "unheard"),
    having("relay", "accused"),
    having("relay", "quarantined"),
  ];
  const hosts = unheard.reduce((sum, store) => sum + store.agents, 0);
  const onLan = [...fleet.store.values()].filter((store) => store.lan_hosts > 0);
  const lanHosts = onLan.reduce((sum, store) => sum + store.lan_hosts, 0);
  const down = queriers.filter(({ state }) => state !== "ready");
  const figure = (state, label, nodes, remark) =>
    h(
      `div.card.tile${nodes.length ? "" : ".empty"}`,
      h("dt", h(`span.cell.${state}`), label),
      h("dd.figure", number(nodes.length)),
      h("dd.quiet", remark),
    );
  return [
    figure(
      "unheard",
      "Stores unheard",
      unheard,
      `of ${number(fleet.store.size)}, with ${plural(hosts, "host")}`,
    ),
    figure("down", "Relays down", having("relay", "down"), `of ${number(fleet.relay.size)}`),
    figure("accused", "Relays accused", accused, `of ${number(fleet.relay.size)}, without proof`),
    figure(
      "quarantined",
      "Relays quarantined",
      quarantined,
      `of ${number(fleet.relay.size)}, on proof`,
    ),
    figure("down", "Queriers not ready", down, `of ${queriers.length}, seen from this browser`),
    figure(
      "lan",
      "Stores using a LAN",
      onLan,
      `of ${number(fleet.store.size)}, for ${plural(lanHosts, "host")}`,
    ),
  ];
}
