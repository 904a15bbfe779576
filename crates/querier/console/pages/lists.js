// @ts-check
// The published lists, and a form that turns an advisory's file into some.

import { get, mayAsk, post, put, remove } from "../api.js";
import { button, complaint, fill, form, h, link } from "../dom.js";
import { inControls, moment, number } from "../format.js";
import { confirmWithdrawal, monitorsNaming } from "../parts/readers.js";

const KINDS = ["addresses", "domains", "hashes", "text", "packages"];
const WEEK_S = 604_800;
const ENTRIES_SHOWN = 1000;

/**
 * @typedef {object} List
 * @property {string} name
 * @property {string} kind
 * @property {number} size
 * @property {number} version
 * @property {string} publisher
 * @property {string} published_at
 * @property {string} description
 * @property {string | null} where
 * @property {string | null} family
 */

/** @type {(name: string) => string} */
const path = (name) => `/v1/lists/${encodeURIComponent(name)}`;
/** @type {() => Promise<List[]>} */
const inForce = async () => (await get("/v1/lists")).lists;

/** @returns {unknown[]} */
export function listsPage() {
  const cards = h("div.stack");
  async function load() {
    const lists = await inForce();
    const none = "No list is in force. An analyst can publish an advisory or a feed.";
    fill(cards, lists.length ? lists.map((it) => card(it, load)) : h("p.card.quiet", none));
  }
  load().catch((error) => fill(cards, h("p.card.problem", complaint(error))));
  return [h("h1.unseen", "Lists"), mayAsk() && publishing(load), cards];
}

/**
 * @param {() => Promise<void>} onPublished
 * @returns {HTMLElement}
 */
function publishing(onPublished) {
  const failure = h("p.problem", { role: "alert" });
  const submit = h("button.primary", "Publish");
  const upload = h("input", { type: "file" });

  /** @param {Record<string, string>} given */
  async function publish({ name, description, pasted, kind, column, doubtful, skip }) {
    if (submit.ariaBusy === "true") return;
    submit.ariaBusy = "true";
    fill(failure);
    try {
      const [file] = upload.files;
      if (Boolean(file) === Boolean(pasted.trim()))
        throw new Error("choose a file or paste entries, but not both");
      const text = file ? await textOf(file) : pasted;
      const feed = await post("/v1/feeds/lists", {
        text,
        name: name.trim(),
        kind: kind || null,
        column: column || null,
        doubtful: doubtful || null,
        skip_damaged: Boolean(skip),
      });
      const earlier = family(name.trim(), await inForce());
      const lists = withNames(name.trim(), feed.lists, earlier);
      const effects = await effectsOf(lists, earlier);
      const remarks = feed.remarks.map(inControls);
      if (confirm(["Hand these lists to every host?", ...effects, ...remarks].join("\n\n"))) {
        const named = lists.map(({ name, ...list }) => ({
          name,
          list: { ...list, description: description || null, reading: feed.reading },
        }));
        await put(`${path(name.trim())}/family`, { lists: named });
        await onPublished();
        fields.reset();
        element.open = false;
      }
    } catch (error) {
      fill(failure, complaint(error));
    }
    submit.ariaBusy = "false";
  }

  const anyKind = h("option", { value: "" }, "indicators, or else packages");
  const pasted = { name: "pasted", rows: 5, placeholder: "203.0.113[.]0/24", spellcheck: "false" };
  const fields = form(
    ".stack",
    publish,
    h(
      "div.fields",
      h("label", "Name", h("input", { name: "name", required: true, placeholder: "aa27" })),
      h("label", "Description", h("input", { name: "description" })),
    ),
    h(
      "div.fields",
      h("label", "A file: text, CSV, STIX 2, MISP or OSV", upload),
      h(
        "label",
        "What to take",
        h(
          "select",
          { name: "kind" },
          anyKind,
          KINDS.map((it) => h("option", it)),
        ),
      ),
      h("label", "Only this column", h("input", { name: "column" })),
      h(
        "label",
        "Doubtful entries",
        h(
          "select",
          { name: "doubtful" },
          h("option", { value: "" }, "as last time, or ask"),
          ["take", "skip"].map((it) => h("option", it)),
        ),
      ),
    ),
    h("label", "Or paste entries", h("textarea", pasted)),
    h("label.inline", h("input", { type: "checkbox", name: "skip" }), "Skip damaged entries"),
    failure,
    h("div.row", submit, h("span.quiet", "A name that is in use gets its next version.")),
  );
  const element = h("details.card.publishing", h("summary", "Publish a list"), fields);
  return element;
}

