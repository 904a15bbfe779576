// Ask a question, or read a saved answer. A link fills the box but never asks, since asking costs
// the whole fleet.

import { get, mayAsk } from "../api.js";
import { fill, h, link } from "../dom.js";
import { ask } from "../failover.js";
import { answerView, refusalView } from "../parts/answer.js";
import { editor } from "../parts/editor.js";

export function askPage({ where, by, answer: id }, left) {
  const result = h("div.stack", { "aria-live": "polite" });
  const submit = h("button.primary", { disabled: !mayAsk() }, "Ask");
  const byInput = h("input", {
    name: "by",
    value: by,
    placeholder: "patch, region…",
    spellcheck: "false",
    autocapitalize: "off",
  });
  const options = h("div.row.options", h("label.inline", "Group by", byInput));
  const box = editor({ where, controls: submit, options, onSubmit: askNow });

  async function show(doing, pending) {
    submit.ariaBusy = "true";
    // Clear the old answer, or it would be read as the answer to the new question.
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
    const by = byInput.value.trim();
    const answer = await show("Asking the fleet…", ask(where, { group_by: by || null }));
    const address = link("ask", answer?.saved ? { answer: answer.id } : { where, by });
    if (!left.aborted) history.pushState(null, "", address);
  }

  function showQuestion({ where, group_by = "" }) {
    box.set(where);
    byInput.value = group_by;
  }

  if (id) {
    const saved = get(`/v1/queries/${encodeURIComponent(id)}?explain=true`);
    show("Reading the saved answer…", saved).then((answer) => answer && showQuestion(answer));
  }
  return [h("h1.unseen", "Ask"), box.element, result, box.help];
}
