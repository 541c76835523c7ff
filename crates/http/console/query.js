// SPARQL, in YASGUI. Three of its parts are replaced: how a query is sent, how it is shared, and how a term is shown.

import { datasets, declared, freshName, get, linkedDataset, opening, request, update } from "./api.js";
import { card, failure, html, note, tell } from "./dom.js";
import { announce, batchLink } from "./edit.js";
import { labelOf, learnNames, nameOf, shorten } from "./names.js";
import { search } from "./search.js";
import { contentOf, keepTabs } from "./tabs.js";
import { term } from "./terms.js";

const ANSWER_CHARACTERS_MAX = 32 << 20;
/** So many rows can be sorted and filtered by their labels. The others get theirs when they are shown. */
const ROWS_NAMED = 1000;
const COMPLETIONS_MAX = 15;

/** They suit any data. */
const EXAMPLES = {
  "Some facts": "SELECT ?thing ?class {\n  ?thing a ?class\n}\nLIMIT 20",
  "The largest classes": "SELECT ?class (COUNT(*) AS ?members) {\n  ?thing a ?class\n}\nGROUP BY ?class\nORDER BY DESC(?members)\nLIMIT 20",
  "The class hierarchy": "SELECT ?class ?parent {\n  ?class rdfs:subClassOf ?parent\n  FILTER(?class != ?parent)\n}\nLIMIT 100",
  "Things with several names": "SELECT ?name ?alias {\n  ?name owl:sameAs ?alias\n  FILTER(?name != ?alias)\n}\nLIMIT 20",
  "A search": 'SELECT ?thing ?label {\n  ?thing tessera:search ("blood" ?label ?property ?rank)\n}\nORDER BY ?rank STRLEN(?label)\nLIMIT 20',
};

const VIEWS = {
  "with all that is inferred": [],
  "one name for each thing": [{ name: "same-as", value: "canonical" }],
  "only what is asserted": [{ name: "infer", value: "false" }],
};

export const queryLink = (text, query) => html("a", { href: `#query=${encodeURIComponent(declared(query))}` }, text);

/** Kept, so that an answer outlasts a visit to a term. */
let page;

export async function queryPage() {
  if (!window.Yasgui) await loadYasgui();
  page ??= create();
  const link = new URLSearchParams(location.hash.slice(1));
  const isElsewhere = linkedDataset() && linkedDataset() !== datasets.shown;
  if (isElsewhere && datasets.all?.includes(linkedDataset())) return location.reload();
  const warning = isElsewhere && failure({ message: `The link is for the dataset ${linkedDataset()}, which this page does not show you. Its query may have another answer here.` });
  if (link.get("query")) {
    const args = Object.values(VIEWS).find(([arg]) => arg && link.get(arg.name) === arg.value);
    page.open(link.get("tabTitle") ?? "Query", link.get("query"), args);
    history.replaceState(null, "", "#query");
  }
  requestAnimationFrame(() => page.yasgui.getTab()?.getYasqe().refresh());
  return [warning, page.content];
}

async function loadYasgui() {
  await new Promise((onload, onerror) => document.head.append(html("script", { src: "console/vendor/yasgui.min.js", onload, onerror })));
  const { Yasqe, Yasr } = Yasgui;
  Yasqe.prototype.query = send;
  Yasgui.Tab.prototype.getShareableLink = function () {
    const args = this.getRequestConfig().args.map(({ name, value }) => [name, value]);
    if (datasets.shown) args.push(["dataset", datasets.shown]);
    return new URL(`#${new URLSearchParams([["query", this.getQuery()], ["tabTitle", this.getName()], ...args])}`, location).href;
  };
  // YASGUI would note a tab's text only when the editor is left, which closing the window does not do.
  const { initYasqe } = Yasgui.Tab.prototype;
  Yasgui.Tab.prototype.initYasqe = function () {
    initYasqe.call(this);
    this.getYasqe().on("change", this.handleYasqeBlur);
  };
  const { getColumns } = Yasr.plugins.table.prototype;
  Yasr.plugins.table.prototype.getColumns = function () {
    return getColumns.call(this).map((column) => (column.name ? { ...column, render: cell } : column));
  };
  Yasr.defaults.errorRenderers = [async ({ text }) => html("pre", { class: "failure", role: "alert" }, text)];
  // The other completers would send what is typed to a service elsewhere.
  Yasqe.forkAutocompleter("prefixes", { name: "known", persistenceId: null, get: knownPrefixes });
  Yasqe.registerAutocompleter({ name: "terms", isValidCompletionPosition: (editor) => !!labelBeforeCursor(editor), get: () => [], postprocessHints: termsToComplete });
  Yasgui.defaults.yasqe.autocompleters = ["known", "variables", "terms"];
}