/**
 * Unlike `file.text()`, this follows a byte-order mark, which files from Windows have.
 *
 * @param {File} file
 * @returns {Promise<string>}
 */
function textOf(file) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result));
    reader.onerror = () => reject(reader.error);
    reader.readAsText(file);
  });
}

/**
 * The lists that files have given under this name.
 *
 * @type {(name: string, published: List[]) => List[]}
 */
const family = (name, published) =>
  published.filter(
    (it) => it.name === name || (it.family ? it.family === name : it.name === `${name}_${it.kind}`),
  );

/**
 * What publishing would replace, and what it would leave, in paragraphs.
 *
 * @param {{name: string, kind: string, entries: string[]}[]} lists
 * @param {List[]} earlier
 * @returns {Promise<string[]>}
 */
async function effectsOf(lists, earlier) {
  const replaced = earlier.filter(({ name }) => lists.some((it) => it.name === name));
  const sizes = lists.map(({ name, entries }) => {
    const old = replaced.find((it) => it.name === name);
    const replaces = old
      ? `, which replaces the ${number(old.size)} of version ${old.version}, by ${old.publisher}`
      : "";
    return `${name}: ${number(entries.length)}${replaces}`;
  });
  const left = earlier
    .filter((it) => !replaced.includes(it))
    .map((it) => `No ${it.kind} are published, so ${it.name} stays as it was.`);
  return [sizes.join("\n"), ...left, ...(await monitorsNaming(replaced.map((it) => it.name)))];
}

/**
 * Names a file's lists as `tallyproof list publish` does, unless the name is of one of another
 * file's lists.
 *
 * @param {string} name
 * @param {{kind: string, entries: string[]}[]} lists
 * @param {List[]} earlier
 * @returns {{name: string, kind: string, entries: string[]}[]}
 */
function withNames(name, lists, earlier) {
  const member = earlier.find((it) => it.name === name && it.family && it.family !== name);
  const isAlone = lists.length === 1 && earlier.length === 0;
  return lists.map((list) => {
    const kept = earlier.find((it) => it.kind === list.kind);
    if (member && !kept) {
      throw new Error(`publish this file as \`${member.family}\`, or take only its ${member.kind}`);
    }
    return { ...list, name: kept?.name ?? (isAlone ? name : `${name}_${list.kind}`) };
  });
}

/**
 * @param {List} list
 * @param {() => Promise<void>} onWithdrawn
 * @returns {HTMLElement}
 */
function card(list, onWithdrawn) {
  const { name, description, where } = list;
  const withdraw = async () =>
    (await confirmWithdrawal(`Withdraw ${name}?`, name)) && remove(path(name)).then(onWithdrawn);
  const period = list.kind === "packages" ? {} : { since_s: WEEK_S };
  const href = link("ask", { where, by: `hits(${where})`, ...period });
  const actions = [
    where && h("a.button", { href }, "Check the fleet"),
    button(".danger", "Withdraw", withdraw),
  ];
  return h(
    "section.card",
    { "aria-label": name },
    h(
      "div.row",
      h("h2", name),
      h("span.quiet", description),
      mayAsk() && h("div.row.end", actions),
    ),
    entriesView(list),
  );
}

/**
 * The entries are fetched when it is opened.
 *
 * @param {List} list
 * @returns {HTMLElement}
 */
function entriesView({ name, kind, size, version, publisher, published_at: at }) {
  const text = h("pre", "Reading…");
  /** @type {(shown: {entries: string[], size: number}) => void} */
  const show = ({ entries, size }) =>
    fill(
      text,
      entries.join("\n"),
      size > entries.length && `\nand ${number(size - entries.length)} more`,
    );
  const ontoggle = () =>
    get(`${path(name)}?entries=${ENTRIES_SHOWN}`).then(show, (/** @type {unknown} */ error) =>
      fill(text, complaint(error)),
    );
  const summary = `${kind}: ${number(size)} · version ${version} · published ${moment(at)} by ${publisher}`;
  return h("details.definition", { ontoggle }, h("summary.quiet.small", summary), text);
}
