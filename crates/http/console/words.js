// Plain words for the vocabulary of RDF and OWL, and for the built-in rules.

export const PREDICATES = new Map(Object.entries({
  "rdf:type": "is a",
  "rdfs:subClassOf": "subclass of",
  "rdfs:subPropertyOf": "subproperty of",
  "rdfs:domain": "has domain",
  "rdfs:range": "has range",
  "owl:equivalentClass": "equivalent to",
  "owl:disjointWith": "disjoint with",
  "owl:inverseOf": "inverse of",
  "owl:propertyChainAxiom": "follows from the chain",
  "owl:sameAs": "same as",
  "owl:differentFrom": "different from",
  "tessera:violates": "violates",
}));

/** Each text goes with the rules that are listed before it. */
const byRule = (texts) => new Map(Object.entries(texts).flatMap(([rules, text]) => rules.split(" ").map((rule) => [rule, text])));

export const REASONS = byRule({
  "rdfs2 el-domain": "the property's domain",
  "rdfs3": "the property's range",
  "rdfs5": "subproperties in a row",
  "rdfs7 el-subproperty": "from a subproperty",
  "rdfs9": "from a subclass",
  "rdfs11": "subclasses in a row",
  "rdfp1": "a functional property",
  "rdfp2": "an inverse functional property",
  "rdfp3": "a symmetric property",
  "rdfp4 el-transitive": "a transitive property",
  "rdfp8a rdfp8b": "an inverse property",
  "rdfp12ab el-equivalent": "equivalent classes",
  "rdfp12c": "subclasses of each other",
  "rdfp14a rdfp14b": "a required value",
  "rdfp15 el-existential": "has some such value",
  "rdfp16": "only such values are allowed",
  "prp-spo2 el-chain": "a chain of properties",
  "prp-key": "a shared key",
  "cls-int1 el-intersection": "in all parts of an intersection",
  "eq-sym": "sameness goes both ways",
  "eq-rep-s eq-rep-p eq-rep-o": "under another name",
});

/** What comes before the limit of each constraint of SHACL. */
export const LIMITS = new Map(Object.entries({
  MinCount: "the number of values must be at least",
  MaxCount: "the number of values must be at most",
  QualifiedMinCount: "the number of fitting values must be at least",
  QualifiedMaxCount: "the number of fitting values must be at most",
  MinInclusive: "must be at least",
  MaxInclusive: "must be at most",
  MinExclusive: "must be more than",
  MaxExclusive: "must be less than",
  MinLength: "the length must be at least",
  MaxLength: "the length must be at most",
  Class: "must be a",
  Datatype: "must have the datatype",
  NodeKind: "must be of the kind",
  Pattern: "must match",
  LanguageIn: "the language must be one of",
  In: "must be one of",
  HasValue: "must have the value",
  Equals: "must have the same values as",
  Disjoint: "must share no value with",
  LessThan: "must be less than its",
  LessThanOrEquals: "must be at most its",
  Node: "must fit the shape",
  Not: "must not fit the shape",
  And: "must fit all of",
  Or: "must fit any of",
  Xone: "must fit just one of",
}));

export const CONTRADICTIONS = byRule({
  "cax-dw cax-adc": "A member of two disjoint classes",
  "cls-com": "A member of a class and of its complement",
  "cls-nothing2": "A member of owl:Nothing",
  "el-unsatisfiable": "A class that can have no member",
  "el-inconsistent": "A thing that cannot exist",
  "cls-maxc1 cls-maxqc1 cls-maxqc2": "A value where there may be none",
  "eq-diff1 eq-diff2": "The same as something that it is different from",
  "prp-irp": "Related to itself by an irreflexive property",
  "prp-asyp": "Related both ways by an asymmetric property",
  "prp-pdw prp-adp": "Related by two disjoint properties",
  "prp-npa": "Related in a way that is denied",
  "dt-diff": "Two values where there may be one",
  "dt-not-type": "A value outside its datatype",
});
