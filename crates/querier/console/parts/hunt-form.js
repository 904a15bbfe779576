// @ts-check
// The form that starts a hunt or a stack.

import { get, put, session } from "../api.js";
import { button, fill, form, h, link, withCode } from "../dom.js";
import { sentence } from "../format.js";
import { expressionBox } from "./editor.js";
import { huntPath } from "./hunt.js";
import { period, periodField } from "./period.js";

const DAY_S = 86_400;
const USUAL_S = [3600, DAY_S, 7 * DAY_S, 30 * DAY_S];
const STACK = { for_s: 120, wait_for: "running_hosts" };

/** @type {() => string} */
const stamp = () => new Date().toISOString().replace(/[-:Z]/g, "").replace(/[T.]/g, "-");

/**
 * Starts a hunt for all of one host's facts, and shows it.
 *
 * @param {string} host
 * @returns {HTMLElement}
 */
export function factsButton(host) {
  return button(".end", "All facts", async () => {
    const name = `facts-${stamp()}`;
    await put(huntPath(name), { where: `host == ${JSON.stringify(host)}`, select: "*", ...STACK });
    location.hash = link("hunts", { name });
  });
}

/**
 * @param {Record<string, string | undefined>} given What a link has filled in.
 * @returns {HTMLElement}
 */
export function huntForm({ create, where, select, since_s }) {
  const isStack = create === "stack";
  const box = expressionBox({
    where: where ?? (isStack ? "true" : ""),
    controls: null,
    usage: isStack
      ? "Only the hosts that are running now are asked."
      : "Each host answers now if it is running, or else when it returns.",
    autofocus: !isStack,
  });
  const [since, failure] = [periodField(since_s), h("p.problem", { role: "alert" })];
  const submit = h("button.primary", isStack ? "Stack" : "Start");

  /** @param {Record<string, string | undefined>} fields */
  async function start(fields) {
    if (submit.ariaBusy === "true") return;
    submit.ariaBusy = "true";
    const name = fields.name?.trim() ?? `stack-${stamp()}`;
    try {
      // The API takes the same terms under the same name for a repeat, while that hunt is open.
      if (!isStack && (await get(huntPath(name)).then(Boolean, falseIfMissing))) {
        throw new Error(`a hunt is already named ${name}: choose a new name`);
      }
      const { secret } = await put(huntPath(name), {
        where: box.input.value.trim(),
        select: fields.select?.trim() || null,
        since_s: since.get(),
        webhook: fields.webhook || null,
        ...(isStack ? STACK : howLong(fields)),
      });
      const href = link("hunts", { name });
      if (secret) fill(element, secretView(secret, href));
      else if (element.isConnected) location.hash = href;
    } catch (error) {
      fill(failure, withCode(sentence(/** @type {Error} */ (error).message)));
    }
    submit.ariaBusy = "false";
  }

  const selection = h("input.code", {
    name: "select",
    value: select,
    required: isStack,
    autofocus: isStack,
    spellcheck: "false",
    placeholder: "processes.map(p, p.name)",
  });
  /** @type {HTMLElement} */
  const element = form(
    ".card.stack.hunt-form",
    start,
    h("h1", isStack ? "Stack a value" : "Start a hunt"),
    box.element,
    h("label", isStack ? "Count each element of" : "Value to return from each match", selection),
    h("div.row", !isStack && huntFields(), since.element),
    !isStack &&
      session.user?.["role"] === "admin" &&
      h("label", "Webhook for new matches", h("input", { name: "webhook", type: "url" })),
    failure,
    h("div.row", submit, h("a.button", { href: link("hunts") }, "Cancel")),
  );
  return element;
}

/** @type {(error: Error & {code?: number}) => false} */
function falseIfMissing(error) {
  if (error.code !== 404) throw error;
  return false;
}

/** @returns {HTMLElement[]} */
function huntFields() {
  /** @type {(value: number) => HTMLElement} */
  const option = (value) =>
    h("option", { value, selected: value === 7 * DAY_S }, `the next ${period(value)}`);
  return [
    h("label.inline", "Name", h("input", { name: "name", required: true, placeholder: "aa27" })),
    h("label.inline", "Open for", h("select", { name: "for_s" }, USUAL_S.map(option))),
    h("label.inline", h("input", { name: "settle", type: "checkbox" }), "Let hosts settle for 10m"),
    h("label.inline", h("input", { name: "until_no", type: "checkbox" }), "Follow until fixed"),
  ];
}

/** @type {(fields: Record<string, string | undefined>) => object} */
const howLong = ({ for_s, settle, until_no }) => ({
  for_s: Number(for_s),
  settle_s: settle ? 600 : null,
  until_no: Boolean(until_no),
});

/**
 * @param {string} secret
 * @param {string} href The hunt's page.
 * @returns {HTMLElement[]}
 */
function secretView(secret, href) {
  return [
    h("h1", "The hunt has started"),
    h("p", "Its webhook's calls are signed with this secret. Copy it now."),
    h("code.secret", secret),
    h("div.row", h("a.button", { href }, "Open the hunt")),
  ];
}
