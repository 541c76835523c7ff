// The data at a glance: its classes and properties, its graphs, its contradictions, and what a version changed.

import { ASSERTED, CANONICAL, get, inFull, opening, request, select, splitTriple } from "./api.js";
import { badge, card, count, html, later, note, table } from "./dom.js";
import { batchLink } from "./edit.js";
import { byName, expand, isBlank, learnNames, nameAsIn, nameOf, shorten } from "./names.js";
import { why } from "./proof.js";
import { queryLink } from "./query.js";
import { id, term, toldApart } from "./terms.js";
import { wholeTree } from "./tree.js";
import { CONTRADICTIONS, PREDICATES } from "./words.js";

const [ONTOLOGIES_SHOWN, ROWS_SHOWN, ROWS_MAX] = [5, 15, 100];
const PATCH_CHARACTERS_MAX = 32 << 20;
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

/** The patch from the version before, by the thing that each triple is about. */
export async function changesPage(status, number) {
  const version = Number(number || status.version);
  nameAsIn(version, version - 1);
  const { text, isWhole } = await opening(await request(`versions/${version}/changes?form=canonical`), PATCH_CHARACTERS_MAX);
  const changes = text.split("\n").slice(0, -1).map((line) => ({ isAdded: line[0] === "A", triple: splitTriple(line.slice(2)) }));
  const grouped = (position) => [...Map.groupBy(changes, ({ triple }) => triple[position])].sort(([, one], [, other]) => other.length - one.length);
  const signed = (some) => [true, false].map((isAdded) => count(some.filter((change) => change.isAdded === isAdded).length));

  // Changes are kept for longer than their versions. Without those, terms have their latest labels, and there are no proofs.
  const canAsk = version - 1 > status.version - status.versions_kept;

  // What was removed may have a label, or be a restriction, only in the version before.
  async function learnBoth(some) {
    for (const isAdded of [true, false]) {
      await learnNames(some.filter((it) => it.isAdded === isAdded).flatMap(({ triple }) => triple), canAsk && (isAdded ? version : version - 1));
    }
  }
  async function triplesOf(some) {
    const shown = some.slice(0, 10 * ROWS_MAX);
    await learnBoth(shown);
    const asserted = (version) => (canAsk ? select(`SELECT ?p ?o { ${some[0].triple[0]} ?p ?o } LIMIT 10000`, { ...ASSERTED, version }) : []);
    const [before, after] = (await Promise.all([version - 1, version].map(asserted))).map((rows) => new Set(rows.map((row) => String(row.map(inFull)))));
    const origin = ({ isAdded, triple }) => ((isAdded ? after : before).has(String(triple.slice(1))) ? "asserted" : "inferred");
    shown.sort((one, other) => origin(one).localeCompare(origin(other)) || byName(one.triple[1], other.triple[1]));
    const cell = toldApart(shown.flatMap(({ triple }) => triple));
    const row = (change) => {
      const { isAdded, triple } = change;
      const cells = [cell(triple[1]), cell(triple[2]), canAsk && badge(origin(change), origin(change)), canAsk && why(triple, isAdded ? version : version - 1)];
      return [badge(isAdded ? "added" : "removed", isAdded ? "good" : "bad"), ...cells];
    };
    return html("div", { class: "facts" }, table(["#", "predicate", "object", "#", "#"], shown.map(row), "", ROWS_SHOWN));
  }
  function thing([subject, some]) {
    const [added, removed] = signed(some);
    const details = html("details", {}, html("summary", {}, term(subject), html("small", {}, ` +${added} −${removed}`)));
    details.addEventListener("toggle", () => details.append(later(triplesOf(some))), { once: true });
    return details;
  }
  const things = grouped(0).filter(([subject]) => !isBlank(subject));
  const named = things.slice(0, 20 * ROWS_MAX);
  await learnBoth(named.map(([subject, some]) => ({ isAdded: some.at(-1).isAdded, triple: [subject] })));
  const list = html("div", { class: "things" });
  const show = (words) => list.replaceChildren(...named.filter(([subject]) => `${nameOf(subject)} ${subject}`.toLowerCase().includes(words)).slice(0, 2 * ROWS_SHOWN).map(thing));
  show("");
  const [added, removed] = signed(changes);
  return [
    html("div", { class: "heading" },
      html("h1", {}, `What version ${version} changed`),
      note(`${isWhole ? "" : "Only the start, of which tessera diff has the rest: "}${added} triples added and ${removed} removed`)),
    changes.some(({ triple }) => triple[1] === expand("owl:sameAs")) &&
      note("Things that are the same have their facts under one of their names. Where that name has changed, the facts show as removed and added."),
    html("div", { class: "columns" },
      card(`The most changed of ${count(things.length)} things`,
        html("input", { type: "search", placeholder: `Filter the first ${count(named.length)}`, "aria-label": "Filter", oninput: ({ target }) => show(target.value.toLowerCase()) }), list),
      card("By predicate", table(["predicate", "#added", "#removed"], grouped(1).map(([predicate, some]) => [term(predicate), ...signed(some)]), "Nothing.", ROWS_SHOWN))),
  ];
}
