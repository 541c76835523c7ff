// What one version says about a term, and why.

import { get, sparql, splitTriple } from "./api.js";
import { badge, card, failure, html, note, table } from "./dom.js";
import { PREFIXES, term } from "./terms.js";

const FACTS_MAX = 100;
const SAME_AS = `<${PREFIXES.owl}sameAs>`;

/** How many steps of a proof are unfolded at first. The rest is drawn on demand, however deep it goes. */
const STEPS_UNFOLDED = 12;

export async function termPage({ version }, iri) {
  if (/[\0- <>"{}|^`\\]/.test(iri)) return [failure({ message: `This is not an IRI: ${iri}` })];
  const it = `<${iri}>`;
  const parts = [
    ["As subject", [it, "?p", "?o"], `?p != ${SAME_AS}`],
    ["The same as", [it, SAME_AS, "?o"], `?o != ${it}`],
    ["As object", ["?s", "?p", it], `?p != ${SAME_AS}`],
    ["As predicate", ["?s", it, "?o"], "true"],
  ];
  const cards = (await Promise.all(parts.map((part) => factsCard(version, it, ...part)))).filter(Boolean);
  return [
    html("div", { class: "heading" }, html("h1", {}, iri), note(`in version ${version}`)),
    ...(cards.length ? cards : [note("No fact mentions this term.")]),
  ];
}

/** Asserted facts come first, so a fact is called inferred only if all the asserted ones are known. */
async function factsCard(version, it, title, pattern, condition) {
  const query = `SELECT ?s ?p ?o { ${pattern.join(" ")} FILTER(${condition}) } LIMIT ${FACTS_MAX + 1}`;
  const [asserted, all] = await Promise.all([false, true].map((infer) => sparql({ query, version, infer }, FACTS_MAX)));
  const known = new Set(asserted.rows.map(String));
  const inferred = asserted.hasMore ? [] : all.rows.filter((row) => !known.has(String(row)));
  const rowOf = (origin) => (bound) => {
    const fact = bound.map((value, position) => value || pattern[position]);
    const others = fact.filter((_, position) => pattern[position] !== it);
    const why = html("button", { class: "link", onclick: () => toggleProof(why, version, fact) }, "why?");
    return [...others.map(term), badge(origin, origin), why];
  };
  const rows = [...asserted.rows.map(rowOf("asserted")), ...inferred.sort().map(rowOf("inferred"))];
  const headings = ["subject", "predicate", "object"].filter((_, position) => pattern[position] !== it);
  return rows.length > 0 &&
    card(title, table([...headings, "#", "#"], rows), all.hasMore && note("There are more, which a query can show."));
}

async function toggleProof(button, version, [s, p, o]) {
  const row = button.closest("tr");
  if (row.nextElementSibling?.className === "proof") return row.nextElementSibling.remove();
  const cell = html("td", { colspan: row.cells.length }, note("Looking for a proof…"));
  row.after(html("tr", { class: "proof" }, cell));
  const proof = get(`explain?${new URLSearchParams({ s, p, o, version })}`);
  cell.replaceChildren(await proof.then((root) => step(root, { left: STEPS_UNFOLDED })).catch(failure));
}

function step({ triple, batch, graphs, rule, premises, repeated }, unfolded) {
  const holders = graphs?.some(Boolean) ? `, held by ${graphs.map((graph) => graph ?? "the unnamed graph").join(", ")}` : "";
  const reason = rule ? badge(`by ${rule}${repeated ? ", as above" : ""}`, "inferred") : badge(`in batch ${batch}${holders}`, "asserted");
  const line = [splitTriple(triple).map((text) => [term(text), " "]), reason];
  if (!premises?.length) return html("div", { class: "leaf" }, line);

  const details = html("details", {}, html("summary", {}, line));
  const unfold = (budget) => details.children.length === 1 && details.append(...premises.map((it) => step(it, budget)));
  details.addEventListener("toggle", () => unfold({ left: STEPS_UNFOLDED }));
  details.open = unfolded.left-- > 0;
  if (details.open) unfold(unfolded);
  return details;
}
