// What an answer means, in plain words. The command line's reading.rs says the same.

import { number, percent } from "./format.js";

/** From this share of failures up, the question is more likely at fault than the hosts. */
const NEARLY_ALL = 0.9;

export const OFFENCES = {
  forged_witness: "signed a forged witness",
  dropped_witnesses: "is down, or drops witnesses",
};

/** The registered hosts, by what they said. The last three are scaled up from the roll call. */
export function split(answer) {
  const [matched, complement] = [answer.count ?? 0, answer.complement ?? 0];
  const heard = matched + complement;
  const failed = Math.min(complement, Math.round(answer.error_share * heard));
  const unheard = Math.max(0, answer.registered - heard);
  return { matched, notMatched: complement - failed, failed, unheard };
}

export const failsNearlyEverywhere = (answer) => answer.error_share >= NEARLY_ALL;

export function tone(answer) {
  if (answer.status === "refused") return "bad";
  return answer.status === "verified" && !failsNearlyEverywhere(answer) ? "good" : "warn";
}

/** The count in a table, where there is no room for words. */
export function count(answer) {
  if (answer.count == null) return "?";
  return `${answer.exact ? "" : "≈ "}${number(answer.count)}`;
}

/** Says "no host matches" only when the fleet said so. Any other zero leads with what is unknown. */
export function headline(answer) {
  const { status, count, silent_share: silent } = answer;
  if (count == null) return "No answer from the fleet";
  const matches = matchesInWords(answer);
  if (status === "suspect") {
    if (silent > 0) return `No answer from ${percent(silent)} of the fleet; ${matches}`;
    return `No answer from hosts that matched before${count ? `; ${matches}` : ""}`;
  }
  if (failsNearlyEverywhere(answer)) return "The question failed on nearly every host";
  if (status === "incomplete") {
    return count ? `Time ran out; so far, ${matches}` : "Time ran out before any match was found";
  }
  if (count) return matches.replace("about", "About");
  const unsure = silent > 0 || answer.error_share > 0 || answer.unheard_stores.length > 0;
  return unsure ? "No match among the hosts that could answer" : "No host matches";
}

export function advice(answer) {
  if (answer.status === "suspect") return "Treat the silent hosts as unknown, not as clean.";
  if (failsNearlyEverywhere(answer)) {
    return "A host that fails is not a host that said no. Check the facts’ names and types.";
  }
  if (answer.status !== "verified") return "Do not rely on this count.";
  return answer.silent_share > 0
    ? "Every witness is valid, and no more hosts are silent than may be offline at any time."
    : "Every witness is valid, and the fleet is accounted for.";
}

/**
 * Compares the latest that is known with the first. Every match is proven, so any answer can show
 * growth. Only a verified one can show a fall, since hosts that go silent were not cured.
 */
export function trend(answers) {
  const counted = answers.filter((answer) => answer.count != null && answer.interval);
  const isVerified = (answer) => answer.status === "verified";
  const low = (answer) => answer.interval[0];
  // Silence stretches the upper end, which would mask a rise among the hosts that are heard.
  const high = (answer) =>
    isVerified(answer) ? answer.interval[1] : 2 * answer.count - low(answer);
  const later = (known, next) => (isVerified(next) || low(next) >= low(known) ? next : known);
  const last = counted.reduce(later, counted[0]);
  const earlier = counted.slice(0, counted.indexOf(last));
  const first = earlier.find(isVerified) ?? earlier[0];
  if (!first) return null;
  let direction = "No clear change";
  if (low(last) > high(first))
    direction = isVerified(first) ? "Growing" : "Growing, or newly heard";
  if (isVerified(last) && high(last) < low(first)) direction = "Shrinking";
  return { direction, first, last };
}

function matchesInWords(answer) {
  const { count, exact } = answer;
  if (count === 0) return "no match among the rest";
  if (!exact) return `about ${number(count)} hosts match`;
  return count === 1 ? "1 host matches" : `${number(count)} hosts match`;
}
