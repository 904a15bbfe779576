// A watch follows the recent answers, and never stops without saying so.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { photograph, signedIn, startBrowser, startLab } from "./lab.js";

const hosts = (infected) =>
  Array.from({ length: 400 }, (_, n) => ({
    host: `till-${n}`,
    store: `s${n % 10}`,
    region: "west",
    facts: { n, infected: n < infected },
  }));

let lab, browser;

before(async () => {
  [lab, browser] = await Promise.all([startLab(hosts(150)), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

test("an outbreak that returns after a cure is growing, and shrinking once it falls", async (t) => {
  await lab.tallyproof("ask", "infected");
  const page = await signedIn(t, browser, lab, "watch?where=infected");
  const trendAt = async (count) => {
    await lab.setFacts(hosts(count));
    await lab.tallyproof("ask", "infected");
  };
  for (const count of [0, 7, 30, 90]) await trendAt(count);
  await page.reload();
  await see(page, ".advice", /^Growing: from 0 at .* to 90 at/);
  await photograph(page, "watch-growing");
  for (const count of [300, 20]) await trendAt(count);
  await page.reload();
  await see(page, ".advice", /^Shrinking: from 300 at .* to 20 at/);
});

test("a store that closes during a watch hides no later fall", async (t) => {
  const where = "infected && store == 's0' || n < 0";
  const trendAt = async (count) => {
    await lab.setFacts(hosts(count));
    await lab.tallyproof("ask", where);
  };
  await trendAt(300);
  const closed = hosts(0).filter(({ store }) => store === "s1");
  await lab.stopHosts("switch-off", closed);
  for (const count of [300, 150, 0]) await trendAt(count);
  const page = await signedIn(t, browser, lab, `watch?where=${encodeURIComponent(where)}`);
  await see(page, ".advice", /^Shrinking: from 30\+ at .* to 0\+ at/);
  await lab.fault("heal");
});

test("a watch runs on while an answer is read, and after a reload, until it is stopped", async (t) => {
  const page = await signedIn(t, browser, lab, `watch?where=${encodeURIComponent("n < 3")}`);
  await page.getByLabel("How often").selectOption("2");
  await press(page, "Start");
  await page.locator("tbody a").first().click();
  await see(page, "#session", "A watch is running");
  await asked(page);
  await page.goBack();
  await page.getByRole("button", { name: "Stop" }).waitFor();
  await page.reload();
  await page.getByRole("button", { name: "Stop" }).waitFor();
  await asked(page);
  assert.equal(await page.getByLabel("How often").inputValue(), "2");
  assert.equal(await page.locator(".stopped").count(), 0);
  await photograph(page, "watch-running");

  await press(page, "Stop");
  await see(page, ".stopped", "This watch is not running");
  await page.reload();
  await see(page, ".stopped", "This watch is not running");
  assert.doesNotMatch(await page.locator("#session").textContent(), /watch/);
});

test("a shorter period takes effect at once", async (t) => {
  const page = await signedIn(t, browser, lab, `watch?where=${encodeURIComponent("n < 4")}`);
  await page.getByLabel("How often").selectOption("300");
  await press(page, "Start");
  await see(page, ".headline", "4 hosts match");
  // The page gives up waiting long before five minutes have passed.
  await page.getByLabel("How often").selectOption("2");
  await page.locator("tbody tr").nth(2).waitFor();
});

test("signing out ends a watch", async (t) => {
  const page = await signedIn(t, browser, lab, "watch?where=true");
  await press(page, "Start");
  await see(page, ".headline", "400 hosts match");
  await press(page, "Sign out");
  await page.getByLabel("Token").fill(lab.token);
  await page.keyboard.press("Enter");
  await see(page, ".stopped", "This watch is not running");
});

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const asked = (page) => page.waitForRequest((it) => "idempotency-key" in it.headers());
