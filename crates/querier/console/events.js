// @ts-check
// Reads a question's server-sent events. The browser's `EventSource` can send no body and no token.

/** @typedef {{ heard: number, matched: number, pending: number }} Progress */

/**
 * Passes on each progress, and gives the reply that a plain request would have had, or null if the
 * stream ends without one.
 * @param {ReadableStream<Uint8Array<ArrayBuffer>>} body
 * @param {(progress: Progress) => void} onProgress
 * @returns {Promise<{ ok: boolean, code: number, text: string } | null>}
 */
export async function readEvents(body, onProgress) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let unread = "";
  let reply = null;
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    const events = (unread + piece.value).split("\n\n");
    unread = events.pop() ?? "";
    for (const event of events) {
      const [name, text, id] = ["event", "data", "id"].map((key) => field(event, key));
      if (name === "progress") onProgress(JSON.parse(text));
      if (name === "answer") reply = { ok: id === "200", code: Number(id), text };
    }
  }
  return reply;
}

/**
 * @param {string} event
 * @param {string} key
 */
function field(event, key) {
  const lines = event.split("\n").filter((line) => line.startsWith(`${key}:`));
  return lines.map((line) => line.slice(key.length + 1).trimStart()).join("\n");
}
