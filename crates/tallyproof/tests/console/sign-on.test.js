// Signing on in a real browser, against a real provider. Set SCREENSHOTS to a directory to keep
// pictures of the pages.

import assert from "node:assert/strict";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { get } from "node:https";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openPage, photograph, startBrowser, startLab } from "./lab.js";
import { CLIENT, newKey, startProvider } from "./provider.js";

const GROUPS = { ann: ["staff", "soc"], bob: ["audit"], cy: ["soc", "leads"], dee: ["staff"] };
/** Sessions that begin at the last querier are this short. */
const SHORT_SESSION_S = 10;
const hosts = Array.from({ length: 60 }, (_, n) => ({
  host: `till-${n}`,
  store: `s${n % 3}`,
  region: "west",
  facts: { patch: n < 7 ? "7.2" : "7.3" },
}));

let lab, browser, provider, urls;

before(async () => {
  [lab, browser] = await Promise.all([startLab(hosts), startBrowser()]);
  urls = lab.queriers.map(({ url }) => url);
  const file = (querier, name) => join(lab.dir, "fleet", querier, name);
  // Any certificate for 127.0.0.1 from the lab's authority will do.
  const [cert, key] = ["tls.pem", "tls.key"].map((name) => readFileSync(file("q1", name)));
  provider = await startProvider({ cert, key }, urls, GROUPS);

  const names = lab.queriers.map(({ name }) => name);
  for (const name of names) {
    const config = file(name, "querier.toml");
    writeFileSync(file(name, "client.secret"), `${CLIENT.client_secret}\n`);
    writeFileSync(config, `outbound_ca_cert = "${lab.ca_cert}"\n${readFileSync(config)}`);
    appendFileSync(
      config,
      `[sign_on]
      issuer = "${provider.issuer}"
      client_id = "${CLIENT.client_id}"
      client_secret_file = "client.secret"
      admin_groups = ["leads"]
      analyst_groups = ["soc"]
      reader_groups = ["audit"]
      ${name === names.at(-1) ? `session_s = ${SHORT_SESSION_S}` : ""}`,
    );
  }
  await lab.fault("kill", ...names);
  await lab.fault("start", ...names);
  await everywhere(lab.token, 200, "/readyz");
});

after(() => Promise.all([browser?.close(), lab?.stop(), provider?.stop()]));

test("a person signs on, asks under their own name, and signs out everywhere", async (t) => {
  const page = await openPage(t, browser);
  await page.goto(`${urls[0]}/#/history`);
  await page.getByRole("button", { name: "Sign on with" }).waitFor();
  await photograph(page, "sign-on");
  await signOn(page, "ann");
  await see(page, "#session", "· ann@example.com");
  assert.equal(page.url(), `${urls[0]}/#/history`);
  const secret = await secretIn(page);
  await everywhere(secret, 200);

  await ask(page);
  await page.getByRole("link", { name: "History" }).click();
  await see(page, "tbody", "person:ann@example.com");
  await photograph(page, "signed-on");
  const { stdout } = await lab.tallyproof("history", "--json");
  assert.match(stdout, /"asked_by": ?"person:ann@example.com"/);

  // A cross-site request would carry only the browser's cookies, which must not be enough.
  const cookiesAlone = await page.context().request.post(`${urls[0]}/v1/sign-out`);
  assert.equal(cookiesAlone.status(), 401);

  await press(page, "Sign out");
  await see(page, "h1", "Sign in");
  assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length), 0);
  await everywhere(secret, 401);
  const audit = (await lab.tallyproof("audit")).stdout;
  assert.match(audit, /person:ann@example.com +session.end[^]*session.begin.*\(analyst\)/);
});

