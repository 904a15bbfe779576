// The full lists of a saved answer. A list may hold the whole fleet, so each is fetched only when
// it is chosen.

import { file, get } from "../api.js";
import { button, download, fill, h } from "../dom.js";
import { csv, number, sentence } from "../format.js";
import { basis, listsOnlySome, split } from "../explain.js";
import { hostLink, placesOf } from "./hosts.js";

const NAMES_SHOWN = 60;
const FETCHED_AT_ONCE = 20_000;

/** Downloads the hosts in one `state`. With `host`, only those whose names have that in them. */
export async function exportHosts(id, format, { state, host = "" }) {
  const query = new URLSearchParams({ format, state, host });
  download(`${state}-${id}.${format}`, await file(`/v1/queries/${id}/export?${query}`));
}

/** An answer that was not saved has only the matches that signed, which get the same columns. */
export async function exportMatches(answer) {
  const { id, saved, hosts } = answer;
  if (saved) return exportHosts(id, "csv", { state: "matched" });
  const about = ["matched", true, listsOnlySome(answer), id];
  const rows = (await placesOf(hosts)).map((it) => [it.host, it.store, it.region, ...about]);
  const titles = ["host", "store", "region", "state", "signed", "sampled", "answer"];
  download(`matched-${id}.csv`, new Blob([csv([titles, ...rows])], { type: "text/csv" }));
}

export function listsView(answer) {
  const { matched, failed, unheard, switchedOff, dormant } = split(answer);
  const states = [
    ["matched", "Matched", matched],
    ["failed", "Failed", failed],
    ["unheard", "Unheard", unheard],
    answer.away > 0 && ["away", "Unheard and away", answer.away],
    answer.cut_off > 0 && ["cut_off", "Unheard and cut off", answer.cut_off],
    ["switched_off", "Switched off", switchedOff],
    dormant > 0 && ["dormant", "Dormant", dormant],
  ].filter(Boolean);
  const option = ([value, title, hosts]) => h("option", { value }, `${title} (${number(hosts)})`);
  const state = h("select", { "aria-label": "Which hosts", onchange: show }, states.map(option));
  const filter = h("input", {
    type: "search",
    placeholder: "Find a host",
    "aria-label": "Find a host",
    oninput: show,
  });
  const [list, note] = [h("ul.names"), h("p.quiet.small", { role: "status" }, "Reading the list…")];
  const lists = new Map();

  async function show() {
    const [chosen, text] = [state.value, filter.value];
    if (!lists.has(chosen)) {
      fill(list);
      lists.set(chosen, get(`/v1/queries/${answer.id}/hosts?state=${chosen}`));
    }
    const { hosts = [], message } = await lists.get(chosen).catch((refusal) => refusal);
    if (message) lists.delete(chosen);
    if (chosen !== state.value || text !== filter.value) return;
    const part = text.toLowerCase();
    const found = hosts.filter((host) => host.toLowerCase().includes(part));
    fill(
      list,
      found.slice(0, NAMES_SHOWN).map((host) => h("li", hostLink(host))),
    );
    fill(note, message ? h("span.problem", sentence(message)) : howMany(found.length));
  }
  // The first list can be megabytes, so a large one waits until somebody wants it.
  const load = () => button("", `List all ${number(matched)} matches`, show);
  if (matched <= FETCHED_AT_ONCE) show();
  else fill(note, load());

  const save = (title, format) =>
    button("", title, () =>
      exportHosts(answer.id, format, { state: state.value, host: filter.value }),
    );
  return h(
    "section.card.lists",
    h("h2", "Every host"),
    h("p.quiet", basis(answer)),
    h("div.row", state, filter, save("CSV", "csv"), save("JSON lines", "jsonl")),
    list,
    note,
  );
}

function howMany(found) {
  if (found === 0) return "None.";
  return found > NAMES_SHOWN && `The first ${NAMES_SHOWN} of ${number(found)}, in order of name.`;
}
