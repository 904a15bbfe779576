// From a monitor's alert to the infected file, on a real agent in a simulated fleet.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openPage, photograph, signedIn, startBrowser, startLab } from "./lab.js";

const HOST = "s7-pos-04";
const FILE = "/opt/larkspur/till/plugins/payments/drivers/.cache/libcardreader-update.so";
const SECOND = "/var/tmp/.cardreader/loader.sh";
const RULE = 'rule TrackTwoScraper { strings: $a = "track2=" condition: $a }';
const OTHERS = Array.from({ length: 700 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 20}`,
  region: "west",
  facts: { indicators: { skimmer: false } },
}));

test("an alert leads to the host, its file and its rule, and to a scan that finds it gone", async (t) => {
  const [lab, browser] = await Promise.all([startLab(OTHERS), startBrowser()]);
  const page = await openPage(t, browser);
  const tallyproof = (line) => lab.tallyproof(...line.split(" "));
  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

  await tallyproof(`enrol agent --host ${HOST} --store s7 --region west --dir till`);
  const [config, root] = [join(lab.dir, "till/agent.toml"), join(lab.dir, "root")];
  writeFileSync(config, readFileSync(config, "utf8").replace('root = "/"', `root = "${root}"`));
  const plant = (path) => {
    mkdirSync(dirname(root + path), { recursive: true });
    writeFileSync(root + path, "POST track2=4111");
  };
  plant(FILE);
  const agent = lab.agent("till");
  t.after(() => Promise.all([agent.kill("SIGKILL"), browser.close(), lab.stop()]));
  writeFileSync(join(lab.dir, "skimmer.yar"), RULE);
  await tallyproof("indicator publish dropper --path /tmp/.X*-lock/kworker");
  await tallyproof("indicator publish skimmer --yara skimmer.yar");
  await tallyproof("monitor set skimmer indicators.skimmer --every 2s --above 0");

  await page.goto(`${lab.queriers[0].url}/#/monitors?name=skimmer`);
  await page.getByLabel("Token").fill(lab.token);
  await page.keyboard.press("Enter");
  await see(".events a", HOST);
  // Over 512 hosts match this, so its answer does not name them all.
  await lab.tallyproof("ask", 'region == "west"');
  await page.getByRole("row", { name: "Fired" }).getByRole("link", { name: "Answer" }).click();
  await page.locator(".hosts").getByRole("link", { name: HOST }).click();

  await see(".presence", /s7-pos-04on.*Stores7, west.*Last heard.*Its relaysr\d+/);
  await see(".matches", /FiringMonitor skimmer.*region == "west"701.*monitor:skimmer/);
  await see(".findings", RegExp(`foundskimmer.*Other files.*TrackTwoScraper${FILE}cleandropper`));
  plant(SECOND);
  await press("Scan again");
  await see(".presence", "linux-");
  await see(".findings", SECOND);
  await see(".findings", FILE);
  await photograph(page, "host");

  [FILE, SECOND].forEach((path) => rmSync(root + path));
  await press("Scan again");
  await see(".findings", /cleanskimmer.*An earlier scan found/);
  await page.getByLabel("Question").fill("false || true");
  await page.getByLabel("Show the value of").fill("indicator_scans.skimmer.state");
  await press("Ask");
  await see(".answer", /Yes, it matches.*clean/);
  await photograph(page, "host-asked");
  await page.getByLabel("Question").fill("no_such_fact > 1");
  await press("Ask");
  await press("Ask it why");
  await see(".answer .why", "no_such_fact");
  await photograph(page, "host-why");

  // An unplugged host's files can still be read, at any querier.
  agent.kill("SIGKILL");
  await page.goto(`${lab.queriers[2].url}/#/fleet`);
  await page.getByLabel("Token").fill(lab.token);
  await page.keyboard.press("Enter");
  await see("main", "As of");
  await page.getByLabel("Find a host").fill(HOST);
  await page.keyboard.press("Enter");
  await see(".findings", FILE);
  await press("Refresh");
  await see(".findings .problem", "was not heard");
  await see(".presence", "gave no notice");
  await photograph(page, "host-unheard");

  await page.goto(`${lab.queriers[2].url}/#/host?name=nobody`);
  await see(".problem", "No host has ever been named");
});

test("a real agent gives all the entries that its answer had to cut short", async (t) => {
  const clean = OTHERS.slice(0, 40).map((it) => ({ ...it, facts: { ran: [] } }));
  const [lab, browser] = await Promise.all([startLab(clean), startBrowser()]);
  const tallyproof = (line) => lab.tallyproof(...line.split(" "));
  // A value is cut at 1 KiB.
  const ran = Array.from({ length: 20 }, (_, n) => `a${10 + n}`.padEnd(64, "b"));
  await tallyproof(`enrol agent --host ${HOST} --store s7 --region west --dir till`);
  const [config, facts] = [join(lab.dir, "till/agent.toml"), join(lab.dir, "till/facts")];
  writeFileSync(config, readFileSync(config, "utf8").replace("/etc/tallyproof/facts.d", facts));
  mkdirSync(facts);
  writeFileSync(join(facts, "own.json"), JSON.stringify({ ran }));
  const agent = lab.agent("till");
  t.after(() => Promise.all([agent.kill("SIGKILL"), browser.close(), lab.stop()]));
  const page = await signedIn(t, browser, lab, "ask");
  writeFileSync(join(lab.dir, "feed.txt"), ran.join("\n"));
  await tallyproof("list publish ran --from feed.txt");

  const words = ["ask", "ran.exists(it, it in lists.ran)", "--hits", "--json"];
  let answer = {};
  for (const until = Date.now() + 120_000; Date.now() < until; await sleep(500)) {
    answer = JSON.parse((await lab.tallyproof(...words).catch((it) => it)).stdout || "{}");
    if (answer.saved && answer.hosts.includes(HOST)) break;
  }
  assert.ok(answer.saved && answer.hosts.includes(HOST), JSON.stringify(answer));
  await page.goto(`${lab.queriers[0].url}/#/ask?answer=${answer.id}`);
  await page.getByRole("button", { name: "Ask it for all its entries" }).click();
  await page.locator("td", { hasText: RegExp(ran.join(".*")) }).waitFor();
});
