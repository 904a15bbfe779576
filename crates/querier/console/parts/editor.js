// The expression box. The querier checks each draft, so there is no second parser here.

import { get, mayAsk, post } from "../api.js";
import { button, complaint, fill, form, h, withCode } from "../dom.js";
import { sentence } from "../format.js";

const CHECK_AFTER_MS = 450;

/** Each is offered only if the fleet has the facts that it needs. */
const EXAMPLES = [
  [
    "Unpatched and infected",
    'patch == "7.2" && "CVE-2026-31337" in signatures',
    "patch",
    "signatures",
  ],
  ["Older than a release", 'version(patch) < "7.2"', "patch"],
  ["Any signature at all", "size(signatures) > 0", "signatures"],
  ["Nearly out of disk", "disk_free_pct < 10", "disk_free_pct"],
  ["An old package", '"openssl" in packages && packages.openssl < "3.0.14"', "packages"],
  ["A running process", 'processes.exists(p, p.name == "nc")', "processes"],
  ["An open port", "23 in ports", "ports"],
  ["By label", 'region == "west" && host.contains("-pos-")'],
  ["Who answers at all", "true"],
];

/** Returns the form, the `help` that goes with it, and ways to change what it shows. */
export function editor({ where, controls, options, onSubmit }) {
  const usage = mayAsk()
    ? "Enter asks. Shift+Enter starts a new line."
    : "Your token can read answers, but not ask.";
  const box = expressionBox({ where, controls, usage, autofocus: true });
  const submit = () => mayAsk() && onSubmit(box.input.value);
  const element = form(".editor", submit, box.element, options);
  const help = h("div.help");
  const complain = (error) => fill(help, h("p.problem", complaint(error)));
  fillHelp(help, box.set, box.insert).catch(complain);
  return { ...box, element, help };
}

/** A field for a question, which marks what is wrong with it as it is typed. */
export function expressionBox({ where = "", controls, usage, autofocus }) {
  const input = h("textarea", {
    id: "where",
    rows: 1,
    required: true,
    autofocus,
    spellcheck: "false",
    autocapitalize: "off",
    placeholder: "An expression that is true or false on each host",
    "aria-describedby": "where-note",
    oninput: changed,
    onkeydown: submitOnEnter,
  });
  // A textarea cannot underline, so the marks are on a copy of its text that lies behind it.
  const backdrop = h("div.backdrop", { "aria-hidden": "true" });
  const note = h("p.note", { id: "where-note", role: "status" });
  const element = h(
    "div.expression",
    h("label", { for: "where" }, "How many hosts match"),
    h("div.row", h("div.field", backdrop, input), controls),
    note,
  );
  let timer;

  function set(expression) {
    input.value = expression;
    input.focus();
    changed();
  }

  function insert(name) {
    input.setRangeText(name, input.selectionStart, input.selectionEnd, "end");
    set(input.value);
  }

  function changed() {
    mark("", usage);
    clearTimeout(timer);
    if (input.value.trim()) timer = setTimeout(check, CHECK_AFTER_MS, input.value);
  }

  async function check(draft) {
    const outcome = await post("/v1/check", { where: draft }).catch((refusal) => refusal);
    if (input.value !== draft) return;
    if (outcome.line) markMistake(outcome);
    else if (outcome.unknown?.length) {
      const [unknown] = outcome.unknown;
      const start = draft.search(nameIn(unknown.name));
      mark("doubt", slip(unknown, draft, set), start, start + unknown.name.length);
    } else if (outcome.warnings?.length) {
      mark("doubt", [withCode(outcome.warnings.join(" ")), fixButton(outcome.fixed, set)]);
    }
  }

  function markMistake({ line, column, message }) {
    const lines = input.value.split("\n");
    const before = [...(lines[line - 1] ?? "")].slice(0, column - 1).join("");
    const start = [...lines.slice(0, line - 1), before].join("\n").length;
    const [word] = input.value.slice(start).match(/^(\w+|.|)/u);
    mark("mistake", withCode(sentence(message)), start, start + word.length);
  }

  function mark(kind, message, start = -1, end = start) {
    const text = input.value;
    const parts = [text.slice(0, start), h("mark"), text.slice(end)];
    parts[1].textContent = text.slice(start, end) || " ";
    backdrop.replaceChildren(...(start < 0 ? [text] : parts), " ");
    element.dataset.flaw = kind;
    input.ariaInvalid = String(kind === "mistake");
    fill(note, message);
  }

  input.value = where;
  changed();
  return { element, input, set, insert, markMistake };
}

/** For a textarea, in which Shift+Enter still starts a new line. */
function submitOnEnter(event) {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  event.target.form.requestSubmit();
}

/** Says that a name is not known. With `set`, the nearest that is known is a click away. */
export function slip({ name, nearest, warning }, expression, set) {
  const fix = () => set(expression.replace(nameIn(name), nearest));
  const isOffer = (part) => set && part instanceof Element && part.textContent === nearest;
  return withCode(warning).map((part) => (isOffer(part) ? button(".chip", nearest, fix) : part));
}

/** Puts the expression that was probably meant in the box. */
export function fixButton(fixed, set) {
  return fixed && [" ", button(".chip", "Use this", () => set(fixed))];
}

/** A name that stands by itself, and not as a field or at the edge of a string. */
function nameIn(name) {
  return new RegExp(`(?<![\\w."'])${name.replace(/\W/g, "\\$&")}(?![\\w"'])`, "g");
}

async function fillHelp(help, set, insert) {
  const [{ facts }, { questions }] = await Promise.all([get("/v1/facts"), get("/v1/questions")]);
  const isKnown = (name) => facts.some((fact) => fact.name === name);
  const examples = EXAMPLES.filter(([, , ...needs]) => needs.every(isKnown));
  const choice = (title, code, action) =>
    h("li", button(".choice", [h("code", code), h("span.quiet", title)], action));
  const question = ([title, where]) => choice(title, where, () => set(where));
  const fact = ({ name, description }) => choice(description, name, () => insert(name));
  const list = (title, items) => items.length > 0 && [h("h2", title), h("ul", items)];
  const named = questions.map(({ name, where }) => question([name, where]));
  fill(
    help,
    h("section.card", list("Named questions", named), list("Examples", examples.map(question))),
    h("section.card", list("Known facts", facts.map(fact))),
  );
}
