//! Tests that an owner lists no more of a partition's cliques than it needs.

use std::process::Command;
use std::sync::Arc;

use tessera_rdf::Kind;
use tessera_store::{Entry, Id, Layout, Order, Partition, Segment};

use super::{AliasCounts, counts, totals};
use crate::request::totals::{Summand, TotalsFilter, TotalsRequest};

/// A list of them takes 64 MiB.
const CLIQUES: u32 = 1 << 22;
/// What is needed is at most 5 MiB.
const GROWTH_MIB_MAX: u64 = 32;
const IS_ALONE: &str = "TESSERA_TEST_IS_ALONE";

fn term(number: u32) -> Id {
    Id::new(Kind::Iri, 0, 1000 + number)
}

/// Each representative has an alias, and the first and the last have a triple.
fn many_cliques() -> Partition {
    let aliases = (0..CLIQUES).map(|number| Entry::new(Id::ALIAS_OF, term(number), term(CLIQUES + number)));
    let triples = [0, CLIQUES - 1].map(|number| Entry::new(term(0), term(number), term(0)));
    let (by_subject, by_object) = (triples.into_iter().collect(), aliases.collect());
    Partition::new(0, vec![Arc::new(Segment { by_subject, by_object, ..Segment::default() })])
}

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}

/// Runs the test of this `name` again in a process of its own, where `work` must add little to the peak of memory.
fn takes_little(name: &str, work: impl FnOnce(&Layout, &Partition)) {
    if std::env::var_os(IS_ALONE).is_none() {
        let alone = Command::new(std::env::current_exe().unwrap()).arg(name).env(IS_ALONE, "1").output();
        let said = String::from_utf8(alone.unwrap().stdout).unwrap();
        return assert!(said.contains(" 1 passed"), "{said}");
    }
    let (layout, partition) = (Layout::new(1), many_cliques());
    let before = peak_mib();
    work(&layout, &partition);
    let growth = peak_mib().saturating_sub(before);
    assert!(growth < GROWTH_MIB_MAX, "{growth} MiB on top of {before}");
}

#[test]
fn a_count_lists_no_cliques_that_have_no_room() {
    takes_little("a_count_lists_no_cliques_that_have_no_room", |layout, partition| {
        let request = TotalsRequest {
            sum: Summand::Aliases,
            order: Order::BySubject,
            predicate: Some(term(0)),
            aliases_as: None,
            hubs: Arc::new([]),
            keys: Id::MIN..Id::MAX,
            wanted: TotalsFilter::All,
            from: Entry::new(Id::MIN, Id::MIN, Id::MIN),
            totals_max: 100,
        };
        let page = totals::page(layout, partition, &AliasCounts::within(Arc::default()), &request);
        assert_eq!(Vec::from_iter(page.totals.iter().map(|total| total.count)), [2]);
    });
}

#[test]
fn a_report_lists_only_the_largest_cliques() {
    takes_little("a_report_lists_only_the_largest_cliques", |layout, partition| {
        assert_eq!(counts::largest_cliques(layout, partition, 1 << 16)[..2], [(term(0), 1), (term(1), 1)]);
    });
}
