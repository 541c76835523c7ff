// Shows the page that the address names, keeps it fresh, and asks for a token when the cluster does.

import { datasets, get, learnDatasets, learnPrefixes, rights } from "./api.js";
import { changesPage } from "./changes.js";
import { batchPage, health, nodesPage, versionsPage } from "./cluster.js";
import { browsePage, contradictionsPage, figuresPart, graphPage, graphsPage } from "./data.js";
import { badge, card, failure, html, note } from "./dom.js";
import { draftPage, draftsPage } from "./drafts.js";
import { endPreview, keptOutcome } from "./edit.js";
import { beginLogin, finishLogin } from "./login.js";
import { nameAsIn } from "./names.js";
import { queryPage } from "./query.js";
import { runPage } from "./run.js";
import { runSearchBox, searchPage } from "./search.js";
import { dropToken, followOtherTabs, hasSignedOut, keepToken, signOutEverywhere, token } from "./session.js";
import { correctionsPage, sourcesPage } from "./sources.js";
import { termPage } from "./term.js";
import { keepNaming } from "./terms.js";

const always = (status) => status;
const byVersion = ({ version }) => version;

/**
 * The parts of each page. A part makes its elements from the cluster's status and the rest of the address. A live part
 * is made again when what it `follows` changes. One that `stays` at its version, so as not to disturb its reader, is said
 * to be behind.
 */
const PAGES = new Map([
  ["run", [{ make: runPage, follows: always }]],
  ["nodes", [{ make: nodesPage, follows: always }]],
  ["versions", [{ make: versionsPage, follows: always }]],
  ["contradictions", [{ make: contradictionsPage, follows: (it) => String([it.version, it.contradictions_version, it.rules]) }]],
  ["graphs", [{ make: graphsPage, follows: byVersion }]],
  ["graphs/", [{ make: graphPage, stays: true }]],
  ["sources", [{ make: sourcesPage, stays: true }]],
  ["sources/", [{ make: correctionsPage, stays: true }]],
  ["browse", [{ make: figuresPart, follows: byVersion }, { make: browsePage, stays: true }]],
  ["term", [{ make: termPage, stays: true }]],
  ["search", [{ make: searchPage, stays: true }]],
  ["query", [{ make: queryPage }]],
  ["batch", [{ make: batchPage }]],
  ["drafts", [{ make: draftsPage, follows: always }]],
  ["drafts/", [{ make: draftPage }]],
  ["changes", [{ make: changesPage }]],
]);

/** A token that is confined to datasets is told nothing of what these show. */
const CLOSED_IF_CONFINED = ["drafts", "run", "nodes"];
const REFRESH_MS = { running: 400, idle: 2000 };
/** A node that is paused or cut off refuses no connection, so only its silence shows it. */
const SILENCE_MS_MAX = 5000;

const [main, gist, trouble, outcome, news, signIn, signOut, provider, menu, find] =
  ["main", "#health", "#trouble", "#outcome", "#news", "#sign-in", "#sign-out", "#provider", "#dataset", "#find"].map((selector) => document.querySelector(selector));

let visits = 0;
/** The version from which the prefixes are. */
let named;

/** Asks for the status until another page is visited. It never waits for the page, which may be slow to make. */
async function visit() {
  const visit = ++visits;
  const [name, argument = ""] = (location.hash.slice(1) || "browse").replace(/=.*/, "").split("/");
  const kinds = (argument && PAGES.get(`${name}/`)) || PAGES.get(name) || PAGES.get("browse");
  const parts = kinds.map((kind) => new Part(kind, argument));
  for (const link of document.querySelectorAll("header nav a")) link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  main.replaceChildren(...parts.map((part) => part.place));
  signOut.hidden = !token();
  news.hidden = true;
  const takesNewLabels = name === "query" || kinds.every((kind) => kind.follows);
  let labelled;
  while (visit === visits) {
    if (hasSignedOut()) return leave();
    let status;
    try {
      if (datasets.all === undefined) await learnDatasets({ signal: AbortSignal.timeout(SILENCE_MS_MAX) }).then(offerDatasets);
      status = await get("status", { signal: AbortSignal.timeout(SILENCE_MS_MAX) });
      if (named !== status.version) await learnPrefixes({ signal: AbortSignal.timeout(SILENCE_MS_MAX) });
      named = status.version;
      if (visit !== visits) return;
      if (datasets.all && CLOSED_IF_CONFINED.includes(name)) return location.replace("#browse");
      update(gist, health(status));
      trouble.hidden = signIn.hidden = true;
      if (labelled !== status.version && (!labelled || takesNewLabels)) nameAsIn((labelled = status.version));
      const tell = () => visit === visits && tellNews(parts);
      parts.forEach((part) => part.show(status).then(tell));
      tell();
    } catch (error) {
      if (visit !== visits) return;
      if (error.status === 401) return askForToken(error);
      complain(reasonOf(error));
      update(gist, badge("state unknown", "bad"));
      parts.forEach((part) => part.forget());
    }
    await new Promise((resolve) => setTimeout(resolve, status?.run ? REFRESH_MS.running : REFRESH_MS.idle));
  }
}

