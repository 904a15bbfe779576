// The fleet page shows the paths round dead relays.

import { test } from "node:test";
import { openPage, startBrowser, startLab } from "./lab.js";

const host = (n) => ({ host: `till-${n}`, store: `s${n % 2}`, region: "west", facts: {} });

test("extra paths appear when the top relays die, and a relay shows its zone", async (t) => {
  const lab = await startLab([...Array(20).keys()].map(host));
  t.after(() => lab.stop());
  const browser = await startBrowser();
  const page = await openPage(t, browser);
  t.after(() => browser.close());
  const tops = lab.relays.filter(({ parents }) => parents.length === 0);
  await page.goto(`${lab.queriers[0].url}/#/fleet?relay=${tops[0].name}`);
  await page.getByLabel("Token").fill(lab.token);
  await page.keyboard.press("Enter");
  await page.locator(".detail").getByText(tops[0].zone).waitFor();

  await lab.fault("kill", ...tops.map(({ name }) => name));
  const rows = page.locator(".extra-paths").getByRole("row", { name: /^relay r\d+ the queriers/ });
  await rows.first().waitFor({ timeout: 120_000 });
});
