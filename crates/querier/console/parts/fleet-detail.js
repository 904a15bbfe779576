// Beside the map: who is in trouble, and all about the chosen relay or store.

import { get, remove, session } from "../api.js";
import { button, complaint, download, fill, h, withCode } from "../dom.js";
import { moment, number, plural } from "../format.js";
import { OFFENCES } from "../explain.js";
import { flowFacts } from "./flows.js";
import { reach } from "./fleet-map.js";
import { nameList } from "./hosts.js";

const CHIPS_SHOWN = 18;
export const TONES = {
  ok: "good",
  unheard: "warn",
  waiting: "warn",
  down: "warn",
  accused: "warn",
  quarantined: "bad",
};
const MEANINGS = {
  unheard:
    "None of its hosts is heard, so answers say nothing about them. If its link is up, give it other relays with `tallyproof store move`.",
  waiting:
    "It has enrolled, and gets no paths until it has been seen to work. If it is running, check that the queriers can reach its address over UDP.",
  down: "It answers no pings. If it is running, check that the queriers can reach its address over UDP.",
  accused: `It ${OFFENCES.dropped_witnesses}. A firewall can look the same. Nothing is proven, so it stays in service.`,
  quarantined: `It ${OFFENCES.forged_witness}. Answers are built from the other paths.`,
};

export function troubleView(fleet, choose) {
  const nodes = [...fleet.relay.values(), ...fleet.store.values()];
  const list = (state, title) => {
    const found = nodes.filter((node) => node.state === state);
    return (
      found.length > 0 && [
        h("h3", title, h("span.quiet", number(found.length))),
        chips(found, choose),
      ]
    );
  };
  const lists = [
    list("quarantined", "Quarantined relays"),
    list("accused", "Accused relays"),
    list("down", "Relays that are down"),
    list("waiting", "Waiting relays"),
    list("unheard", "Unheard stores"),
  ];
  const calm = h("p.quiet", "Nothing. Choose any cell to see its paths.");
  return h(
    "section.card.attention",
    h("h2", "Needs attention"),
    lists.some(Boolean) ? lists : calm,
  );
}

/** `changed` is called after a quarantine has been lifted. */
export function detailView(node, choose, changed) {
  const top = node.layer === 0 ? "the queriers" : "None yet";
  const parents = node.above.length ? chips(node.above, choose) : top;
  const stores = [...reach(node, "below")].filter(({ kind }) => kind === "store");
  const hosts = stores.reduce((sum, store) => sum + store.agents, 0);
  const facts =
    node.kind === "store"
      ? {
          Region: node.region,
          Hosts: number(node.agents),
          LAN: lanUse(node),
          ...flowFacts(node.flow),
          Relays: parents,
        }
      : {
          Address: node.dns_name ? `${node.dns_name} (${node.address})` : node.address,
          Zone: node.zone ?? "None",
          Carries: `${plural(hosts, "host")} in ${plural(stores.length, "store")}`,
          "Reports to": parents,
        };
  const forged = node.state === "accused" && node.offence === "forged_witness";
  return h(
    "section.card.detail",
    h(
      "div.row",
      h("h2", { tabindex: -1 }, `${node.kind === "store" ? "Store" : "Relay"} ${node.name}`),
      h(`span.badge.${TONES[node.state]}`, node.state),
      button(".plain.end", "Close", () => choose()),
    ),
    node.state !== "ok" &&
      h("p", forged ? "It sent a forged witness." : withCode(MEANINGS[node.state])),
    pairs(Object.entries(facts)),
    node.state === "quarantined" && proofView(node, changed),
  );
}

function lanUse({ lan_allowed, lan_hosts }) {
  if (!lan_allowed) return "Turned off";
  if (lan_hosts === 0) return "Not in use: every host is asked directly";
  return `${plural(lan_hosts, "host")} last heard over it`;
}

function proofView({ name }, changed) {
  const path = `/v1/quarantine/${encodeURIComponent(name)}`;
  const element = h("div.proof", h("p.quiet", "Reading the proof…"));
  const lift = async () => {
    if (!confirm(`Let ${name} back in? It will be shut out again if it lies again.`)) return;
    await remove(path);
    await changed();
  };
  const show = (record) => {
    const text = JSON.stringify(record.proof, null, 1);
    fill(
      element,
      pairs([
        ["Since", moment(record.since)],
        ["Found by", record.found_by],
      ]),
      h("h3", "Proof", h("span.quiet", "its own signed report")),
      h("pre", { tabindex: 0 }, text),
      h(
        "div.row",
        button("", "Download proof", () => download(`proof-${name}.json`, new Blob([text]))),
        session.user.role === "admin" && button(".danger", "Lift quarantine", lift),
      ),
    );
  };
  get(path).then(show, (error) => fill(element, h("p.problem", complaint(error))));
  return element;
}

/** `facts` is a list of names and values. */
export function pairs(facts) {
  return h(
    "dl.pairs",
    facts.map(([name, value]) => [h("dt", name), h("dd", value)]),
  );
}

function chips(nodes, choose) {
  const chip = (node) => button(`.chip.${TONES[node.state]}`, node.name, () => choose(node));
  return nameList(nodes.map(chip), CHIPS_SHOWN);
}
