// What every host scans for, and how far the fleet has got.

import { get, mayAsk, post, put, remove, session } from "../api.js";
import { button, complaint, fill, form, h, withCode } from "../dom.js";
import { moment, number, plural } from "../format.js";
import { confirmWithdrawal } from "../parts/readers.js";
import { scanProgress } from "../parts/scan-progress.js";

const path = (name) => `/v1/indicators/${encodeURIComponent(name)}`;
const isAdmin = () => session.user.role === "admin";

export function indicatorsPage(_, left) {
  const list = h("div.stack");
  /** Aborted to stop the current cards from asking, just before they are replaced. */
  let shown = new AbortController();

  async function load(justPublished) {
    const { indicators } = await get("/v1/indicators");
    shown.abort();
    shown = new AbortController();
    const gone = AbortSignal.any([left, shown.signal]);
    const inForce = indicators.filter((it) => !it.withdrawn);
    const withdrawn = indicators.filter((it) => it.withdrawn);
    const none = "No indicator is in force. An admin can publish YARA rules, file hashes or paths.";
    fill(
      list,
      inForce.map((it) => card(it, it.name === justPublished, gone, load)),
      inForce.length === 0 && h("p.card.quiet", none),
      withdrawn.length > 0 && withdrawnView(withdrawn),
    );
  }
  load().catch((error) => fill(list, h("p.card.problem", complaint(error))));
  return [h("h1.unseen", "Indicators"), isAdmin() && publishing(load), list];
}

function publishing(onPublished) {
  const failure = h("p.problem", { role: "alert" });
  const submit = h("button.primary", "Publish");
  const box = (name, rows, placeholder) =>
    h("textarea", { name, rows, placeholder, spellcheck: "false", autocapitalize: "off" });

  async function publish({ name, description, yara, hashes, paths }) {
    if (submit.ariaBusy === "true") return;
    submit.ariaBusy = "true";
    fill(failure);
    try {
      const feed = hashes.trim()
        ? await post("/v1/feeds/hashes", { text: hashes })
        : { values: [], left_out: [] };
      const question = `Have ${plural(session.registered, "host")} scan for ${name}?`;
      if (confirm([question, ...feed.left_out].join("\n\n"))) {
        await put(path(name), { description, yara, hashes: feed.values, paths: lines(paths) });
        fields.reset();
        element.open = false;
        await onPublished(name);
      }
    } catch (error) {
      fill(failure, complaint(error));
    }
    submit.ariaBusy = "false";
  }

  const fields = form(
    ".stack",
    publish,
    h(
      "div.fields",
      h("label", "Name", h("input", { name: "name", required: true, placeholder: "skimmer" })),
      h("label", "Description", h("input", { name: "description" })),
    ),
    h("label", "YARA rules", box("yara", 6, 'rule Skimmer { strings: $a = "…" condition: $a }')),
    h(
      "div.fields",
      h("label", "File hashes", box("hashes", 3, "SHA-256, SHA-1 or MD5: text, CSV, STIX or MISP")),
      h("label", "Paths", box("paths", 3, "/tmp/.X*/kworker")),
    ),
    failure,
    h(
      "div.row",
      submit,
      h("span.quiet", "A host matches if any file matches any of these. A name is used only once."),
    ),
  );
  const element = h("details.card.publishing", h("summary", "Publish an indicator"), fields);
  return element;
}

function lines(text) {
  const trimmed = text.split("\n").map((line) => line.trim());
  return trimmed.filter((line) => line && !line.startsWith("#"));
}

function card(indicator, isNew, gone, onWithdrawn) {
  const { name, description, published, where, covers } = indicator;
  const progress = scanProgress(where, gone);
  if (isNew) progress.follow();
  const withdraw = async () =>
    (await confirmWithdrawal(`Stop every host from scanning for ${name}?`, name)) &&
    remove(path(name)).then(() => onWithdrawn());
  return h(
    "section.card.indicator",
    { "aria-label": name },
    h(
      "div.row",
      h("h2", name),
      h("span.quiet", description),
      h(
        "div.row.end",
        mayAsk() && button("", "Check progress", progress.follow),
        isAdmin() && button(".danger", "Withdraw", withdraw),
      ),
    ),
    progress.element,
    h("p.quiet.small.covers", withCode(covers)),
    definition(indicator, `published ${moment(published.at)} by ${published.by}`),
  );
}

/** A definition can be long, so it is fetched when it is opened. */
function definition(indicator, remark) {
  const text = h("pre", "Reading…");
  const show = ({ definition: { yara, hashes, paths } }) =>
    fill(text, [yara.replaceAll("\r", "").trim(), ...hashes, ...paths].join("\n").trim());
  const ontoggle = () =>
    get(path(indicator.name)).then(show, (error) => fill(text, complaint(error)));
  const summary = `${contents(indicator)} · ${remark}`;
  return h("details.definition", { ontoggle }, h("summary.quiet.small", summary), text);
}

function contents({ rules, hash_count: hashes, path_count: paths }) {
  const parts = [
    rules.length && plural(rules.length, "rule"),
    hashes && `${number(hashes)} ${hashes === 1 ? "hash" : "hashes"}`,
    paths && plural(paths, "path"),
  ];
  return parts.filter(Boolean).join(", ");
}

function withdrawnView(indicators) {
  const entry = (it) => [
    h("div.row", h("strong", it.name), h("span.quiet", it.description)),
    definition(it, `withdrawn ${moment(it.withdrawn.at)} by ${it.withdrawn.by}`),
  ];
  const entries = indicators.map((it) => h("div", entry(it)));
  return h("section.card.withdrawn", h("h2", "Withdrawn"), entries);
}
