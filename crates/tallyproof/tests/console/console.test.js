// The console in a real browser, against real queriers, relays and agents.
//
// The tests share one fleet and run in order, with those that break it last. Any script error,
// breach of the content security policy or request to another origin fails the test that caused it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { photograph, startBrowser, startLab } from "./lab.js";

/** Twice the longest wait, which is the minute that it can take to notice a silent store. */
const TIMEOUT_MS = 120_000;
/** 487 to 512, since an answer does not wait for the last twentieth of a full sample. */
const FULL_SAMPLE = "(48[7-9]|49\\d|50\\d|51[0-2])";
const HOSTILE = ["<script>alert(1)</script>", '"><img src=x onerror=alert(2)>', "=1+1", "a\u202eb"];
const HOSTS = Array.from({ length: 1200 }, (_, n) => ({
  host: HOSTILE[n] ?? `till-${n}`,
  store: `s${n % 12}`,
  region: n % 12 < 6 ? "west" : "east",
  facts: { n, patch: n % 100 === 7 ? "7.2" : "7.3", infected: n === 50 },
}));

let lab, browser, context, page, mishaps;

before(async () => {
  [lab, browser] = await Promise.all([startLab(HOSTS), startBrowser()]);
});

after(() => Promise.all([browser?.close(), lab?.stop()]));

beforeEach(async () => {
  context = await browser.newContext({ ignoreHTTPSErrors: true });
  context.setDefaultTimeout(TIMEOUT_MS);
  page = await context.newPage();
  mishaps = [];
  page.on("pageerror", (error) => mishaps.push(error.message));
  page.on("dialog", (dialog) => {
    if (dialog.type() !== "confirm") mishaps.push(`a script ran: ${dialog.message()}`);
    dialog.accept();
  });
  page.on("request", (request) => {
    if (!lab.queriers.some(({ url }) => request.url().includes(url))) mishaps.push(request.url());
  });
  await page.exposeFunction("breached", (directive) => mishaps.push(directive));
  await page.addInitScript(() => {
    addEventListener("securitypolicyviolation", (event) => breached(event.violatedDirective));
  });
  await openConsole();
});

afterEach(async () => {
  await context.close();
  assert.deepEqual(mishaps, []);
});

test("a verified answer names its hosts, has a link, and has evidence that verifies", async () => {
  assert.equal(await ask('patch == "7.2"'), "12 hosts match");
  assert.deepEqual(await badges(), ["Verified", "Saved"]);
  assert.deepEqual(await figures(), ["12", "1,188", "0", "0", "0"]);
  assert.equal(await account(), "Every registered host was heard.");
  await page.getByText("facts at most 10 s old").waitFor();
  await see(".hosts h2", "all");
  await see(".regions section", /^east8 in 2 stores.*s7.*till-7(?!\d)/);

  await lab.tallyproof("evidence", page.url().slice(-32), "--fleet", "fleet.json");
  const evidence = await download("Download evidence");
  const { stdout } = await lab.tallyproof("verify", evidence, "--fleet", "fleet.json");
  assert.match(stdout, /12 hosts match/);

  await page.goto(page.url().replace(lab.queriers[0].url, lab.queriers[2].url));
  await signIn(lab.token);
  await see(".headline", "12 hosts match");
});

test("a common answer has its exact count, and its hosts are labelled as a sample", async () => {
  assert.equal(await ask("n >= 100"), "1,100 hosts match");
  assert.deepEqual(await figures(), ["1,100", "100", "0", "0", "0"]);
  await see("[data-part=matched]", "an exact count");
  await see(".hosts h2", "sample");
  await see(".regions h3", /^east\d\d% of the sample$/);
  assert.equal(await page.locator(".regions dt .quiet").count(), 0);
});

