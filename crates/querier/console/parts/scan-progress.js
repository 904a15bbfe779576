// How far the fleet has got with one indicator. That is the answer to an ordinary question, so it
// is as hard for a relay to fake as any other. Opening the page shows a saved answer, and does not
// ask the fleet.

import { get } from "../api.js";
import { complaint, fill, h, link, sleep } from "../dom.js";
import { ask } from "../failover.js";
import { moment, number, percent } from "../format.js";
import { split } from "../explain.js";
import { bar, statusBadge } from "./answer.js";
import { hostLink } from "./hosts.js";

const ASK_EVERY_MS = 3000;
/** Some hosts never finish, and a forgotten tab must not ask for ever. */
const FOLLOW_FOR_MS = 120_000;
const HOSTS_NAMED = 12;

export function scanProgress(where, gone) {
  const figures = h("div.stack", { "aria-live": "polite" }, h("p.quiet", "Reading…"));
  const failure = h("p.problem", { role: "alert" });
  let isFollowing = false;
  let hasAnswer = false;

  function show(answer) {
    hasAnswer = true;
    fill(failure);
    fill(figures, view(answer, isFollowing));
  }

  async function follow() {
    if (isFollowing) return;
    isFollowing = true;
    const until = performance.now() + FOLLOW_FOR_MS;
    while (isFollowing && !gone.aborted) {
      isFollowing = performance.now() < until;
      try {
        const answer = await ask(where);
        isFollowing &&= answer.count == null || split(answer).failed > 0;
        show(answer);
      } catch (refusal) {
        isFollowing &&= [0, 429, 503].includes(refusal.code);
        fill(failure, complaint(refusal));
      }
      if (isFollowing) await sleep(ASK_EVERY_MS, gone);
    }
  }

  get(`/v1/queries?${new URLSearchParams({ where, limit: 1, explain: true })}`).then(
    ({ answers: [saved] }) => {
      if (hasAnswer) return;
      if (saved) show(saved);
      else fill(figures, h("p.quiet", "Nobody has asked about it lately."));
    },
    (error) => fill(failure, complaint(error)),
  );
  return { element: h("div.stack.progress", figures, failure), follow };
}

function view(answer, isFollowing) {
  const { matched, notMatched, failed, unheard, switchedOff } = split(answer);
  const figure = (kind, label, hosts) =>
    h(
      "div",
      { "data-part": kind },
      h("dt", h(`span.swatch.${kind}`), label),
      h(`dd${hosts ? "" : ".quiet"}`, number(hosts)),
    );
  const scanned = percent((matched + notMatched) / Math.max(1, answer.registered));
  const named = answer.hosts.slice(0, HOSTS_NAMED);
  return [
    bar(answer),
    h(
      "dl",
      figure("matched", "Found", matched),
      figure("notMatched", "Clean", notMatched),
      figure("failed", "Not scanned yet", failed),
      figure("unheard", "Unheard", unheard),
      figure("switchedOff", "Switched off", switchedOff),
    ),
    named.length > 0 &&
      h(
        "ul.names",
        named.map((host) => h("li", hostLink(host))),
        matched > named.length && h("li.quiet", `and ${number(matched - named.length)} more`),
      ),
    h(
      "p.row.small",
      h("strong", `${scanned} of the fleet scanned`),
      // Only "suspect" gets a badge. "Incomplete" would just repeat that most hosts are still
      // scanning.
      answer.status === "suspect" && statusBadge(answer),
      h("span.quiet", isFollowing ? "Following…" : `as of ${moment(answer.asked_at)}`),
      answer.saved && h("a", { href: link("ask", { answer: answer.id }) }, "Open the answer"),
    ),
  ];
}
