// The facts that need a right of their own to group by. Admins mark and unmark them here.

import { get, put, remove, session } from "../api.js";
import { button, fill, form, h, withCode } from "../dom.js";
import { sentence } from "../format.js";

const PATH = "/v1/sensitive-facts";
const pathOf = (fact) => `${PATH}/${encodeURIComponent(fact)}`;

export function sensitiveView() {
  const isAdmin = session.user.role === "admin";
  const [list, problem] = [h("div.stack"), h("p.problem", { role: "alert" })];
  const complain = (error) => fill(problem, withCode(sentence(error.message)));
  const input = h("input", {
    name: "fact",
    required: true,
    placeholder: "till.pin",
    "aria-label": "A fact to mark as sensitive",
  });

  async function refresh() {
    const { facts } = await get(PATH);
    const row = (fact) =>
      h("div.row", h("code", fact), isAdmin && button(".plain.end", "Unmark", () => unmark(fact)));
    fill(list, facts.map(row));
    fill(problem);
  }

  async function mark(fact) {
    await put(pathOf(fact.trim()), {});
    input.value = "";
    await refresh();
  }

  async function unmark(fact) {
    if (!confirm(`Let every reader see ${fact} in groups, also in saved answers?`)) return;
    await remove(pathOf(fact));
    await refresh();
  }

  refresh().catch(complain);
  const may = isAdmin || session.user.sensitive ? "have" : "do not have";
  return h(
    "section.card.stack.sensitive",
    h("h2", "Sensitive facts"),
    h("p.quiet", `Grouping by these, or reading such groups, needs a right that you ${may}.`),
    list,
    isAdmin && form(".row", ({ fact }) => mark(fact).catch(complain), input, h("button", "Mark")),
    problem,
  );
}
