// The console says what the answer says. The tests share one fleet, and those that break it are last.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { photograph, signedIn, startBrowser, startLab } from "./lab.js";

/** Store s0 has 130 hosts, and is all of the north. The other 6,870 are in 30 stores. */
const HOSTS = Array.from({ length: 7000 }, (_, n) => ({
  host: `till-${n}`,
  store: n < 130 ? "s0" : `s${1 + (n % 30)}`,
  region: n < 130 ? "north" : ["west", "east"][n % 2],
  facts: { n, patch: n % 1000 === 7 ? "7.2" : "7.3", ...(n % 100 > 0 && { lane: n }) },
}));

let lab, browser;

before(async () => {
  [lab, browser] = await Promise.all([startLab(HOSTS), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

test("a count is a floor if the question failed anywhere, and each download is what it says", async (t) => {
  const page = await signedIn(t, browser, lab, "ask");
  const rows = async (button) =>
    readFileSync(await download(page, button), "utf8")
      .trimEnd()
      .split("\r\n");
  assert.equal(await ask(page, "lane < 700"), "At least 693 hosts match");
  const many = await rows("Download CSV");
  assert.equal(many.length, 1 + 693);
  await page.getByLabel("Find a host").fill("TILL-69");
  assert.equal((await rows("CSV")).length, 1 + 11);
  await photograph(page, "floor");

  await ask(page, "lane < 4");
  const few = await rows("Download CSV");
  assert.deepEqual([few[0], few.length], [many[0], 1 + 3]);
});

test("an answer about one host does not speak for the hosts that were not asked", async (t) => {
  const page = await signedIn(t, browser, lab, "ask");
  const tile = (part) => page.locator(`.tile[data-part=${part}]`);
  const figure = async (part) => (await tile(part).locator(".figure").allTextContents()).join();
  // A host is looked up only soon after a sweep of them all.
  for (let tries = 0; tries < 20 && (await figure("notAsked")) !== "6,999"; tries++) {
    await ask(page, "n < 0");
    await ask(page, 'host == "till-7" && n == 7');
  }
  const figures = await Promise.all(["matched", "notMatched", "notAsked"].map(figure));
  assert.deepEqual(figures, ["1", "0", "6,999"]);
  assert.match(await tile("switchedOff").textContent(), /of those asked/);
  await photograph(page, "lookup");
});

test("the evidence and the registry from the console are enough to verify", async (t) => {
  const page = await signedIn(t, browser, lab, "ask");
  await ask(page, 'patch == "7.2"');
  for (const name of ["Download evidence", "Download registry"]) {
    const [file] = await Promise.all([page.waitForEvent("download"), press(page, name)]);
    await file.saveAs(`${lab.dir}/${file.suggestedFilename()}`);
  }
  const [, ...command] = (await page.locator(".how-to-check code").textContent()).split(" ");
  assert.match((await lab.tallyproof(...command)).stdout, /^Valid evidence.*7 hosts match/s);
  await photograph(page, "evidence");
});

test("grouping by a misspelt fact gets a hint that is a click away", async (t) => {
  const page = await signedIn(t, browser, lab, "ask?by=pach");
  await ask(page, "n < 20");
  await see(page, ".answer.warn .warnings", "grouped by failed on all of them");
  await page.locator(".likely-mistakes").getByRole("button", { name: "patch" }).click();
  assert.equal(await page.getByLabel("Group by").inputValue(), "patch");
  await photograph(page, "misspelt-group");
});

test("a monitor's question gets the checks that Ask has, by every way of saving it", async (t) => {
  const page = await signedIn(t, browser, lab, "monitors?create=1");
  const question = page.getByLabel("How many hosts match");
  await page.getByLabel("Name").fill("unquoted");
  await question.fill('pach == "7.2"');
  await see(page, "[data-flaw=doubt] .note", "No fact named pach is known. Did you mean patch?");
  await photograph(page, "monitor-doubt");
  await question.fill("patch == 7.2");
  await see(page, "[data-flaw=doubt] .note", "never equals text");
  await press(page, "Save");
  await see(page, "article.warn .badge", "Has a warning");
  await see(page, "article .notable", "never equals text");
  assert.match((await lab.tallyproof("monitor", "list")).stdout, /unquoted +has a warning/);

  const set = await lab.tallyproof("monitor", "set", "misspelt", 'pach == "7.2"', "--json");
  assert.match(JSON.parse(set.stdout).warnings.join(), /Did you mean `patch`/);
  await page.goto(`${lab.queriers[0].url}/#/monitors?name=misspelt`);
  await see(page, ".headline", "The question failed on too many hosts");
  await see(page, "article .notable", "Did you mean patch?");
  await photograph(page, "monitor-misspelt");
});

test("a question for one host cannot reach the others, and its mistakes have its own columns", async (t) => {
  const page = await signedIn(t, browser, lab, "host?name=till-5");
  for (const [question, place] of [
    ["false) || (true", "Line 1, column 6"],
    ["n = 5", "Line 1, column 3"],
  ]) {
    await page.getByLabel("Question").fill(question);
    await page.keyboard.press("Enter");
    await see(page, ".answer.bad", place);
    const refused = await lab.tallyproof("ask", "--host", "till-5", question).catch((it) => it);
    assert.deepEqual([refused.code, refused.stderr.includes(place.slice(1))], [5, true]);
  }
  assert.equal((await lab.tallyproof("answer", "list", "false)", "--json")).stdout, "");
});

test("history is found by words, the start of an ID or a day, and a watch does not bury it", async (t) => {
  const answer = async (where) => JSON.parse((await lab.tallyproof("ask", where, "--json")).stdout);
  const { id, asked_at } = await answer('n > 50 && patch == "7.2"');
  await Promise.all(Array.from({ length: 3 }, () => watch("n == 1234", 10)));
  const page = await signedIn(t, browser, lab, "history");
  const found = page.locator(`.saved a[href$="${id}"]`);
  await found.waitFor();
  assert.equal(await page.locator(".saved code", { hasText: "n == 1234" }).count(), 3);
  await photograph(page, "history");

  const day = await page.evaluate((at) => new Date(at).toLocaleDateString("sv"), asked_at);
  for (const text of ["PATCH 7.2", id.slice(0, 6), `${day} 50`, "2001-01-01 50"]) {
    await page.getByLabel("Words of a question").fill(text);
    await page.keyboard.press("Enter");
    if (text.startsWith("2001")) await see(page, ".saved", "No saved answer fits");
    else await found.waitFor();
    assert.equal(await page.locator(".saved code", { hasText: "n == 1234" }).count(), 0);
  }
  await page.goto(`${lab.queriers[0].url}/#/history?text=1234`);
  await page.getByRole("link", { name: "All answers to this question" }).click();
  await page.locator(".saved tbody tr").nth(24).waitFor();
});

test("a match that comes after the answer is shown under it", async (t) => {
  const page = await signedIn(t, browser, lab, "ask");
  const slow = `${lab.dir}/slow.jsonl`;
  writeFileSync(slow, `${JSON.stringify(HOSTS[6543])}\n`);
  await lab.fault("slow", "7000", slow);
  t.after(() => lab.fault("heal"));
  await ask(page, "n == 6543");
  await see(page, ".late h2", /^Late hosts1 matched$/);
  await see(page, ".late .names", /^till-6543$/);
  await photograph(page, "late");
  const record = JSON.parse(readFileSync(await download(page, "Download late record")));
  assert.deepEqual([record.complete, record.matched], [true, ["till-6543"]]);
});

test("an offline store's earlier matches are all counted, and its region has a row", async (t) => {
  const page = await signedIn(t, browser, lab, "ask?by=region");
  assert.equal(await ask(page, "n < 140"), "140 hosts match");
  await lab.fault("offline", "s0");
  await ask(page, "n < 140");
  await see(page, ".trouble h2", /^Earlier matches that are now unheard130$/);
  await see(page, ".account", "130 matched this or another question");
  await see(page, ".groups div", /^north0\+/);
  await photograph(page, "offline-region");
  const { stdout } = await lab.tallyproof("answer", "show", page.url().slice(-32));
  assert.match(stdout, /north +0\+.*now unheard \(130\)/s);
});

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const watch = (where, times) => lab.tallyproof("watch", where, "--every=1s", `--times=${times}`);

async function ask(page, expression) {
  await page.locator("#where").fill(expression);
  await page.keyboard.press("Enter");
  return page.locator(".headline").textContent();
}

async function download(page, name) {
  const [file] = await Promise.all([page.waitForEvent("download"), press(page, name)]);
  return file.path();
}
