// The frame around the pages, and which page is shown.
//
// A page is a function that returns elements. It takes the link's parameters, and an abort signal
// that fires when the user leaves.

import { resume, session, signOut } from "./api.js";
import { button, fill, h, link, sleep } from "./dom.js";
import { plural } from "./format.js";
import { askPage } from "./pages/ask.js";
import { fleetPage } from "./pages/fleet.js";
import { historyPage } from "./pages/history.js";
import { hostPage } from "./pages/host.js";
import { huntsPage } from "./pages/hunts.js";
import { indicatorsPage } from "./pages/indicators.js";
import { listsPage } from "./pages/lists.js";
import { monitorsPage } from "./pages/monitors.js";
import { outagesPage } from "./pages/outages.js";
import { signInPage } from "./pages/sign-in.js";
import { watchPage } from "./pages/watch.js";
import sentences from "./sentences.js";
import { finishSignOn } from "./sign-on.js";
import { forgetWatch, resumeWatch, watcher } from "./watcher.js";

const PAGES = new Map([
  ["ask", { title: "Ask", render: askPage }],
  ["watch", { title: "Watch", render: watchPage }],
  ["hunts", { title: "Hunts", render: huntsPage }],
  ["monitors", { title: "Monitors", render: monitorsPage }],
  ["history", { title: "History", render: historyPage }],
  ["lists", { title: "Lists", render: listsPage }],
  ["indicators", { title: "Indicators", render: indicatorsPage }],
  ["fleet", { title: "Fleet", render: fleetPage }],
  ["outages", { title: "Outages", render: outagesPage }],
  ["host", { title: "Host", render: hostPage, hasTab: false }],
]);
const THEMES = ["auto", "light", "dark"];
const RETRY_MS = 2000;
/** Why some of a page's buttons are missing, by role and page. */
const LIMITS = {
  analyst: {
    indicators: "Publishing and withdrawing indicators needs the admin role.",
    fleet: "Changing keys, quarantines and sensitive facts needs the admin role.",
    outages: "Confirming an outage needs the admin role.",
  },
  reader: "Asking and changing anything needs the analyst or admin role.",
};

const main = document.querySelector("main");
let visit = new AbortController();
let shownTo = null;

function showPage(problem) {
  visit.abort();
  visit = new AbortController();
  shownTo = session.user;
  session.outOfDate.clear();
  showFreshness();
  const [, path, query] = location.hash.match(/^#\/(\w+)\??(.*)/) ?? [];
  const name = PAGES.has(path) ? path : "ask";
  const page = shownTo ? PAGES.get(name) : { title: "Sign in", render: () => signInPage(problem) };
  const tab = ([other, { title, hasTab = true }]) =>
    hasTab && h("a", { href: link(other), "aria-current": other === name && "page" }, title);

  document.title = `${page.title} · Tallyproof`;
  fill(document.querySelector("nav"), shownTo && [...PAGES].map(tab));
  const limit = shownTo?.role === "reader" ? LIMITS.reader : LIMITS[shownTo?.role]?.[name];
  fill(
    main,
    limit && h("p.quiet.role", `Your role is ${shownTo.role}. ${limit}`),
    page.render(Object.fromEntries(new URLSearchParams(query)), visit.signal),
  );
  (main.querySelector("[autofocus]") ?? main).focus({ preventScroll: true });
  scrollTo(0, 0);
}

function showSession() {
  const { user, registered, queriers } = session;
  const detour = queriers[0] !== location.origin;
  fill(
    document.querySelector("#session"),
    detour && h("span.badge.warn", { role: "status" }, `Switched to ${new URL(queriers[0]).host}`),
    watcher.running &&
      h(
        "a.badge",
        { href: link("watch", { where: watcher.running, since_s: watcher.sinceS }) },
        "A watch is running",
      ),
    user && h("span.quiet", `${plural(registered, "host")} · ${user.name.replace(/^person:/, "")}`),
    button(".plain", `Theme: ${document.documentElement.dataset.theme}`, nextTheme),
    user && button(".plain", "Sign out", signOut),
  );
}

function showFreshness() {
  fill(document.querySelector("#freshness"), session.outOfDate.size > 0 && sentences.out_of_date);
}

function nextTheme(element) {
  const root = document.documentElement.dataset;
  root.theme = localStorage.theme = THEMES[(THEMES.indexOf(root.theme) + 1) % THEMES.length];
  fill(element, `Theme: ${root.theme}`);
}

function focusOnSlash(event) {
  if (event.key !== "/" || event.target.matches("input, textarea")) return;
  event.preventDefault();
  main.querySelector("textarea, input")?.focus();
}

/** See worker.js. A browser refuses it unless it trusts the querier's certificate. */
async function keepACopy() {
  const rules = { createScriptURL: () => "/console/worker.js" };
  const url = globalThis.trustedTypes?.createPolicy("worker-url", rules) ?? rules;
  await navigator.serviceWorker.register(url.createScriptURL(""), { scope: "/" });
}

const isCut = (error) => error?.code === 0 || error?.code >= 500;

/** A reload while no querier serves must neither sign the tab out nor end its watch. */
async function resumeAfterCut() {
  let problem;
  do {
    await sleep(RETRY_MS, new AbortController().signal);
    if (session.user) return forgetWatch();
    problem = await resume().catch((error) => error);
  } while (isCut(problem));
  if (session.user) resumeWatch();
  else forgetWatch();
}

keepACopy().catch(() => {});
document.documentElement.dataset.theme = localStorage.theme ?? THEMES[0];
const problem = await (finishSignOn() ?? resume()).catch((error) => error);
if (session.user) resumeWatch();
else if (isCut(problem)) resumeAfterCut();
else forgetWatch();
let watched = watcher.running;
watcher.addEventListener("change", () => {
  if (watcher.running !== watched) showSession();
  watched = watcher.running;
});
session.addEventListener("change", () => {
  if (shownTo && !session.user) forgetWatch();
  showSession();
  showFreshness();
  if (session.user !== shownTo) showPage(session.problem);
});
// `popstate` fires as the address changes. `hashchange` can wait behind the user's next keys, which
// would then go to the page that is about to be replaced.
addEventListener("popstate", () => showPage());
addEventListener("keydown", focusOnSlash);
showSession();
showPage(problem);
