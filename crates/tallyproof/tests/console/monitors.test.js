// Monitors in a real browser, with a receiver that checks calls with the Standard Webhooks
// project's JavaScript library. Set SCREENSHOTS to a directory to keep pictures of the pages.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { Webhook } from "standardwebhooks";
import { openPage, photograph, startBrowser, startLab } from "./lab.js";

const QUESTION = '"till-skimmer" in signatures';
const hosts = (infected) =>
  Array.from({ length: 600 }, (_, n) => ({
    host: `till-${n}`,
    store: n < 594 ? `s${n % 6}` : "kiosk",
    region: "west",
    facts: { signatures: n < infected ? ["till-skimmer"] : [] },
  }));

const calls = [];
let [status, lab, browser] = [204];
const receiver = createServer(async (request, response) => {
  calls.push({ body: await text(request), headers: request.headers });
  response.writeHead(status).end();
});

before(async () => {
  [lab, browser] = await Promise.all([startLab(hosts(3)), startBrowser()]);
  await once(receiver.listen(0, "127.0.0.1"), "listening");
});

after(() => Promise.all([browser?.close(), lab?.stop(), receiver.close()]));

test("a watch becomes a monitor, which fires and recovers with signed calls", async (t) => {
  const page = await signedIn(t, lab.token, `watch?${new URLSearchParams({ where: QUESTION })}`);
  const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  await press("Start");
  await page.getByRole("link", { name: "Make this a monitor" }).click();
  await page.getByLabel("Name").fill("till skimmer");
  await page.getByLabel("Fire above").fill("10");
  await page.getByLabel("Webhook URL").fill(`http://127.0.0.1:${receiver.address().port}/hook`);
  await page.getByLabel("Extra headers").fill("X-Api-Key: a:b");
  await press("Save");
  await see(".problem", "name must start with a letter or digit");
  await page.getByLabel("Name").fill("skimmer");
  await photograph(page, "monitor-form");
  await press("Save");
  const webhook = new Webhook(await page.locator(".secret").textContent());
  const events = () => calls.map(({ body, headers }) => webhook.verify(body, headers));
  await page.getByRole("link", { name: "Show the monitor" }).click();
  await see(".headline", "3 hosts match");
  await see(".badge", "OK");
  await page.getByRole("link", { name: "Edit" }).click();
  assert.equal(await page.getByLabel("Extra headers").inputValue(), "X-Api-Key: ••••••");
  await press("Save");
  await see(".badge", "OK");

  const { stdout } = await lab.tallyproof("monitor", "show", "skimmer", "--json");
  const url = JSON.parse(stdout).webhook;
  const faster = ["--every", "1s", "--above", "10", "--webhook", url];
  await lab.tallyproof("monitor", "set", "skimmer", QUESTION, ...faster);
  // A sweep may see only part of a change, so one host alone crosses the threshold.
  for (const infected of [4, 7, 10, 11, 21, 34]) {
    await lab.setFacts(hosts(infected));
    await see(".headline", `${infected} hosts match`);
  }
  await see(".events tr", /Fired.*11 hosts match, which is above 10.*Delivered/);
  await see(".events tr", /Spread.*at least twice as many.*Delivered/);
  await photograph(page, "monitor");

  status = 500;
  await press("Test the webhook");
  await see(".problem", "the webhook replied with HTTP status 500");
  await lab.setFacts(hosts(0));
  await see(".problem", "1 call will be tried again");
  await photograph(page, "monitor-failing");
  status = 204;
  await see(".events tr", /Recovered.*Delivered/);
  await see(".events tr", /New matches.*till-\d+.*Delivered/);
  const others = events().filter(({ type }) => type !== "monitor.changed");
  const types = others.map(({ type }) => type);
  const changes = calls.length - others.length;
  assert.deepEqual(types.slice(0, 3), ["monitor.firing", "monitor.spread", "monitor.test"]);
  assert.deepEqual(new Set(types.slice(3)), new Set(["monitor.recovered"]));
  assert.equal(new Set(calls.map(({ headers }) => headers["webhook-id"])).size, 4 + changes);
  assert.deepEqual(new Set(calls.map(({ headers }) => headers["x-api-key"])), new Set(["a:b"]));

  await page.getByRole("link", { name: "Answer" }).last().click();
  await see(".answer", "monitor:skimmer");
  await see(".headline", "11 hosts match");
});

