// One answer within 5 s, from queriers that may die, freeze or be cut off. The command line's
// failover.rs works in the same way, and says why.

import { exchange, prefer, readiness, refuse, session } from "./api.js";
import { sleep } from "./dom.js";
import { parse } from "./json.js";

const GIVE_UP_AFTER_MS = 4900;
/**
 * The time allowed for a request and its reply to travel, including a TLS handshake and a CORS
 * preflight.
 */
const TRAVEL_MS = 300;
/** No attempt starts with less time left than this, since its answer would be incomplete. */
const LEAST_USEFUL_MS = 1000;
const PROBE_EVERY_MS = 300;
const PROBE_WITHIN_MS = 500;
/** The `Retry-After` of a 429 that came as an event, and so with no headers. */
const OVERLOAD_PAUSE_MS = 1000;
/** An overloaded fleet is not asked again with less time left than this. */
const WORTH_QUEUEING_MS = 2500;
/** A querier that still cannot save after this long is not just waiting for an election. */
const ELECTION_MS = 1750;

/**
 * All attempts share an idempotency key, so one answer is saved. If none can be, returns an unsaved
 * count. `onProgress` is told of the attempt that has got furthest.
 */
export async function ask(where, options = {}, onProgress = null) {
  const began = performance.now();
  const left = () => GIVE_UP_AFTER_MS - (performance.now() - began);
  const settled = new AbortController();
  const signal = AbortSignal.any([settled.signal, AbortSignal.timeout(GIVE_UP_AFTER_MS)]);
  const mayStart = () => !signal.aborted && left() >= LEAST_USEFUL_MS;
  const headers = { "Idempotency-Key": crypto.randomUUID() };
  const [attempts, open, fallbacks] = [[], new Set(), new Set()];
  let best = null;
  let mostHeard = 0;
  /** The querier of the newest attempt, for as long as it passes its probes. */
  let able = null;
  /** All queriers lead to one sweeper, so after a 429 none is asked until then. */
  let quietUntil = 0;

  async function post(origin, extra = {}) {
    const body = { where, ...options, ...extra, timeout_ms: Math.round(left() - TRAVEL_MS) };
    const reply = await exchange(origin, "POST", "/v1/queries?explain=true", {
      body,
      headers: onProgress ? { ...headers, Accept: "text/event-stream" } : headers,
      signal,
      onProgress(progress) {
        if (progress.heard < mostHeard) return;
        mostHeard = progress.heard;
        onProgress(progress);
      },
    });
    if (worth(reply) > worth(best)) best = reply;
    if (reply?.code === 429) {
      const spread = 1 + Math.random() / 5;
      quietUntil = performance.now() + (reply.retryAfterMs || OVERLOAD_PAUSE_MS) * spread;
    }
    if (worth(reply) === FINAL && !signal.aborted) {
      settled.abort();
      prefer(origin);
    }
    return reply;
  }

  function cannotSave(origin) {
    const isTime = performance.now() - began >= ELECTION_MS && mayStart();
    if (!isTime || (able ?? origin) !== origin || fallbacks.has(origin)) return;
    fallbacks.add(origin);
    attempts.push(post(origin, { even_if_unsaved: true }));
  }

  /** Resolves when the attempt ends, or its querier fails a probe and may need replacing. */
  async function attempt(origin) {
    open.add(origin);
    const ended = post(origin).then((reply) => {
      open.delete(origin);
      if (reply?.code === 503) cannotSave(origin);
      return "ended";
    });
    attempts.push(ended);
    const probe = async () => {
      await sleep(PROBE_EVERY_MS, signal);
      return open.has(origin) ? readiness(origin, PROBE_WITHIN_MS) : "ended";
    };
    let state;
    while ((state = await Promise.race([ended, probe()])) === "ready") able = origin;
    able = null;
    if (state === "not ready") cannotSave(origin);
  }

  /** Sits out any `Retry-After`, unless too little time would be left. */
  async function mayAskAgain() {
    const pause = quietUntil - performance.now();
    if (pause > 0 && left() - pause < WORTH_QUEUEING_MS) return false;
    if (pause > 0) await sleep(pause, signal);
    return mayStart();
  }

  const origins = session.queriers;
  for (let turn = 0; await mayAskAgain(); turn++) {
    const origin = origins[turn % origins.length];
    if (!open.has(origin)) await attempt(origin);
    if (origin === origins.at(-1)) await sleep(PROBE_EVERY_MS, signal);
  }
  while (attempts.length > 0) await attempts.pop();
  return best?.ok ? parse(best.text) : refuse(best);
}

/** Replies, from worst to best. */
const [NO_REPLY, NOT_READY, OVERLOADED, UNSAVED, UNSAVED_BUT_HEARD, UNSAVED_BUT_VERIFIED, FINAL] =
  Array(7).keys();

function worth(reply) {
  if (!reply) return NO_REPLY;
  if (reply.code === 429) return OVERLOADED;
  if (!reply.ok) return reply.code < 500 ? FINAL : NOT_READY;
  const { saved, status, doubts } = JSON.parse(reply.text);
  if (saved) return FINAL;
  if (status === "verified") return UNSAVED_BUT_VERIFIED;
  return doubts?.[0] === "no_majority" ? UNSAVED_BUT_HEARD : UNSAVED;
}
