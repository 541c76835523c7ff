// Shows the page that the address names, keeps it fresh, and asks for a token when the cluster does.

import { get, learnPrefixes } from "./api.js";
import { batchPage, health, nodesPage, versionsPage } from "./cluster.js";
import { browsePage, changesPage, contradictionsPage, graphsPage } from "./data.js";
import { html, note } from "./dom.js";
import { nameAsIn } from "./names.js";
import { queryPage } from "./query.js";
import { runPage } from "./run.js";
import { runSearchBox, searchPage } from "./search.js";
import { termPage } from "./term.js";
import { keepNaming } from "./terms.js";

/** A page makes its elements from the cluster's status and the rest of the address. A live one is made again and again. */
const PAGES = new Map([
  ["run", { make: runPage, isLive: true }],
  ["nodes", { make: nodesPage, isLive: true }],
  ["versions", { make: versionsPage, isLive: true }],
  ["query", { make: queryPage }],
  ["term", { make: termPage }],
  ["search", { make: searchPage }],
  ["browse", { make: browsePage }],
  ["graphs", { make: graphsPage }],
  ["contradictions", { make: contradictionsPage }],
  ["batch", { make: batchPage }],
  ["changes", { make: changesPage }],
]);

const REFRESH_MS = { running: 400, idle: 2000 };

const [main, gist, trouble, outcome, signIn, signOut, find] =
  ["main", "#health", "#trouble", "#outcome", "#sign-in", "#sign-out", "#find"].map((selector) => document.querySelector(selector));

let visits = 0;
/** The version from which the prefixes are. */
let named;

async function visit() {
  const visit = ++visits;
  const [name, argument = ""] = (location.hash.slice(1) || "browse").replace(/=.*/, "").split("/");
  const page = PAGES.get(name) ?? PAGES.get("browse");
  for (const link of document.querySelectorAll("header nav a")) link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  main.replaceChildren(note("Asking…"));
  signOut.hidden = !sessionStorage.getItem("token");
  let isDrawn = false;
  while (visit === visits) {
    let status;
    try {
      status = await get("status");
      update(gist, health(status));
      const isNew = named !== status.version;
      if (isNew) {
        await learnPrefixes();
        // Until there is a first version, a page has nothing to show.
        if (named === 0 && name !== "query") isDrawn = false;
        named = status.version;
      }
      if (visit !== visits) return;
      // Other pages stay at the version that they were made from.
      if (!isDrawn || (isNew && (page.isLive || name === "query"))) nameAsIn(status.version);
      const content = (page.isLive || !isDrawn) && (await page.make(status, decodeURIComponent(argument)));
      if (visit !== visits) return;
      if (content) update(main, content);
      isDrawn = true;
      trouble.hidden = signIn.hidden = true;
    } catch (error) {
      if (visit !== visits) return;
      if (error.status === 401) return askForToken(error);
      complain(error.status ? error.message : `The node cannot be reached: ${error.message}`);
      if (error.status && error.status !== 503) return isDrawn || main.replaceChildren();
    }
    await new Promise((resolve) => setTimeout(resolve, status?.run ? REFRESH_MS.running : REFRESH_MS.idle));
  }
}

/** Leaves alone what has not changed, so that selections and tooltips stay. */
function update(parent, content) {
  const fresh = html("div", {}, content);
  if (fresh.innerHTML !== parent.innerHTML) parent.replaceChildren(...fresh.childNodes);
}

function complain(message) {
  trouble.textContent = message;
  trouble.hidden = false;
}

function askForToken(error) {
  if (sessionStorage.getItem("token")) complain(error.message);
  sessionStorage.removeItem("token");
  main.replaceChildren();
  gist.replaceChildren();
  signOut.hidden = true;
  signIn.hidden = false;
  signIn.token.focus();
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", encodeURIComponent(signIn.token.value.trim()));
  signIn.reset();
  visit();
});
signOut.addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});
addEventListener("edited", ({ detail }) => {
  outcome.replaceChildren(...detail);
  outcome.hidden = false;
  scrollTo(0, 0);
  if (!location.hash.startsWith("#query")) visit();
});
runSearchBox(find);
keepNaming(main);
addEventListener("hashchange", () => {
  outcome.hidden = true;
  visit();
});
visit();
