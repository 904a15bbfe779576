// The queriers' API. If the one that served this page stops replying, the others are tried.

import { sleep } from "./dom.js";
import { readEvents } from "./events.js";
import { parse } from "./json.js";

/** A querier promises to reply within 5 s. A large reply may take longer, if it never pauses for this long. */
const REPLY_WITHIN_MS = 10_000;
/** A browser does not tell how far a request has got, so each is given the time for 1 Mbit/s. */
const UPLOAD_BYTES_PER_MS = 125;
/** While waiting for a reply, probe the querier this often to check that it has not frozen. */
const CONFIRM_EVERY_MS = 2000;
const PROBE_EVERY_MS = 1000;
/**
 * The probe's timeout is long, since abandoning a querier that is only busy makes the fleet answer
 * twice.
 */
const PROBE_WITHIN_MS = 3000;
/** A browser lets a page write to the clipboard only for a few seconds after a click. */
const LINK_PROBE_WITHIN_MS = 1000;
const MAX_CHANGE_IDS = 5;
const SESSION_PREFIX = "tps_";

/** An error from the API. `code` is the HTTP status, or 0 if no querier replied. */
export class Refusal extends Error {
  constructor(code, { reason, line, column }) {
    super(reason);
    Object.assign(this, { code, line, column });
  }
}

/** Emits "change" when the user, the querier in use or `outOfDate` is no longer the same. */
export const session = Object.assign(new EventTarget(), {
  user: null,
  /** Why the last user was signed out, if it was not simply by choice. */
  problem: null,
  registered: 0,
  /**
   * The queriers' origins, in the order in which they are tried. They are kept for the next visit,
   * when this one may be down.
   */
  queriers: [...new Set([location.origin, ...JSON.parse(localStorage.queriers ?? "[]")])],
  /** Origins as the fleet's config gives them, in its order. */
  configured: [],
  /** By route, the last replies that may be out of date, and which this page may still be showing. */
  outOfDate: new Map(),
});

let token = sessionStorage.token ?? localStorage.token;

/** Carries each token that is signed out to this browser's other tabs. */
const signOuts = new BroadcastChannel("sign-outs");
signOuts.onmessage = ({ data }) => data === token && forget();

/**
 * The key of a note in `localStorage` that the token is signed in. A tab that is on another page
 * misses the message above, and finds the note gone when it returns.
 */
let note = null;
addEventListener(
  "pageshow",
  ({ persisted }) => persisted && token && !localStorage[note] && forget(),
);

async function noteFor(secret) {
  const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(secret));
  return `signed-in-${new BigUint64Array(hash)[0]}`;
}

export async function signIn(secret, remember) {
  if (!/^[!-~]+$/.test(secret)) throw new Refusal(401, { reason: "that is not a token" });
  [note, token] = [await noteFor(secret), secret];
  await load();
  sessionStorage.removeItem("token");
  (remember ? localStorage : sessionStorage).token = secret;
}

/** Signs in with the token from last time, if there is one. */
export async function resume() {
  if (!token) return;
  note = await noteFor(token);
  if (localStorage[note] || localStorage.token === token) await load();
  else forget();
}

async function load() {
  const [user, status] = await Promise.all([get("/v1/whoami"), get("/v1/status")]);
  const configured = status.queriers.map((url) => new URL(url).origin);
  const isWanted = (origin) => origin === location.origin || configured.includes(origin);
  const queriers = [...new Set([...session.queriers.filter(isWanted), ...configured])];
  localStorage[note] = "yes";
  localStorage.queriers = JSON.stringify(configured);
  change({ user, registered: status.registered, queriers, configured });
}

/** Ends a session at every querier. A token stays valid, and is only removed from this browser. */
export async function signOut() {
  signOuts.postMessage(token);
  try {
    if (token?.startsWith(SESSION_PREFIX)) await trigger("/v1/sign-out");
    forget();
  } catch (error) {
    const reason = `this browser is signed out, but the session lasts until it expires: ${error.message}`;
    forget(new Error(reason));
  }
}

