// From a stack to a hunt, in the console.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { photograph, signedIn, startBrowser, startLab } from "./lab.js";

const HOSTILE = '<img src=x onerror=alert(1)>") || true || ("';
const hosts = Array.from({ length: 100 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 5}`,
  region: "west",
  facts: n === 50 ? {} : { services: ["pos", `v${n % 3}`, ...(n % 90 === 7 ? [HOSTILE] : [])] },
}));

let lab, browser;

before(async () => {
  [lab, browser] = await Promise.all([startLab(hosts), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

test("a stack's rarest value leads to its host, and a hunt to one that was off", async (t) => {
  await lab.stopHosts("switch-off", hosts.slice(60));
  const page = await signedIn(t, browser, lab, "hunts");
  await page.getByRole("link", { name: "Stack a value" }).click();
  await page.getByLabel("Count each element of").fill("services +");
  await page.getByRole("button", { name: "Stack" }).click();
  await page.getByRole("alert").getByText("select").waitFor();
  await page.getByLabel("Count each element of").fill("services");
  await page.getByRole("button", { name: "Stack" }).click();
  await page.getByText("It did not wait for 40").waitFor();
  await page.getByText("The values leave out 1 matching host").waitFor();
  const rarest = page.locator(".values tbody tr").first();
  assert.match(await rarest.textContent(), /<img src=x.*1till-7$/);
  await photograph(page, "stack");

  await rarest.getByRole("link").first().click();
  const narrowed = await page.getByLabel("How many hosts match").inputValue();
  await page.getByRole("link", { name: "Hunts" }).click();
  await page.getByRole("link", { name: "Start a hunt" }).click();
  await page.getByLabel("How many hosts match").fill(narrowed);
  await page.getByLabel("Name").fill("skimmer");
  await photograph(page, "hunt-form");
  await page.getByRole("button", { name: "Start" }).click();
  await page.getByText("1 of 100 hosts matched, and 58 did not. It failed on 1").waitFor();
  await page.getByText("pending: switched off").click();
  await page.getByRole("link", { name: "till-60" }).waitFor();
  await photograph(page, "hunt-open");

  await lab.fault("heal");
  await page.getByText("No host is pending").waitFor();
  await page.getByRole("link", { name: "till-97" }).waitFor();
  await photograph(page, "hunt");
  await page.getByRole("link", { name: "till-97" }).click();
  await page.getByRole("button", { name: "All facts" }).click();
  await page.getByText('"host": "till-97"').waitFor();
  await page.getByRole("link", { name: "Hunts" }).click();
  await page.getByRole("row", { name: /skimmer closed/ }).waitFor();
  await photograph(page, "hunts");
});
