// @ts-check
// Which monitors a change to a list or an indicator would affect.

import { get } from "../api.js";

/**
 * A paragraph with the monitors whose questions have any of these names, if there are any.
 *
 * @param {string[]} names
 * @returns {Promise<string[]>}
 */
export async function monitorsNaming(names) {
  /** @type {{monitors: {name: string, where: string}[]}} */
  const { monitors } = await get("/v1/monitors");
  const words = names.map((it) => new RegExp(`(?<![\\w-])${it.replace(/\W/g, "\\$&")}(?![\\w-])`));
  const found = monitors.filter(({ where }) => words.some((it) => it.test(where)));
  return found.length
    ? [`Monitors that it affects: ${found.map((it) => it.name).join(", ")}.`]
    : [];
}

/**
 * @param {string} question
 * @param {string} name Of the list or indicator.
 * @returns {Promise<boolean>}
 */
export async function confirmWithdrawal(question, name) {
  const stopping = (await monitorsNaming([name])).map((it) => `${it} They will stop.`);
  return confirm([question, ...stopping].join("\n\n"));
}
