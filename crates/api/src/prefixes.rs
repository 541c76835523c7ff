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

    /// A term as N-Triples writes it, with the prefix that makes it shortest if it is an IRI.
    pub fn shorten(&self, term: &str) -> String {
        let iri = term.strip_prefix('<').and_then(|rest| rest.strip_suffix('>'));
        let names =
            self.0.iter().filter_map(|(prefix, it)| Some(format!("{prefix}:{}", iri?.strip_prefix(it)?)));
        names.min_by_key(String::len).unwrap_or_else(|| term.to_owned())
    }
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
