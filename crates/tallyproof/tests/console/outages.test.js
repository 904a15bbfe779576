// The outages page, against a fleet that checks in every ten seconds.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, photograph, startBrowser, startLab } from "./lab.js";

const HOSTS = Array.from({ length: 600 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 60}`,
  region: "west",
  facts: { n },
}));

test("a store that is down is told from one that is hidden, and can be confirmed", (t) =>
  tellDownFromHidden(t));

test("a store that is down is told from one that is hidden where the path with no relay is blocked", (t) =>
  tellDownFromHidden(t, "--no-direct-path"));

async function tellDownFromHidden(t, ...flags) {
  const [lab, browser] = await Promise.all([
    startLab(HOSTS, "--check-in-s", "10", ...flags),
    startBrowser(),
  ]);
  const page = await openPage(t, browser);
  t.after(() => Promise.all([browser.close(), lab.stop()]));
  page.on("dialog", (dialog) => dialog.accept());
  const [down, hidden] = lab.stores;
  const row = (state, { name }) =>
    page.getByRole("region", { name: state, exact: true }).getByRole("link", { name, exact: true });
  await page.goto(lab.queriers[0].url);
  await page.getByLabel("Token").fill(lab.token);
  await page.keyboard.press("Enter");

  await lab.fault("offline", down.name);
  await page.locator("#where").fill("n % 60 == 59");
  await page.keyboard.press("Enter");
  const headline = await page.locator(".headline").textContent();
  assert.equal(headline, "At least 10 hosts match, but 1 whole store was not heard");
  await photograph(page, "lacking");

  await lab.fault("corrupt", "drop", ...hidden.relays);
  await page.getByRole("navigation").getByRole("link", { name: "Outages" }).click();
  await Promise.all([row("Cut off", hidden).waitFor(), row("Silent", down).waitFor()]);
  await photograph(page, "outages");
  const silent = page.getByRole("row").filter({ has: page.getByText(down.name, { exact: true }) });
  await silent.getByRole("button", { name: "Confirm outage" }).click();
  await row("Down", down).waitFor();
  assert.match((await lab.tallyproof("audit")).stdout, /store\.outage/);

  await lab.fault("kill", ...hidden.relays);
  await page.getByText("All its relays are down").first().waitFor();
  await page.getByRole("navigation").getByRole("link", { name: "Fleet" }).click();
  await page.locator(".tile", { hasText: /Relays down[1-9]/ }).waitFor();
}
