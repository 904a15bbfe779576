// Nothing is replaced, left out or ended without a word.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { signedIn, startBrowser, startLab } from "./lab.js";

// Enough for a value that is cut.
const HASHES = Array.from({ length: 20 }, (_, n) => `a${10 + n}`.padEnd(64, "b"));
const hosts = Array.from({ length: 600 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 12}`,
  region: "west",
  facts: { n, patch: "7.2", ran: HASHES.slice(n) },
}));

let lab, browser;

before(async () => {
  [lab, browser] = await Promise.all([startLab(hosts), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

test("publishing and withdrawing lists say first what they replace, leave and stop", async (t) => {
  await publish("aa27", ["192.0.2.1", "evil.example", HASHES[0]]);
  await lab.tallyproof("monitor", "set", "hashes", "patch in lists.aa27_hashes");
  const page = await open(t, "lists", "analyst");
  await page.getByText("Publish a list").click();
  await page.getByLabel("Or paste entries").fill(`192.0.2.2\n${HASHES[1]}`);
  await page.getByLabel("Name").fill("aa27_addresses");
  await press(page, "Publish");
  await see(page, ".problem code", /^aa27$/);
  await page.getByLabel("Name").fill("aa27");
  const asked = await confirming(page, "Publish");
  assert.match(asked, /aa27_addresses: 1, which replaces[^]*aa27_domains stays[^]*affects: hashes/);
  await see(page, ".problem", "reads the list aa27_hashes");
  assert.match(
    (await lab.tallyproof("list", "show", "aa27_addresses", "--entries")).stdout,
    /2\.1/,
  );

  const admin = await open(t, "lists");
  const card = admin.getByRole("region", { name: "aa27_hashes" });
  assert.match(await confirming(admin, "Withdraw", card), /hashes\. They will stop/);
  await card.waitFor({ state: "detached" });
  await see(await open(t, "monitors?name=hashes"), ".headline", "The question was not asked");
});

test("a list that only has a kind in its name takes a file of more kinds", async (t) => {
  await publish("phishing_domains", ["evil.example"]);
  const page = await open(t, "lists");
  await page.getByText("Publish a list").click();
  await page.getByLabel("Or paste entries").fill("worse[.]example\n192.0.2.2");
  await page.getByLabel("Name").fill("phishing_domains");
  assert.match(await confirming(page, "Publish"), /phishing_domains: 1, which replaces/);
  await see(page, "[aria-label=phishing_domains]", "version 2");
});

test("a server's message in any words replaces no list", async (t) => {
  await publish("c2", ["203.0.113.7", "203.0.113.9", "203.0.113.11"]);
  const page = await open(t, "lists");
  await page.getByText("Publish a list").click();
  await page.getByLabel("Name").fill("c2");
  page.on("dialog", (it) => it.accept());
  const paste = (text) => page.getByLabel("Or paste entries").fill(text);
  await paste("Wir sind gleich wieder da.\nIhre Adresse: 198.51.100.9");
  await press(page, "Publish");
  const outcome = page.locator(".problem, [aria-label=c2]", { hasText: /message|version 2/ });
  assert.match(await outcome.textContent(), /reads like a server's message/);
  await paste("It now calls only 203.0.113.7 and 203.0.113.9.");
  await press(page, "Publish");
  await see(page, "[aria-label=c2]", "addresses: 2 · version 2");
});

test("a stale form neither overwrites a monitor nor brings it back", async (t) => {
  await lab.tallyproof("monitor", "set", "m", "n < 1");
  const [form, shown] = [await open(t, "monitors?name=m&edit=1"), await open(t, "monitors?name=m")];
  await form.getByLabel("Fire above").fill("5");
  await lab.tallyproof("monitor", "set", "m", "n < 2");
  await press(form, "Save");
  await see(form, ".problem", "has been set by admin since you read it");
  await see(shown, ".badge", "Firing");
  await lab.tallyproof("monitor", "delete", "m");
  await press(form, "Save");
  await see(form, ".problem", "has been deleted");
  await shown.locator(".answer").waitFor({ state: "detached" });
});

test("a slow save or deletion leaves its user on the page that they have gone to", async (t) => {
  await lab.tallyproof("monitor", "set", "slow", "n < 0");
  for (const [path, action, method] of [
    ["monitors?name=slow&edit=1", "Save", "PUT"],
    ["monitors?name=slow", "Delete", "DELETE"],
  ]) {
    const page = await open(t, path);
    page.on("dialog", (it) => it.accept());
    const held = new Promise((resolve) => page.route("**/v1/change-id", resolve, { times: 1 }));
    await press(page, action);
    const request = await held;
    await page.getByRole("link", { name: "Lists" }).click();
    const ended = page.waitForResponse((it) => it.request().method() === method);
    await request.continue();
    await ended;
    // Nothing shows that the page has dealt with the reply.
    await page.waitForTimeout(500);
    assert.match(page.url(), /#\/lists$/);
  }
});

test("a change whose request for an ID is held up gives way to a later one", async (t) => {
  await publish("late", ["192.0.2.1"]);
  const page = await open(t, "lists");
  const held = new Promise((resolve) => page.route("**/v1/change-id", resolve, { times: 1 }));
  await confirming(page, "Withdraw", page.getByRole("region", { name: "late" }));
  const request = await held;
  // Any sooner, and the two changes only ran at the same time.
  await page.waitForTimeout(3000);
  await publish("late", ["192.0.2.2"]);
  const replied = page.waitForResponse((it) => it.request().method() === "DELETE");
  await request.continue();
  assert.equal((await replied).status(), 412);
});

test("a host's entries that are cut short lead to the rest", async (t) => {
  await publish("ran", HASHES);
  const where = "ran.exists(it, it in lists.ran)";
  let reply;
  while (!reply)
    reply = await lab.tallyproof("ask", where, "--hits", "--certain", "--json").catch(() => {});
  const page = await open(t, `ask?answer=${JSON.parse(reply.stdout).id}`);
  const asked = page.waitForRequest("**/till-0/why");
  await press(page.getByRole("row", { name: "till-0" }), "Ask it for all its entries");
  assert.equal((await asked).postDataJSON().where, where);
});

test("a tab that was on another page when its user signed out is signed out", async (t) => {
  const other = await open(t, "ask");
  const tab = await other.context().newPage();
  await other.evaluate(() => localStorage.removeItem("token"));
  await tab.goto(lab.queriers[0].url);
  await tab.getByLabel("Token").fill(lab.token);
  await press(tab, "Sign in");
  await see(tab, "#session", "Sign out");
  await tab.goto(`${lab.queriers[1].url}/readyz`);
  await press(other, "Sign out");
  await other.getByLabel("Token").waitFor();
  await tab.goBack();
  await tab.getByLabel("Token").waitFor();
});

test("a period that its question cannot have leaves a watch running", async (t) => {
  const page = await open(t, "watch?where=true");
  await press(page, "Start");
  await see(page, ".headline", "600 hosts match");
  await page.getByLabel("Period").selectOption("3600");
  await see(page, "main", "covers a period");
  assert.doesNotMatch(page.url(), /since_s/);
});

test("a watch takes a new period, and outlasts a slip and a reload in a cut", async (t) => {
  const page = await open(t, `watch?where=${encodeURIComponent("true || size(seen.domains) > 0")}`);
  await press(page, "Start");
  await see(page, ".headline", "600 hosts match");
  await page.getByLabel("Period").selectOption("3600");
  await see(page, ".answer .period", "hour");
  await page.locator("#where").fill("n <");
  await page.keyboard.press("Enter");
  await page.locator("[data-flaw=mistake]").waitFor();
  await page.locator("#where").fill("size(seen.domains) > 3");
  const asked = page.waitForEvent("dialog").then((it) => it.dismiss());
  await page.keyboard.press("Enter");
  await asked;

  await page.route("**/v1/**", (route) => route.abort());
  await page.reload();
  await see(page, ".problem", "No querier can be reached");
  await page.unrouteAll();
  await see(page, "#session", "A watch is running");
  await see(page, ".answer .period", "hour");
});

test("a monitor with a misspelt fact has a lasting warning, and is not OK", async (t) => {
  await lab.tallyproof("monitor", "set", "typo", "n < 2 && pach == '7.2'", "--every", "1s");
  const page = await open(t, "monitors?name=typo");
  const checked = async (response) =>
    response.url().includes("/typo/history") && (await response.json()).checks?.length > 2;
  await page.waitForResponse(checked);
  await see(page, ".notable", "Did you mean patch");
  assert.equal(await page.locator("article .badge.good", { hasText: "OK" }).count(), 0);
  await lab.tallyproof("monitor", "delete", "typo");
});

test("asking again by region asks", async (t) => {
  const page = await open(t, "ask?where=true");
  await press(page, "Ask");
  await press(page, "For each region’s count, ask again by region");
  await see(page, ".groups div", /^west/);
});

test("a reader is told why buttons are missing", async (t) => {
  await see(await open(t, "monitors", "reader"), ".role", "needs the analyst or admin role");
});

test("a host that was asked no question is not said to match", async (t) => {
  const page = await open(t, "host?name=till-1");
  await press(page, "Ask");
  await see(page, ".problem", "Give a question");
  await page.getByLabel("Show the value of").fill("missing");
  await press(page, "Ask");
  await see(page, "article h2", "It answered, but cannot give that value");
});

test("history keeps an answer's warning, and finds it by what its row shows", async (t) => {
  await lab.tallyproof("ask", 'region == "West" && patch == "7.2"');
  const page = await open(t, "history?text=West");
  await see(page, ".saved .badge.warn", "verified, with a warning");
  const when = await page.locator(".saved td").first().textContent();
  const search = new URLSearchParams({ text: `${when} patch=="7.2"`, asked_by: "Admin " });
  await see(await open(t, `history?${search}`), ".saved td", "West");
});

test("history finds an answer by its time after the clocks have changed", async (t) => {
  await lab.tallyproof("ask", "n == 99");
  const page = await open(t, "history?text=99");
  const browsing = await page.context().newCDPSession(page);
  await browsing.send("Emulation.setTimezoneOverride", { timezoneId: "Europe/Berlin" });
  const otherSeason = await page.evaluate(() =>
    [new Date(2030, 0), new Date(2030, 6)]
      .find((it) => it.getTimezoneOffset() !== new Date().getTimezoneOffset())
      .getTime(),
  );
  await page.clock.setFixedTime(otherSeason);
  await page.reload();
  const when = page.locator(".saved tr", { hasText: "n == 99" }).locator("td").first();
  await page.getByRole("searchbox").fill(await when.textContent());
  const found = page.waitForResponse(/queries\?text=\d+-/);
  await press(page, "Search");
  const { answers } = await (await found).json();
  assert.ok(answers.some((it) => it.where === "n == 99"));
});

test("a page offers only what its user can do, in the words of its own controls", async (t) => {
  const { stdout } = await lab.tallyproof("ask", "true", "--json");
  const reader = await open(t, `ask?answer=${JSON.parse(stdout).id}`, "reader");
  await see(reader, ".hosts .badge", "sample");
  assert.equal(await reader.getByRole("button", { name: "ask again by region" }).count(), 0);

  const page = await open(t, "lists");
  await page.getByText("Publish a list").click();
  await page.getByLabel("Name").fill("pairs");
  await page.getByLabel("Or paste entries").fill("from_ip,to_ip\n192.0.2.1,192.0.2.9");
  await press(page, "Publish");
  await see(page, ".problem", "“Doubtful entries: take”");

  const unknown = await open(t, "host?name=nobody");
  await see(unknown, ".problem", "nobody");
  assert.doesNotMatch(await unknown.locator("main").textContent(), /Out of date/);
});

test("a doubt about what a page read only once ends when a querier confirms it", async (t) => {
  const page = await open(t, "ask");
  const headers = { "tallyproof-out-of-date": "true", "access-control-expose-headers": "*" };
  const reply = { lists: [] };
  await page.route("**/v1/lists", (route) => route.fulfill({ headers, json: reply }));
  await page.getByRole("link", { name: "Lists" }).click();
  await see(page, "#freshness", "may be out of date");
  await page.route("**/v1/lists", (route) => route.fulfill({ json: reply }));
  await page.locator("#freshness:empty").waitFor({ state: "attached" });
});

test("a list that takes long to go up a slow link is published", async (t) => {
  const page = await open(t, "lists");
  await page.getByText("Publish a list").click();
  const entries = Array.from({ length: 40_000 }, (_, n) => `a${n}`.padEnd(8, "f").repeat(8));
  const buffer = Buffer.from(entries.join("\n"));
  await page.getByLabel("Name").fill("slow");
  await page
    .locator("[type=file]")
    .setInputFiles({ name: "a.txt", mimeType: "text/plain", buffer });
  await page.route("**/v1/feeds/lists", async (route) => {
    await page.waitForTimeout(10_500);
    await route.continue();
  });
  page.once("dialog", (it) => it.accept());
  await press(page, "Publish");
  await page.getByRole("region", { name: "slow" }).waitFor({ timeout: 60_000 });
});

test("a value of 64 bits keeps every digit", async (t) => {
  const page = await open(t, "ask");
  const asked = ["ask", "n == 1", "--by", "1768086000123456700 + int(n)", "--json"];
  const { id } = JSON.parse((await lab.tallyproof(...asked)).stdout);
  await page.goto(`${page.url().split("#")[0]}#/ask?answer=${id}`);
  await see(page, "dl.groups dt", "1768086000123456701");
  await see(page, "dl.summary dd", "1,768,086,000,123,456,701");
});

