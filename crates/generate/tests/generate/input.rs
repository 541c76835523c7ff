//! What can be seen in the triples without reasoning.

use std::collections::{HashMap, HashSet};

use tessera_generate::{Graph, Hard, Part};
use tessera_rdf::{Format, parse_document, term_hash};

use crate::{TYPE, assert_between, described, for_each_triple, text};

#[test]
fn any_size_gives_valid_distinct_triples_and_as_many_as_were_asked_for() {
    for triples in [0, 1_000, 3_000, 20_000, 33_333, 170_001] {
        let graph =
            Graph::new(triples, triples).with_hard_night(2, Hard::Ontology).with_hard_night(2, Hard::Merge);
        for (night, asked) in [(0, triples), (1, triples / 80), (2, triples / 80 + 3), (5_000, triples / 80)]
        {
            let text = text(&graph, [night]);
            let chunk = parse_document(&text, Format::NTriples).unwrap();
            let distinct = chunk.triples.iter().collect::<HashSet<_>>().len();
            assert_eq!([chunk.triples.len(), distinct], [graph.triples(night) as usize; 2]);
            // Below these sizes the hard cases would not fit.
            if asked >= if night == 0 { 1_000 } else { 250 } {
                assert_eq!(graph.triples(night), asked, "night {night} of {triples}");
            }
        }
    }
}

#[test]
fn the_triples_of_options_come_on_top_of_the_others() {
    let plain = Graph::new(100_000, 5);
    let options =
        [(plain.clone().with_owl_rl(), 0.04, 0.05), (plain.clone().with_dependent_equalities(), 0.07, 0.11)];
    for ((graph, least, most), night) in options.iter().flat_map(|option| [(option, 0), (option, 3)]) {
        let mut lines = HashSet::new();
        for part in Part::all(3) {
            for_each_triple(graph, night, part, |triple| assert!(lines.insert(triple.map(String::from))));
        }
        assert_eq!(lines.len() as u64, graph.triples(night));
        for_each_triple(&plain, night, Part::WHOLE, |triple| {
            assert!(lines.remove(&triple.map(String::from)))
        });
        assert_between("what is added", lines.len(), plain.triples(night) as usize, *least, *most);
    }
}

/// Releases are compared on the same triples, so the graph without options must never change.
#[test]
fn the_plain_graph_is_that_of_the_first_release() {
    let graph = Graph::new(300_000, 1).with_hard_night(2, Hard::Merge).with_hard_night(2, Hard::Ontology);
    assert_eq!(term_hash(text(&graph, 0..=2).as_bytes()), 6_313_690_290_083_469_746);
}

#[test]
fn the_seed_alone_chooses_the_graph() {
    let [first, again, other] = [1, 1, 2].map(|seed| text(&Graph::new(20_000, seed), 0..=1));
    assert!(first == again && first != other);
}

#[test]
fn parts_are_even_share_no_blank_node_and_make_the_same_graph() {
    let graph = Graph::new(200_000, 3).with_hard_night(2, Hard::Merge);
    for count in [2, 7, 50] {
        let mut homes = HashMap::new();
        for night in 0..=2 {
            let mut lines = Vec::new();
            for part in Part::all(count) {
                let before = lines.len();
                for_each_triple(&graph, night, part, |triple| {
                    for &blank in triple.iter().filter(|term| term.starts_with("_:")) {
                        assert_eq!(*homes.entry(blank.to_owned()).or_insert((night, part)), (night, part));
                    }
                    lines.push(triple.join(" ") + " .");
                });
                if night == 0 {
                    assert_between("a part", lines.len() - before, 200_000 / count as usize, 0.85, 1.15);
                }
            }
            let whole = text(&graph, [night]);
            let mut whole: Vec<_> = whole.lines().collect();
            whole.sort_unstable();
            lines.sort_unstable();
            assert!(lines == whole, "night {night} in {count} parts");
        }
        assert!(homes.len() > 500);
    }
}