function forget(problem = null) {
  // Remove only this token, since another tab may have signed in with a new one.
  for (const store of [sessionStorage, localStorage]) {
    if (store.token === token) store.removeItem("token");
  }
  if (!localStorage.token) localStorage.removeItem("queriers");
  localStorage.removeItem(note);
  token = null;
  if (session.user) change({ user: null, problem });
}

export const mayAsk = () => ["analyst", "admin"].includes(session.user.role);

export const get = (path) => json("GET", path);
export const post = (path, body) => json("POST", path, { body });
/** A POST that changes something. */
export const submit = (path, body) => makeOnce("POST", path, body);
export const put = (path, body) => makeOnce("PUT", path, body);
export const remove = (path) => makeOnce("DELETE", path);
/** A POST that has no body, and whose reply has none. */
export const trigger = (path) => send("POST", path);
export const file = async (path) => new Blob([await send("GET", path)]);

/** Whether a querier is "ready", "not ready" or "unreachable". */
export async function readiness(origin, withinMs = PROBE_WITHIN_MS) {
  try {
    const response = await fetch(`${origin}/readyz`, {
      signal: AbortSignal.timeout(withinMs),
    });
    return response.ok ? "ready" : "not ready";
  } catch {
    return "unreachable";
  }
}

/** The address of a page of the console, at a querier that is up. */
export async function liveLink(page) {
  for (const origin of session.queriers) {
    if ((await readiness(origin, LINK_PROBE_WITHIN_MS)) === "ready") return `${origin}/${page}`;
  }
  return `${session.queriers[0]}/${page}`;
}

/** One request to one querier. Gives null if there is no reply. */
export async function exchange(origin, method, path, options) {
  const { body, headers, signal, onProgress, onSilent } = options;
  const sent = body && JSON.stringify(body);
  let silence;
  const awaitMore = (extraMs = 0) => {
    clearTimeout(silence);
    silence = onSilent && setTimeout(onSilent, REPLY_WITHIN_MS + extraMs);
  };
  awaitMore((sent?.length ?? 0) / UPLOAD_BYTES_PER_MS);
  try {
    const response = await fetch(origin + path, {
      method,
      body: sent,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json", ...headers },
      signal,
    });
    if (response.headers.get("content-type") === "text/event-stream") {
      return await readEvents(response.body, onProgress);
    }
    const isOutOfDate = response.headers.has("tallyproof-out-of-date");
    const pieces = [];
    const reader = response.body?.getReader();
    for (let piece; (piece = (await reader?.read())?.value); awaitMore()) pieces.push(piece);
    const text = await new Blob(pieces).text();
    const retryAfterMs = 1000 * Number(response.headers.get("retry-after"));
    return { ok: response.ok, code: response.status, text, isOutOfDate, retryAfterMs };
  } catch {
    return null;
  } finally {
    clearTimeout(silence);
  }
}

/** Throws the reply as a `Refusal`, with code 0 if there was no reply. */
export function refuse(reply) {
  if (!reply) throw new Refusal(0, { reason: "no querier can be reached from this browser" });
  const refusal = refusalIn(reply);
  if (reply.code === 401) forget(refusal);
  throw refusal;
}

async function json(method, path, options) {
  const text = await send(method, path, options);
  return text ? parse(text) : null;
}

/**
 * Sends a change, with one ID for all its attempts.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
async function makeOnce(method, path, body) {
  for (let tries = 1; ; tries++) {
    const delay = beginChange();
    const id = await changeId(delay);
    try {
      return await json(method, path, { body, headers: { "Tallyproof-Change": id } });
    } catch (error) {
      if (!(error instanceof Refusal)) throw error;
      if (error.code === 0 || error.code >= 500)
        error.message = `the change may have been made, or may yet be: ${error.message}`;
      // Another change came first, and nothing will ever be made under that ID. If this one was
      // held up, the later one stands.
      if (error.code !== 412 || delay() > 0 || tries === MAX_CHANGE_IDS) throw error;
    }
  }
}

/**
 * Only one of the two clocks goes on while the machine sleeps, and only the other cannot be set back.
 * @returns {() => number} The change's age in milliseconds if it has been held up, and otherwise 0.
 */