/** One word, or as in Protégé several after a single quote. */
const labelBeforeCursor = (editor) => editor.getLine(editor.getCursor().line).slice(0, editor.getCursor().ch).match(/(?<=^|[\s({/|^])(?:'[^']+|\p{L}[\p{L}\d_-]+)$/u)?.[0];

async function termsToComplete(editor) {
  const [typed, to] = [labelBeforeCursor(editor), editor.getCursor()];
  const found = typed ? await search(typed.replace(/^'/, ""), COMPLETIONS_MAX).catch(() => []) : [];
  return found.filter(({ it }) => it.startsWith("<"))
    .map(({ it }) => ({ text: it, displayText: `${nameOf(it)} · ${shorten(it).join("")}`, from: { line: to.line, ch: to.ch - typed.length }, to }));
}

/** A cell's markup. For sorting and filtering it is only text, with the label before the IRI. */
function cell(binding, purpose) {
  if (!binding) return "";
  if (purpose === "display") return html("div", {}, term(textOf(binding))).outerHTML;
  return html("div", {}, [labelOf(textOf(binding)), binding.value].join(" ").trim()).innerHTML;
}

const knownPrefixes = async () => Object.entries(await (await request("prefixes")).json()).map(([prefix, iri]) => `${prefix}: <${iri}>`);

/**
 * YASGUI would put the token in links to share, let such a link choose the address or run an update, and take in an
 * answer of any size. This only ever asks this node.
 */
async function send() {
  const [started, asking] = [Date.now(), new AbortController()];
  const view = Object.fromEntries(this.config.requestConfig().args.map(({ name, value }) => [name, value]));
  const body = new URLSearchParams({ query: this.getValue(), ...view });
  const seen = Object.keys(VIEWS).findLast((name) => VIEWS[name].every((arg) => arg.name in view));
  this.caption?.remove();
  this.abortQuery();
  this.emit("query", body, asking);
  try {
    if (this.getQueryMode() === "update") {
      const written = await stoppableUpdate(this.getValue(), view, asking.signal);
      announce(written);
      return this.emit("queryResponse", { data: asTable(written), contentType: "application/sparql-results+json", status: 200 }, Date.now() - started);
    }
    const accepted = { Accept: "application/sparql-results+json, text/turtle" };
    const response = await request("sparql", { method: "POST", headers: accepted, body, signal: asking.signal });
    const { text, isWhole } = await opening(response, ANSWER_CHARACTERS_MAX);
    if (!isWhole) throw new Error("The answer is too large for a browser. Add a LIMIT, or use tessera query.");
    const [contentType, duration] = [response.headers.get("Content-Type"), Date.now() - started];
    const rows = (contentType.includes("json") && JSON.parse(text).results?.bindings) || [];
    await learnNames(rows.slice(0, ROWS_NAMED).flatMap(Object.values).map(textOf)).catch(console.warn);
    if (asking.signal.aborted) return;
    this.rootEl.after((this.caption = note(`This answer is of version ${response.headers.get("Tessera-Version")}: ${seen}.`)));
    this.emit("queryResponse", { data: text, contentType, status: 200 }, duration);
  } catch (error) {
    if (!asking.signal.aborted) this.emit("queryResponse", { error: { status: error.status ?? 422, text: error.message } }, Date.now() - started);
  }
}

/** A node saves nothing for a client that has hung up, but it may have saved the update before that. */
async function stoppableUpdate(text, view, signal) {
  const batch = freshName("update");
  try {
    return await update(text, view, { batch, signal }).catch((error) => (signal.aborted ? get(`batches/${batch}`) : Promise.reject(error)));
  } catch (error) {
    if (signal.aborted) tell("The update was stopped. If it was saved at that very moment, it is the batch ", batchLink(batch), ".");
    throw error;
  }
}

/** The answer to an update, as that of a query with one row. */
function asTable(fields) {
  const row = Object.fromEntries(Object.entries(fields).map(([name, value]) => [name, { type: "literal", value: String(value) }]));
  return JSON.stringify({ head: { vars: Object.keys(row) }, results: { bindings: [row] } });
}

function textOf({ type, value, datatype, "xml:lang": language }) {
  if (type === "uri") return `<${value}>`;
  if (type === "bnode") return `_:${value}`;
  return JSON.stringify(value) + (language ? `@${language}` : datatype && !/#(string|integer)$/.test(datatype) ? `^^<${datatype}>` : "");
}

function create() {
  const holder = html("div", {});
  const yasgui = new Yasgui(holder, {
    requestConfig: { endpoint: new URL("sparql", location).href },
    populateFromUrl: false,
    // YASGUI would store the first tab's id before its content, and could never start again from a storage that has only the id.
    autoAddOnInit: false,
    persistencyExpire: 0,
    endpointCatalogueOptions: { getData: () => [] },
    yasqe: { value: declared(EXAMPLES["Some facts"]), editorHeight: "220px" },
    // Queries are kept in the browser, but no answers.
    yasr: { maxPersistentResponseSize: 0 },
  });
  const unsaved = html("div", {});
  keepTabs(yasgui, (error) => unsaved.replaceChildren(error ? failure({ message: `The browser cannot keep these tabs: ${error.message}` }) : ""));
  if (yasgui.persistentConfig.getTabs().length === 0) yasgui.addTab(true);
  const view = html("select", { "aria-label": "What to see" }, Object.keys(VIEWS).map((name) => html("option", {}, name)));
  view.addEventListener("change", () => yasgui.getTab()?.setRequestConfig({ args: VIEWS[view.value] }));
  function showView(tab) {
    const names = String(tab?.getRequestConfig().args.map(({ name }) => name));
    view.selectedIndex = Math.max(0, Object.values(VIEWS).findIndex(([arg]) => arg?.name === names));
  }
  yasgui.on("tabSelect", (_, id) => showView(yasgui.getTab(id)));
  // A tab that is added is not said to be selected, and becomes the current one only after this event.
  yasgui.on("tabAdd", () => queueMicrotask(() => showView(yasgui.getTab())));
  showView(yasgui.getTab());

  function open(name, value, args = []) {
    const defaults = Yasgui.Tab.getDefaults(yasgui);
    const wanted = { ...defaults, name, yasqe: { value }, requestConfig: { ...defaults.requestConfig, args } };
    const tabs = yasgui.persistentConfig.getTabs().map((id) => yasgui.getTab(id));
    const tab = tabs.find((it) => contentOf(it.getPersistedJson()) === contentOf(wanted)) ?? yasgui.addTab(true, wanted);
    tab.select();
    showView(tab);
    // Anybody can write a link, so an update waits for its reader.
    if (tab.getYasqe().getQueryMode() !== "update") tab.query();
  }
  const examples = Object.entries(EXAMPLES).map(([name, query]) => html("button", { class: "link", onclick: () => open(name, declared(query)) }, name));
  return { yasgui, open, content: card("SPARQL", html("p", { class: "bar" }, examples, view), unsaved, holder,
    note("Ctrl-Enter runs a query or an update. Ctrl-Space turns a word, or 'several words, into the term with that label.")) };
}
