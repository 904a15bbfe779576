// Ask a question, or read a saved answer. A link fills the box but never asks, since asking costs
// the whole fleet.

import { get, mayAsk } from "../api.js";
import { fill, h, link } from "../dom.js";
import { ask } from "../failover.js";
import { answerView, refusalView } from "../parts/answer.js";
import { editor } from "../parts/editor.js";
import { showProgress } from "../parts/progress.js";
import { periodField } from "../parts/period.js";

export function askPage({ where, by, since_s, answer: id }, left) {
  const result = h("div.stack", { "aria-live": "polite" });
  const submit = h("button.primary", { disabled: !mayAsk() }, "Ask");
  const byInput = h("input", {
    name: "by",
    value: by,
    placeholder: "role or [role, region]",
    spellcheck: "false",
    autocapitalize: "off",
  });
  const period = periodField(since_s);
  const options = h("div.row.options", h("label.inline", "Group by", byInput), period.element);
  const box = editor({ where, controls: submit, options, onSubmit: askNow });
  /** The latest request, while its reply is awaited. The reply to any earlier one is dropped. */
  let awaited = null;

  async function show(doing, request, then) {
    [awaited, submit.ariaBusy] = [request, "true"];
    // Clear the old answer, or it would be read as the answer to the new question.
    fill(result, h("div.card.waiting", doing));
    const [{ value: answer, reason: refusal }] = await Promise.allSettled([request.reply]);
    if (awaited !== request) return;
    [awaited, submit.ariaBusy] = [null, "false"];
    if (refusal?.line) box.markMistake(refusal);
    fill(result, refusal ? refusalView(refusal) : answerView(answer, box.set, regroup, askBy));
    then(answer);
  }

  function askNow(where) {
    const [by, since_s] = [byInput.value.trim(), period.get()];
    // A held Enter key must not ask again and again.
    if (awaited?.where === where && awaited.by === by && awaited.since_s === since_s) return;
    const reply = ask(where, { group_by: by || null, since_s }, (progress) => {
      if (awaited?.reply === reply) showProgress(result.firstElementChild, progress);
    });
    show("Asking the fleet…", { where, by, since_s, reply }, (answer) => {
      const address = link("ask", answer?.saved ? { answer: answer.id } : { where, by, since_s });
      if (!left.aborted) history.pushState(null, "", address);
    });
  }

  function regroup(by) {
    byInput.value = by;
    byInput.focus();
  }

  function askBy(answer, group_by) {
    showQuestion({ ...answer, group_by });
    askNow(answer.where);
  }

  function showQuestion({ where, group_by = "", since_s }) {
    period.set(since_s);
    box.set(where);
    byInput.value = group_by;
  }

  if (id) {
    const reply = get(`/v1/queries/${encodeURIComponent(id)}?explain=true`);
    show("Reading the saved answer…", { reply }, (answer) => answer && showQuestion(answer));
  }
  return [h("h1.unseen", "Ask"), box.element, result, box.help];
}
