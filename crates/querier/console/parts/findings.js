// Which rule matched which file on one host.

import { get, trigger } from "../api.js";
import { button, complaint, fill, h, sleep } from "../dom.js";
import { moment } from "../format.js";
import sentences from "../sentences.js";

const LOOK_EVERY_MS = 1000;
/** Opening the page asks the host, unless somebody has done so within this time. */
const FRESH_FOR_MS = 60_000;
const TONES = { found: "bad", clean: "good" };

export function findingsView(hostPath, { canAsk, isOn }, left) {
  const [reported, list] = [h("span.quiet.small"), h("div")];
  const [status, problem] = [h("p", { role: "status" }), h("p.problem", { role: "alert" })];
  const complain = (error) => fill(problem, complaint(error));
  let shown;

  /** Shows the last report, and each new one while a request is under way. */
  async function follow() {
    for (;;) {
      const findings = await get(`${hostPath}/findings`);
      const { progress, note, reported_at, scans, earlier } = findings;
      // Redrawing would drop a path that is being selected.
      if (JSON.stringify(findings) !== shown) {
        fill(reported, reported_at && `Reported ${moment(reported_at)}`);
        fill(status, note).className = progress === "unanswered" ? "notable" : "quiet";
        fill(list, scans.map(scanView), earlier.length > 0 && earlierView(earlier));
      }
      shown = JSON.stringify(findings);
      if (left.aborted || !["waiting", "scanning"].includes(progress)) return findings;
      await sleep(LOOK_EVERY_MS, left);
    }
  }

  async function ask(route) {
    fill(problem);
    await trigger(`${hostPath}/${route}`).then(follow).catch(complain);
  }

  async function open() {
    const { asked_at } = await follow();
    const isStale = Date.now() - new Date(asked_at) > FRESH_FOR_MS;
    if (canAsk && isOn && isStale && !left.aborted) await ask("findings");
  }

  open().catch(complain);
  const actions = [
    button("", "Refresh", () => ask("findings")),
    button("", "Scan again", () => ask("scans")),
  ];
  const head = h("div.row", h("h2", "Files"), reported, canAsk && h("span.row.end", actions));
  return h("section.card.findings", head, problem, status, list);
}

function earlierView(files) {
  const row = ({ rule, path, reported_at }) => [
    h("dt", `${rule}, ${moment(reported_at)}`),
    h("dd", path),
  ];
  return h("div.earlier", h("h3", "In earlier reports"), h("dl.files.quiet", files.map(row)));
}

function scanView(scan) {
  const { indicator, state, note, covers, scanned_at, stopped_at, matches, matched_at } = scan;
  const seen = matched_at && matched_at !== scanned_at && `Seen ${moment(matched_at)}`;
  return h(
    "div.scan",
    h(
      "div.row",
      h(`span.badge.${TONES[state] ?? "warn"}`, state.replaceAll("_", " ")),
      h("h3", indicator ?? sentences.own_rules),
      scanned_at && h("span.quiet.small.end", `Scanned ${moment(scanned_at)}`),
    ),
    note && h("p.quiet.small", note),
    covers && h("p.quiet.small", `Looks for ${covers}.`),
    stopped_at && h("code", stopped_at),
    matches.length > 0 &&
      h(
        `dl.files${state === "found" ? "" : ".quiet"}`,
        matches.map(({ rule, path }) => [h("dt", rule), h("dd", path)]),
      ),
    seen && h("p.quiet.small", seen),
  );
}
