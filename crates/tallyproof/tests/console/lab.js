// A small fleet in `tallyproof-lab`, and a headless Chromium to point at it.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import {
  cpSync,
  existsSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { basename, delimiter, join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const ROOT = new URL("../../../..", import.meta.url).pathname;
const PROGRAMS = resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target", "debug");
const BROWSERS = ["chromium", "chromium-browser", "google-chrome"];

const run = promisify(execFile);

export async function startLab(hosts, ...options) {
  const dir = mkdtempSync(join(tmpdir(), "tallyproof-console-"));
  const [program, manifestFile] = [join(PROGRAMS, "tallyproof-lab"), join(dir, "lab.json")];
  const inventory = (name, entries) => {
    writeFileSync(join(dir, name), entries.map((entry) => `${JSON.stringify(entry)}\n`).join(""));
    return join(dir, name);
  };
  const flags = ["--dir", dir, "--inventory", inventory("hosts.jsonl", hosts), "--relays", "24"];
  // Use no loss, since loss leaves a host unheard now and then, and the tests check exact figures.
  const up = spawn(program, ["up", ...flags, "--loss", "0", ...options], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const ended = once(up, "exit");
  process.on("exit", () => up.kill());
  while (!existsSync(manifestFile)) {
    if (await Promise.race([ended, sleep(100)])) throw new Error("the lab did not start");
  }

  const manifest = JSON.parse(readFileSync(manifestFile));
  const env = {
    TALLYPROOF_URL: manifest.queriers.map(({ url }) => url).join(","),
    TALLYPROOF_TOKEN: manifest.token,
    TALLYPROOF_CA_CERT: manifest.ca_cert,
  };
  const fault = (...words) => run(program, ["fault", "--dir", dir, ...words]);
  return {
    ...manifest,
    dir,
    fault,
    /** `how` is "switch-off" or "unplug". */
    stopHosts: (how, entries) => fault(how, inventory(`${how}.jsonl`, entries)),
    /** Gives these queriers an operator's word, on which they serve with no majority. */
    sayOthersAreDown: (...names) =>
      names.forEach((name) => writeFileSync(join(dir, "data", name, "others-are-down"), "")),
    setFacts: (entries) => fault("facts", inventory("changed.jsonl", entries)),
    tallyproof: (...words) => run(join(PROGRAMS, "tallyproof"), words, { env, cwd: dir }),
    /** Runs the agent that was enrolled in this directory. */
    agent: (name) =>
      spawn(join(PROGRAMS, "tallyproof"), ["agent", "--config", `${name}/agent.toml`], {
        cwd: dir,
        stdio: "ignore",
      }),
    async stop() {
      up.kill();
      await ended;
      // scripts/test names this directory if a test fails.
      if (process.env.LOGS) {
        const kept = join(process.env.LOGS, "console", basename(process.argv[1]), basename(dir));
        cpSync(join(dir, "logs"), kept, { recursive: true });
      }
      rmSync(dir, { recursive: true });
    },
  };
}

export function startBrowser(env = {}) {
  const places = process.env.PATH.split(delimiter);
  const found = BROWSERS.flatMap((name) => places.map((place) => join(place, name))).find(
    existsSync,
  );
  const executablePath = process.env.CHROMIUM ?? found;
  if (!executablePath) throw new Error("install Chromium, or set CHROMIUM to its path");
  return chromium.launch({
    executablePath,
    args: ["--no-proxy-server"],
    env: { ...process.env, ...env },
  });
}

/** A browser that has the fleet's CA in its own store, and checks certificates, as an analyst's does. */
export async function startTrustingBrowser(lab) {
  const store = join(lab.dir, ".pki/nssdb");
  mkdirSync(store, { recursive: true });
  const certutil = (...words) => run("certutil", ["-d", `sql:${store}`, ...words]);
  await certutil("-N", "--empty-password");
  await certutil("-A", "-n", "fleet", "-t", "C,,", "-i", lab.ca_cert);
  return Object.assign(await startBrowser({ HOME: lab.dir }), { checksCertificates: true });
}

/**
 * Opens a page for one test. A script error or a breach of the content security policy fails that
 * test.
 */
export async function openPage(t, browser) {
  const context = await browser.newContext({ ignoreHTTPSErrors: !browser.checksCertificates });
  context.setDefaultTimeout(120_000);
  const [page, mishaps] = [await context.newPage(), []];
  page.on("pageerror", (error) => mishaps.push(error.message));
  await page.exposeFunction("breached", (directive) => mishaps.push(directive));
  await page.addInitScript(() => {
    addEventListener("securitypolicyviolation", (event) => breached(event.violatedDirective));
  });
  t.after(async () => {
    await context.close();
    if (mishaps.length > 0) throw new Error(mishaps.join("\n"));
  });
  return page;
}

/** Opens a page of the console at the first querier, as the admin. */
export async function signedIn(t, browser, lab, path) {
  const page = await openPage(t, browser);
  await page.goto(`${lab.queriers[0].url}/#/${path}`);
  await page.getByLabel("Token").fill(lab.token);
  await page.getByLabel("Stay signed in").check();
  await page.getByLabel("Token").press("Enter");
  await page.getByRole("button", { name: "Sign out" }).waitFor();
  return page;
}

/**
 * Checks that the page fits a phone's and a desktop's width, and saves screenshots if SCREENSHOTS
 * names a directory.
 */
export async function photograph(page, name) {
  for (const width of [390, 1280]) {
    await page.setViewportSize({ width, height: 720 });
    // Give charts time to redraw at the new width.
    if (process.env.SCREENSHOTS) await sleep(500);
    const path = process.env.SCREENSHOTS && join(process.env.SCREENSHOTS, `${name}-${width}.png`);
    if (path) await page.screenshot({ path, fullPage: true });
    const needed = await page.evaluate(() => document.documentElement.scrollWidth);
    if (needed > width) throw new Error(`${name} needs ${needed} pixels, and has ${width}`);
  }
}
