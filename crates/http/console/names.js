// What terms are called: prefixed names, labels, and the triples that make up a blank node. A term is a string, as
// N-Triples writes it.

import { ASSERTED, pinned, prefixes, select, values } from "./api.js";
import { PREDICATES } from "./words.js";

const LABELS = ["rdfs:label", "skos:prefLabel", "dcterms:title", "foaf:name", "schema:name"];
export const DEFINITIONS = ["obo:IAO_0000115", "skos:definition", "dcterms:description", "rdfs:comment"];
const STRUCTURE = /^<http:\/\/www\.w3\.org\/(2002\/07\/owl#|2001\/XMLSchema#|1999\/02\/22-rdf-syntax-ns#(first|rest)>)/;
const TERMS_PER_QUERY = 500;
/** So many rounds of blank nodes within blank nodes are fetched. Each item of a list takes one. */
const DEPTH_MAX = 24;

export const isIri = (term) => term.startsWith("<");
export const isBlank = (term) => term.startsWith("_:");
export const isResource = (term) => isIri(term) || isBlank(term);

/** The term for a prefixed name, or for an OBO id such as GO:0005634. */
export function expand(name) {
  const [, prefix, local] = name.match(/^([\w-]*):(\S*)$/) ?? [];
  if (prefixes.has(prefix)) return `<${prefixes.get(prefix)}${local}>`;
  if (/^[A-Z]\w*:\d+$/.test(name)) return expand(`obo:${prefix}_${local}`);
}

/** A namespace or a prefix, and the rest. Outside vocabularies it keeps the host, which is often all that tells two aliases apart. */
export function shorten(term) {
  const iri = term.slice(1, -1);
  const obo = iri.match(/^http:\/\/purl\.obolibrary\.org\/obo\/([A-Z]\w*)_(\d+)$/);
  if (obo) return [`${obo[1]}:`, obo[2]];
  const fitting = [...prefixes].filter(([, namespace]) => iri.startsWith(namespace) && iri !== namespace);
  const [prefix, namespace] = fitting.sort(([, one], [, other]) => other.length - one.length)[0] ?? [];
  if (namespace) return [`${prefix}:`, iri.slice(namespace.length)];
  const vocabulary = iri.match(/\/([^/#]+#)([^#]+)$/);
  if (vocabulary) return vocabulary.slice(1);
  return iri.replace(/^https?:\/\//, "").match(/^(.*[/#:](?=.))?(.*)$/s).slice(1).map((part) => part ?? "");
}

export function literal(term) {
  const [, quoted, language, datatype] = term.match(/^"(.*)"(?:@([\w-]+)|\^\^(<.*>))?$/s) ?? [, term];
  const unescaped = (_, code, letter) =>
    (code ? String.fromCodePoint(parseInt(code.slice(1), 16)) : { n: "\n", r: "\r", t: "\t", b: "\b", f: "\f" }[letter] ?? letter);
  return { value: quoted.replace(/\\(?:(u\w{4}|U\w{8})|(.))/g, unescaped), language, datatype };
}

/** For each term that was asked about, its predicates and objects: the labels of an IRI, and everything of a blank node. */
const known = new Map();
/** Those that the page shows. What is still on its way for another page is not taken in. */
let versionsShown = [];

export function nameAsIn(...versions) {
  known.clear();
  versionsShown = versions;
}

export const isKnown = (term) => !isResource(term) || known.has(term);
export const objectOf = (term, name) => known.get(term)?.find(([predicate]) => predicate === expand(name))?.[1];

/** Gives equal numbers to terms that are the same, and to blank nodes that are built alike from OWL's words alone. Numberings that share `ofText` agree. */
export function numberingByStructure(source = known, ofText = new Map()) {
  const ofTerm = new Map();
  const numbered = (text) => ofText.get(text) ?? ofText.set(text, ofText.size).get(text);
  return function number(term) {
    if (ofTerm.has(term)) return ofTerm.get(term);
    // First as itself, in case it is a part of itself.
    ofTerm.set(term, numbered(term));
    const pairs = (isBlank(term) && source.get(term)) || [];
    const isBuilt = pairs.some(([predicate]) => STRUCTURE.test(predicate)) && pairs.every(([predicate]) => STRUCTURE.test(predicate) || predicate === expand("rdf:type"));
    if (isBuilt) ofTerm.set(term, numbered(String(pairs.map(([predicate, object]) => `${predicate} ${number(object)}`).sort())));
    return ofTerm.get(term);
  };
}

/** The label in the reader's language if there is one, or else in English or in none. */
export function labelOf(term) {
  const plain = isIri(term) && PREDICATES.get(shorten(term).join(""));
  if (plain) return plain;
  const languages = [navigator.language.slice(0, 2), "en", undefined];
  const rank = ({ language }) => (languages.indexOf(language?.slice(0, 2)) + 4) % 4;
  const labels = LABELS.map(expand).flatMap((name) => (known.get(term) ?? []).filter(([predicate]) => predicate === name));
  return labels.map(([, label]) => literal(label)).sort((one, other) => rank(one) - rank(other))[0]?.value;
}

export const nameOf = (term) => labelOf(term) ?? (isIri(term) ? shorten(term).join("") : term);
/** What has a label comes first. */
export const byName = (one, other) => !labelOf(one) - !labelOf(other) || nameOf(one).localeCompare(nameOf(other), "en", { numeric: true });

/** Fetches what it takes to show `terms`, as a version, a draft or the latest version has them. */
export async function learnNames(terms, version) {
  const learnt = await readNames(terms, version, isKnown);
  if (!version || versionsShown.includes(version)) learnt.forEach((pairs, term) => known.set(term, pairs));
}

/** The same as a map of its own, without the terms that are `needless`. By default those are all but the blank nodes. */
export async function readNames(terms, version, needless = (term) => !isBlank(term)) {
  const [learnt, source] = [new Map(), version ? pinned(version) : {}];
  async function ask(subjects, pattern, view) {
    for (let start = 0; start < subjects.length; start += TERMS_PER_QUERY) {
      const some = subjects.slice(start, start + TERMS_PER_QUERY);
      const query = `SELECT ?it ?p ?o { ${values("?it", some)} ${pattern} ?it ?p ?o } LIMIT ${20 * TERMS_PER_QUERY}`;
      for (const [it, ...rest] of await select(query, { ...view, ...source })) learnt.get(it).push(rest);
    }
  }
  for (let depth = 0; depth < DEPTH_MAX && terms.length; depth++) {
    const unknown = [...new Set(terms)].filter((term) => !needless(term) && !learnt.has(term));
    unknown.forEach((term) => learnt.set(term, []));
    await ask(unknown.filter(isBlank), "", ASSERTED);
    terms = unknown.flatMap((term) => learnt.get(term).map(([, object]) => object));
  }
  // A term's own label comes before those that it has by a subproperty or by an alias.
  for (const view of [ASSERTED, {}]) {
    await ask([...learnt.keys()].filter((term) => isIri(term) && !learnt.get(term).length), `VALUES ?p { ${LABELS.join(" ")} }`, view);
  }
  return learnt;
}
