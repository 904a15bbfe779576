// @ts-check
// The watch that this tab is running. It belongs to the tab and not to a page, so it goes on while
// an answer is being read, and after a reload.

import { get, post } from "./api.js";
import { sleep } from "./dom.js";
import { ask } from "./failover.js";
// @ts-expect-error: the querier makes this module.
import sentences from "./sentences.js";

const MAX_POINTS = 500;
const EARLIER_POINTS = 60;
/** Answers older than this would squeeze the new ones into a corner. */
const EARLIER_MS = 3600_000;
const POINTS_IN_A_TREND = 60;
const USUAL_PERIOD_S = 10;

/**
 * An answer with its explanation, or a time at which there was none.
 * @typedef {Record<string, any>} Point
 * @typedef {{ direction: string, first: Point, last: Point }} Trend
 * @typedef {{ where: string, sinceS?: number, points: Point[], trend: Trend | null }} Series
 */

/** Emits "change" when any of this changes. */
export const watcher = Object.assign(new EventTarget(), {
  /** The question that is being asked. @type {string | null} */
  running: null,
  /** How far back it reads `seen`. @type {number | undefined} */
  sinceS: undefined,
  periodS: USUAL_PERIOD_S,
  /** The answers of the present run, or else of the last. @type {Series | null} */
  series: null,
});

let run = new AbortController();
/** Aborted to end the wait for the next question early. */
let nap = new AbortController();

/**
 * Ends any other watch. Returns when this one ends, with the refusal if its question has a mistake.
 * @param {string} where
 * @param {number} [sinceS]
 * @returns {Promise<Error | undefined>}
 */
export async function startWatch(where, sinceS) {
  run.abort();
  const { signal: ended } = (run = new AbortController());
  change({ running: where, sinceS });
  let series = await earlierSeries(where, sinceS);
  if (!ended.aborted) change({ series });
  while (!ended.aborted) {
    const asked = Date.now();
    const point = await ask(where, { since_s: sinceS }).catch((refusal) => gap(asked, refusal));
    series = await seriesOf(series, [...series.points, point].slice(-MAX_POINTS));
    if (ended.aborted) return;
    if (point.refusal?.line) {
      stopWatch();
      return point.refusal;
    }
    change({ series });
    do {
      nap = new AbortController();
      const left = asked + watcher.periodS * 1000 - Date.now();
      await sleep(left, AbortSignal.any([ended, nap.signal]));
    } while (nap.signal.aborted && !ended.aborted);
  }
}

export function stopWatch() {
  run.abort();
  change({ running: null });
}

/** Stops the watch and forgets its answers, which the next user may have no right to see. */
export function forgetWatch() {
  run.abort();
  change({ running: null, series: null });
}

/** @param {number} periodS */
export function setPeriod(periodS) {
  change({ periodS });
  nap.abort();
}

/** Carries on with the watch that this tab was running before it was reloaded. */
export function resumeWatch() {
  const { running, sinceS, periodS = USUAL_PERIOD_S } = JSON.parse(sessionStorage.watch ?? "{}");
  watcher.periodS = periodS;
  if (running && !watcher.running) startWatch(running, sinceS);
}

/**
 * The answers to this question that were saved lately.
 * @param {string} where
 * @param {number} [sinceS]
 * @returns {Promise<Series>}
 */
export async function earlierSeries(where, sinceS) {
  const search = new URLSearchParams({ where, limit: `${EARLIER_POINTS}`, explain: "true" });
  /** @type {{ answers: Point[] }} */
  const { answers } = await get(`/v1/queries?${search}`).catch(() => ({ answers: [] }));
  const time = (/** @type {Point} */ answer) => Date.parse(answer.asked_at);
  const recent = answers.filter(
    (answer) => (answer.since_s ?? undefined) === sinceS && Date.now() - time(answer) < EARLIER_MS,
  );
  return seriesOf(
    { where, sinceS },
    recent.sort((a, b) => time(a) - time(b)),
  );
}

/**
 * @param {{ where: string, sinceS?: number }} question
 * @param {Point[]} points
 * @returns {Promise<Series>}
 */
async function seriesOf({ where, sinceS }, points) {
  const recent = points.slice(-POINTS_IN_A_TREND);
  const levels = recent.map((point) => point.explanation?.level ?? null);
  const { trend } = await post("/v1/trend", { levels }).catch(() => ({ trend: null }));
  const [first, last] = [recent[trend?.from], recent[trend?.to]];
  return { where, sinceS, points, trend: trend && { direction: trend.direction, first, last } };
}

/**
 * A point for a time at which there was no answer. It is drawn as a gap, and not as zero.
 * @param {number} asked
 * @param {Error} refusal
 * @returns {Point}
 */
function gap(asked, refusal) {
  const [explanation, reason] = [{ headline: sentences.no_answer, figure: "?" }, refusal.message];
  return { asked_at: asked, status: "refused", count: null, reason, refusal, explanation };
}

/** @param {Partial<typeof watcher>} fields */
function change(fields) {
  const { running, sinceS, periodS } = Object.assign(watcher, fields);
  if (running) sessionStorage.watch = JSON.stringify({ running, sinceS, periodS });
  else sessionStorage.removeItem("watch");
  watcher.dispatchEvent(new Event("change"));
}
