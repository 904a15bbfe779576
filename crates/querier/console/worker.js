// @ts-check
// A service worker, which keeps a copy of the console's files. So a reload works while the querier
// that served them is down, and the page carries on through the others. It never touches the API.
//
// The querier sets `build` before this file. So the worker changes whenever any file does, and its
// copy is always of one build.

/** @type {ServiceWorkerGlobalScope & { build: { id: string, paths: string[] } }} */
const worker = /** @type {any} */ (self);
const { id, paths } = worker.build;
const REPLY_WITHIN_MS = 3000;

/** The pages that were loaded from the copy, and need not wait for the querier for each file. */
const stranded = new Set();

worker.addEventListener("install", (event) => {
  event.waitUntil(caches.open(id).then((cache) => cache.addAll(paths)));
  worker.skipWaiting();
});

worker.addEventListener("activate", (event) => event.waitUntil(forgetOtherBuilds()));

worker.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin === location.origin && paths.includes(pathname))
    event.respondWith(serve(event, pathname));
});

async function forgetOtherBuilds() {
  for (const other of await caches.keys()) if (other !== id) await caches.delete(other);
}

/**
 * @param {FetchEvent} event
 * @param {string} path
 * @returns {Promise<Response>}
 */
async function serve({ request, clientId, resultingClientId }, path) {
  const isPage = request.mode === "navigate";
  if (isPage || !stranded.has(clientId)) {
    const signal = AbortSignal.timeout(REPLY_WITHIN_MS);
    const fresh = await fetch(path, { signal }).catch(() => null);
    if (fresh) return fresh;
    stranded.add(isPage ? resultingClientId : clientId);
  }
  return (await caches.match(path, { cacheName: id })) ?? fetch(request);
}
