// From a grouped answer to the hosts of a rare value, in the console.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { photograph, signedIn, startBrowser, startLab } from "./lab.js";

const RARE = [
  7.5,
  '<img src=x onerror="alert(1)">") || true || ("\\\u202e\n',
  "x".repeat(2000),
  { b: [1, null], a: "c" },
];
const hosts = Array.from({ length: 700 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 7}`,
  region: "west",
  facts: { n, v: RARE[n] ?? `build ${n < 500 ? 0 : n % 25}` },
}));

let lab, browser;

before(async () => {
  [lab, browser] = await Promise.all([startLab(hosts), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

async function ask(page) {
  await page.getByRole("button", { name: "Ask", exact: true }).click();
  await page.locator(".answer").waitFor();
}

test("each rare value is a link that narrows the question to just its host", async (t) => {
  const page = await signedIn(t, browser, lab, "ask?where=n >= 0 // all&by=v");
  await ask(page);
  const [answer, rows] = [page.url(), page.locator(".values tbody tr")];
  await page.getByText("20 of 29 values").waitFor();
  assert.equal(await page.locator(".values img").count(), 0);
  await photograph(page, "values");
  await page.getByRole("button", { name: "More values", exact: true }).click();
  await page.getByText("29 of 29 values").waitFor();
  await page.getByRole("button", { name: "Commonest first" }).click();
  await page.getByText("20 of 29 values").waitFor();
  assert.match(await rows.first().innerText(), /^build 0\s+504\s/);

  for (const n of RARE.keys()) {
    await page.goto(`${lab.queriers[0].url}/#/history`);
    await page.goto(answer);
    await rows.nth(n).locator(".value a").click();
    await page.locator(".answer").waitFor({ state: "detached" });
    await ask(page);
    await page.locator(".regions a").first().waitFor();
    assert.deepEqual(await page.locator(".regions a").allTextContents(), [`till-${n}`]);
  }
});

test("numbers have their sum, mean and percentiles", async (t) => {
  const page = await signedIn(t, browser, lab, "ask?where=true&by=n");
  await ask(page);
  const figures = await page.locator(".summary dd").allTextContents();
  assert.deepEqual(figures.slice(0, 5), ["244,650", "0", "699", "349.5", "6"]);
});
