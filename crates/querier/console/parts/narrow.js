// @ts-check
// The question that asks only about the hosts of one group.

import { link } from "../dom.js";

/** The longest question that a querier takes. */
const MAX_BYTES = 768;

/** These give values that are shown as strings, and do not equal those strings. */
const NOT_JSON = /\b(timestamp|duration|bytes|type)\s*\(/;

/**
 * A value that cannot be written in a question is narrowed by its hosts' names, if all are known.
 *
 * @param {{where: string, group_by: string, since_s?: number}} answer
 * @param {import("./values.js").Shown & {count: number, hosts?: string[]}} group
 * @returns {string | undefined}
 */
export function narrowed({ where, group_by: by, since_s }, group) {
  const isWhole = !(group.cut || group.failed || group.unnamed) && !NOT_JSON.test(by);
  const tests = [
    isWhole && isExact(group.value) && `${bracketed(by)} == ${literal(group.value)}`,
    group.hosts?.length === group.count && `host in ${literal(group.hosts)}`,
  ];
  const question = tests
    .filter((test) => test !== false)
    .map((test) => (where.trim() === "true" ? test : `${bracketed(where)} && ${test}`))
    .find((it) => new TextEncoder().encode(it).length <= MAX_BYTES);
  return question && link("ask", { where: question, since_s });
}

/**
 * @param {string} expression It may end in a comment.
 * @returns {string}
 */
export function bracketed(expression) {
  if (/^[\w.]+$/.test(expression)) return expression;
  return `(${expression}${expression.includes("//") ? "\n" : ""})`;
}

/**
 * JSON is CEL too. Invisible characters are escaped, so that the question reads as it runs.
 *
 * @param {unknown} value
 * @returns {string}
 */
export function literal(value) {
  /** @type {(it: string) => string} */
  const escaped = (it) => `\\U${it.codePointAt(0)?.toString(16).padStart(8, "0")}`;
  return JSON.stringify(value).replace(/\p{C}/gu, escaped);
}

/**
 * @param {unknown} value
 * @returns {boolean} Whether no number in it can have been rounded, or is too large for an `int`.
 */
function isExact(value) {
  if (typeof value === "bigint") return value < 2n ** 63n;
  if (typeof value === "number") return Math.abs(value) <= Number.MAX_SAFE_INTEGER;
  return typeof value !== "object" || Object.values(value ?? {}).every(isExact);
}
