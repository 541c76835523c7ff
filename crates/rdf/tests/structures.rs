//! Which blank nodes a release keeps of the one before.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;

use tessera_rdf::{Budget, Chunk, Compression, Format, Pieces, Relabelling, Scope, Structures};

fn parse(
    text: impl Read + Send + 'static,
    format: Format,
    compression: Compression,
    batch: &str,
) -> Vec<Chunk> {
    let pieces = Pieces::new(text, format, compression, Scope::of_batch(batch), &Budget::unlimited());
    pieces.with_piece_bytes(200_000).map(|piece| piece.unwrap().parse().unwrap()).collect()
}

fn turtle(text: &str, batch: &str) -> Vec<Chunk> {
    parse(std::io::Cursor::new(text.to_owned()), Format::Turtle, Compression::None, batch)
}

fn lines(chunks: &[Chunk]) -> BTreeSet<Vec<u8>> {
    chunks.iter().flat_map(Chunk::iter).map(|triple| triple.join(&b' ')).collect()
}

/// How many triples go and come if `new` replaces `old`, whose triples are read in an order that depends on `seed`.
fn changes(old: &[Chunk], new: &[Chunk], withheld: &[&str], seed: u64) -> [usize; 2] {
    let mut triples = Vec::from_iter(old.iter().flat_map(Chunk::added_with_blank_nodes));
    fastrand::Rng::with_seed(seed).shuffle(&mut triples);
    let mut stored = Structures::default();
    triples.into_iter().for_each(|(_, triple)| stored.add(triple));
    withheld
        .iter()
        .for_each(|label| assert!(stored.withhold(&Scope::of_batch("old").label(label.as_bytes()))));
    let mut relabelling = Relabelling::new(new, stored);
    relabelling.pair();
    let saved = Vec::from_iter(new.iter().map(|chunk| relabelling.apply(chunk, &Scope::of_batch("new"))));
    let terms = |chunks: &[Chunk]| BTreeSet::from_iter(chunks.iter().flat_map(|it| it.terms.iter())).len();
    assert_eq!(terms(&saved), terms(new), "two nodes got one label");
    let (old, saved) = (lines(old), lines(&saved));
    [old.difference(&saved).count(), saved.difference(&old).count()]
}

#[test]
fn a_structure_that_did_not_change_keeps_its_nodes_in_whatever_order_it_is_read() {
    let ones = "1 ".repeat(200);
    for structure in [
        "<e:s> <e:p> [ <e:q> 1 ], [ <e:q> 1 ] .",
        "<e:s> <e:p> (1 1 [ <e:q> [], [] ] 1) .",
        "[] <e:p> [ <e:q> [ <e:r> [] ] ], [ <e:q> [ <e:r> [] ] ], [ <e:q> [ <e:r> [] ] ] .",
        "[] <e:p> (1 1 1 1 1 1 1 1 1 1 2), (1 1 1 1 1 1 1 1 1 1 3) .",
        "_:a <e:p> _:b . _:b <e:p> _:c . _:c <e:p> _:d . _:d <e:p> _:a . _:self <e:p> _:self .",
        "<e:s> <e:p> _:x . _:x <e:q> 1 . [] <e:about> _:x ; <e:by> 1 . [] <e:about> _:x ; <e:by> 1 .",
        &format!("<e:s> <e:p> ({ones}) ."),
    ] {
        let old = turtle(&format!("{structure} [] <e:p> 2 ."), "old");
        let new = turtle(&format!("[] <e:p> 3 . {structure}"), "new");
        for seed in 0..20 {
            assert_eq!(changes(&old, &new, &[], seed), [1, 1], "{structure}, seed {seed}");
        }
    }
}

#[test]
fn a_stored_node_is_given_once_and_not_if_its_structure_is_withheld() {
    let old = turtle("_:a <e:p> _:b . _:b <e:q> 1 . _:c <e:p> 2 .", "old");
    let once = "[] <e:p> [ <e:q> 1 ] . [] <e:p> 2 . ";
    assert_eq!(changes(&old, &turtle(&once.repeat(2), "new"), &[], 0), [0, 3]);
    assert_eq!(changes(&old, &turtle(once, "new"), &["b"], 0), [2, 2]);
}

#[test]
fn a_node_that_a_rule_made_is_not_kept() {
    for (label, expected) in
        [("tsrb1_x", [0, 0]), ("tsrg011_0", [0, 0]), ("tsrn1", [1, 1]), ("tsrd1", [1, 1])]
    {
        let old = tessera_rdf::parse_document(format!("A _:{label} <e:p> <e:o> ."), Format::Patch).unwrap();
        assert_eq!(changes(&[old], &turtle("[] <e:p> <e:o> .", "new"), &[], 0), expected, "{label}");
    }
}

#[test]
fn the_next_release_of_an_ontology_removes_only_what_is_gone() {
    let release = |name: &str| {
        let file = File::open(tessera_testkit::shared(&format!("data/releases/{name}.nt.gz"))?).unwrap();
        Some(parse(file, Format::NTriples, Compression::Gzip, name))
    };
    for (old, new, removed) in [
        ("ro-v2025-06-24", "ro-v2025-12-17", 135),
        ("pato-base-v2025-02-01", "pato-base-v2025-05-14", 2),
        ("obib-v2021-11-12", "obib-v2023-04-05", 2_368),
    ] {
        let (Some(old), Some(new)) = (release(old), release(new)) else { return };
        assert_eq!(changes(&old, &new, &[], 0)[0], removed);
    }
}
