// A question keeps its period, from page to page.

import { after, before, test } from "node:test";
import { photograph, signedIn, startBrowser, startLab } from "./lab.js";

const WHERE = encodeURIComponent('seen.domains.exists(d, d.name == "c2.example")');

// Host n looked the name up n and a half days ago, and one that did not has a gap.
const hosts = Array.from({ length: 40 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 4}`,
  region: "west",
  facts: {
    seen: {
      domains: [{ name: "c2.example", last_seen: new Date(Date.now() - (n + 0.5) * 864e5) }],
    },
    fact_gaps: n === 39 ? { "seen.domains": "it was stopped" } : {},
  },
}));

let lab, browser;

before(async () => {
  [lab, browser] = await Promise.all([startLab(hosts), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

test("a period is asked, saved with its answer, and watched", async (t) => {
  const page = await signedIn(t, browser, lab, `ask?where=${WHERE}`);
  await press(page, "Ask");
  await see(page, ".headline", "40 hosts match");
  await see(page, ".answer", "No period was given");
  await page.getByLabel("Period").selectOption("the last 7 days");
  await press(page, "Ask");
  await see(page, ".headline", "At least 7 hosts match");
  await page.reload();
  await see(page, ".asked", "in the last 7 days");
  await photograph(page, "period");
  await page.locator(".actions").getByRole("link", { name: "Watch" }).click();
  await press(page, "Start");
  await page.locator("tbody tr").nth(1).waitFor();
  await see(page, ".headline", "At least 7 hosts match");
});

test("a monitor keeps a period that the form does not offer, when it is edited", async (t) => {
  await lab.tallyproof("monitor", "set", "c2", decodeURIComponent(WHERE), "--since", "3d");
  const page = await signedIn(t, browser, lab, "monitors?name=c2&edit=1");
  await press(page, "Save");
  await see(page, ".answer", "in the last 3 days");
  await see(page, ".headline", "3 hosts");
  await page.getByRole("link", { name: "Ask it now" }).click();
  await press(page, "Ask");
  await see(page, ".asked", "in the last 3 days");
});

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
