// What sweeps have learned about each store, and which stores make answers wait.

import { button, h, table } from "../dom.js";
import { number, plural } from "../format.js";

const SLOW_STORES_SHOWN = 10;

const roundTrip = (flow) => `${number(flow.round_trip_ms)} ms`;
const loss = (flow) => `${Math.round(flow.loss * 100)}%`;
const budget = (flow) => `${(flow.budget_kbit_s / 1000).toFixed(1)} Mbit/s`;

export function flowFacts(flow) {
  if (!flow) return { "Round trip": "Not measured yet" };
  return {
    "Round trip": roundTrip(flow),
    Loss: `${loss(flow)} each way`,
    Budget: budget(flow),
    Delayed: plural(flow.answers_delayed, "answer"),
  };
}

export function slowStoresView(stores, choose) {
  const slow = [...stores]
    .filter(({ flow }) => flow?.answers_delayed > 0)
    .sort((a, b) => b.flow.answers_delayed - a.flow.answers_delayed)
    .slice(0, SLOW_STORES_SHOWN);
  const row = (store) => {
    const { flow, name } = store;
    const figures = [number(flow.answers_delayed), roundTrip(flow), loss(flow), budget(flow)];
    const open = button(".chip", name, () => choose(store));
    return h(
      "tr",
      h("td", open),
      figures.map((text) => h("td.figure", text)),
    );
  };
  const titles = ["Answers delayed", "Round trip", "Loss", "Budget"];
  const columns = [["th", "Store"], ...titles.map((title) => ["th.figure", title])];
  return (
    slow.length > 0 &&
    h(
      "section.card.slow",
      h("h2", "Stores that made answers wait"),
      h("p.quiet", "Each answer counts against the store that it waited for longest."),
      table(columns, h("tbody", slow.map(row))),
    )
  );
}
