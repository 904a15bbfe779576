// How far enrolment has come through the list of stores, and what the agents are.

import { get, put, session } from "../api.js";
import { complaint, fill, h, keepFresh, table, withCode } from "../dom.js";
import { number } from "../format.js";

const REFRESH_MS = 30_000;
const SHOWN = 12;

export function rolloutView(left) {
  const [figures, status] = [h("div.stack"), h("p.quiet")];
  const outcome = h("p", { role: "status" });

  async function refresh() {
    fill(figures, view(await get("/v1/rollout")));
    fill(status);
  }

  async function importList({ target }) {
    const csv = await target.files[0]?.text();
    target.value = "";
    if (csv === undefined) return;
    try {
      const trial = await put("/v1/store-list", { csv, dry_run: true });
      const { added, changed, removed, left_out } = trial;
      const note = left_out ? ` Left out: ${left_out.join(", ")}.` : "";
      const question = `Add ${added}, change ${changed} and remove ${removed} of the stores?`;
      if (!confirm(question + note)) return;
      await put("/v1/store-list", { csv });
      fill(outcome, "Imported.");
      await refresh();
    } catch (error) {
      fill(outcome, h("span.problem", complaint(error)));
    }
  }

  keepFresh(refresh, REFRESH_MS, status, left);
  const picker = h("input", { type: "file", accept: ".csv,text/csv", onchange: importList });
  return h(
    "section.card.stack.rollout",
    { "aria-label": "Rollout" },
    h("h2", "Rollout"),
    figures,
    status,
    session.user.role === "admin" && h("label.row", "Import a list of stores", picker),
    outcome,
  );
}

function view({ summary, expected, enrolled, stores, builds }) {
  const hasList = stores.some(({ state }) => state !== "unlisted");
  const behind = stores.filter(({ state }) => hasList && state !== "complete");
  const rows = (items, cells) =>
    h(
      "tbody",
      items.slice(0, SHOWN).map((item) => h("tr", cells(item))),
    );
  return [
    h("p", summary),
    expected > 0 &&
      h("progress", { max: expected, value: enrolled, "aria-label": "Hosts enrolled" }),
    table(
      [
        ["th", "Agent version"],
        ["th", "Platform"],
        ["th.figure", "Hosts"],
      ],
      rows(builds, ({ version, platform, hosts }) => [
        h("td", version ?? h("span.quiet", "Not reported")),
        h("td", platform),
        h("td.figure", number(hosts)),
      ]),
    ),
    behind.length > 0 &&
      table(
        [
          ["th", "Store"],
          ["th.figure", "Enrolled"],
          ["th.figure", "Expected"],
        ],
        rows(behind, ({ name, state, enrolled, expected }) => [
          h("td", name),
          h("td.figure", number(enrolled)),
          h("td.figure", state === "unlisted" ? "Not listed" : expected && number(expected)),
        ]),
      ),
    Math.max(behind.length, builds.length) > SHOWN &&
      h("p.quiet", withCode("`tallyproof host rollout --all` lists the rest.")),
  ];
}