test("groups are a bar chart, and are counted at any size", async () => {
  const shown = (part) => page.locator(`.groups ${part}`).allTextContents();
  await page.getByLabel("Group by").fill("n < 5 ? host : (n < 50 ? missing : patch)");
  await ask("n < 200");
  assert.deepEqual((await shown("dt")).slice(0, 2), ["7.3", "failed"]);
  assert.deepEqual((await shown(".figure")).slice(0, 2), ["149+", "45"]);
  assert.ok((await shown("dt")).includes("a\\u{202e}b"));
  await see(".breakdown", "Counted host by host");
  await photograph(page, "groups");

  await page.getByLabel("Group by").fill("n % 2");
  await ask("true");
  assert.deepEqual(await shown(".figure"), ["600", "600"]);
  await see(".breakdown", "Counted host by host");

  await page.getByLabel("Group by").fill("patch +");
  assert.equal(await ask("true"), "No answer");
  await see(".advice", "In group_by");
});

test("an answer says what rests on the querier, and finds and exports any host", async () => {
  await ask("n >= 100 || missing");
  await page.getByRole("button", { name: "ask again by region" }).click();
  await page.locator(".groups").waitFor();
  assert.equal(await page.locator(".headline").textContent(), "At least 1,100 hosts match");
  assert.deepEqual(await page.locator(".groups .figure").allTextContents(), ["552+", "548+"]);
  await see(
    ".lists",
    RegExp(`Of the 1,100 matches, ${FULL_SAMPLE} signed.*querier's word.*first 60 of 1,100`),
  );
  await photograph(page, "lists");
  await page.getByLabel("Find a host").fill("till-1199");
  await see(".lists .names", /^till-1199$/);

  const lines = async (label) =>
    readFileSync(await download(label), "utf8")
      .trimEnd()
      .split("\n");
  assert.equal((await lines("Download CSV")).length, 1 + 1100);
  await page.getByLabel("Find a host").fill("");
  await page.getByLabel("Which hosts").selectOption("failed");
  const failed = (await lines("JSON lines")).map((line) => JSON.parse(line).host);
  assert.deepEqual(
    failed.sort(),
    HOSTS.slice(0, 100)
      .map(({ host }) => host)
      .sort(),
  );
});

test("on a phone, history shows status and count, and charts keep their size", async () => {
  const WIDTH = 360;
  const fits = async (selector, leastHeight = 1) => {
    const { x, width, height } = await page.locator(selector).first().boundingBox();
    assert.ok(x >= 0 && x + width <= WIDTH && height >= leastHeight, `${selector} at ${x}`);
  };
  await page.setViewportSize({ width: WIDTH, height: 740 });
  await page.getByLabel("Group by").fill("patch");
  // A group has a range only if some hosts gave no verdict.
  await ask("n > 0 || missing");
  for (const part of ["dt", ".track", ".figure", ".range"]) await fits(`.groups ${part}`, 12);
  await page.goto(`${lab.queriers[0].url}/#/history`);
  for (const part of [".badge.good", "td.figure strong", "td code"]) await fits(`.saved ${part}`);
  await page.goto(`${lab.queriers[0].url}/#/watch?where=n > 0 || missing`);
  await fits(".chart text", 11);
  await fits("nav a:last-child");
  await page.setViewportSize({ width: 1280, height: 740 });
  await page.locator('.chart[viewBox^="0 0 1100"]').waitFor();
});

test("no match, failure and silence each read differently", async () => {
  assert.equal(await ask("n < 0"), "No host matches");
  assert.equal(await ask('pacth == "7.2"'), "The question failed on nearly every host");
  assert.deepEqual(await figures(), ["0", "0", "1,200", "0", "0"]);
  await page.locator(".likely-mistakes").getByRole("button", { name: "patch" }).click();
  assert.equal(await page.locator("#where").inputValue(), 'patch == "7.2"');
});

test("an answer that the first release saved shows its figures as estimates", async () => {
  const cases = new URL("../../../api/src/explain/cases.json", import.meta.url);
  const { usual, first_release } = JSON.parse(readFileSync(cases));
  const json = { ...usual, ...first_release };
  await page.route(`**/v1/queries/${usual.id}?*`, (route) => route.fulfill({ json }));
  await page.goto(`${lab.queriers[0].url}/#/ask?answer=${usual.id}`);
  assert.equal(await account(), "Not in the count: about 2,000 hosts unheard.");
  assert.deepEqual(await figures(), ["0+", "≈ 398,000", "None seen", "≈ 2,000"]);
});

