//! Shows that each hard case is really in the generated triples, by measuring them and their closure.

mod closure;
mod deletions;
mod dumps;
mod input;
mod real_nights;
mod rounds;

use std::collections::HashSet;
use std::io::{self, Write};

use tessera_generate::{Graph, Part};

const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

/// All of `nights` as one document, which is safe as they share no blank node label.
fn text(graph: &Graph, nights: impl IntoIterator<Item = u32>) -> String {
    let mut text = Vec::new();
    nights.into_iter().for_each(|night| graph.write(night, Part::WHOLE, &mut text).unwrap());
    String::from_utf8(text).unwrap()
}

/// The lines that `night` deletes, as they stand in the base.
fn deleted_lines(graph: &Graph, night: u32, part: Part) -> Vec<String> {
    let mut patch = Vec::new();
    graph.write_deletions(night, part, &mut patch).unwrap();
    Vec::from_iter(
        str::from_utf8(&patch).unwrap().lines().map(|row| row.strip_prefix("D ").unwrap().to_owned()),
    )
}

fn release_text(graph: &Graph, part: Part) -> String {
    let mut text = Vec::new();
    graph.write_release(part, &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

/// All that is asserted after `night`, as one document.
fn asserted(graph: &Graph, night: u32) -> String {
    let deleted: HashSet<_> =
        (1..=night).flat_map(|night| deleted_lines(graph, night, Part::WHOLE)).collect();
    let text = text(graph, 0..=night) + &release_text(graph, Part::WHOLE);
    text.split_inclusive('\n').filter(|line| !deleted.contains(line.trim_end())).collect()
}

/// Streams a part that may be too large to keep.
fn for_each_triple(graph: &Graph, night: u32, part: Part, visit: impl FnMut([&str; 3])) {
    struct Visitor<F>(F);

    impl<F: FnMut([&str; 3])> Write for Visitor<F> {
        fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
            for line in str::from_utf8(lines).unwrap().lines() {
                let mut terms = line.strip_suffix(" .").unwrap().splitn(3, ' ');
                self.0([(); 3].map(|()| terms.next().unwrap()));
            }
            Ok(lines.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    graph.write(night, part, Visitor(visit)).unwrap();
}

/// A figure that `describe` gives.
fn described(graph: &Graph, night: u32, what: &str) -> u64 {
    let mut text = Vec::new();
    graph.describe(night, &mut text).unwrap();
    let mut lines = str::from_utf8(&text).unwrap().lines().map(|line| line.trim().split_once("  ").unwrap());
    lines.find(|line| line.1.starts_with(what)).unwrap().0.parse().unwrap()
}

#[track_caller]
fn assert_between(what: &str, part: usize, whole: usize, least: f64, most: f64) {
    let ratio = part as f64 / whole as f64;
    println!("{what}: {ratio:.4}");
    assert!((least..=most).contains(&ratio), "{what} is {ratio}, not between {least} and {most}");
}