test("a group whose value is too large for an int has no link that cannot be asked", async (t) => {
  const page = await open(t, "ask");
  const asked = ["ask", "n == 1", "--by", "18446744073709551610u + uint(n)", "--json"];
  const { id } = JSON.parse((await lab.tallyproof(...asked)).stdout);
  await page.goto(`${page.url().split("#")[0]}#/ask?answer=${id}`);
  await see(page, "dl.groups dt", "18446744073709551611");
  assert.equal(await page.locator('dl.groups a[href*="18446744073709551611"]').count(), 0);
});

test("the download of an unsaved answer says how many matches it lacks", async (t) => {
  const page = await open(t, "ask?where=true");
  await lab.fault("kill", "q3", "q4", "q5");
  lab.sayOthersAreDown("q1", "q2");
  await press(page, "Ask");
  await see(page, ".actions .problem", /only the \d+ of 600 matches/);
});

let tokens = 0;

async function open(t, path, role) {
  const made = role && (await lab.tallyproof("token", "create", `t${tokens++}`, "--role", role));
  return signedIn(t, browser, { ...lab, token: made ? made.stdout.trim() : lab.token }, path);
}

function publish(name, entries) {
  writeFileSync(join(lab.dir, "feed.txt"), entries.join("\n"));
  return lab.tallyproof("list", "publish", name, "--from", "feed.txt");
}

/** Presses a button, accepts what it asks, and returns that. */
async function confirming(page, name, within = page) {
  const asked = page.waitForEvent("dialog").then((it) => it.accept().then(() => it.message()));
  await press(within, name);
  return asked;
}

const press = (within, name) => within.getByRole("button", { name, exact: true }).click();
const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
