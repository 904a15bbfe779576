// One cell for each relay and store, from the queriers down.
//
// Lines between 5,000 nodes would hide them all, so only the chosen node's paths are lit.

import { fill, h } from "../dom.js";
import { number, plural } from "../format.js";

/** Each layer's cells are sized to cover about this area, within limits. */
const LAYER_AREA_PX = 40_000;
const [SMALLEST_PX, LARGEST_PX] = [7, 16];

export function fleetMap(choose) {
  const nodes = new WeakMap();
  let cells = new Map();
  const element = h("div.map", { onclick: ({ target }) => choose(nodes.get(target)) });

  function grid(members, among) {
    const cell = (node) => {
      const onLan = node.lan_hosts > 0;
      const made = h(`span.cell.${node.state}${onLan ? ".lan" : ""}`, {
        title: `${node.name}: ${node.state}${onLan ? ", using its LAN" : ""}`,
      });
      nodes.set(made, node);
      cells.set(node, made);
      return made;
    };
    const side = Math.round(
      Math.min(LARGEST_PX, Math.max(SMALLEST_PX, Math.sqrt(LAYER_AREA_PX / among))),
    );
    const troubled = members.filter((node) => node.state !== "ok").length;
    const label = `${number(troubled)} of ${number(members.length)} in trouble`;
    const made = h("div.cells", { role: "img", "aria-label": label });
    made.style.setProperty("--side", `${side}px`);
    for (const node of members) made.append(cell(node));
    return made;
  }

  function draw(fleet, queriers) {
    cells = new Map();
    const groups = (kind, key) =>
      [...Map.groupBy(fleet[kind].values(), (node) => node[key])].sort(([a], [b]) =>
        (a ?? Infinity) < (b ?? Infinity) ? -1 : 1,
      );
    const band = (title, remark, content) =>
      h("section", h("h3", title, h("span.quiet", remark)), content);
    const querier = ({ name, state }) =>
      h(
        `span.badge.verbatim.${state === "ready" ? "good" : "bad"}`,
        state === "ready" ? name : `${name} ${state}`,
      );
    const layer = ([depth, relays]) =>
      band(
        depth === null ? "Waiting" : `Layer ${depth + 1}`,
        plural(relays.length, "relay"),
        grid(relays, relays.length),
      );
    const region = ([name, stores]) =>
      band(name, plural(stores.length, "store"), grid(stores, fleet.store.size));
    fill(
      element,
      band("Queriers", "trusted", h("div.row", queriers.map(querier))),
      groups("relay", "layer").map(layer),
      h("div.stores", groups("store", "region").map(region)),
    );
  }

  function highlight(chosen) {
    const lit = chosen
      ? new Set([...reach(chosen, "above"), ...reach(chosen, "below")])
      : new Set();
    for (const [node, cell] of cells) {
      cell.classList.toggle("lit", lit.has(node));
      cell.classList.toggle("chosen", node === chosen);
    }
  }

  return { element, draw, highlight };
}

/** Every node that can be reached from `start` by going only "above" or only "below". */
export function reach(start, direction) {
  const found = new Set(start[direction]);
  for (const node of found) node[direction].forEach((next) => found.add(next));
  return found;
}
