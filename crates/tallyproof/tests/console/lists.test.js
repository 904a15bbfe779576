// From an advisory's file to the hosts, in the console.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { photograph, signedIn, startBrowser, startLab } from "./lab.js";

const hosts = Array.from({ length: 100 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 5}`,
  region: "west",
  facts: {
    seen: { connections: [{ remote_address: `192.0.2.${n}` }] },
    libraries: [{ ecosystem: "npm", name: "left-pad", version: `1.${n}.0`, path: `/srv/${n}` }],
  },
}));

let lab, browser;

before(async () => {
  [lab, browser] = await Promise.all([startLab(hosts), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

test("an OSV record leads to the hosts that have its library, with their paths", async (t) => {
  const page = await signedIn(t, browser, lab, "lists");
  page.on("dialog", (dialog) => dialog.accept());
  const ranges = [{ type: "SEMVER", events: [{ introduced: "1.9.0" }, { fixed: "1.11.0" }] }];
  const affected = [{ package: { ecosystem: "npm", name: "left-pad" }, ranges }];
  await page.getByText("Publish a list").click();
  await page.getByLabel("Name").fill("flaw");
  await page.getByLabel("Or paste entries").fill(JSON.stringify({ id: "X-1", affected }));
  await page.getByRole("button", { name: "Publish" }).click();
  const card = page.getByRole("region", { name: "flaw" });
  await card.waitFor();
  assert.match((await lab.tallyproof("list", "check", "flaw")).stdout, /2 hosts match/);
  await card.getByRole("link", { name: "Check the fleet" }).click();
  await page.getByRole("button", { name: "Ask", exact: true }).click();
  await page.getByRole("row", { name: "till-10 left-pad 1.10.0 /srv/10" }).waitFor();
  assert.match(await page.locator(".headline").textContent(), /2 hosts match/);
  await photograph(page, "lists-advisory");
  await lab.tallyproof("list", "withdraw", "flaw");
});

test("a file from Windows is published, checked against the fleet, and withdrawn", async (t) => {
  const page = await signedIn(t, browser, lab, "lists");
  const asked = [];
  page.on("dialog", (dialog) => asked.push(dialog.message()) && dialog.accept());
  const publish = async (text) => {
    const buffer = Buffer.from(`\ufeff${text}`, "utf16le");
    await page.getByLabel("A file").setInputFiles({ name: "a.csv", mimeType: "text/csv", buffer });
    await page.getByRole("button", { name: "Publish" }).click();
  };
  await page.getByText("Publish a list").click();
  await page.getByLabel("Name").fill("aa27");
  await publish("192.0.2.7\r\n192.0.2.777");
  await page.getByText("(line 2) is not an address").waitFor();
  await publish("type;value\r\nip;192.0.2[.]6/31\r\ndomain;evil[.]example\r\nfile;a.exe");
  const card = page.getByRole("region", { name: "aa27_addresses" });
  await page.getByRole("region", { name: "aa27_domains" }).waitFor();
  assert.match(asked[0], /aa27_domains: 1[^]*a\.exe/);
  await card.getByText("version 1").click();
  await card.getByText("192.0.2.6/31").waitFor();
  await page.getByText("Publish a list").click();
  await photograph(page, "lists");

  const checked = await lab.tallyproof("list", "check", "aa27_addresses");
  assert.match(checked.stdout, /till-6 +192\.0\.2\.6\/31\n +till-7 /);
  await card.getByRole("link", { name: "Check the fleet" }).click();
  await page.getByRole("button", { name: "Ask", exact: true }).click();
  assert.match(await page.locator(".headline").textContent(), /2 hosts match/);
  await page.getByText("is version 1, with 1 address").waitFor();
  await page.getByRole("row", { name: /till-7 192\.0\.2\.6\/31/ }).waitFor();
  await photograph(page, "lists-answer");

  await page.getByRole("link", { name: "Lists" }).click();
  await card.getByRole("button", { name: "Withdraw" }).click();
  await card.waitFor({ state: "detached" });
});