function offerDatasets() {
  menu.replaceChildren(...(datasets.all ?? []).map((name) => new Option(name, name, false, name === datasets.shown)));
  menu.hidden = !datasets.all;
  for (const name of CLOSED_IF_CONFINED) document.querySelector(`header nav [href="#${name}"]`).hidden = !menu.hidden || (name === "drafts" && !rights.mayWrite);
}

const reasonOf = (error) => (error.status ? error.message : `The node does not answer: ${error.message}`);

class Part {
  place = html("div", { class: "part" }, note("Asking…"));
  /** The latest status, unless the node has since failed to give one. */
  status;
  /** The status from which what is shown was made. */
  shown;
  isBusy = false;

  constructor(kind, argument) {
    Object.assign(this, kind, { argument });
  }

  /** Makes it, if that is due and is not under way. */
  async show(status) {
    this.status = status;
    // Until there is a first version, there is nothing to stay at.
    const isDue = !this.shown || this.follows?.(this.shown) !== this.follows?.(status) || (this.stays && !this.shown.version && status.version);
    if (this.isBusy || !isDue) return;
    this.isBusy = true;
    try {
      const content = await this.make(status, decodeURIComponent(this.argument));
      if (this.place.isConnected && (this.status || !this.follows)) this.draw(content, status);
    } catch (error) {
      // The next status brings another try, unless the request was refused and would be the same.
      const isFinal = error.status && error.status !== 503 && !this.follows;
      this.draw(failure({ message: reasonOf(error) }), isFinal ? status : undefined);
    }
    this.isBusy = false;
  }

  /** What was live a moment ago may no longer be so. */
  forget() {
    this.status = undefined;
    if (this.follows) this.draw(card("Unknown", note("This is shown again as soon as the node answers.")));
  }

  draw(content, status) {
    update(this.place, content);
    this.shown = status;
  }
}

/** Says so if a part shows an earlier version than the latest. */
function tellNews(parts) {
  const behind = parts.find(({ stays, follows, shown, status }) => (stays || (follows && follows !== always)) && shown && status && shown.version !== status.version);
  news.hidden = !behind;
  if (!behind) return;
  const refresh = html("button", { class: "link", onclick: visit }, "Show the latest");
  update(news, [`This page is of version ${behind.shown.version}, and the latest is ${behind.status.version}. `, refresh]);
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
  if (token()) complain(error.message);
  dropToken();
  main.replaceChildren();
  gist.replaceChildren();
  find.reset();
  news.hidden = true;
  dispatchEvent(new Event("dismissed"));
  signOut.hidden = !localStorage.getItem("holder");
  signIn.hidden = false;
  signIn.token.focus();
  // A node that cannot reach its provider says so once the button is pressed.
  get("login").then((it) => it.authorization_endpoint, (error) => error.status === 503).then((isOffered) => (provider.hidden = !isOffered));
}

/** The next person at this browser may not be allowed to see the term that is open. This does not wait for the node, which may be silent. */
function leave() {
  visits++;
  endPreview();
  sessionStorage.clear();
  document.body.replaceChildren();
  history.replaceState(null, "", location.pathname);
  location.reload();
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  keepToken(encodeURIComponent(signIn.token.value.trim()));
  signIn.reset();
  // What the page remembers from an earlier token may be hidden from this one.
  if (datasets.all === undefined) visit();
  else location.reload();
});
provider.firstChild.addEventListener("click", () => beginLogin().catch((error) => complain(error.message)));
menu.addEventListener("change", () => {
  sessionStorage.setItem("dataset", menu.value);
  location.reload();
});
signOut.addEventListener("click", () => (signOutEverywhere(), leave()));
followOtherTabs(leave);
addEventListener("edited", ({ detail }) => {
  outcome.replaceChildren(...detail);
  outcome.hidden = false;
  scrollTo(0, 0);
  if (!location.hash.startsWith("#query")) visit();
});
addEventListener("dismissed", () => (outcome.hidden = true));
outcome.replaceChildren(...keptOutcome());
outcome.hidden = !outcome.firstChild;
runSearchBox(find);
keepNaming(main);
// This comes with the change of the address. `hashchange` comes later, and until then the buttons of the last page would still act.
addEventListener("popstate", () => {
  // One may look around before deciding on Undo.
  outcome.hidden ||= !outcome.querySelector("button");
  visit();
});
finishLogin().catch((error) => complain(error.message)).then(visit);
