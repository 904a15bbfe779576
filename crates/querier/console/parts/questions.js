// Questions that have names. Everyone sees the same ones, here and with `tallyproof ask --named`.

import { get, mayAsk, put, remove } from "../api.js";
import { button, complaint, fill, form, h, link, table } from "../dom.js";

const path = (name) => `/v1/questions/${encodeURIComponent(name)}`;

export function namingForm(where) {
  const failure = h("span.problem", { role: "alert" });
  async function save({ name }) {
    try {
      const { questions } = await get("/v1/questions");
      const taken = questions.find((other) => other.name === name && other.where !== where);
      if (taken && !confirm(`Replace the question that ${taken.named_by} named ${name}?`)) return;
      await put(path(name), { where });
      element.replaceWith(h("span.badge.good.verbatim", { role: "status" }, `Named ${name}`));
    } catch (error) {
      fill(failure, complaint(error));
    }
  }
  const name = h("input", {
    name: "name",
    required: true,
    placeholder: "unpatched-tills",
    "aria-label": "Name",
  });
  const element = form(".row", save, name, h("button", "Save"), failure);
  return element;
}

export function questionsView() {
  const list = h("div");
  const row = ({ name, where, description, named_by }) => {
    const forget = () => confirm(`Forget ${name}, for everyone?`) && remove(path(name)).then(load);
    return h(
      "tr",
      h("th", { scope: "row" }, name),
      h(
        "td.wide",
        h("a", { href: link("ask", { where }) }, h("code", where)),
        h("div.quiet", description),
      ),
      h("td.quiet", named_by),
      h("td", h("a", { href: link("watch", { where }) }, "Watch")),
      h("td", mayAsk() && button(".plain", "Forget", forget)),
    );
  };
  async function load() {
    const { questions } = await get("/v1/questions");
    const columns = [["th", "Name"], ["th", "Question"], ["th", "Named by"], ["td"], ["td"]];
    const none = h("p.quiet", "None yet. Ask one, and choose “Name this question”.");
    fill(list, questions.length ? table(columns, h("tbody", questions.map(row))) : none);
  }
  load().catch((error) => fill(list, h("p.problem", complaint(error))));
  return h("section.card.questions", h("h2", "Named questions"), list);
}
