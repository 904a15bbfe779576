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
  await page.getByText("had only just started, so it stays open").waitFor();
  await photograph(page, "hunt");
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Stop" }).click();
  await page.getByRole("link", { name: "Hunt again" }).waitFor();
  await page.getByRole("link", { name: "till-97" }).click();
  await page.getByRole("button", { name: "All facts" }).click();
  await page.getByText('"host": "till-97"').waitFor();
  await page.getByRole("link", { name: "Hunts" }).click();
  await page.getByRole("row", { name: /skimmer closed/ }).waitFor();
  await photograph(page, "hunts");
});

/** @type {(page: object, name: string, where: string) => Promise<void>} */
async function startHunt(page, name, where) {
  await page.getByRole("link", { name: "Hunts" }).click();
  await page.getByRole("link", { name: "Start a hunt" }).click();
  await page.getByLabel("How many hosts match").fill(where);
  await page.getByLabel("Name").fill(name);
  await page.getByRole("button", { name: "Start" }).click();
}

test("a closed hunt keeps its reasons, and its name starts no other", async (t) => {
  await lab.stopHosts("switch-off", hosts.slice(90));
  const page = await signedIn(t, browser, lab, "hunts");
  await startHunt(page, "daily", "true");
  await page.getByText("It is waiting for 10 more").waitFor();
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Stop" }).click();
  await page.getByText("stopped it before 10 had answered").waitFor();

  await startHunt(page, "daily", "true");
  await page.getByRole("alert").getByText("already named daily").waitFor();

  await lab.fault("heal");
  await startHunt(page, "back", "true");
  await page.getByText("100 of 100 hosts matched").waitFor();
  await page.getByRole("link", { name: "Hunts" }).click();
  await page.getByRole("link", { name: "daily" }).click();
  await page.getByText("pending: switched off").click();
  await page.getByRole("link", { name: "till-90" }).waitFor();
});

test("the values of a hunt that follows its matches lose those that are fixed", async (t) => {
  const tills = hosts.slice(0, 5);
  await lab.setFacts(
    tills.map((it) => ({
      ...it,
      facts: { services: ["old", `${it.host}.jar`] },
    })),
  );
  const terms = ["'old' in services", "--select", "services", "--until-no", "--settle", "1s"];
  await lab.tallyproof("hunt", "start", "fix", ...terms);
  const page = await signedIn(t, browser, lab, "hunts");
  await page.getByRole("link", { name: "fix" }).click();
  await page.getByText("5 of 100 hosts matched").waitFor();
  await lab.setFacts(tills.slice(0, 3));
  await page.getByText("2 of 100 hosts matched").waitFor();
  await page.getByText("till-0.jar").waitFor({ state: "detached" });
  await page.getByText("till-4.jar").waitFor();
  assert.equal(await page.getByRole("button", { name: /newer/ }).count(), 0);
});
