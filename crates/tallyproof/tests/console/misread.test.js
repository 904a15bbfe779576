// Pages that could be read as saying what is not so.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { openPage, photograph, startBrowser, startLab } from "./lab.js";

const CASES = new URL("../../../api/src/explain/cases.json", import.meta.url);

const hosts = (newlyInfected) =>
  Array.from({ length: 200 }, (_, n) => ({
    host: `till-${n}`,
    store: `s${n % 10}`,
    region: "west",
    facts: { signatures: n < 3 ? ["skimmer"] : [], wiped: n < newlyInfected },
  }));

let lab, browser;

before(async () => {
  [lab, browser] = await Promise.all([startLab(hosts(0)), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

test("a question of several lines, with a comment, means the same as a monitor", async (t) => {
  const where = '"dropper" in signatures // the first stage\n|| "skimmer" in signatures';
  const page = await signedIn(t, `watch?${new URLSearchParams({ where })}`);
  await press(page, "Start");
  assert.equal(await page.locator(".headline").textContent(), "3 hosts match");
  await page.getByRole("link", { name: "Make this a monitor" }).click();
  await page.getByLabel("Name").fill("from-watch");
  await press(page, "Save");
  assert.equal(await checked(page), "3 hosts match");
});

test("a watch shows no upper bound from an interval that assumed chance", async (t) => {
  const page = await signedIn(t, "ask");
  await page.getByLabel("How many hosts match").waitFor();
  const { usual, first_release } = JSON.parse(readFileSync(CASES));
  const answer = { ...usual, ...first_release, asked_at: new Date(), count: 9, interval: [9, 777] };
  answer.explanation = { ...answer.explanation, figure: "9+", likely: [9, 777] };
  await page.route("**/v1/queries?*", (route) => route.fulfill({ json: { answers: [answer] } }));
  await page.goto(`${lab.queriers[0].url}/#/watch?where=x`);
  const figures = page.locator("tbody tr").first().locator(".figure");
  assert.equal(await figures.nth(1).textContent(), "9 to 777");
  assert.equal(await figures.nth(2).textContent(), "");
});

test("a monitor with no events is not said to have had fine answers", async (t) => {
  await lab.tallyproof("monitor", "set", "uneventful", "size(signatures) > 9", "--every", "1h");
  const page = await signedIn(t, "monitors?name=uneventful");
  const sentence = page.locator("p.quiet", { hasText: /no events|never fired/ });
  assert.equal(await sentence.textContent(), "It has had no events.");
});

test("editing a monitor's period leaves its question and its alert alone", async (t) => {
  const where = '"dropper" in signatures // the first stage\r\n|| "skimmer" in signatures';
  await lab.tallyproof("monitor", "set", "edited", where, "--every", "1s");
  const page = await signedIn(t, "monitors?name=edited");
  assert.equal(await checked(page), "3 hosts match");
  await page.getByRole("link", { name: "Edit" }).click();
  await page.getByLabel("Ask every").selectOption("10");
  await press(page, "Save");
  await page.locator(".advice", { hasText: "every 10 seconds" }).waitFor();
  const monitor = JSON.parse((await lab.tallyproof("monitor", "show", "edited", "--json")).stdout);
  assert.equal(monitor.where, where);
  assert.ok(monitor.firing_since);
});

test("an earlier question's answer is not shown under a later question", async (t) => {
  const page = await signedIn(t, "ask");
  const box = page.getByLabel("How many hosts match");
  await box.waitFor();
  const keys = new Set();
  page.on("request", (request) => keys.add(request.headers()["idempotency-key"]));
  // All in one turn of the page's script, so that no reply can come in between.
  await box.evaluate((input) => {
    for (const signature of ["skimer", "skimmer", "skimmer"]) {
      input.value = `"${signature}" in signatures`;
      input.form.requestSubmit();
    }
  });
  assert.equal(await page.locator(".headline").textContent(), "3 hosts match");
  keys.delete(undefined);
  assert.equal(keys.size, 2, "a question that is unchanged is not asked twice");
});

test("a question that is asked just after a link is followed gets its answer", async (t) => {
  const page = await signedIn(t, "ask?where=false");
  await page.getByLabel("How many hosts match").waitFor();
  // A busy browser handles keys before it fires `hashchange`.
  const isKept = await page
    .getByRole("link", { name: "Ask", exact: true })
    .evaluate(async (tab) => {
      const changed = new Promise((resolve) => addEventListener("hashchange", resolve));
      tab.click();
      const input = document.querySelector("#where");
      input.value = '"skimmer" in signatures';
      input.form.requestSubmit();
      await changed;
      return input.isConnected;
    });
  assert.ok(isKept, "the page was drawn again, without the question");
  assert.equal(await page.locator(".headline").textContent(), "3 hosts match");
});

test("a host that is revoked while its page is open is not said to say no", async (t) => {
  const page = await signedIn(t, "host?name=till-1");
  const verdict = async () => {
    await page.getByLabel("Question").fill('"skimmer" in signatures');
    await page.keyboard.press("Enter");
    return page.locator("article h2").textContent();
  };
  assert.equal(await verdict(), "Yes, it matches");
  await lab.tallyproof("host", "revoke", "till-1");
  await page.locator(".presence .badge", { hasText: "revoked" }).waitFor();
  assert.match(await verdict(), /^No enrolled host/);
});

test("a monitor that fires does not stay OK on the page of a querier that is cut off", async (t) => {
  await lab.tallyproof("monitor", "set", "wiper", "wiped", "--every", "1s");
  const page = await signedIn(t, "monitors?name=wiper");
  assert.equal(await checked(page), "0 hosts match");
  await lab.fault("isolate", "q1");
  t.after(() => lab.fault("heal"));
  await lab.setFacts(hosts(30).slice(2));
  await page.locator("article .badge", { hasText: "Firing" }).waitFor();
  await page.locator("#freshness:empty").waitFor({ state: "attached" });
});

test("without a majority a page says that it may be old, and a monitor is not OK", async (t) => {
  await lab.tallyproof("monitor", "set", "quiet", "size(signatures) > 9", "--every", "1s");
  const page = await signedIn(t, "monitors?name=quiet");
  await page.locator("article .badge", { hasText: "OK" }).waitFor();
  await lab.fault("kill", "q3", "q4", "q5");
  lab.sayOthersAreDown("q1", "q2");
  await page.locator("#freshness", { hasText: "may be out of date" }).waitFor();
  await page.locator("article .badge", { hasText: "Not being checked" }).waitFor();
  await photograph(page, "monitor-unchecked");
  await lab.fault("start", "q3", "q4", "q5");
  await page.locator("#freshness:empty").waitFor({ state: "attached" });
  await page.locator("article .badge", { hasText: "OK" }).waitFor();
});

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const checked = (page) => page.locator(".headline", { hasText: "match" }).textContent();

async function signedIn(t, path) {
  const page = await openPage(t, browser);
  await page.goto(`${lab.queriers[0].url}/#/${path}`);
  await page.getByLabel("Token").fill(lab.token);
  await page.keyboard.press("Enter");
  return page;
}
