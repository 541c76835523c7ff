// Terms as a person reads them. An IRI links to its page here, never to what it names.

import { html } from "./dom.js";

export const PREFIXES = {
  rdf: "http://www.w3.org/1999/02/22-rdf-syntax-ns#",
  rdfs: "http://www.w3.org/2000/01/rdf-schema#",
  owl: "http://www.w3.org/2002/07/owl#",
  xsd: "http://www.w3.org/2001/XMLSchema#",
};

export const pageOf = (iri) => `#term/${encodeURIComponent(iri)}`;

/** `text` is a term as N-Triples writes it. The tooltip has all of it. */
export function term(text) {
  if (text.startsWith("<")) {
    const [namespace, name] = shorten(text.slice(1, -1));
    return html("a", { class: "term", href: pageOf(text.slice(1, -1)), title: text }, html("small", {}, namespace), name);
  }
  const [, value, datatype] = text.match(/^(".*")\^\^<(.*)>$/s) ?? [, text];
  const type = datatype && html("small", {}, " ", shorten(datatype).join(""));
  return html("span", { class: "term literal", title: text }, value, type);
}

/** Keeps the host, which is often all that tells two aliases apart. */
function shorten(iri) {
  const known = Object.entries(PREFIXES).find(([, namespace]) => iri.startsWith(namespace));
  if (known) return [`${known[0]}:`, iri.slice(known[1].length)];
  return iri.replace(/^https?:\/\//, "").match(/^(.*[/#:](?=.))?(.*)$/s).slice(1);
}

/** The IRI that a person means by `<iri>`, `iri` or `owl:Thing`. */
export function typedIri(typed) {
  const iri = typed.trim().replace(/^<(.*)>$/, "$1");
  return iri.replace(/^(\w+):/, (whole, prefix) => (Object.hasOwn(PREFIXES, prefix) ? PREFIXES[prefix] : whole));
}
