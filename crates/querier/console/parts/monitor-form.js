// Makes a monitor, or changes one.

import { get, mayAsk, put, session } from "../api.js";
import { fill, form, h, link, withCode } from "../dom.js";
import { sentence } from "../format.js";
import { expressionBox } from "./editor.js";
import { period, periodField } from "./period.js";

const PERIODS_S = [10, 60, 300, 900, 3600, 86_400];
const FORMATS = { json: "JSON", slack: "A Slack message" };

export const monitorPath = (name) => `/v1/monitors/${encodeURIComponent(name)}`;

/** Takes a monitor, or whatever is known of a new one. */
export function monitorForm(monitor) {
  const { name, where = "", every_s, above = 0, webhook, format, owner } = monitor;
  // The queriers never show a header's value, and keep it if we send no headers.
  const keptHeaders = (monitor.header_names ?? []).map((name) => `${name}: ••••••`).join("\n");
  const [isNew, isAdmin] = [!name, session.user.role === "admin"];
  const failure = h("p.problem", { role: "alert" });
  const box = expressionBox({ where });
  const since = periodField(monitor.since_s);
  const question = box.input;
  // A textarea rewrites line endings, and a question that differs by a byte loses its counts.
  const untouched = question.value;

  async function save({ name, every_s, above, webhook: url, format, headers, owner }) {
    try {
      const { monitors } = await get(`/v1/monitors?${new URLSearchParams({ search: name })}`);
      const taken = isNew && monitors.find((other) => other.name === name);
      const mayReplace = taken && (isAdmin || taken.owner === session.user.name);
      if (mayReplace && !confirm(`Replace ${name}, which belongs to ${taken.owner}?`)) return;
      const hook = url ? { webhook: url, format } : {};
      if (url && headers !== keptHeaders) hook.headers = parseHeaders(headers);
      const body = { where, every_s: Number(every_s), above: Number(above), owner, ...hook };
      body.since_s = since.get();
      if (question.value !== untouched) body.where = question.value;
      const { secret } = await put(monitorPath(name), body);
      if (secret && !webhook) element.replaceWith(secretView(name, secret));
      else location.hash = link("monitors", { name });
    } catch (error) {
      if (error.line) box.markMistake(error);
      fill(failure, withCode(sentence(error.message)));
    }
  }

  const usual = Math.round(every_s) > 0 ? Math.round(every_s) : 60;
  const periods = [...new Set([...PERIODS_S, usual])].sort((a, b) => a - b);
  const option = (value, label, chosen) =>
    h("option", { value, selected: value === chosen }, label);
  const input = (selector, label, attributes) => h(selector, label, h("input", attributes));
  const element = form(
    ".card.monitor-form",
    save,
    h("h2", isNew ? "New monitor" : `Edit ${name}`),
    h("p.quiet", "The queriers ask this on a schedule, also after you have closed the console."),
    input("label", "Name", {
      name: "name",
      value: name,
      required: true,
      readonly: !isNew,
      autofocus: true,
      placeholder: "till-skimmer",
    }),
    box.element,
    h("div.row", since.element),
    h(
      "div.row",
      h(
        "label",
        "Ask every",
        h(
          "select",
          { name: "every_s" },
          periods.map((it) => option(it, period(it), usual)),
        ),
      ),
      input("label", "Fire above", {
        name: "above",
        type: "number",
        min: 0,
        value: above,
        required: true,
      }),
      isAdmin &&
        input("label", "Owner", {
          name: "owner",
          value: owner ?? session.user.name,
          required: true,
        }),
    ),
    isAdmin
      ? h(
          "div.row",
          input("label.wide", "Webhook URL, if any", {
            name: "webhook",
            type: "url",
            value: webhook,
            placeholder: "https://",
          }),
          h(
            "label",
            "Send it",
            h(
              "select",
              { name: "format" },
              Object.entries(FORMATS).map((it) => option(...it, format)),
            ),
          ),
        )
      : h("p.quiet.small", "An admin can give it a webhook."),
    isAdmin &&
      h(
        "label.code",
        "Extra headers, one a line",
        h(
          "textarea",
          { name: "headers", rows: 2, spellcheck: "false", placeholder: "X-Api-Key: …" },
          keptHeaders,
        ),
      ),
    failure,
    h(
      "div.row",
      h("button.primary", { disabled: !mayAsk() }, "Save"),
      h("a.button", { href: link("monitors", { name }) }, "Cancel"),
    ),
  );
  return element;
}

function parseHeaders(text) {
  const parse = (line) => {
    const [, name, value] = line.match(/^(.+?):(.*)/) ?? [];
    if (!name) throw new Error("write each header as `Name: value`");
    if (value.includes("•")) throw new Error("to change one header, give every value again");
    return [name.trim(), value.trim()];
  };
  return Object.fromEntries((text.match(/\S.*/g) ?? []).map(parse));
}

function secretView(name, secret) {
  return h(
    "section.card.monitor-form",
    h("h2", `${name} is running`),
    h("p", "Give the receiver this secret, so that it can check that a call is from Tallyproof."),
    h("pre.secret", secret),
    h("div.row", h("a.button", { href: link("monitors", { name }) }, "Show the monitor")),
  );
}
