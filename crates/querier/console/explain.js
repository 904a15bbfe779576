// Reads the `explanation` that a querier adds to an answer. The words are in crates/api/src/explain.

import { number } from "./format.js";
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
  return { matched, notMatched: not_matched, failed, unheard, switchedOff: switched_off };
}

export const switchedOffShare = ({ switched_off = 0, registered }) =>
  switched_off / Math.max(1, registered);

/** The count in a table, where there is no room for words. */
export function count(answer) {
  if (answer.count == null) return "?";
  if (isSample(answer)) return `≈ ${number(answer.count)}`;
  return `${number(answer.count)}${isWhole(answer) ? "" : "+"}`;
}

/** How many of the unheard hosts are away, and how many cut off. */
export const unheardKinds = ({ away, cut_off }) =>
  [away && `${number(away)} away`, cut_off && `${number(cut_off)} cut off`].filter(Boolean);

/** Where the count lies if chance chose the unheard hosts. Older answers have no other interval. */
export const likelyInterval = (answer) => answer.likely_interval ?? answer.interval;

/**
 * Compares the latest reliable answer with the first. Every match is proven, so any answer can show
 * growth. Only a verified one can show a fall, since hosts that go silent were not cured.
 */
export function trend(answers) {
  const counted = answers.filter((answer) => answer.count != null && answer.interval);
  const isVerified = (answer) => answer.status === "verified";
  const low = (answer) => answer.interval[0];
  // Unheard hosts raise the upper end, which would mask a rise among the hosts that are heard.
  const heard = (answer) =>
    Math.max(answer.count, answer.matching_receipts ?? 2 * answer.count - low(answer));
  // So would the hosts on which the question fails.
  const failed = (answer) => answer.failed_count ?? 0;
  const high = (answer) =>
    isVerified(answer) ? likelyInterval(answer)[1] - failed(answer) : heard(answer);
  const later = (known, next) => (isVerified(next) || low(next) >= low(known) ? next : known);
  const last = counted.reduce(later, counted[0]);
  const earlier = counted.slice(0, counted.indexOf(last));
  const first = earlier.find(isVerified) ?? earlier[0];
  if (!first) return null;
  let direction = "No clear change";
  if (low(last) > high(first))
    direction = isVerified(first) ? "Growing" : "Growing, or newly heard";
  const newlyFailed = Math.max(0, failed(last) - failed(first));
  if (isVerified(last) && high(last) + newlyFailed < low(first)) direction = "Shrinking";
  return { direction, first, last };
}