test("groups decide the role, and an admin can end a person's sessions", async (t) => {
  const bob = await secretIn(await signedOn(t, "bob"));
  assert.deepEqual(await statuses(bob, ["/v1/queries", "/v1/sessions"]), [200, 403]);
  const page = await signedOn(t, "cy");
  assert.deepEqual(await statuses(await secretIn(page), ["/v1/sessions"]), [200]);
  assert.match(await sessions(), /cy@example.com +admin.*\n.*bob@example.com +reader/);

  // A request that the page still had to make would be refused, and take its links away.
  await see(page, ".help", "Examples");
  await lab.tallyproof("session", "end", "cy@example.com");
  await everywhere(await secretIn(page), 401);
  await page.getByRole("link", { name: "History" }).click();
  await see(page, "[role=alert]", "Your session has ended");
  await everywhere(bob, 200);
});

test("a sign-on ends that person's sessions that have more rights, and no others", async (t) => {
  t.after(() => (provider.tampering = null));
  const inGroups = (...groups) => (provider.tampering = { claims: { groups } });
  const session = async (...groups) => (inGroups(...groups), secretIn(await signedOn(t, "dee")));
  const [reader, admin] = [await session("audit"), await session("leads")];
  await everywhere(admin, 200);
  const analyst = await session("soc");
  await everywhere(admin, 401);
  for (const secret of [reader, analyst]) await everywhere(secret, 200);

  inGroups("staff");
  await refused(t, "dee", "in no group that has a role");
  for (const secret of [reader, analyst]) await everywhere(secret, 401);
});

// Known bug (access): journal/bugs/r3-k26-access-that-outlasts-its-end.md
test("a session ends when the provider lowers its role", { todo: "an open bug" }, async (t) => {
  GROUPS.gus = ["leads"];
  const secret = await secretIn(await signedOn(t, "gus"));
  GROUPS.gus = ["audit"];
  await everywhere(secret, 200);
  assert.doesNotMatch((await lab.tallyproof("session", "list")).stdout, /gus@example.com +admin/);
});

test("a person's sessions end together, however their address is spelt", async (t) => {
  t.after(() => (provider.tampering = null));
  const session = async (email, group) => {
    provider.tampering = { claims: { email, groups: [group] } };
    const page = await openPage(t, browser);
    await page.goto(urls[0]);
    await signOn(page, "fay");
    await see(page, "#session", email);
    return secretIn(page);
  };
  const admin = await session("fay.old@example.com", "leads");
  const readers = [];
  for (const email of ["Fay@Example.com", "fay.new@example.com"])
    readers.push(await session(email, "audit"));
  await everywhere(admin, 401);
  await lab.tallyproof("session", "end", "fay@example.com");
  for (const secret of readers) await everywhere(secret, 401);
});

test("what a stolen session made ends with it, under whichever name", async (t) => {
  t.after(() => (provider.tampering = null));
  let made;
  for (const email of ["gil.old@example.com", "Émile@example.com"]) {
    provider.tampering = { claims: { email, groups: ["leads"] } };
    const page = await openPage(t, browser);
    await page.goto(urls[0]);
    await signOn(page, "gil");
    await see(page, "#session", email);
    const headers = { Authorization: `Bearer ${await secretIn(page)}` };
    const data = { name: "gils", role: "admin" };
    made ??= await (await page.request.post(`${urls[0]}/v1/tokens`, { headers, data })).json();
  }
  await everywhere(made.token, 200);
  await lab.tallyproof("session", "end", "émile@example.com", "--made", "end");
  await everywhere(made.token, 401);
});

test("an address that only UserInfo marks as unverified gives no session", async (t) => {
  t.after(() => Object.assign(provider, { tampering: null, userInfo: {} }));
  provider.tampering = { claims: { email: "ann@example.com", groups: ["soc"] } };
  provider.userInfo = { email_verified: false };
  await refused(t, "eve", "not verified");
});

test("an address that UserInfo cannot be asked about gives no session", async (t) => {
  t.after(() => Object.assign(provider, { tampering: null, userInfo: {} }));
  provider.tampering = { claims: { email: "ann@example.com", groups: ["soc"] } };
  provider.userInfo = null;
  await refused(t, "eve", "UserInfo cannot be used now");
});

test("a person in no mapped group is told so, and so is one who cancels", async (t) => {
  const page = await refused(t, "dee", "dee@example.com, who is in no group that has a role");
  await photograph(page, "sign-on-refused");
  await page.context().clearCookies();
  await press(page, "Sign on with");
  await press(page, "Cancel");
  await see(page, "[role=alert]", "did not sign you on (access_denied)");
});

