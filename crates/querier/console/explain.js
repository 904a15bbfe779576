// What an answer means, in plain words. The command line's explain.rs says the same.

import { number, percent, plural, roughly } from "./format.js";

/** If at least this share of hosts fail, the question is more likely at fault than the hosts. */
const NEARLY_ALL = 0.9;

/** A share of the fleet below this is shown as a number of hosts instead of a percentage. */
const NOTABLE_SHARE = 0.01;

/** Up to this share of the fleet, hosts that are away do not explain a suspect answer. */
const USUAL_SILENCE = 0.1;

/** An answer's lists of example hosts are cut off at this length. */
const MAX_LISTED_HOSTS = 100;

export const OFFENCES = {
  forged_witness: "signed a forged witness",
  dropped_witnesses: "is down, or drops witnesses",
};

export const UNHEARD_STORES =
  "Any of their hosts may match. The Outages page says which are down and which are cut off.";

/** The registered hosts, by what their receipts said. */
export function split(answer) {
  const matched = answer.matching_receipts ?? answer.count ?? 0;
  const [complement, switchedOff] = [answer.complement ?? 0, answer.switched_off ?? 0];
  const [heard, notAsked] = [matched + complement, answer.not_asked ?? 0];
  const failed = Math.min(complement, Math.round(answer.error_share * (heard - notAsked)));
  const unheard = Math.max(0, answer.registered - heard - switchedOff);
  return { matched, notMatched: complement - failed, failed, unheard, switchedOff };
}

/** Answers of the first release have no receipts, so their split is estimated from a sample. */
export const hasReceipts = (answer) =>
  answer.matching_receipts != null || answer.unheard_count > 0 || answer.switched_off > 0;

/**
 * Whether the count is that of the receipts, and every match is saved with the answer. Before
 * evidence version 3, that took a census.
 */
export const hasFullLists = ({ estimate, census }) => estimate != null || Boolean(census);

/** Whether the count can be given as it is, with no "about" or "at least". */
export const isWhole = (answer) =>
  answer.exact || (hasFullLists(answer) && answer.status === "verified");

/** Whether the count is scaled up from a sample of the matches. */
export const isSample = (answer) => !answer.exact && !hasFullLists(answer) && listsOnlySome(answer);

/** Whether `hosts` has fewer matches than were counted. */
export const listsOnlySome = ({ count, hosts }) => count > hosts?.length;

/** Which part of an answer the evidence proves, and which rests on the querier's word. */
export function basis({ count, hosts, estimate, complement_estimate: others }) {
  let proven = `Of the ${number(count ?? 0)} matches, ${number(hosts.length)} signed the evidence.`;
  if (count === hosts.length) proven = "Every match signed the evidence.";
  if (!count) proven = "There is no match for the evidence to prove.";
  if (estimate != null) {
    proven += ` The witnesses alone give estimates of ${number(estimate)} that match and ${number(others)} that do not.`;
  }
  return `${proven} The rest comes from receipts, and rests on the querier’s word.`;
}

export const switchedOffShare = ({ switched_off = 0, registered }) =>
  switched_off / Math.max(1, registered);

const failsNearlyEverywhere = (answer) => answer.error_share >= NEARLY_ALL;

/** Whether the question failed on so many hosts that it has not been answered. */
export const failsTooOften = (answer) =>
  failsNearlyEverywhere(answer) || Boolean(answer.reason?.startsWith("the question failed"));

export function tone(answer) {
  if (answer.status === "refused") return "bad";
  const isComplete = !failsTooOften(answer) && answer.unheard_stores.length === 0;
  return answer.status === "verified" && isComplete ? "good" : "warn";
}

/** The count in a table, where there is no room for words. */
export function count(answer) {
  if (answer.count == null) return "?";
  if (isSample(answer)) return `≈ ${number(answer.count)}`;
  return `${number(answer.count)}${isWhole(answer) ? "" : "+"}`;
}

/**
 * Says "No host matches" only if every host answered no. For any other count of zero, the headline
 * starts with what is unknown.
 */
export function headline(answer) {
  const { status, count } = answer;
  if (count == null) return "No answer from the fleet";
  const matches = matchesInWords(answer);
  if (status === "suspect") {
    return isMuchWithheld(answer) ? withholding(answer) : `${absence(answer)}; ${matches}`;
  }
  if (failsNearlyEverywhere(answer)) return "The question failed on nearly every host";
  if (failsTooOften(answer)) {
    return `The question failed on ${plural(split(answer).failed, "host")}; ${matches}`;
  }
  if (status === "incomplete") {
    return count ? `Time ran out; so far, ${matches}` : "Time ran out before any match was proven";
  }
  if (count) return matches[0].toUpperCase() + matches.slice(1) + lackingStores(answer);
  if (answer.unheard_stores.length) return `No match was found${lackingStores(answer)}`;
  return gaps(answer).length ? "No match among the hosts that could answer" : "No host matches";
}

