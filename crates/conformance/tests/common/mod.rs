//! What the suites that hold the engine against the reference reasoner share.

use std::collections::BTreeSet;

use fastrand::Rng;
use tessera_conformance::engine::{Checkpoint, Setting, with_least_labels};
use tessera_conformance::{Case, compare, naive};
use tessera_query::{Form, View};
use tessera_rules::SAME_AS;
use tessera_store::{Flags, Order, Span};

/// Chains in random cases end before they could double twice. This adds a long one, which arrives in pieces, has
/// side edges and cycles, runs through the case's own terms, and has a second predicate carried along it.
pub fn with_a_chain(case: &Case) -> Case {
    let (mut case, mut rng) = (case.clone(), Rng::with_seed(case.seed));
    case.rules.push("{ ?x <c:to> ?y . ?y <c:to> ?z } => { ?x <c:to> ?z } .".into());
    case.rules.push("{ ?x <c:at> ?y . ?y <c:to> ?z } => { ?x <c:at> ?z } .".into());
    let mut nodes: Vec<String> = (0..14).map(|node| format!("<c:{node}>")).collect();
    nodes.extend(case.triples().into_iter().take(2).map(|[subject, ..]| subject));
    rng.shuffle(&mut nodes);
    let mut edges: Vec<_> = (1..nodes.len()).map(|node| (node - 1, "<c:to>", node)).collect();
    for predicate in ["<c:to>", "<c:at>", "<c:at>", SAME_AS] {
        edges.extend(rng.bool().then(|| (rng.usize(..nodes.len()), predicate, rng.usize(..nodes.len()))));
    }
    for (from, predicate, to) in edges {
        let increment = if rng.u8(..4) == 0 { rng.usize(..case.increments.len()) } else { 0 };
        case.increments[increment].push([nodes[from].clone(), predicate.into(), nodes[to].clone()]);
    }
    case
}

/// A few cases fire their rules millions of times, and would take minutes with a wave or a spill for each.
pub fn cramped(case: &Case, workers: usize, rng: &mut Rng) -> Setting {
    let mut setting = Setting::cramped(workers, rng);
    // Only the large cases have so many rules. Their matches are limited, so they can afford many pauses and slices.
    if case.rules.len() > 50 {
        setting.tuning.join_cells_min = setting.tuning.join_cells_min.max(128);
        setting.tuning.join_cells_per_triple = [0.02, 1.0][setting.placement as usize % 2];
    }
    // The count leaves out helper facts, which may be most.
    let facts_max = if case.rules.iter().any(|rule| rule.contains("helper:")) { 150 } else { 500 };
    let closure = case.closure();
    // A closure whose terms end up equal may be as large as its expanded form until then.
    let may_swell = closure.count(tessera_reference::Form::Expanded) > 5000;
    if may_swell || closure.count(tessera_reference::Form::Canonical) > facts_max {
        return for_many_matches(setting);
    }
    setting
}

/// The `setting` with waves and memory that hold thousands of matches at a time.
pub fn for_many_matches(mut setting: Setting) -> Setting {
    setting.tuning.wave_bytes = setting.tuning.wave_bytes.max(1 << 16);
    setting.tuning.memory_bytes = setting.tuning.memory_bytes.map(|_| 1 << 22);
    setting
}

/// From 1 to 16, but mostly few, since tests may have only two cores.
pub fn workers(rng: &mut Rng) -> usize {
    let most = [2, 4, 4, 16][rng.usize(..4)];
    rng.usize(1..=most)
}

/// Holds every form of a closure against the reference's.
pub fn check(case: &Case, setting: &Setting, found: &Checkpoint) -> Result<(), String> {
    let expected = case.closure();
    let what = |form| format!("{setting:?}, {:?}, {form}", found.header);
    let mut canonical = found.sorted_lines(Form::Canonical);
    if case.rule_set().equality {
        canonical = with_least_labels(&canonical);
    }
    compare(&what("canonical"), &expected.sorted_lines(tessera_reference::Form::Canonical), &canonical)?;
    let expanded = found.sorted_lines(Form::Expanded);
    compare(&what("expanded"), &expected.sorted_lines(tessera_reference::Form::Expanded), &expanded)?;

    let closure = found.closure();
    let asserted = closure.triples(View::Asserted, &[[None; 3]], None).unwrap().remove(0);
    let names = closure.names(View::Asserted, asserted.concat()).unwrap();
    let asserted = asserted.iter().map(|triple| triple.map(|id| str::from_utf8(names.one(id)).unwrap()));
    let triples = case.triples();
    let given: BTreeSet<_> = triples.iter().map(|triple| triple.each_ref().map(String::as_str)).collect();
    compare(&what("asserted"), &naive::lines(given), &naive::lines(asserted))?;

    if closure.fingerprint(&closure.all_partitions(), 1).unwrap() != expected.fingerprint() {
        return Err(what("the fingerprint differs"));
    }
    compare(&what("the order by object"), &entries(found, Order::BySubject), &entries(found, Order::ByObject))
}

/// Exports read only the order by subject, so the other is held against that.
fn entries(checkpoint: &Checkpoint, order: Order) -> Vec<String> {
    let mut triples = Vec::new();
    for partition in &checkpoint.partitions {
        partition.reader(order).for_each(Span::ALL, |entry| {
            let (triple, flags) = (entry.triple(order), entry.flags().without(Flags::AMENDS));
            triples.extend(
                (entry.is_live() || flags.has(Flags::ASSERTED)).then(|| format!("{triple:?} {flags:?}")),
            );
        });
    }
    triples.sort_unstable();
    triples
}
