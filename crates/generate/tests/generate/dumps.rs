//! Nights as whole dumps.

use std::collections::{HashMap, HashSet};

use tessera_generate::{Answer, Dumps, Expectation, Part, Probe, Shape};

use crate::assert_between;
use crate::closure::{check_answers, owl_horst};

const NESTED: &str = "<http://purl.proteins.example/node/";

fn written(write: impl FnOnce(&mut Vec<u8>) -> std::io::Result<()>) -> String {
    let mut text = Vec::new();
    write(&mut text).unwrap();
    String::from_utf8(text).unwrap()
}

fn file(dumps: &Dumps, shape: Shape, night: u32, part: Part) -> String {
    written(|text| dumps.write(shape, night, part, text))
}

fn sorted(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

fn labels(text: &str) -> HashSet<&str> {
    text.split_whitespace().filter(|word| word.starts_with("_:")).collect()
}

#[test]
fn expected_answers_are_those_of_the_closure() {
    let cases = [(0, 1), (0, 600), (20_000, 0), (20_000, 5), (60_000, 10), (20_000, 135)];
    for (seed, (triples, night)) in (0..).zip(cases) {
        let dumps = Dumps::new(triples, seed);
        for shape in [Shape::Named, Shape::Blank] {
            let text = file(&dumps, shape, night, Part::WHOLE);
            check_answers(text, dumps.expectations(night, Part::WHOLE), &owl_horst());
        }
    }
}

#[test]
fn the_answers_of_the_parts_add_up_and_none_is_nothing() {
    let dumps = Dumps::new(200_000, 1);
    let parts = Vec::from_iter(Part::all(7).map(|part| dumps.expectations(10, part)));
    for (number, whole) in dumps.expectations(10, Part::WHOLE).into_iter().enumerate() {
        let counts = parts.iter().map(|part| match part[number].answer {
            Answer::Count(count) => count,
            Answer::Holds(_) => panic!("{whole:?} is no count"),
        });
        assert_eq!(whole.answer, Answer::Count(counts.sum()), "{whole:?}");
        assert_ne!(whole.answer, Answer::Count(0), "{whole:?}");
    }
}

#[test]
fn the_patch_and_the_difference_are_those_of_two_dumps() {
    let dumps = Dumps::new(300_000, 2);
    for night in [1, 5, 10] {
        let [old, new] = [night - 1, night].map(|night| file(&dumps, Shape::Named, night, Part::WHOLE));
        let [before, after] = [&old, &new].map(|text| HashSet::<_>::from_iter(text.lines()));
        let rows = |row, lines: &HashSet<&str>, others| -> String {
            lines.difference(others).map(|line| format!("{row} {line}\n")).collect()
        };
        let (added, deleted) = (rows('A', &after, &before), rows('D', &before, &after));
        let patch: String =
            Part::all(3).map(|part| written(|it| dumps.write_patch(night, part, it))).collect();
        assert!(sorted(&patch) == sorted(&format!("{added}{deleted}")));
        assert_eq!(patch.contains("subClassOf"), night == 5);
        assert!(night != 10 || [&added, &deleted].iter().all(|rows| rows.matches("#sameAs").count() > 10));

        let told = dumps.difference(night, Part::WHOLE);
        let counted = [after.len(), added.lines().count(), deleted.lines().count()];
        assert_eq!([told.triples, told.added, told.deleted], counted.map(|count| count as u64));
        assert_eq!(after.len(), new.lines().count());
        assert!(told.kept_in_changed_structures > 0 && labels(&new).is_empty());
    }
}

#[test]
fn a_night_brings_an_eightieth_and_takes_half_of_that() {
    let dumps = Dumps::new(4_000_000, 3);
    let first = dumps.difference(0, Part::WHOLE).triples as usize;
    assert_between("the first dump", first, 4_000_000, 0.99, 1.01);
    for night in [1, 10, 30] {
        let difference = dumps.difference(night, Part::WHOLE);
        assert_between("added", difference.added as usize, difference.triples as usize, 0.011, 0.0135);
        assert_between("deleted", difference.deleted as usize, difference.triples as usize, 0.0053, 0.0067);
    }
}

#[test]
fn files_are_cut_anew_and_keep_each_structure_whole() {
    let dumps = Dumps::new(100_000, 4);
    let mut seen = HashSet::new();
    let [old, new] = [1, 2].map(|night| {
        let files = Vec::from_iter(Part::all(16).map(|part| file(&dumps, Shape::Blank, night, part)));
        assert!(files.concat() == file(&dumps, Shape::Blank, night, Part::WHOLE));
        assert!(files.iter().flat_map(|text| labels(text)).all(|label| seen.insert(label.to_owned())));
        let lines = files
            .iter()
            .enumerate()
            .flat_map(|(file, text)| text.lines().map(move |it| (it.to_owned(), file)));
        HashMap::<_, _>::from_iter(lines)
    });
    let common = Vec::from_iter(old.iter().filter_map(|(line, file)| Some(new.get(line)? == file)));
    assert_between("without blank nodes", common.len(), old.len(), 0.1, 0.2);
    assert_between("in the same file", common.iter().filter(|&&same| same).count(), common.len(), 0.03, 0.1);

    let part = "3/16".parse().unwrap();
    let shuffled = written(|text| dumps.write_shuffled(Shape::Blank, 2, part, text));
    let plain = file(&dumps, Shape::Blank, 2, part);
    assert!(shuffled != plain && sorted(&shuffled) == sorted(&plain));
}

#[test]
fn both_shapes_are_one_graph() {
    let (dumps, part) = (Dumps::new(40_000, 5), "1/2".parse().unwrap());
    let [named, blank] = [Shape::Named, Shape::Blank].map(|shape| file(&dumps, shape, 3, part));
    // Both come in the same order, so the words pair the nodes.
    let pairs =
        named.split_whitespace().zip(blank.split_whitespace()).filter(|(named, blank)| named != blank);
    let pairs = HashSet::<_>::from_iter(pairs);
    let nodes = HashSet::<_>::from_iter(named.split_whitespace().filter(|word| word.starts_with(NESTED)));
    assert_eq!(
        [pairs.len(), nodes.len(), named.lines().count()],
        [labels(&blank).len(), pairs.len(), blank.lines().count()]
    );
}

#[test]
fn small_queries_have_one_answer_in_all_nights() {
    let dumps = Dumps::new(20_000, 3);
    let probes = Vec::from_iter((0..60).map(|number| dumps.probe(number, 30).unwrap()));
    for (shape, night) in [(Shape::Named, 0), (Shape::Blank, 10), (Shape::Blank, 30)] {
        let expectations = probes.iter().enumerate().flat_map(|(number, Probe { name, query, answer })| {
            let of_all = format!("SELECT (COUNT(*) AS ?n) {{ {query} }}");
            let of_right = format!("SELECT (COUNT(*) AS ?n) {{ {{ {query} }} FILTER (?x = {answer}) }}");
            [of_all, of_right].map(|query| Expectation {
                name: format!("{name} {number}: {query}"),
                query,
                answer: Answer::Count(1),
            })
        });
        check_answers(file(&dumps, shape, night, Part::WHOLE), expectations.collect(), &owl_horst());
    }
}
