// Reads the `explanation` that a querier adds to an answer. The words are in crates/api/src/explain.

import { number, percent } from "./format.js";
import sentences from "./sentences.js";

export const OFFENCES = sentences.offences;

export const headline = (answer) => answer.explanation.headline;
export const account = (answer) => answer.explanation.account;
export const advice = (answer) => answer.explanation.advice;
export const basis = (answer) => answer.explanation.basis;
export const hasReceipts = (answer) => answer.explanation.has_receipts;
export const hasFullLists = (answer) => answer.explanation.has_full_lists;
export const listsOnlySome = (answer) => answer.explanation.lists_only_some;
export const isWhole = (answer) => answer.explanation.is_whole;
export const isSample = (answer) => answer.explanation.is_sample;
export const failsTooOften = (answer) => answer.explanation.fails_too_often;

/** A refusal has no explanation, and nor has a monitor's check. */
export const tone = ({ explanation, status }) =>
  explanation?.tone ?? (status === "refused" ? "bad" : "warn");

/** The registered hosts, by what their receipts said. */
export function split(answer) {
  const { matched, not_matched, failed, unheard, switched_off } = answer.explanation.split;
  return {
    matched,
    notMatched: not_matched,
    failed,
    unheard,
    switchedOff: switched_off,
    dormant: answer.dormant ?? 0,
  };
}

/** As a percentage of the fleet. An answer that did not ask all of it does not know that. */
export const switchedOffShare = ({ switched_off = 0, not_asked = 0, registered }) =>
  not_asked ? "" : percent(switched_off / Math.max(1, registered));

/** The count in a table, where there is no room for words. */
export const count = (answer) => answer.explanation.figure;

/** How many of the unheard hosts are away, and how many cut off. */
export const unheardKinds = ({ away, cut_off }) =>
  [away && `${number(away)} away`, cut_off && `${number(cut_off)} cut off`].filter(Boolean);

/** Where the count lies if chance chose the unheard hosts. A monitor's check has only one range. */
export const likelyInterval = ({ explanation, interval }) =>
  explanation ? explanation.likely : interval;
