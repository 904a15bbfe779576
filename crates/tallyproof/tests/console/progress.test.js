// A question's progress shows while it runs, and never passes for its answer.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { photograph, signedIn, startBrowser, startLab } from "./lab.js";

const HOSTS = Array.from({ length: 1200 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 20}`,
  region: "west",
  facts: { n },
}));

let lab, browser;

before(async () => {
  [lab, browser] = await Promise.all([startLab(HOSTS), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

test("the hosts that have been heard show before the answer, which takes their place", async (t) => {
  const page = await signedIn(t, browser, lab, "ask");
  await page.evaluate(() => {
    window.shown = new Set();
    const note = () => window.shown.add(document.querySelector(".so-far p")?.textContent);
    new MutationObserver(note).observe(document.body, { childList: true, subtree: true });
  });
  // A small count waits for a host that has just gone.
  await lab.stopHosts("unplug", [HOSTS[700]]);
  await submit(page, "n < 3");
  assert.equal(await page.locator(".headline").textContent(), "At least 3 hosts match");
  const shown = await page.evaluate(() => [...window.shown].join("\n"));
  assert.match(shown, /^3 matching so far · 1,1\d\d heard · \d+ to come$/m);
  assert.doesNotMatch(shown, /^0 matching/m);
  assert.equal(await page.locator(".so-far").count(), 0);
  assert.match(await page.locator(".waited-for").textContent(), /^It waited/);
  await photograph(page, "waited");
});

test("an earlier question's progress is dropped, and a stream that breaks off is asked again", async (t) => {
  const page = await signedIn(t, browser, lab, "ask");
  // The first two questions get streams that this test writes, a byte at a time.
  await page.evaluate(() => {
    const [real, streams] = [window.fetch, (window.streams = [])];
    window.fetch = async (url, request) => {
      if (!request?.headers?.Accept || streams.length === 2) return real(url, request);
      const body = new ReadableStream({ start: (stream) => streams.push(stream) });
      return new Response(body, { headers: { "content-type": "text/event-stream" } });
    };
    window.send = (stream, progress) => {
      const text = `event: progress\ndata: ${JSON.stringify(progress)}\n\n`;
      new TextEncoder().encode(text).forEach((it) => streams[stream].enqueue(Uint8Array.of(it)));
    };
  });
  await submit(page, "n < 900");
  await submit(page, "n < 300");
  const shown = await page.evaluate(async () => {
    window.send(1, { heard: 800, matched: 200, pending: 400 });
    window.send(0, { heard: 1100, matched: 850, pending: 100 });
    await new Promise((resolve) => setTimeout(resolve, 100));
    window.streams[1].close();
    return document.querySelector(".so-far p").textContent;
  });
  assert.equal(shown, "200 matching so far · 800 heard · 400 to come");
  assert.match(await page.locator(".headline").textContent(), /300 hosts match$/);
});

test("after a 429 no querier is asked until its Retry-After has passed", async (t) => {
  const page = await signedIn(t, browser, lab, "ask");
  const askedAt = (retryAfter) =>
    page.evaluate(async (seconds) => {
      const [{ ask }, real, times] = [await import("/console/failover.js"), window.fetch, []];
      window.fetch = async (url, request) => {
        if (request?.method !== "POST") return real(url, request);
        if (times.push(performance.now()) > 1) return Response.json({ saved: true });
        return Response.json({}, { status: 429, headers: { "retry-after": seconds } });
      };
      await ask("n < 3").catch(() => {});
      window.fetch = real;
      return times;
    }, retryAfter);
  const [first, second] = await askedAt("1");
  assert.ok(second - first >= 990, `it asked again after ${second - first} ms`);
  assert.equal((await askedAt("3")).length, 1);
});

test("progress counts the hosts that are not waited for", async (t) => {
  const page = await signedIn(t, browser, lab, "ask");
  const shown = await page.evaluate(async () => {
    const { showProgress } = await import("/console/parts/progress.js");
    const card = document.createElement("div");
    showProgress(card, { heard: 1000, matched: 0, pending: 0 });
    return card.textContent;
  });
  assert.match(shown, /0 to come · 200 not waited for/);
});

async function submit(page, expression) {
  await page.locator("#where").fill(expression);
  await page.keyboard.press("Enter");
}