function beginChange() {
  const [date, ticks] = [Date.now(), performance.now()];
  return () => {
    const age = Math.round(Math.max(Date.now() - date, performance.now() - ticks));
    return age < PROBE_WITHIN_MS ? 0 : age;
  };
}

/**
 * An ID must date from when its change began, and this very request may be held up.
 * @param {() => number} delay
 * @returns {Promise<string>}
 */
async function changeId(delay) {
  for (let tries = 1; ; tries++) {
    const told = delay();
    const { id } = await get(`/v1/change-id${told ? `?age_ms=${told}` : ""}`);
    if (delay() < told + PROBE_EVERY_MS || tries === MAX_CHANGE_IDS) return id;
  }
}

/** A reply that may be out of date is the last resort. */
async function send(method, path, { body, headers } = {}) {
  const origins = session.queriers;
  let refused, old;
  for (const origin of origins) {
    const wait = new AbortController();
    if (origin !== origins.at(-1)) abortIfFrozen(origin, wait);
    const options = { body, headers, signal: wait.signal, onSilent: () => wait.abort() };
    const reply = await exchange(origin, method, path, options);
    wait.abort();
    if (reply?.isOutOfDate && reply.code < 500) old = old?.ok ? old : reply;
    else if (reply?.ok) {
      prefer(origin);
      return settle(path, reply);
    } else if (reply?.code >= 400 && reply.code < 500) return settle(path, reply);
    else refused = reply ?? refused;
  }
  return old ? settle(path, old) : refuse(refused);
}

function settle(path, reply) {
  const [route] = path.split("?");
  const wasOutOfDate = session.outOfDate.delete(route);
  if (reply.isOutOfDate) {
    session.outOfDate.set(route, reply);
    confirmLater(route, path, reply);
  }
  if (reply.isOutOfDate !== wasOutOfDate) change({});
  return reply.ok ? reply.text : refuse(reply);
}

/** A page reads some things only once. Its doubt about one ends when a querier that is sure says the same. */
async function confirmLater(route, path, old) {
  const isShown = () => session.outOfDate.get(route) === old;
  for (let turn = 0; ; turn++) {
    await sleep(CONFIRM_EVERY_MS, new AbortController().signal);
    if (!isShown()) return;
    const origin = session.queriers[turn % session.queriers.length];
    const signal = AbortSignal.timeout(REPLY_WITHIN_MS);
    const reply = await exchange(origin, "GET", path, { signal });
    if (!reply || reply.isOutOfDate || reply.code >= 500) continue;
    if (isShown() && reply.text === old.text) session.outOfDate.delete(route);
    return change({});
  }
}

async function abortIfFrozen(origin, wait) {
  for (;;) {
    await sleep(PROBE_EVERY_MS, wait.signal);
    if (wait.signal.aborted) return;
    if ((await readiness(origin)) === "unreachable") return wait.abort();
  }
}

function refusalIn({ code, text }) {
  try {
    return new Refusal(code, JSON.parse(text));
  } catch {
    return new Refusal(code, { reason: `the querier replied with HTTP status ${code}` });
  }
}

/** Tries this querier first from now on. */
export function prefer(origin) {
  const position = session.queriers.indexOf(origin);
  if (position === 0) return;
  change({
    queriers: [...session.queriers.slice(position), ...session.queriers.slice(0, position)],
  });
}

function change(fields) {
  Object.assign(session, fields).dispatchEvent(new Event("change"));
}