test("an analyst makes and deletes monitors, but cannot touch another's", async (t) => {
  await lab.tallyproof("monitor", "set", "misspelt", "size(signaturs) > 0", "--every", "1s");
  const { stdout } = await lab.tallyproof("token", "create", "ann", "--role", "analyst");
  const page = await signedIn(t, stdout.trim(), "monitors");
  const follow = (name) => page.getByRole("link", { name, exact: true }).click();
  await follow("New monitor");
  assert.equal(await page.getByLabel("Webhook URL").count(), 0);
  await page.getByLabel("Name").fill("west");
  await page.getByLabel("How many hosts match").fill('region == "west"');
  await page.keyboard.press("Enter");
  await page.locator(".headline", { hasText: "600 hosts match" }).waitFor();
  await follow("Monitors");
  await page.locator("tr", { hasText: /misspelt.*No answers\?/ }).waitFor();
  await page.locator("tr", { hasText: /west.*Firing/ }).waitFor();
  await photograph(page, "monitors");

  for (const name of ["skimmer", "misspelt"]) {
    await follow(name);
    await page.locator(".advice", { hasText: "It belongs to admin" }).waitFor();
    assert.equal(await page.locator("main").getByRole("button").count(), 0);
    await follow("Monitors");
  }
  await follow("west");
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Delete" }).click();
  await page.getByRole("link", { name: "misspelt" }).waitFor();
  assert.deepEqual(await page.locator("tbody th").allTextContents(), ["misspelt", "skimmer"]);
});

test("a monitor is clearing, and names the hosts that have yet to say no", async (t) => {
  const page = await signedIn(t, lab.token, "monitors");
  const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  await lab.setFacts(hosts(1));
  await lab.tallyproof("monitor", "set", "worm", QUESTION, "--every", "1s");
  await see("tr", /worm.*Firing/);
  await lab.stopHosts("switch-off", hosts(0).slice(100, 203));
  await lab.setFacts(hosts(0));
  await see("tr", /worm.*Clearing/);
  await page.getByRole("link", { name: "worm", exact: true }).click();
  await see("article.warn .badge", "Clearing");
  await see(".advice", "It is waiting for a no from 103 hosts");
  await see(".notable", /hold up its recovery.*till-1\d\d.*and 3 more/);
  await photograph(page, "monitor-clearing");
  await lab.fault("heal");
  await see("article.good .badge", "OK");
  await see(".events tr", "Recovered");
});

test("a host that died in an alarm can be excused, and the monitor then recovers", async (t) => {
  const page = await signedIn(t, lab.token, "monitors?name=worm");
  const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  await lab.setFacts(hosts(1));
  await lab.tallyproof("monitor", "set", "worm", QUESTION, "--every", "1s");
  await see("article .badge", "Firing");
  await lab.stopHosts("switch-off", hosts(0).slice(100, 101));
  await lab.setFacts(hosts(0));
  await see("article.warn .badge", "Clearing");
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Excuse these hosts" }).click();
  await see(".events tr", "It did not wait for 1 excused");
  await lab.fault("heal");
});

test("a monitor is not OK while a store is unheard, or while no querier can say", async (t) => {
  const page = await signedIn(t, lab.token, "monitors?name=worm");
  const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  await see("article.good .badge", "OK");
  await lab.fault("offline", "kiosk");
  await see("article.warn .badge", "Stores unheard");
  await see(".notable", /1 whole store.*: kiosk/);
  await lab.fault("heal");
  await see("article.good .badge", "OK");
  await page.route("**/v1/monitors/**", (route) => route.abort());
  await see("article.warn .badge", "Not known now");
});

async function signedIn(t, token, path) {
  const page = await openPage(t, browser);
  await page.goto(`${lab.queriers[0].url}/#/${path}`);
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
  return page;
}

test("a monitor whose advisory has gained a list is asked again in its wider words", async (t) => {
  const publish = (...entries) => {
    const file = join(lab.dir, "grown.txt");
    writeFileSync(file, entries.join("\n"));
    return lab.tallyproof("list", "publish", "grown", "--from", file, "--kind", "packages");
  };
  await publish("debian:12 openssl <0");
  const { where } = JSON.parse((await lab.tallyproof("list", "show", "grown", "--json")).stdout);
  await lab.tallyproof("monitor", "set", "grown", where);
  await publish("debian:12 openssl <0", "npm evil-pad =1.0.0");
  const page = await signedIn(t, lab.token, "monitors?name=grown");
  await page.locator("a[href*=libraries]", { hasText: "Ask it now" }).click();
  await page.waitForURL(/#\/ask\?.*libraries/);
});