#[test]
fn a_base_and_a_night_are_skewed_alike() {
    for (graph, night) in [(Graph::new(500_000, 4), 0), (Graph::new(40_000_000, 4), 3)] {
        let (mut types, mut bytes) = (0, 0);
        let (mut subjects, mut objects) = (HashMap::new(), HashMap::new());
        for_each_triple(&graph, night, Part::WHOLE, |[subject, predicate, object]| {
            bytes += subject.len() + predicate.len() + object.len();
            *subjects.entry(subject.to_owned()).or_insert(0) += 1;
            if predicate == TYPE {
                types += 1;
            } else if object.starts_with('<') {
                *objects.entry(object.to_owned()).or_insert(0) += 1;
            }
        });
        let [subjects, objects] = [subjects, objects].map(|degrees| {
            let mut degrees: Vec<usize> = degrees.into_values().collect();
            degrees.sort_unstable_by(|a, b| b.cmp(a));
            degrees
        });
        assert_between("rdf:type", types, 500_000, 0.39, 0.43);
        assert_between("bytes a triple", bytes, 500_000, 130.0, 180.0);
        assert_between("the largest subject", subjects[0], 500_000, 0.0004, 0.0006);
        assert_eq!(subjects[0] as u64, described(&graph, night, "triples of the largest panel"));
        assert_between("the largest object that is no class", objects[0], 500_000, 0.01, 0.02);
        // By Zipf's law, ten times the rank has a tenth of the links.
        assert_between("object 10 over object 100", objects[9], objects[99], 5.0, 20.0);
    }
}

#[test]
fn three_billion_triples_have_five_giant_classes_and_millions_of_others() {
    const PARTS: u32 = 10_000;
    let graph = Graph::new(3_000_000_000, 5);
    let mut instances = HashMap::new();
    for_each_triple(&graph, 0, Part::all(PARTS).nth(4_321).unwrap(), |[_, predicate, class]| {
        if predicate == TYPE {
            *instances.entry(class.to_owned()).or_insert(0) += PARTS;
        }
    });
    assert!(instances.values().filter(|&&count| count > 100_000_000).count() >= 5);
    assert!(instances["<http://www.w3.org/2002/07/owl#Class>"] > 5_000_000);
}

#[test]
fn the_hierarchy_is_thirty_deep_at_any_size() {
    for triples in [3_000, 1_000_000] {
        // Parents are written before their children.
        let mut depths: HashMap<String, u32> = HashMap::new();
        for_each_triple(&Graph::new(triples, 6), 0, Part::WHOLE, |[class, predicate, parent]| {
            if predicate.ends_with("#subClassOf>") && class.contains("/obo/") {
                depths.insert(class.to_owned(), depths.get(parent).map_or(0, |depth| depth + 1));
            }
        });
        assert_eq!(depths.into_values().max(), Some(30));
    }
}

#[test]
fn giant_cliques_are_chains_stars_and_keys_of_the_promised_size() {
    for (triples, members) in [(999_999, 64), (20_000_000, 50_000)] {
        // Compounds are linked to each other or to a key, and every link is written once.
        let mut neighbours: HashMap<String, Vec<String>> = HashMap::new();
        let links = ["#sameAs>", "#exactMatch>", "#structureKey>", "#registryNumber>"];
        for_each_triple(&Graph::new(triples, 7), 0, Part::WHOLE, |[subject, predicate, object]| {
            if subject.starts_with("<https://chemistry.")
                && links.iter().any(|link| predicate.ends_with(link))
            {
                neighbours.entry(subject.to_owned()).or_default().push(object.to_owned());
                neighbours.entry(object.to_owned()).or_default().push(subject.to_owned());
            }
        });
        // For each clique, its members and the most links at one term.
        let mut cliques = Vec::new();
        while let Some(start) = neighbours.keys().next().cloned() {
            let (mut unvisited, mut size, mut degree) = (vec![start], 0, 0);
            while let Some(term) = unvisited.pop() {
                let Some(next) = neighbours.remove(&term) else { continue };
                size += usize::from(term.starts_with('<'));
                degree = degree.max(next.len());
                unvisited.extend(next);
            }
            cliques.push((size, degree));
        }
        cliques.sort_unstable();
        let (chain, star, key) = ((members, 2), (members, members - 1), (members, members));
        assert_eq!(cliques, [chain, chain, star, star, key, key]);
    }
}

#[test]
fn a_night_links_into_the_base_and_earlier_nights() {
    let graph = Graph::new(400_000, 8);
    let mut arrivals = HashMap::new();
    for night in 0..10 {
        for_each_triple(&graph, night, Part::WHOLE, |[subject, ..]| {
            arrivals.entry(subject.to_owned()).or_insert(night);
        });
    }
    let (mut into_base, mut into_nights) = (HashSet::new(), HashSet::new());
    for_each_triple(&graph, 10, Part::WHOLE, |[_, predicate, object]| {
        if let Some(&night) = arrivals.get(object) {
            let links = if night == 0 { &mut into_base } else { &mut into_nights };
            links.insert(predicate.rsplit('#').next().unwrap().trim_end_matches('>').to_owned());
        }
    });
    for link in ["sameAs", "exactMatch", "subClassOf", "encodedBy", "author", "assays"] {
        assert!(into_base.contains(link), "{link}");
    }
    assert!(into_nights.contains("encodedBy") && into_nights.contains("sameAs"));
}