test("a version that is compared as text gets a warning, and a fix that is a click away", async () => {
  assert.equal(await ask('patch < "7.10"'), "No host matches");
  const [warning] = await page.locator(".answer .warnings").allTextContents();
  assert.match(warning ?? "", /compared as text.*patch < version\("7.10"\)/);
  await see("[data-flaw=doubt] .note", "compared as text");
  await page.locator(".warnings").getByRole("button", { name: "Use this" }).click();
  assert.match(await ask(await page.locator("#where").inputValue()), /1,200 hosts match$/);
  assert.equal(await page.locator(".warnings").count(), 0);
});

test("a syntax error is marked in place, before and after asking", async () => {
  const mistaken = 'host != "😀" &&\n  n = 1';
  await page.locator("#where").fill(mistaken);
  await see("[data-flaw=mistake] .note", "Line 2, column 5");
  const marked = await page
    .locator("mark")
    .evaluate((mark) => mark.previousSibling.data + mark.innerText);
  assert.equal(marked, 'host != "😀" &&\n  n =');
  assert.equal(await ask(mistaken), "Not asked: the expression has a mistake");
  assert.equal(await page.locator(".tile").count(), 0);
});

test("a script tag in a host name or an expression is only ever text", async () => {
  const expression = `n < 4 && host != "<img src=x onerror=alert(3)>"`;
  assert.equal(await ask(expression), "4 hosts match");
  await see(".regions li", "script");
  const shown = await page.locator(".regions li").allTextContents();
  assert.deepEqual(shown.sort(), [...HOSTILE.slice(0, 3), "a\\u{202e}b"].sort());
  const csv = readFileSync(await download("Download CSV"), "utf8");
  assert.match(csv, /^'=1\+1,s2,west,matched,true,false,/m);
  assert.match(csv, /^"""><img src=x onerror=alert\(2\)>",s1,/m);
  await go("History");
  await see(".saved td", expression);
  assert.equal(await page.locator("main img, main script").count(), 0);
});

test("the policy would stop markup and strangers even if the console tried them", async () => {
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = "<b>")),
    /TrustedHTML/,
  );
  await page.evaluate(async () => {
    const stopped = new Promise((resolve) => {
      addEventListener(
        "securitypolicyviolation",
        (event) => event.violatedDirective === "connect-src" && resolve(),
      );
    });
    await Promise.allSettled([fetch("https://127.0.0.1:1/"), stopped]);
    await breached("done");
  });
  assert.deepEqual(mishaps.splice(0), ["require-trusted-types-for", "connect-src", "done"]);
});

test("history finds answers by text, asker and status, and keeps named questions", async () => {
  await ask("n == 77");
  await press("Name this question");
  await page.keyboard.type("lucky\n");
  await see("[role=status]", "Named lucky");
  assert.match((await lab.tallyproof("ask", "--named", "lucky")).stdout, /till-77/);

  await go("History");
  await see(".questions tr", /lucky.*n == 77/);
  await page.keyboard.type("N == 77");
  await page.keyboard.press("Tab");
  await page.keyboard.type("admin\n");
  await page.waitForURL(/asked_by=admin/);
  await see(".saved tbody", /^(?!.*patch).*n == 77.*n == 77/);
  await page.getByLabel("Status").selectOption("suspect");
  await press("Search");
  await see(".saved", "No saved answer fits.");
  await press("Forget");
  await see(".questions", "None yet");
});

test("a watch shows growth, and silence is marked instead of passing for a cure", async () => {
  await go("Watch");
  await page.getByLabel("How often").selectOption("2");
  await page.locator("#where").fill("infected");
  await press("Start");
  await see(".headline", "1 host matches");
  const stricken = HOSTS.slice(100, 130);
  await lab.setFacts(
    stricken.map((host) => ({ ...host, facts: { ...host.facts, infected: true } })),
  );
  await see(".advice", /Growing: from 1 at .* to 31 at/);
  await lab.fault("offline", ...lab.stores.map(({ name }) => name));
  await page.locator(".chart .doubtful").first().waitFor();
  await see(".advice", "Growing");
  await press("Stop");
  await heal();
});

test("a watch shows growth while its answers are suspect", async () => {
  await lab.fault("offline", ...lab.stores.slice(0, 4).map(({ name }) => name));
  await go("Watch");
  await page.getByLabel("How often").selectOption("2");
  await page.locator("#where").fill("n in [5, 6, 7]");
  await press("Start");
  await see(".headline", /^No answer from .*; at least 3 hosts match$/);
  const stricken = HOSTS.slice(200, 260);
  await lab.setFacts(stricken.map((host) => ({ ...host, facts: { ...host.facts, n: 5 } })));
  // Read the advice together with its headline, since the watch goes on.
  const grown = page.locator(".headline", {
    hasText: /^No answer from .*; at least 43 hosts match$/,
  });
  const advice = await page.locator(".answer", { has: grown }).locator(".advice").textContent();
  assert.match(advice, /^Growing.*from 3\+ at .* to 43\+ at/);
  await press("Stop");
  await lab.setFacts(stricken);
  await heal();
});

test("an indicator is published, followed and withdrawn, and the unscanned are never clean", async () => {
  const progress = () => page.locator(".progress dd").allTextContents();
  const scanned = (hosts) =>
    lab.setFacts(
      hosts.map((host) => ({
        ...host,
        facts: { ...host.facts, indicators: { skimmer: host.facts.n === 50 } },
      })),
    );
  await page.getByRole("link", { name: "Indicators" }).click();
  await page.getByText("Publish an indicator").click();
  await page.getByLabel("Name").fill("skimmer");
  await page.getByLabel("Description").fill(HOSTILE[0]);
  await page.getByLabel("YARA rules").fill("rule Skimmer {\n  condition: $a\n}");
  await press("Publish");
  await see(".publishing .problem", "line 2, column 14");
  await photograph(page, "indicator-form");
  await page.getByLabel("YARA rules").fill('rule Skimmer { strings: $a = "2=" condition: $a }');
  await page
    .getByLabel("File hashes")
    .fill(`# A feed\n${"ab".repeat(32)}  dropper\n${"c".repeat(63)}`);
  await press("Publish");
  await see(".publishing .problem", "(line 3) is not a hash");
  await page.getByLabel("File hashes").fill(`type,value\nsha256,${"ab".repeat(32)}\nip,192.0.2.7`);
  const asked = page.waitForEvent("dialog");
  await press("Publish");
  assert.match((await asked).message(), /Left out 2 entries.*192.0.2.7/);
  await see(".covers", "YARA rules only in a few directories");
  await see(".progress", "0% of the fleet scanned");
  assert.deepEqual(await progress(), ["0", "0", "1,200", "0", "0"]);

  await scanned(HOSTS.slice(0, 300));
  await see(".progress", "25.0% of the fleet scanned");
  assert.deepEqual(await progress(), ["1", "299", "900", "0", "0"]);
  await see(".progress .names", "till-50");
  await page.getByText("1 rule, 1 hash").click();
  await see(".definition pre", /rule Skimmer.*abab/s);
  await photograph(page, "indicators");
  await page.getByRole("link", { name: "Open the answer" }).click();
  await page.getByText("900 hosts are not scanned yet").waitFor();

  await page.getByRole("link", { name: "Indicators" }).click();
  await see(".progress", /25.0% of the fleet scanned.*as of/);
  await press("Withdraw");
  await see(".withdrawn", /skimmer.*by admin/);
  await lab.setFacts(HOSTS.slice(0, 300));
});

test("a wrong token is turned away, and signing out forgets the right one", async () => {
  await press("Sign out");
  await page.reload();
  await signIn("tp_wrong");
  await see("[role=alert]", /token/);
  assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length), 0);
});

test("the fleet page shows which stores use their LAN", async () => {
  await lab.fault("break-lan", "s3");
  await lab.tallyproof("store", "lan", "s4", "off");
  await until(async () => {
    await lab.tallyproof("ask", "n < 0");
    const { stores } = JSON.parse((await lab.tallyproof("stores", "--all", "--json")).stdout);
    return stores.filter((store) => store.lan_hosts > 0).length === 10;
  });
  await page.getByRole("link", { name: "Fleet" }).click();
  await see(".tile:has(.lan)", /Stores using a LAN\s*10\s*of 12/);
  assert.equal(await page.locator(".map .lan").count(), 10);
  for (const [store, use] of [
    ["s3", /Not in use/],
    ["s4", /Turned off/],
    ["s5", /\d+ hosts last heard over it/],
  ]) {
    await page.getByTitle(`${store}:`).click();
    await see(".detail .pairs", use);
  }
  await lab.tallyproof("store", "lan", "s4", "on");
  await heal();
});

test("the fleet page lists the stores that made answers wait, the worst first", async () => {
  await lab.fault("offline", "s8");
  await lab.tallyproof("ask", "n < 0").catch(() => {});
  const { stores } = JSON.parse((await lab.tallyproof("stores", "--slow", "--json")).stdout);
  assert.ok(stores.some(({ name }) => name === "s8"));
  await page.getByRole("link", { name: "Fleet" }).click();
  await see(".slow", /Stores that made answers wait/);
  const column = (n) => page.locator(`.slow td:nth-child(${n})`).allTextContents();
  const shown = stores.slice(0, 10);
  assert.deepEqual(
    [await column(1), await column(2)],
    [shown.map(({ name }) => name), shown.map(({ flow }) => String(flow.answers_delayed))],
  );
  await page.locator(".slow").getByRole("button", { name: shown[0].name, exact: true }).click();
  await see(".detail .pairs", /Round trip[\d,]+ msLoss\d+% each wayBudget[\d.]+ Mbit\/sDelayed\d+/);
  await photograph(page, "slow-stores");
  await heal();
});

test("an admin sees that a revoked host can read questions, and rotates the keys", async () => {
  await lab.tallyproof("enrol", "agent", "--host", "stolen", "--store", "s0", "--dir", "stolen");
  await lab.tallyproof("host", "revoke", "stolen");
  await page.getByRole("link", { name: "Fleet" }).click();
  await see(".keys", /Never.*1 revoked host can still read questions/);
  await photograph(page, "keys");
  await page.getByRole("button", { name: "Rotate keys" }).click();
  await see(".keys .badge", "Handing out");
  await see(".keys .badge", "In force");
  await see(".keys", /Rotated\D*\d.*No revoked host can read questions/);
  await page.getByRole("link", { name: "Ask", exact: true }).click();
  assert.equal(await ask('patch == "7.2"'), "12 hosts match");
});

test("an admin marks a fact as sensitive, and unmarks it", async () => {
  await page.getByRole("link", { name: "Fleet", exact: true }).click();
  await see(".sensitive", "processes.command");
  await page.getByLabel("A fact to mark as sensitive").fill("till.pin");
  await page.getByRole("button", { name: "Mark", exact: true }).click();
  await see(".sensitive", "till.pin");
  assert.match((await lab.tallyproof("sensitive", "list")).stdout, /till\.pin/);
  await photograph(page, "sensitive");
  const row = page.locator(".sensitive .row", { hasText: "till.pin" });
  await row.getByRole("button", { name: "Allow searches" }).click();
  await see(".sensitive", "Any analyst can search it");
  assert.match((await lab.tallyproof("sensitive", "list")).stdout, /till\.pin, searchable/);
  await row.getByRole("button", { name: "Unmark" }).click();
  await row.waitFor({ state: "detached" });
});

test("a clone is on the fleet page, with what to do, until an admin says that it is gone", async (t) => {
  await lab.tallyproof("enrol", "agent", "--host", "imaged", "--store", "s0", "--dir", "imaged");
  const agents = [lab.agent("imaged"), lab.agent("imaged")];
  const unplug = () => agents.forEach((agent) => agent.kill("SIGKILL"));
  t.after(unplug);
  await page.getByRole("link", { name: "Fleet" }).click();
  await see(".clones", /imaged.*Another agent is answering with its key.*--new-identity/);
  await photograph(page, "clones");
  unplug();
  await press("It is unplugged");
  await page.locator(".clones").waitFor({ state: "hidden" });
  await lab.tallyproof("host", "revoke", "imaged");
});

test("a forger is named, its proof is a click away, and an admin can lift its quarantine", async () => {
  const [forger] = lab.stores[0].relays;
  await lab.fault("corrupt", "forge", forger);
  await until(async () => {
    assert.equal(await ask('patch == "7.2"'), "12 hosts match");
    return (await page.getByText("signed a forged witness (proven)").count()) > 0;
  });
  await page.getByRole("link", { name: forger }).click();
  await see(".detail pre", /"signature": "[0-9a-f]{128}"/);
  assert.equal(await page.locator(".map .quarantined").count(), 1);
  // Pause the forger first, or it would be quarantined again at once.
  await lab.fault("pause", forger);
  await press("Lift quarantine");
  await see(".detail .badge", /^(ok|accused|down)$/);
  await lab.fault("resume", forger);
  await heal();
});

test("when relays drop, the answer is suspect and leads with the silence", async () => {
  await restartWithRelaysAlone();
  const cutOff = lab.stores.slice(0, 4);
  await lab.fault("corrupt", "drop", ...new Set(cutOff.flatMap(({ relays }) => relays)));
  assert.match(
    await ask("n < 0"),
    /^No answer from [\d.]+% of the fleet; no match among the rest$/,
  );
  assert.deepEqual(await badges(), ["Suspect", "Saved"]);
  assert.ok(Number((await figures())[3].replace(",", "")) >= 400);
  await until(async () => {
    await ask("n < 0");
    return (
      (await page
        .locator(".trouble")
        .getByRole("link", { name: cutOff[0].name, exact: true })
        .count()) > 0
    );
  });
  await see(".trouble .card", /Unheard stores.*The Outages page/);
  const { stdout } = await lab.tallyproof("show", page.url().slice(-32));
  assert.match(stdout, /Not in the count: [\d,]+ hosts unheard \(\d+ whole stores/);
  assert.match(stdout, /For all: tallyproof answer show \w+ --hosts unheard/);
  const all = readFileSync(await download("Download all unheard hosts"), "utf8");
  assert.equal(all.match(/,unheard,/g).length, Number((await figures())[3].replace(",", "")));
  await page.getByRole("link", { name: "See who is out of reach" }).click();
  await see(".outages td", cutOff[0].name);
  await go("Fleet");
  await page.locator(`.map .unheard[title^="${cutOff[0].name}:"]`).click();
  await see(".detail", /Store s\d+unheard/);
  await heal();
});

test("hosts that are switched off or unplugged are counted apart, and earlier matches named", async () => {
  // If a busy machine made an earlier test's witnesses late, the queriers would name those hosts too.
  await restartWithRelaysAlone();

  const question = "n >= 1000 && n < 1100";
  assert.equal(await ask(question), "100 hosts match");
  await lab.stopHosts("switch-off", HOSTS.slice(700, 1001));
  await lab.stopHosts("unplug", [HOSTS[1001], HOSTS[1150]]);
  const line =
    "Not in the count: 2 hosts unheard (1 matched this or another question), 301 hosts switched off (1 matched this or another question).";
  await until(async () => (await ask(question)) && (await figures())[4] === "301");
  assert.equal(await account(), line);
  assert.deepEqual(await figures(), ["98", "799", "0", "2", "301"]);
  await see(".trouble .card", /Earlier matches that have switched off.*till-1000/);
  await see(".trouble .card", /Earlier matches that are now unheard.*till-1001/);
  await see(".trouble .card", /Unheard hosts2.*till-1001till-1150/);
  const { stdout } = await lab.tallyproof("show", page.url().slice(-32));
  assert.ok(stdout.replaceAll("\n", " ").includes(line), stdout);
  assert.match(stdout, /switched off +301/);
  await heal();
});

test("an outbreak that its store's relays hide is named, and never reads as no match", async () => {
  const question = "n % 12 == 3 && n > 240 && n < 600";
  const { relays } = lab.stores.find(({ name }) => name === "s3");
  await lab.fault("corrupt", "hide-outbreak", ...relays);
  const headline = await ask(question);
  assert.deepEqual(await badges(), ["Suspect", "Saved"]);
  assert.equal(headline, "30 hosts say that they match, but no witness arrived");
  assert.equal(await account(), "Every registered host was heard.");
  await see(".trouble .card", /Withheld hosts30.*till-243/);
  const { stdout } = await lab.tallyproof("show", page.url().slice(-32));
  assert.match(stdout, /Withheld hosts \(30\)\n  till-243/);
  await heal();
});

test("a dead or frozen querier is worked around, and with none left there is no count", async () => {
  await lab.fault("kill", "q1");
  await lab.fault("pause", "q2");
  assert.equal(await ask('patch == "7.2"'), "12 hosts match");
  assert.deepEqual(await badges(), ["Verified", "Saved"]);
  await see("#session", "Switched to");

  await lab.fault("kill", "q2", "q3");
  lab.sayOthersAreDown("q4", "q5");
  const replies = [];
  const keys = new Set();
  page.on("request", (request) => {
    if (request.method() === "POST" && request.url().includes("/v1/queries?")) {
      keys.add(request.headers()["idempotency-key"]);
    }
  });
  // Each is a stream of events, whose last has the status as its ID.
  page.on("response", async (reply) => {
    const { "idempotency-key": key } = reply.request().headers();
    if (reply.request().postData()?.includes("even_if_unsaved")) return;
    const status = key && (await reply.text().catch(() => "")).match(/^id: ?(\d+)$/m);
    if (status) replies.push(Number(status[1]));
  });
  // A querier that is out of touch rules no host out.
  assert.equal(
    await ask('patch == "7.2"'),
    "This querier was out of touch; at least 12 hosts match",
  );
  assert.deepEqual(await badges(), ["Incomplete", "Not saved"]);
  const matches = readFileSync(await download("Download CSV"), "utf8");
  assert.match(matches, /^"host","store","region","state","signed","sampled","answer"\r\n/);
  assert.equal(matches.match(/"matched"/g).length, 12);
  assert.equal(await page.getByText("Permanent link").count(), 0);
  assert.deepEqual(new Set(replies), new Set([503]));
  assert.ok(keys.size === 1 && !keys.has(undefined), "every attempt has the same key");

  await lab.fault("kill", "q4", "q5");
  assert.equal(await ask('patch == "7.2"'), "No answer");
  assert.deepEqual(await figures(), []);
});

/** With a path round them, hostile relays could not cause the answers that some tests read. */
async function restartWithRelaysAlone() {
  await page.goto("about:blank");
  await lab.stop();
  lab = await startLab(HOSTS, "--no-direct-path");
  await openConsole();
}

async function openConsole() {
  await page.goto(lab.queriers[0].url);
  await signIn(lab.token);
  await page.getByLabel("How many hosts match").waitFor();
}

async function signIn(token) {
  await page.getByLabel("Token").waitFor();
  await page.keyboard.type(`${token}\n`);
}

/** Asks from the keyboard, and returns the headline. */
async function ask(expression) {
  await page.locator("#where").fill(expression);
  await page.keyboard.press("Enter");
  return page.locator(".headline").textContent();
}

const go = (name) => page.getByRole("navigation").getByRole("link", { name }).click();
const press = (name) => page.getByRole("button", { name, exact: true }).click();
const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const badges = () => page.locator(".answer .badge").allInnerTexts();
const account = () => page.locator(".account").textContent();
const figures = () => page.locator(".tile .figure").allTextContents();

async function download(name) {
  const [file] = await Promise.all([page.waitForEvent("download"), press(name)]);
  return file.path();
}

async function heal() {
  await lab.fault("heal");
  const isWhole = ({ stdout }) => JSON.parse(stdout).complement === HOSTS.length;
  await until(() => lab.tallyproof("ask", "n < 0", "--json").then(isWhole, () => false));
}

async function until(holds) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await holds())) assert.ok(Date.now() < deadline, `gave up waiting for ${holds}`);
}
