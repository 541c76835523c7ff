// What one version says about a term, and why.

import { ASSERTED, rights, select, values } from "./api.js";
import { badge, card, failure, html, later, note, table } from "./dom.js";
import { edit } from "./edit.js";
import { DEFINITIONS, byName, expand, isBlank, isIri, labelOf, learnNames, literal, numberingByStructure, shorten } from "./names.js";
import { cliquePicture, neighboursPicture } from "./pictures.js";
import { why } from "./proof.js";
import { queryLink } from "./query.js";
import { term, toldApart } from "./terms.js";
import { treeAround } from "./tree.js";

const FACTS_MAX = 200;
/** So many rows of a table are shown at first. */
const ROWS_SHOWN = 15;
/** The predicates that come before the others. */
const FIRST = ["rdf:type", "owl:equivalentClass", "rdfs:subClassOf", "rdfs:subPropertyOf"];
const SYNONYMS = /Synonym>$|#altLabel>$|IAO_0000118>$/;

export async function termPage({ version }, name) {
  if (!/^[^\0- <>"{}|^`\\]*:[^\0- <>"{}|^`\\]*$/.test(name)) return [failure({ message: `This is not an IRI: ${name}` })];
  const it = isBlank(name) ? name : `<${name}>`;
  const find = (pattern, condition) => factsOf(it, version, pattern, condition);
  // That a term is the same as itself, or its own subclass, is no news.
  const [annotations, relations, aliases] = await Promise.all([
    find("?it ?p ?o", "isLiteral(?o)"),
    find("?it ?p ?o", "!isLiteral(?o) && ?p != owl:sameAs && (?o != ?it || ?p NOT IN (rdfs:subClassOf, rdfs:subPropertyOf, owl:equivalentClass, owl:equivalentProperty))"),
    find("?it owl:sameAs ?o", "?o != ?it"),
    learnNames([it], version),
  ]);
  const lateCard = (title, pattern, condition) => later(find(pattern, condition).then((found) => factsCard(title, found)));
  const isUnknown = [annotations, relations, aliases].every(({ facts }) => facts.length === 0);
  return [html("div", { class: "beside" },
    later(treeAround(it, version)),
    html("div", { class: "stack" },
      summary(it, version, annotations.facts),
      isUnknown && note("No fact has this term as its subject."),
      factsCard("Relations", relations),
      later(neighboursPicture(it, version)),
      aliases.facts.length > 0 && later(cliquePicture(it, version, aliases.facts.map(({ fact }) => fact[2]))),
      factsCard("The same as", aliases),
      factsCard("Annotations", annotations),
      later(usesCard(it, version)),
      lateCard("Referred to by", "?s ?p ?it", "?p NOT IN (owl:sameAs, owl:someValuesFrom, owl:onProperty, rdf:first) && ?s != ?it"),
      lateCard("As predicate", "?s ?it ?o", "true")))];
}

/** The axioms of other classes that name `it` in a restriction or an intersection, at any depth. */
async function usesCard(it, version) {
  const inside = "owl:someValuesFrom|owl:allValuesFrom|owl:hasValue|owl:onProperty|owl:onClass|owl:intersectionOf|owl:unionOf|owl:complementOf|rdf:first|rdf:rest";
  const query = `SELECT DISTINCT ?s ?p ?o {
  ${values("?it", [it])}
  ?o (${inside})+ ?it . ?s ?p ?o
  FILTER(isIRI(?s) && isBlank(?o) && ?p IN (rdfs:subClassOf, owl:equivalentClass, rdfs:domain, rdfs:range))
}\nLIMIT `;
  const found = await select(query + FACTS_MAX, { ...ASSERTED, version });
  await learnNames(found.flat(), version);
  const facts = found.sort(([one], [other]) => byName(one, other)).map((fact) => ({ origin: "asserted", fact }));
  return factsCard("Used to describe", { facts, version, open: [0, 1, 2], more: found.length === FACTS_MAX && `${query}10000` });
}

function summary(it, version, facts) {
  const texts = (accepts) => facts.filter(({ fact }) => accepts(fact[1])).map(({ fact }) => literal(fact[2]).value);
  const [definition] = DEFINITIONS.flatMap((name) => texts((predicate) => predicate === expand(name)));
  const synonyms = [...new Set(texts((predicate) => SYNONYMS.test(predicate)))];
  const isObsolete = texts((predicate) => predicate === expand("owl:deprecated")).includes("true");
  return html("section", {},
    html("div", { class: "heading" },
      html("h1", {}, isIri(it) ? labelOf(it) ?? shorten(it)[1] : term(it)),
      isIri(it) && badge(shorten(it).join("")),
      isObsolete && badge("obsolete", "bad")),
    note(isIri(it) ? it.slice(1, -1) : it, ` · in version ${version}`),
    definition && html("p", { class: "definition" }, definition),
    synonyms.length > 0 && html("p", { class: "bar" }, html("small", {}, "also called"), synonyms.map((synonym) => badge(synonym))));
}

/** A fact is called inferred only if all the asserted ones are known. */
async function factsOf(it, version, pattern, condition) {
  const query = `SELECT ?s ?p ?o {\n  ${values("?it", [it])}\n  ${pattern}\n  FILTER(${condition})\n}\nLIMIT `;
  const [asserted, all] = await Promise.all([ASSERTED, {}].map((view) => select(query + (FACTS_MAX + 1), { ...view, version })));
  const known = new Set(asserted.map(String));
  const inferred = asserted.length > FACTS_MAX ? [] : all.filter((row) => !known.has(String(row)));
  const places = pattern.split(" ").map((place) => (place === "?it" ? it : expand(place)));
  const withOrigin = (origin) => (row) => ({ origin, fact: row.map((value, position) => value || places[position]) });
  const facts = [...asserted.map(withOrigin("asserted")), ...inferred.map(withOrigin("inferred"))];
  await learnNames(facts.flatMap(({ fact }) => fact), version);
  const kind = ({ fact }) => fact.filter(isBlank).length;
  const rank = ({ fact }) => FIRST.map(expand).reverse().indexOf(fact[1]);
  facts.sort((one, other) => one.origin.localeCompare(other.origin) || rank(other) - rank(one) || byName(one.fact[1], other.fact[1]) || kind(one) - kind(other) ||
    byName(one.fact[0], other.fact[0]) || byName(one.fact[2], other.fact[2]));
  return { facts, version, open: [0, 1, 2].filter((position) => !places[position]), more: all.length > FACTS_MAX && `${query}10000` };
}

/** `open` are the positions in which the facts differ. */
function factsCard(title, { facts, version, open, more }) {
  // An ontology has a blank node for each place where it writes an expression. It is enough to infer a fact of one of those.
  const number = numberingByStructure();
  const firsts = new Set([...Map.groupBy(facts, ({ fact }) => String(fact.map(number))).values()].map(([first]) => first));
  facts = facts.filter((row) => row.origin === "asserted" || firsts.has(row));
  const cell = toldApart(facts.flatMap(({ fact }) => open.map((position) => fact[position])));
  const rows = facts.map(({ fact, origin }, row) => {
    const isRepeated = (position) => position === open[0] && open.length > 1 && facts[row - 1]?.fact[position] === fact[position];
    return [...open.map((position) => html("span", { class: isRepeated(position) ? "repeated" : "" }, cell(fact[position]))), badge(origin, origin), [origin === "asserted" && rights.mayWrite && [edit(fact, version), " · "], why(fact, version)]];
  });
  const headings = [...open.map((position) => ["subject", "predicate", "object"][position]), "#", "#"];
  return rows.length > 0 && card(title,
    html("div", { class: `facts from-${headings[0]}` }, table(headings, rows, "", ROWS_SHOWN)),
    more && note("There are more, which ", queryLink("a query", more), " can show."));
}
