// The facts that need a right of their own to group by. Admins mark and unmark them here.

import { get, put, remove, session } from "../api.js";
import { button, complaint, fill, form, h } from "../dom.js";

const PATH = "/v1/sensitive-facts";
const pathOf = (fact) => `${PATH}/${encodeURIComponent(fact)}`;

export function sensitiveView() {
  const isAdmin = session.user.role === "admin";
  const [list, problem] = [h("div.stack"), h("p.problem", { role: "alert" })];
  const complain = (error) => fill(problem, complaint(error));
  const input = h("input", {
    name: "fact",
    required: true,
    placeholder: "till.pin",
    "aria-label": "A fact to mark as sensitive",
  });

  async function refresh() {
    const { facts, searchable } = await get(PATH);
    const row = (fact) => {
      const isOpen = searchable.includes(fact);
      const toggle = () => save(fact, !isOpen).catch(complain);
      return h(
        "div.row",
        h("code", fact),
        isOpen && h("span.quiet", "Any analyst can search it"),
        isAdmin && button(".plain.end", isOpen ? "Restrict searches" : "Allow searches", toggle),
        isAdmin && button(".plain", "Unmark", () => unmark(fact)),
      );
    };
    fill(list, facts.map(row));
    fill(problem);
  }

  async function save(fact, searchable) {
    await put(`${pathOf(fact)}?searchable=${searchable}`, {});
    await refresh();
  }

  async function mark(fact) {
    await save(fact.trim(), false);
    input.value = "";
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
    h("p.quiet", `Searching these, or seeing their groups, needs a right that you ${may}.`),
    h("p.quiet", "Whoever can search a fact can work out its value, one question at a time."),
    list,
    isAdmin && form(".row", ({ fact }) => mark(fact).catch(complain), input, h("button", "Mark")),
    problem,
  );
}
