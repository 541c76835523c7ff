//! The hand-written ontology, which makes every built-in rule fire. It is part of the base.

use crate::term::{HUMAN, Lines, TYPE};

/// Lines of `subject... predicate object`, one triple for each subject.
const AXIOMS: &str = include_str!("schema.txt");

const PREFIXES: [(&str, &str); 6] = [
    ("v:", iri!(v:)),
    ("old:", iri!(old:)),
    ("rdf:", iri!(rdf:)),
    ("rdfs:", iri!(rdfs:)),
    ("owl:", iri!(owl:)),
    ("skos:", iri!(skos:)),
];

pub fn triples() -> u64 {
    axioms().count() as u64
}

pub fn write(out: &mut Lines) {
    write_with(out, |label| format!("_:{label}"));
}

/// Writes the term that `blank` makes of a label in the place of each blank node.
pub fn write_with(out: &mut Lines, blank: impl Fn(&str) -> String) {
    for axiom in axioms() {
        let [subject, predicate, object] =
            axiom.map(|word| word.strip_prefix("_:").map_or_else(|| expand(word), &blank));
        out.add(&*subject, &*predicate, &*object);
    }
}

fn axioms() -> impl Iterator<Item = [&'static str; 3]> {
    AXIOMS.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).flat_map(|line| {
        let mut words = line.split_whitespace().rev();
        let object = words.next().expect("the line is not empty");
        let predicate = words.next().expect("an axiom has three words or more");
        words.rev().map(move |subject| [subject, predicate, object])
    })
}

fn expand(word: &str) -> String {
    let iri = |(prefix, namespace)| Some(format!("<{namespace}{}>", word.strip_prefix(prefix)?));
    match word {
        "a" => TYPE.to_owned(),
        "HUMAN" => HUMAN.to_owned(),
        _ => PREFIXES.into_iter().find_map(iri).unwrap_or_else(|| word.to_owned()),
    }
}