/** The line beside the count, which says what the count leaves out. */
export function account(answer) {
  const missing = gaps(answer).join(", ");
  if (missing) return `Not in the count: ${missing}.`;
  if (answer.not_asked > 0) return "Every host that could match was heard.";
  return hasReceipts(answer)
    ? "Every registered host was heard."
    : "No host was seen to be missing, but only a sample was checked.";
}

export function advice(answer) {
  if (answer.status === "suspect") {
    if (isMuchWithheld(answer)) {
      return "Relays may be hiding an outbreak. Treat the withheld hosts as matches.";
    }
    return "Treat the missing hosts as unknown, not as clean.";
  }
  if (failsTooOften(answer)) return "A host that fails is not a host that said no.";
  if (answer.status !== "verified") return "Do not rely on this count.";
  return answer.silent_share > 0
    ? "Every witness is valid, and no more hosts are unheard than is tolerated."
    : "Every witness is valid.";
}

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
    isVerified(answer) ? answer.interval[1] - failed(answer) : heard(answer);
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

function lackingStores({ unheard_stores: { length } }) {
  if (length === 0) return "";
  return `, but ${plural(length, "whole store")} ${length === 1 ? "was" : "were"} not heard`;
}

function matchesInWords(answer) {
  const { count } = answer;
  if (count === 0 && failsNearlyEverywhere(answer))
    return "the question failed on nearly all the rest";
  if (count === 0) return "no match among the rest";
  if (isSample(answer)) return `about ${number(count)} hosts match`;
  const bound = isWhole(answer) ? "" : "at least ";
  return `${bound}${plural(count, "host")} ${count === 1 ? "matches" : "match"}`;
}

/** How many of the unheard hosts are away, and how many cut off. */
export const unheardKinds = ({ away, cut_off }) =>
  [away && `${number(away)} away`, cut_off && `${number(cut_off)} cut off`].filter(Boolean);

function gaps(answer) {
  const { failed, unheard, switchedOff } = split(answer);
  const hosts = (count) => {
    if (count === 0) return "some hosts";
    return hasReceipts(answer) ? plural(count, "host") : `about ${roughly(count)} hosts`;
  };
  const earlier = ({ length } = []) =>
    length && `${length}${length >= MAX_LISTED_HOSTS ? " or more" : ""} matched before`;
  const part = (count, what, ...details) => {
    const detail = details.filter(Boolean).join(", ");
    return (count || detail) && `${hosts(count)} ${what}${detail && ` (${detail})`}`;
  };
  const stores = answer.unheard_stores.length;
  const kinds = [...unheardKinds(answer), stores && plural(stores, "whole store")];
  // A count from receipts includes the withheld matches.
  const withheld = !hasFullLists(answer) && answer.withheld_hosts?.length;
  // In answers from the first release the estimated parts may not add up, so a remainder counts as
  // unheard only if the answer reports silence.
  const silent = answer.silent_share > 0 || answer.count == null ? unheard : 0;
  return [
    withheld &&
      (isSample(answer)
        ? `${percent(withheldShare(answer))} of the matches withheld`
        : `${plural(withheld, "matching host")} withheld`),
    part(silent, "unheard", ...kinds, earlier(answer.silent_hosts)),
    part(switchedOff, "switched off", earlier(answer.switched_off_hosts)),
    part(failed, "on which the question failed"),
  ].filter(Boolean);
}

function withheldShare({ withheld_hosts: withheld = [], hosts }) {
  return withheld.length / Math.max(1, withheld.length + hosts.length);
}

function isMuchWithheld(answer) {
  return withheldShare(answer) > Math.min(0.1, answer.silent_share);
}

function withholding(answer) {
  const { matched } = split(answer);
  const say = matched === 1 ? "says that it matches" : "say that they match";
  const share = answer.hosts.length
    ? `${percent(withheldShare(answer))} of the witnesses never arrived`
    : "no witness arrived";
  return `${plural(matched, "host")} ${say}, but ${share}`;
}

function absence(answer) {
  const { registered, switched_off: off = 0, unheard_count: unheard = 0, silent_share } = answer;
  const absent = (off + unheard) / Math.max(1, registered);
  if (off > unheard && (absent > 0.5 || unheard === 0)) {
    return `${percent(absent)} of the fleet is switched off or unheard`;
  }
  const away = answer.away ?? 0;
  if (
    silent_share - away / Math.max(1, registered) >= NOTABLE_SHARE ||
    silent_share > USUAL_SILENCE
  )
    return `No answer from ${percent(silent_share)} of the fleet`;
  if (unheard === 0 || answer.silent_hosts?.length)
    return "No answer from hosts that matched before";
  return `No answer from ${plural(unheard, "host")}`;
}
