// The data at a glance: its classes and properties, its graphs and its contradictions.

import { ASSERTED, CANONICAL, get, select } from "./api.js";
import { badge, card, count, html, later, note, table } from "./dom.js";
import { batchLink } from "./edit.js";
import { expand, isBlank, shorten } from "./names.js";
import { why } from "./proof.js";
import { queryLink } from "./query.js";
import { id, term } from "./terms.js";
import { wholeTree } from "./tree.js";
import { CONTRADICTIONS, PREDICATES } from "./words.js";

const [ONTOLOGIES_SHOWN, ROWS_SHOWN, ROWS_MAX] = [5, 15, 100];
const UNNAMED = "urn:tessera:unnamed";

/** A card with the most frequent values of `?it`. */
function frequent(title, headings, pattern, parameters, isHidden = isBlank) {
  const query = `SELECT ?it (COUNT(*) AS ?n) {\n  ${pattern}\n}\nGROUP BY ?it\nORDER BY DESC(?n)\nLIMIT ${ROWS_MAX}`;
  const rows = select(query, parameters).then((found) => found.filter(([it]) => !isHidden(it)).map(([it, n]) => [term(it), count(Number(n))]));
  return card(title, later(rows.then((rows) => table(headings, rows, "None.", ROWS_SHOWN))));
}

/** Whether a class or a property is part of how OWL is written in triples, such as `owl:Axiom` or `rdf:rest`. */
const isSyntax = (it) => isBlank(it) || (["owl:", "rdf:"].includes(shorten(it)[0]) && !PREDICATES.has(shorten(it).join("")));

/** The top of the front page. */
export async function figuresPart({ version, triples }) {
  if (!version) return [];
  const counted = async (pattern) => count(Number((await select(`SELECT (COUNT(*) AS ?n) { ${pattern} }`, { ...CANONICAL, version }))[0][0]));
  const [classes, contradictions, unsatisfiable] = await Promise.all([
    "?it a owl:Class FILTER isIRI(?it)",
    "?it tessera:violates ?rule",
    "?it rdfs:subClassOf owl:Nothing FILTER(isIRI(?it) && ?it != owl:Nothing)",
  ].map(counted));
  const figure = (name, value) => html("div", {}, html("dt", {}, name), html("dd", {}, value));
  const alarming = (number) => html("a", { href: "#contradictions", class: number === "0" ? "" : "alarming" }, number);
  return html("dl", {},
    figure("triples", count(triples)),
    figure("declared classes", classes),
    figure("contradictions", alarming(contradictions)),
    figure("classes that can have no member", alarming(unsatisfiable)),
    figure("version", html("a", { href: "#versions" }, version)));
}

/** The rest of the front page. */
export function browsePage({ version }) {
  if (!version) return [card("No data yet", note("Save some with tessera ingest, then start tessera run."))];
  const canonical = { ...CANONICAL, version };
  const ontologies = select(`SELECT ?it (MIN(?v) AS ?release) { ?it a owl:Ontology FILTER isIRI(?it) OPTIONAL { ?it owl:versionInfo ?v } } GROUP BY ?it ORDER BY STRLEN(STR(?it)) LIMIT ${ROWS_MAX}`, { ...ASSERTED, version });
  const ontologiesCard = (rows) =>
    rows.length > 0 && card("Ontologies", table(["ontology", "release"], rows.map(([it, release]) => [term(it), release && term(release)]), "", ONTOLOGIES_SHOWN));
  return [
    html("div", { class: "beside" },
      wholeTree(version),
      html("div", { class: "stack" },
        later(ontologies.then(ontologiesCard)),
        frequent("The largest classes", ["class", "#members"], "?member a ?it", canonical, isSyntax),
        frequent("The most used properties", ["property", "#triples"], "?s ?it ?o", canonical, isSyntax))),
  ];
}

export async function graphsPage({ version }) {
  const { graphs, next } = await get(`graphs?version=${version}&limit=1000`);
  const rows = graphs.sort((one, other) => other.triples - one.triples).map(({ graph, triples, last_batch: batch }) => [
    html("a", { href: `#graphs/${encodeURIComponent(graph ?? UNNAMED)}` }, graph ?? "the unnamed graph"),
    batch && batchLink(batch.batch),
    batch && new Date(batch.saved_ms).toLocaleString(),
    count(triples),
  ]);
  return [card("Graphs", table(["graph", "last batch", "saved", "#triples"], rows, "None.", ROWS_MAX), next && note("There are more, which tessera graphs lists."))];
}

export function graphPage({ version }, iri) {
  const parameters = { version, "default-graph-uri": iri };
  const sample = select(`SELECT * { ?s ?p ?o } LIMIT ${ROWS_MAX}`, parameters);
  return [
    html("div", { class: "heading" },
      html("h1", {}, iri === UNNAMED ? "The unnamed graph" : iri),
      note(`what it asserts in version ${version}`),
      html("nav", {}, queryLink("query it", `SELECT * FROM <${iri}> {\n  ?s ?p ?o\n}\nLIMIT 100`))),
    html("div", { class: "halves" },
      frequent("Classes", ["class", "#members"], "?member a ?it", parameters),
      frequent("Properties", ["property", "#triples"], "?s ?it ?o", parameters)),
    card("Some triples", later(sample.then((rows) => table(["subject", "predicate", "object"], rows.map((row) => row.map(term)), "None.", ROWS_SHOWN)))),
  ];
}

export async function contradictionsPage({ version, rules, contradictions, contradictions_version: counted }) {
  function listed(title, things, predicate, object) {
    const rows = things.map((it) => [[term(it), " ", html("small", {}, id(it))], why([it, expand(predicate), object], version)]);
    return rows.length > 0 && card(title, table(["what", "#"], rows, "", ROWS_SHOWN), rows.length === ROWS_MAX && note(`These are the first ${ROWS_MAX}.`));
  }
  async function found(title, predicate, object) {
    const rows = await select(`SELECT ?it { ?it ${predicate} ${object} FILTER(?it != owl:Nothing) } LIMIT ${ROWS_MAX}`, { ...CANONICAL, version });
    return listed(title, rows.flat(), predicate, object);
  }
  const violated = await select("SELECT ?rule (COUNT(*) AS ?n) { ?it tessera:violates ?rule } GROUP BY ?rule ORDER BY DESC(?n) LIMIT 50", { ...CANONICAL, version });
  const unsatisfiable = expand("tessera:el-unsatisfiable");
  const roots = counted === version ? contradictions.flatMap((it) => it.roots ?? []) : [];
  const cards = await Promise.all([
    listed("Mend these first: the other unsatisfiable classes depend on them", roots, "tessera:violates", unsatisfiable),
    ...violated.map(([rule, total]) => {
      const name = shorten(rule)[1];
      return found([CONTRADICTIONS.get(name), " ", badge(`${name} · ${count(Number(total))}`, "bad")], "tessera:violates", rule);
    }),
    violated.every(([rule]) => rule !== unsatisfiable) && found("Classes that can have no member", "rdfs:subClassOf", expand("owl:Nothing")),
  ]);
  const advice = note(`The rules are ${rules.join(", ")}. Contradictions are looked for by the sets consistency, datatypes and owl-el.`);
  cards.find(Boolean)?.querySelector("button").click();
  return cards.some(Boolean) ? cards : [card("Contradictions", note(`Version ${version} has none.`), advice)];
}
