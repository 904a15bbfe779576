// The only way that anything gets onto the page. Strings become text nodes and never markup.

import { inControls, sentence } from "./format.js";

/** Control and invisible formatting characters, with which one name could pose as another. */
const DECEPTIVE = /[^\P{C}\n\t]/gu;

export function harmless(hostile) {
  return String(hostile).replace(DECEPTIVE, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);
}

/** `h("a.button", { href }, "Text")`. Attributes that start with "on" are listeners. */
export function h(selector, ...rest) {
  return build((tag) => document.createElement(tag), selector, rest);
}

export function svg(selector, ...rest) {
  const create = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  return build(create, selector, rest);
}

/** Replaces an element's children. Lists are flattened, and false and null are left out. */
export function fill(element, ...children) {
  const shown = children.flat(Infinity).filter((child) => child !== false && child != null);
  element.replaceChildren(
    ...shown.map((child) => (child instanceof Node ? child : harmless(child))),
  );
  return element;
}

/** The API's messages put code between backticks. */
export function withCode(message) {
  const parts = inControls(message).split("`");
  return parts.map((part, n) => (n % 2 ? h("code", part) : part));
}

export const complaint = (error) => withCode(sentence(error.message));

export function link(page, parameters = {}) {
  const given = Object.entries(parameters).filter(([, value]) => value);
  return `#/${page}${given.length ? `?${new URLSearchParams(given)}` : ""}`;
}

/** A form that calls `submit` in place of leaving the page. */
export function form(selector, submit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submit(Object.fromEntries(new FormData(event.target)));
  };
  return h(`form${selector}`, { onsubmit }, children);
}

/** A button that ignores clicks while `action` runs, and shows any error beside itself. */
export function button(selector, label, action) {
  const failure = h("span.problem", { role: "alert" });
  const onclick = async () => {
    if (element.ariaBusy === "true") return;
    element.ariaBusy = "true";
    failure.remove();
    try {
      await action(element);
    } catch (error) {
      element.after(fill(failure, withCode(error.message)));
    }
    element.ariaBusy = "false";
  };
  const element = h(`button${selector}`, { type: "button", onclick }, label);
  return element;
}

/** `columns` are selectors with titles, such as `["th.figure", "Matched"]`. */
export function table(columns, body) {
  const titles = columns.map(([selector, title]) => h(selector, { scope: "col" }, title));
  return h("div.scrolls", h("table", h("thead", h("tr", titles)), body));
}

export function download(name, blob) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Resolves after `ms`, or as soon as `signal` is aborted. */
export function sleep(ms, signal) {
  return new Promise((resolve) => {
    const wake = () => {
      signal.removeEventListener("abort", wake);
      resolve();
    };
    signal.addEventListener("abort", wake);
    setTimeout(wake, signal.aborted ? 0 : ms);
  });
}

/** Calls `refresh` now, and then every `ms` while the page is seen. `status` says how it went. */
export async function keepFresh(refresh, ms, status, left) {
  let isShown = false;
  const complain = (error) =>
    fill(status, h("span.problem", isShown && "Out of date. ", complaint(error)));
  while (!left.aborted) {
    if (!isShown || !document.hidden) await refresh().then(() => (isShown = true), complain);
    await sleep(ms, left);
  }
}

function build(create, selector, children) {
  const [tag, ...classes] = selector.split(".");
  const element = create(tag);
  if (classes.length) element.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name === "style") Object.assign(element.style, value);
    else if (value !== false && value != null)
      element.setAttribute(name, value === true ? "" : value);
  }
  return fill(element, children);
}
