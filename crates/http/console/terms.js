// Terms as a person reads them: by their labels, and OWL's blank nodes in the words of the Manchester syntax. A term
// links to its page here, never to what it names.

import { html } from "./dom.js";
import { expand, isBlank, isIri, isKnown, labelOf, learnNames, literal, objectOf, shorten } from "./names.js";

const NESTING_MAX = 6;
const ITEMS_MAX = 24;

const QUANTIFIERS = { someValuesFrom: "some", allValuesFrom: "only", hasValue: "value" };
const CARDINALITIES = {
  minCardinality: "min", maxCardinality: "max", cardinality: "exactly",
  minQualifiedCardinality: "min", maxQualifiedCardinality: "max", qualifiedCardinality: "exactly",
};
const CONNECTIVES = { intersectionOf: "and", unionOf: "or" };
const FACETS = {
  minInclusive: "≥", minExclusive: ">", maxInclusive: "≤", maxExclusive: "<",
  length: "length", minLength: "length ≥", maxLength: "length ≤", pattern: "pattern",
};
const LISTS = { oneOf: "one of", members: "all different:", distinctMembers: "all different:" };

export const pageOf = (text) => `#term/${encodeURIComponent(isIri(text) ? text.slice(1, -1) : text)}`;

/** It is drawn with what is known now, and [again](keepNaming) once more is. The tooltip has the term in full. */
export const term = (text) => html("span", { class: "term", ...(!isKnown(text) && { "data-unnamed": text }) }, written(text, 0));

/** A link that shows the prefixed name, whatever the label. */
export function id(text) {
  const [namespace, name] = isIri(text) ? shorten(text) : ["", "a blank node"];
  return html("a", { href: pageOf(text), title: text }, html("small", {}, namespace), name);
}

/** A way to show any of `terms` that adds the id where several have the same label, as aliases do. */
export function toldApart(terms) {
  const namesakes = Map.groupBy(new Set(terms), labelOf);
  return (text) => (labelOf(text) && namesakes.get(labelOf(text))?.length > 1 ? html("span", { class: "term" }, term(text), " ", html("small", {}, id(text))) : term(text));
}

/** Gives their labels to all terms that appear within `root`. */
export function keepNaming(root) {
  new MutationObserver(async () => {
    const waiting = [...root.querySelectorAll("[data-unnamed]")].map((element) => [element, element.dataset.unnamed]);
    waiting.forEach(([element]) => delete element.dataset.unnamed);
    // Without their labels they can still be read.
    await learnNames(waiting.map(([, text]) => text)).catch(console.warn);
    waiting.forEach(([element, text]) => element.replaceChildren(...term(text).childNodes));
  }).observe(root, { childList: true, subtree: true });
}

function written(text, depth) {
  const label = labelOf(text);
  if (label) return html("a", { href: pageOf(text), title: text }, label);
  if (isIri(text)) return id(text);
  if (isBlank(text)) return expression(text, depth);
  const { value, language, datatype } = literal(text);
  const remark = language ? `@${language}` : datatype && shorten(datatype).join("");
  const shown = value === value.trim() ? value : html("q", {}, value);
  return html("span", { class: "literal" }, value.trim() ? shown : html("em", {}, value ? "(only spaces)" : "(empty)"), remark && html("small", {}, ` ${remark}`));
}

/** The keywords link to the blank node's own page. */
function expression(node, depth) {
  const keyword = (word) => [" ", html("a", { class: "keyword", href: pageOf(node), title: node }, word), " "];
  if (depth > NESTING_MAX) return keyword("…");
  const owl = (name) => objectOf(node, `owl:${name}`);
  const part = (text) => written(text, depth + 1);
  const bracketed = (...parts) => (depth ? ["(", parts, ")"] : parts);
  const joined = (list, separator) => itemsOf(list).flatMap((item, at) => [at > 0 && separator(), item ? part(item) : "…"]);
  const which = (words) => Object.entries(words).map(([name, word]) => [word, owl(name)]).find(([, object]) => object);

  const [property, range] = [owl("onProperty"), owl("onClass") ?? owl("onDataRange")];
  const [quantifier, cardinality, connective, list] = [QUANTIFIERS, CARDINALITIES, CONNECTIVES, LISTS].map(which);
  if (property && quantifier) return bracketed(part(property), keyword(quantifier[0]), part(quantifier[1]));
  if (property && cardinality) return bracketed(part(property), keyword(cardinality[0]), literal(cardinality[1]).value, range && [" ", part(range)]);
  if (property && owl("hasSelf")) return bracketed(part(property), keyword("Self"));
  if (connective) return bracketed(joined(connective[1], () => keyword(connective[0])));
  if (list) return bracketed(keyword(list[0]), joined(list[1], () => ", "));
  if (owl("onDatatype")) return [part(owl("onDatatype")), "[", joined(owl("withRestrictions"), () => ", "), "]"];
  const facet = Object.keys(FACETS).find((name) => objectOf(node, `xsd:${name}`));
  if (facet) return `${FACETS[facet]} ${literal(objectOf(node, `xsd:${facet}`)).value}`;
  if (owl("complementOf")) return bracketed(keyword("not"), part(owl("complementOf")));
  if (owl("inverseOf")) return bracketed(keyword("inverse"), part(owl("inverseOf")));
  if (objectOf(node, "rdf:first")) return bracketed(keyword("list"), joined(node, () => ", "));
  const annotated = ["annotatedSource", "annotatedProperty", "annotatedTarget"].map(owl);
  if (annotated.every(Boolean)) return bracketed(keyword("a note on"), annotated.map((text, at) => [at > 0 && " · ", part(text)]));
  const type = objectOf(node, "rdf:type");
  return bracketed(keyword(type ? "an unnamed" : "a blank node"), type && part(type));
}

/** If there is more than is known or fits, the last is `undefined`. */
function itemsOf(list) {
  const items = [];
  for (let cell = list; cell !== expand("rdf:nil"); cell = objectOf(cell, "rdf:rest")) {
    if (!cell || !objectOf(cell, "rdf:first") || items.length === ITEMS_MAX) return [...items, undefined];
    items.push(objectOf(cell, "rdf:first"));
  }
  return items;
}
