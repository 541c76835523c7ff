// SPARQL, in YASGUI's editor. The answer is drawn here rather than by YASGUI, so that terms lead to their pages
// and never pass through HTML.

import { sparql } from "./api.js";
import { card, count, failure, html, note, seconds, table } from "./dom.js";
import { PREFIXES, term } from "./terms.js";

const ROWS_MAX = 1000;

/** They suit any data. */
const EXAMPLES = {
  "Some facts": "SELECT ?thing ?class {\n  ?thing a ?class\n}\nLIMIT 20",
  "The largest classes": "SELECT ?class (COUNT(*) AS ?members) {\n  ?thing a ?class\n}\nGROUP BY ?class\nORDER BY DESC(?members)\nLIMIT 20",
  "The class hierarchy": "SELECT ?class ?parent {\n  ?class rdfs:subClassOf ?parent\n  FILTER(?class != ?parent)\n}\nLIMIT 100",
  "Things with several names": "SELECT ?name ?alias {\n  ?name owl:sameAs ?alias\n  FILTER(?name != ?alias)\n}\nLIMIT 20",
};

const VIEWS = {
  "with all that is inferred": {},
  "one name for each thing": { "same-as": "canonical" },
  "only what is asserted": { infer: "false" },
};

/** Made once, so that the query and its answer outlast a visit to a term. */
let page;

export function queryPage() {
  page ??= create();
  requestAnimationFrame(() => page.editor.refresh());
  return page.content;
}

function create() {
  const [holder, answer] = [html("div", {}), html("div", { id: "answer" })];
  const view = html("select", { "aria-label": "What to see" }, Object.keys(VIEWS).map((name) => html("option", {}, name)));
  let asking;

  async function run() {
    asking?.abort();
    const { signal } = (asking = new AbortController());
    answer.replaceChildren(note("Asking…"));
    const shown = await ask({ query: editor.getValue(), ...VIEWS[view.value] }, signal).catch(failure);
    if (!signal.aborted) answer.replaceChildren(shown);
  }

  // The other completers would send what is typed to a service elsewhere.
  Yasqe.defaults.autocompleters = ["prefixes", "variables"];
  const editor = new Yasqe(holder, {
    value: withPrefixes(EXAMPLES["Some facts"]),
    editorHeight: "220px",
    showQueryButton: false,
    createShareableLink: null,
    consumeShareLink: null,
    persistenceId: null,
    extraKeys: { "Ctrl-Enter": run, "Cmd-Enter": run },
  });
  const example = ([name, query]) =>
    html("button", { class: "link", onclick: () => { editor.setValue(withPrefixes(query)); run(); } }, name);
  const content = card("SPARQL",
    html("p", { class: "bar" }, Object.entries(EXAMPLES).map(example)),
    holder,
    html("p", { class: "bar" }, html("button", { onclick: run, title: "Ctrl-Enter" }, "Run"), view),
    answer);
  return { editor, content: [content] };
}

function withPrefixes(query) {
  const used = Object.entries(PREFIXES).filter(([prefix]) => query.includes(`${prefix}:`));
  return used.map(([prefix, namespace]) => `PREFIX ${prefix}: <${namespace}>\n`).join("") + query;
}

async function ask(parameters, signal) {
  const started = performance.now();
  const { version, headings, rows, hasMore } = await sparql(parameters, ROWS_MAX, signal);
  const source = `from version ${version}, in ${seconds((performance.now() - started) / 1000)}`;
  // An ASK has its answer where a SELECT has its variables.
  if (/^(true|false)$/.test(headings[0])) return note(html("strong", {}, headings[0]), `, ${source}`);
  return html("div", {},
    note(`${hasMore ? "The first " : ""}${count(rows.length)} ${rows.length === 1 ? "row" : "rows"}, ${source}`),
    table(headings, rows.map((row) => row.map(term)), ""));
}
