// @ts-check
// Which entries of lists each match has, in an answer that is grouped by `hits(...)`.

<<<<<<< HEAD
import { get, mayAsk, post } from "../api.js";
import { button, complaint, fill, h, table, withCode } from "../dom.js";
||||||| 9816bd34
import { get } from "../api.js";
import { fill, h, table } from "../dom.js";
import { sentence } from "../format.js";
=======
import { file } from "../api.js";
import { fill, h, table } from "../dom.js";
import { sentence } from "../format.js";
>>>>>>> draft
import { hostLink } from "./hosts.js";
import { text } from "./values.js";

/** More matches than this are read by their groups. */
const MOST_HOSTS = 2000;

/**
<<<<<<< HEAD
 * @param {{id: string, saved: boolean, exact: boolean, hosts: string[], where: string, since_s?: number, group_by?: string}} answer
||||||| 9816bd34
 * @param {{id: string, saved: boolean, exact: boolean, hosts: string[], group_by?: string}} answer
=======
 * @param {{id: string, saved: boolean, count: number | null, group_by?: string}} answer
>>>>>>> draft
 * @returns {HTMLElement | false}
 */
<<<<<<< HEAD
export function hitsView({ id, saved, exact, hosts, where, since_s, group_by: by }) {
  if (!saved || hosts.length === 0 || !by?.startsWith("hits(")) return false;
||||||| 9816bd34
export function hitsView({ id, saved, exact, hosts, group_by: by }) {
  if (!saved || hosts.length === 0 || !by?.startsWith("hits(")) return false;
=======
export function hitsView({ id, saved, count, group_by: by }) {
  if (!saved || !count || count > MOST_HOSTS || !by?.startsWith("hits(")) return false;
>>>>>>> draft
  const body = h("div", h("p.quiet", "Reading…"));
<<<<<<< HEAD
  /** @type {(host: string, json: string) => HTMLElement} */
  const cell = (host, json) => {
    const askHost = async () => {
      const reply = await post(`/v1/hosts/${encodeURIComponent(host)}/why`, { where, since_s });
      fill(element, withCode(reply.sentence));
    };
    const text = entries(json);
    const rest = mayAsk() ? button(".plain", "Ask it for all its entries", askHost) : "(cut short)";
    const element = h("td", text, text.endsWith("…") && [" ", rest]);
    return element;
  };
  /** @type {(evidence: {witnesses: Witness[]}) => void} */
  const show = ({ witnesses }) => {
    const values = new Map(witnesses.map((it) => [it.host, it.value]));
    const rows = hosts.map((it) => h("tr", h("td", hostLink(it)), cell(it, values.get(it) ?? "")));
||||||| 9816bd34
  /** @type {(evidence: {witnesses: Witness[]}) => void} */
  const show = ({ witnesses }) => {
    const values = new Map(witnesses.map((it) => [it.host, it.value]));
    const rows = hosts.map((it) =>
      h("tr", h("td", hostLink(it)), h("td", entries(values.get(it) ?? ""))),
    );
=======
  /** @type {(exported: Blob) => Promise<void>} */
  const show = async (exported) => {
    const rows = (await exported.text())
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line))
      .map((it) => h("tr", h("td", hostLink(it.host)), h("td", entries(it))));
>>>>>>> draft
    fill(
      body,
      table(
        [
          ["th", "Host"],
          ["th", "Entries"],
        ],
        h("tbody", rows),
      ),
    );
  };
<<<<<<< HEAD
  get(`/v1/queries/${id}/evidence`).then(show, (error) =>
    fill(body, h("p.problem", complaint(error))),
||||||| 9816bd34
  get(`/v1/queries/${id}/evidence`).then(show, (error) =>
    fill(body, h("p.problem", sentence(error.message))),
=======
  file(`/v1/queries/${id}/export?format=jsonl&state=matched`).then(show, (error) =>
    fill(body, h("p.problem", sentence(error.message))),
>>>>>>> draft
  );
  return h("section.card", h("h2", "Entries by host"), body);
}

/**
<<<<<<< HEAD
 * @param {string} packed A mark, and a SHA-256 in base64.
||||||| 9816bd34
 * @param {string} json The start of a list.
=======
 * @param {import("./values.js").Shown} shown
>>>>>>> draft
 * @returns {string}
 */
<<<<<<< HEAD
function inHexadecimal(packed) {
  const bytes = [...atob(packed.slice(1))];
  const digits = bytes.map((it) => it.charCodeAt(0).toString(16).padStart(2, "0")).join("");
  return packed.startsWith("\x02") ? digits.toUpperCase() : digits;
}

/**
 * @param {string} value A list, or its start, as docs/evidence.md has it under Groups.
 * @returns {string}
 */
function entries(value) {
  if (value === "") return "(failed)";
  const [start = ""] = value.split("\x03");
  const json = start.replace(/\p{Cc}[A-Za-z0-9+/]{43}/gu, inHexadecimal);
  try {
    return JSON.parse(json).join(", ");
  } catch {
    return `${json.replace(/^\["/, "").replaceAll('","', ", ")}…`;
  }
||||||| 9816bd34
function entries(json) {
  try {
    return JSON.parse(json).join(", ");
  } catch {
    return `${json.replace(/^\["/, "").replaceAll('","', ", ")}…`;
  }
=======
function entries(shown) {
  const { value, cut } = shown;
  if (Array.isArray(value)) return value.join(", ");
  return cut ? `${String(value).replace(/^\["/, "").replaceAll('","', ", ")}…` : text(shown);
>>>>>>> draft
}
