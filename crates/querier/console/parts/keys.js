// The fleet's keys: which is in force, how far a rotation has come, and a button to begin one.

import { get, session, submit } from "../api.js";
import { button, fill, h, sleep } from "../dom.js";
import { moment, number, plural, sentence } from "../format.js";

const REFRESH_MS = { settled: 10_000, distributing: 1000, switching: 1000 };
const STATES = { settled: "In force", distributing: "Handing out", switching: "Switching" };

/** Refreshes itself until the `left` signal is aborted. */
export function keysView(left) {
  const [body, problem] = [h("div.stack"), h("p.problem", { hidden: true })];
  let shown, pause;

  async function rotate() {
    if (!confirm("Replace the fleet key and the question secret? Questions go on meanwhile."))
      return;
    await submit("/v1/keys/rotations", {});
    pause.abort();
  }

  async function keepFresh() {
    let state = "settled";
    while (!left.aborted) {
      pause = new AbortController();
      try {
        const keys = await get("/v1/keys");
        // Redraw only when the data has changed, because redrawing takes away the keyboard focus.
        if (JSON.stringify(keys) !== shown) fill(body, describe(keys, rotate));
        [shown, state, problem.hidden] = [JSON.stringify(keys), keys.state, true];
      } catch (error) {
        fill(problem, shown && "Out of date. ", sentence(error.message)).hidden = false;
      }
      await sleep(REFRESH_MS[state], AbortSignal.any([left, pause.signal]));
    }
  }

  keepFresh();
  return h("section.card.keys", body, problem);
}

function describe(keys, rotate) {
  const { state, fleet_key, since, revoked_with_secret: revoked } = keys;
  const pair = (name, value) => [h("dt", name), h("dd", value)];
  return [
    h(
      "div.row",
      h("h2", "Keys"),
      h(`span.badge.${state === "settled" ? "good" : "warn"}`, { role: "status" }, STATES[state]),
      state === "settled" && session.user.role === "admin" && button(".end", "Rotate keys", rotate),
    ),
    h(
      "dl.pairs",
      pair("Fleet key", h("code", { title: fleet_key }, `${fleet_key.slice(0, 16)}…`)),
      pair("Rotated", since ? moment(since) : "Never"),
    ),
    state === "distributing" && progressView(keys.progress),
    state === "switching" && h("p", "Questions are moving to the new keys. The old ones go next."),
    revoked > 0
      ? h("p.notable", `${plural(revoked, "revoked host")} can still read questions.`)
      : h("p.quiet", "No revoked host can read questions."),
    keys.rotation_due &&
      h(
        "p",
        `The queriers will begin a rotation about a minute after ${moment(keys.rotation_due)}.`,
      ),
  ];
}

function progressView(progress) {
  if (!progress) return h("p", "Hosts are about to fetch the new keys.");
  const { ready, lacking, lacking_hosts, overdue } = progress;
  return [
    h("progress", { value: ready, max: ready + lacking, "aria-label": "Hosts with the new keys" }),
    h("p", `${number(ready)} of ${plural(ready + lacking, "running host")} have the new keys.`),
    overdue &&
      lacking > 0 &&
      h("p.problem", `The rest are overdue, among them ${lacking_hosts.join(", ")}.`),
  ];
}
