// Ask a question, or read a saved answer. A link fills the box but never asks, since asking costs
// the whole fleet.

import { get, mayAsk } from "../api.js";
import { fill, h, link } from "../dom.js";
import { ask } from "../failover.js";
import { answerView, refusalView } from "../parts/answer.js";
import { editor } from "../parts/editor.js";

export function askPage({ where, answer: id }, left) {
  const result = h("div.stack", { "aria-live": "polite" });
  const submit = h("button.primary", { disabled: !mayAsk() }, "Ask");
  const box = editor({ where, controls: submit, onSubmit: askNow });

  async function show(doing, pending) {
    submit.ariaBusy = "true";
    // An old answer under a new question would be read as its answer.
    fill(result, h("p.card.waiting", doing));
    try {
      const answer = await pending;
      fill(result, answerView(answer, box.set));
      return answer;
    } catch (refusal) {
      if (refusal.line) box.markMistake(refusal);
      fill(result, refusalView(refusal));
    } finally {
      submit.ariaBusy = "false";
    }
  }

  async function askNow(where) {
    if (submit.ariaBusy === "true") return;
    const answer = await show("Asking the fleet…", ask(where));
    const address = link("ask", answer?.saved ? { answer: answer.id } : { where });
    if (!left.aborted) history.pushState(null, "", address);
  }

  if (id) {
    const saved = get(`/v1/queries/${encodeURIComponent(id)}`);
    show("Reading the saved answer…", saved).then((answer) => answer && box.set(answer.where));
  }
  return [h("h1.unseen", "Ask"), box.element, result, box.help];
}
