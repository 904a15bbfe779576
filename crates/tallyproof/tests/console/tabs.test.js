// What becomes of a tab when its user signs out elsewhere, or its querier dies.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { photograph, signedIn, startLab, startTrustingBrowser } from "./lab.js";

const HOSTS = Array.from({ length: 60 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 3}`,
  region: "west",
  facts: { n },
}));

let lab, browser;

before(async () => {
  lab = await startLab(HOSTS);
  browser = await startTrustingBrowser(lab);
});

after(async () => {
  await browser?.close();
  await lab?.stop();
});

test("signing out in one tab signs out the others", async (t) => {
  const first = await signedIn(t, browser, lab, "ask");
  const second = await first.context().newPage();
  await second.goto(`${lab.queriers[0].url}/#/history`);
  await second.getByText("Saved answers").waitFor();
  await first.getByRole("button", { name: "Sign out" }).click();
  await second.getByLabel("Token").waitFor();
  await second.reload();
  await second.getByLabel("Token").waitFor();
});

test("a link that is copied, and a reload, both work after the page's querier has died", async (t) => {
  const page = await signedIn(t, browser, lab, "ask");
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await page.locator("#where").fill("n < 9");
  await page.keyboard.press("Enter");
  const shown = page.locator(".headline", { hasText: "9 hosts match" });
  await shown.waitFor();
  await lab.fault("kill", "q1");

  await page.getByRole("button", { name: "Copy link" }).click();
  await page.getByText("Copied").waitFor();
  const copied = await page.evaluate(() => navigator.clipboard.readText());
  assert.notEqual(new URL(copied).origin, lab.queriers[0].url);

  await page.reload();
  await shown.waitFor();
  await page.locator("#session", { hasText: "Switched to" }).waitFor();
  await photograph(page, "reloaded");
  await page.locator("#where").fill("n < 8");
  await page.keyboard.press("Enter");
  await page.locator(".headline", { hasText: "8 hosts match" }).waitFor();
  const permanent = await page.getByRole("link", { name: "Permanent link" }).getAttribute("href");
  assert.notEqual(new URL(permanent).origin, lab.queriers[0].url);

  await page.goto(copied);
  await page.getByLabel("Token").fill(lab.token);
  await page.keyboard.press("Enter");
  await shown.waitFor();
});