test("an ID token that is forged, expired or meant for another gives no session", async (t) => {
  t.after(() => (provider.tampering = null));
  for (const [tampering, why] of [
    [{ key: newKey() }, /not valid \(Signature verification failed/],
    [{ key: null, header: { alg: "none" } }, /not valid \(Signature verification failed/],
    [{ claims: { exp: Math.floor(Date.now() / 1000) - 1 } }, /not valid \(Expired/],
    [{ claims: { aud: "another-app" } }, /not valid \(Invalid audiences/],
    [{ claims: { aud: [CLIENT.client_id, "another-app"] } }, /other audiences/],
    [{ claims: { aud: [CLIENT.client_id, "another-app"], azp: "another-app" } }, /other audiences/],
    [{ claims: { aud: ["project", "another-app"], azp: CLIENT.client_id } }, /Invalid audiences/],
    [{ claims: { email: "ann@example.com", email_verified: "false" } }, /not verified/],
    [{ claims: { azp: "another-app" } }, /is not ours/],
    [{ claims: { nbf: Math.floor(Date.now() / 1000) + 3000 } }, /still to come/],
    [{ claims: { iss: "https://elsewhere.example" } }, /not valid \(Invalid issuer/],
    [{ claims: { nonce: "of another sign-on" } }, /not valid \(Invalid nonce/],
  ]) {
    provider.tampering = tampering;
    await refused(t, "ann", why);
  }
  // Control: a tampered token with valid claims and the right key is accepted. So each refusal
  // above was for its stated reason.
  provider.tampering = { claims: { email: "eve@example.com", groups: ["audit"] } };
  await signedOn(t, "eve");
});

test("claims are read as common providers write them", async (t) => {
  t.after(() => (provider.tampering = null));
  for (const claims of [
    { updated_at: "2025-11-30T23:59:59.001+01:00" },
    { email_verified: "true", phone_number_verified: "false" },
    { aud: ["project", CLIENT.client_id, "another-app"], azp: CLIENT.client_id },
  ]) {
    provider.tampering = { claims };
    await signedOn(t, "ann");
  }
});

test("a code works once, at any querier, and only for the tab that asked for it", async (t) => {
  const thief = await openPage(t, browser);
  await thief.route("**/v1/sign-on/finish", (route) => route.abort());
  const stopped = thief.waitForRequest("**/v1/sign-on/finish");
  await thief.goto(urls[0]);
  await signOn(thief, "ann");
  const proof = (await stopped).postDataJSON();
  const link = (state) => `${urls[0]}/?${new URLSearchParams({ code: proof.code, state })}`;

  const page = await openPage(t, browser);
  const begin = async () => {
    await page.goto(urls[0]);
    const asked = page.waitForRequest(`${provider.issuer}/auth?*`);
    await press(page, "Sign on with");
    await page.getByLabel("Login").waitFor();
    return new URL((await asked).url()).searchParams.get("state");
  };
  await page.goto(link(proof.state));
  await see(page, "h1", "Sign in");
  await begin();
  await page.goto(link(proof.state));
  await see(page, "[role=alert]", "not begun in this tab");
  await page.goto(link(await begin()));
  await see(page, "[role=alert]", /refused this sign-on \(invalid_grant/);

  const post = async (url, data) => (await page.request.post(url, { data })).status();
  assert.equal(await post(`${urls[1]}/v1/sign-on`, { origin: "https://elsewhere.example" }), 400);
  assert.equal(await post(`${urls[2]}/v1/sign-on/finish`, proof), 201);
  assert.equal(await post(`${urls[3]}/v1/sign-on/finish`, proof), 401);
});

test("a session expires, and the next sign-on deletes it", async (t) => {
  const page = await signedOn(t, "cy", urls.at(-1));
  await everywhere(await secretIn(page), 401);
  await page.reload();
  await see(page, "[role=alert]", "Your session has ended");
  assert.doesNotMatch(await sessions(), /cy@/);
  await signedOn(t, "bob");
  await assert.rejects(lab.tallyproof("session", "end", "cy@example.com"), /has no session/);
});

test("a provider that is frozen or gone stops new sign-ons and nothing else", async (t) => {
  const [signed, page] = [await signedOn(t, "ann"), await openPage(t, browser)];
  await page.goto(urls[0]);
  provider.frozen = true;
  await press(page, "Sign on with");
  await see(page, "[role=alert]", /provider cannot be used now \(it did not reply/);
  const data = { origin: urls[0] };
  const crowd = Array.from({ length: 40 }, () =>
    page.request.post(`${urls[0]}/v1/sign-on`, { data }),
  );
  await ask(signed);
  const codes = (await Promise.all(crowd)).map((reply) => reply.status());
  assert.deepEqual(new Set(codes), new Set([429, 503]));

  provider.stop();
  await press(page, "Sign on with");
  await see(page, "[role=alert]", /provider cannot be used now \(it refused the connection/);
  await photograph(page, "sign-on-unreachable");

  provider.frozen = false;
  await provider.start();
  await signOn(page, "bob");
  await see(page, "#session", "bob@");
});

test("a session outlives the querier that made it, and so does its end", async (t) => {
  const page = await signedOn(t, "ann");
  const secret = await secretIn(page);
  await lab.fault("kill", "q1");
  await ask(page);
  await see(page, "#session", "Switched to");
  await everywhere(lab.token, 200, "/readyz", urls.slice(1));
  await press(page, "Sign out");
  await see(page, "h1", "Sign in");

  // The restarted querier's disk still has the session, and it must never accept it.
  await lab.fault("start", "q1");
  const seen = await everywhere(secret, 401, "/v1/whoami", [urls[0]]);
  assert.ok(!seen.has(200));
  await everywhere(secret, 401);
});

const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const press = (page, name) => page.getByRole("button", { name }).click();
const secretIn = (page) => page.evaluate(() => localStorage.token);
const sessions = async () => (await lab.tallyproof("session", "list")).stdout;
const statuses = (secret, paths) =>
  Promise.all(paths.map((path) => status(urls[1] + path, secret)));

async function signOn(page, login) {
  await press(page, "Sign on with");
  await page.getByLabel("Login").fill(login);
  await press(page, "Continue");
}

async function signedOn(t, login, url = urls[0]) {
  const page = await openPage(t, browser);
  await page.goto(url);
  await signOn(page, login);
  await see(page, "#session", `${login}@example.com`);
  return page;
}

async function refused(t, login, why) {
  const begun = async () => (await lab.tallyproof("audit")).stdout.match(/session.begin/g)?.length;
  const [page, earlier] = [await openPage(t, browser), await begun()];
  await page.goto(urls[0]);
  await signOn(page, login);
  await see(page, "[role=alert]", why);
  assert.equal(await secretIn(page), undefined);
  assert.equal(await begun(), earlier);
  return page;
}

async function ask(page) {
  await page.getByRole("link", { name: "Ask", exact: true }).click();
  await page.locator("textarea").fill('patch == "7.2"');
  await page.keyboard.press("Enter");
  await see(page, ".headline", "7 hosts match");
}

/** Waits until each querier replies with `wanted`, and gives every status that came before. */
async function everywhere(secret, wanted, path = "/v1/whoami", queriers = urls) {
  const [seen, deadline] = [new Set(), Date.now() + 120_000];
  for (const url of queriers) {
    for (let got; (got = await status(url + path, secret)) !== wanted; await sleep(50)) {
      seen.add(got);
      assert.ok(Date.now() < deadline, `${url}${path} gives ${got}, not ${wanted}`);
    }
  }
  return seen;
}

function status(url, secret) {
  const options = { ca: readFileSync(lab.ca_cert), headers: { Authorization: `Bearer ${secret}` } };
  return new Promise((resolve) => {
    get(url, options, (reply) => resolve(reply.resume().statusCode)).on("error", () => resolve(0));
  });
}
