//! Short names for namespaces.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const OBO: &str = "http://purl.obolibrary.org/obo/";

const WELL_KNOWN: [(&str, &str); 18] = [
    ("dc", "http://purl.org/dc/elements/1.1/"),
    ("dcat", "http://www.w3.org/ns/dcat#"),
    ("dcterms", "http://purl.org/dc/terms/"),
    ("foaf", "http://xmlns.com/foaf/0.1/"),
    ("obo", OBO),
    ("oboInOwl", "http://www.geneontology.org/formats/oboInOwl#"),
    ("owl", "http://www.w3.org/2002/07/owl#"),
    ("prov", "http://www.w3.org/ns/prov#"),
    ("rdf", "http://www.w3.org/1999/02/22-rdf-syntax-ns#"),
    ("rdfs", "http://www.w3.org/2000/01/rdf-schema#"),
    ("schema", "http://schema.org/"),
    ("sh", "http://www.w3.org/ns/shacl#"),
    ("sio", "http://semanticscience.org/resource/"),
    ("skos", "http://www.w3.org/2004/02/skos/core#"),
    ("swrl", "http://www.w3.org/2003/11/swrl#"),
    ("tessera", "urn:tessera:"),
    ("void", "http://rdfs.org/ns/void#"),
    ("xsd", "http://www.w3.org/2001/XMLSchema#"),
];

/// The answer to `GET /prefixes`: the namespace of each prefix, which is written without its colon.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefixes(pub BTreeMap<String, String>);

impl Prefixes {
    /// Those that need not be declared anywhere.
    pub fn well_known() -> Self {
        Self(WELL_KNOWN.into_iter().map(|(prefix, namespace)| (prefix.into(), namespace.into())).collect())
    }

    /// The IRI of a name such as `rdfs:label`, or of an OBO id such as `GO:0005634`.
    pub fn expand(&self, name: &str) -> Option<String> {
        let (prefix, local) = name.split_once(':')?;
        let is_obo_id = prefix.starts_with(char::is_uppercase) && local.parse::<u64>().is_ok();
        let declared = self.0.get(prefix).map(|namespace| format!("{namespace}{}", local.replace('\\', "")));
        declared.or_else(|| is_obo_id.then(|| format!("{OBO}{prefix}_{local}")))
    }

    /// SPARQL `text`, after declarations of these prefixes if it uses them and does not declare them. Its lines keep their numbers.
    pub fn declare_in(&self, text: &str) -> String {
        let text = text.trim_start_matches('\u{feff}');
        // A declaration too many does no harm.
        let words = text.split(|it: char| !it.is_alphanumeric() && !"_:".contains(it));
        let mut missing = BTreeMap::new();
        missing.extend(words.filter_map(|word| self.0.get_key_value(word.split_once(':')?.0)));
        declared_in(text).for_each(|(prefix, _)| _ = missing.remove(&prefix));
        String::from_iter(missing.iter().map(|(prefix, it)| format!("PREFIX {prefix}: <{it}> "))) + text
    }

    /// Takes on the prefixes that SPARQL `text` declares.
    pub fn learn_from(&mut self, text: &str) {
        self.0.extend(declared_in(text));
    }

    /// A term as N-Triples writes it, with the prefix that makes it shortest if it is an IRI.
    pub fn shorten(&self, term: &str) -> String {
        let iri = term.strip_prefix('<').and_then(|rest| rest.strip_suffix('>'));
        let names =
            self.0.iter().filter_map(|(prefix, it)| Some(format!("{prefix}:{}", iri?.strip_prefix(it)?)));
        names.min_by_key(String::len).unwrap_or_else(|| term.to_owned())
    }
}

/// The prefixes that `query` starts with, and their namespaces.
fn declared_in(query: &str) -> impl Iterator<Item = (String, String)> {
    query.split('>').filter_map(|declaration| {
        let (head, namespace) = declaration.rsplit_once('<')?;
        let mut words = head.split_whitespace().rev();
        let (prefix, keyword) = (words.next()?.strip_suffix(':')?, words.next()?);
        keyword.eq_ignore_ascii_case("prefix").then(|| (prefix.to_owned(), namespace.to_owned()))
    })
}

#[test]
fn a_query_gets_the_prefixes_that_it_lacks_and_keeps_its_own() {
    let mut prefixes = Prefixes::well_known();
    let own = "PREFIX : <http://e/>\nprefix owl:<http://e/a/> ASK { ?s <urn:tessera:search> owl:a }";
    assert_eq!(prefixes.declare_in(own), own);
    let path = "ASK {?s obo:p/obo:q 1}";
    assert_eq!(prefixes.declare_in(path), format!("PREFIX obo: <{OBO}> {path}"));
    for sign in [">", "<", "*", "+", "-", "&&", "=1.", ")"] {
        let text = format!("ASK {{ FILTER(?a{sign}xsd:int(1)) }}");
        assert!(prefixes.declare_in(&text).starts_with("PREFIX xsd:"), "{sign}");
    }
    assert_eq!(prefixes.declare_in("\u{feff}ASK {}"), "ASK {}");
    prefixes.learn_from(own);
    assert_eq!(prefixes.expand(":a/b"), prefixes.expand("owl:b"));
}

#[test]
fn names_go_both_ways() {
    let mut prefixes = Prefixes::well_known();
    prefixes.0.extend([("", "http://e/"), ("deep", "http://e/a/longer/")].map(|(a, b)| (a.into(), b.into())));
    for (name, iri) in
        [(":a", "http://e/a"), ("deep:b", "http://e/a/longer/b"), ("tessera:search", "urn:tessera:search")]
    {
        assert_eq!(prefixes.expand(name).as_deref(), Some(iri));
        assert_eq!(prefixes.shorten(&format!("<{iri}>")), name);
    }
    assert_eq!(prefixes.expand("GO:0005634"), prefixes.expand("obo:GO_0005634"));
    assert_eq!((prefixes.expand("go:1"), &*prefixes.shorten("<http://f/a>")), (None, "<http://f/a>"));
}
