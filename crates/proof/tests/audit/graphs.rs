//! The audit compares what the graphs hold with what the batches say.

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::history::History;
use tessera_conformance::{check_random_cases, chunk};
use tessera_proof::Fact;
use tessera_proof::audit::{Audit, AuditTables, Findings};
use tessera_proof::sources::{ChunkSummary, Replay, WantedFacts};
use tessera_query::{Closure, Error};
use tessera_rdf::{Action, Band, Chunk, ChunkBuilder, Format, parse_document};
use tessera_rules::RuleSet;

use crate::is_large;

/// For histories in which every edit before a release names its quads.
pub fn no_replay(_: &[Fact], _: Option<&str>) -> Result<Replay, Error> {
    panic!("nothing is in doubt")
}

/// Audits `closure` as that of `chunks`, with everything in the sample.
fn audit_chunks(rules: &RuleSet, closure: &Closure, chunks: &[(Band, Chunk)]) -> Findings {
    let tables = &AuditTables::new(closure.layout().partitions, u64::MAX, std::env::temp_dir());
    let audit = Audit { closure, rules, sample: Some(usize::MAX), tables, peers: tables };
    let partitions = closure.all_partitions();
    partitions.iter().for_each(|&partition| drop(audit.hash_terms(partition).unwrap()));
    let mut findings = audit.check_partitions(&partitions).unwrap();
    let replay = |facts: &[Fact], graph: Option<&str>| {
        let wanted = WantedFacts::new(facts).only_in(&[graph.map(String::from)]);
        Ok(Replay::of(
            chunks.iter().flat_map(|(band, chunk)| std::iter::repeat(*band).zip(wanted.within(chunk))),
        ))
    };
    for (position, (band, chunk)) in chunks.iter().enumerate() {
        let later = chunks[position + 1..].iter().filter(|it| it.0 != Band::Release || *band != Band::Edit);
        let earlier =
            chunks[..position].iter().rev().filter(|it| *band == Band::Release && it.0 != Band::Release);
        findings.merge(
            audit
                .check_chunk(chunk, later.map(|it| Ok(it.1.clone())), earlier.cloned().map(Ok), replay)
                .unwrap(),
        );
    }
    findings.check_sums();
    for (fact, graph) in findings.quads.clone() {
        if !replay(std::slice::from_ref(&fact), graph.as_deref()).unwrap().holds(graph.as_deref(), 0) {
            findings.report(format!("{graph:?} holds {fact:?}"));
        }
    }
    findings
}

#[test]
fn a_summary_rules_out_the_facts_that_its_chunk_lacks() {
    let fact = |number: usize| [format!("<x:{}>", number / 7), "<x:p>".to_owned(), format!("\"{number}\"")];
    let even = chunk(&Vec::from_iter((0..40_000).step_by(2).map(fact)));
    let summary = ChunkSummary::of(&even, &std::env::temp_dir()).unwrap();
    let wanted = WantedFacts::new(&Vec::from_iter((0..1000).map(fact)));
    let mut perhaps = wanted.perhaps_within(&summary).unwrap();
    perhaps.sort_unstable();
    assert_eq!(perhaps, Vec::from_iter((0..1000).step_by(2)));
    assert_eq!(perhaps, wanted.within(&even)[0].facts);
}

#[test]
fn a_triple_may_be_missing_only_if_a_later_chunk_takes_it_from_its_graph() {
    let rules = &RuleSet::parse(&[]).unwrap();
    let closure = &Setting::usual(1).finish(rules, &Checkpoint::empty(1), &[]).unwrap().closure();
    let tables = &AuditTables::new(1, u64::MAX, std::env::temp_dir());
    let audit = Audit { closure, rules, sample: Some(0), tables, peers: tables };
    audit.hash_terms(0).and_then(|_| audit.check_partitions(&[0])).unwrap();
    let patch = |row: &str| parse_document(row, Format::Patch).unwrap();
    let clearing = |graph: &[u8]| {
        let mut chunk = ChunkBuilder::default();
        chunk.clear(Some(graph));
        chunk.finish()
    };
    for (later, problems) in [
        (patch("D <e:s> <e:p> <e:o> <e:g> ."), 0),
        (clearing(b"<e:g>"), 0),
        (patch("D <e:s> <e:p> <e:o> ."), 1),
        (patch("D <e:s> <e:p> <e:x> <e:g> ."), 1),
        (clearing(b"<e:h>"), 1),
    ] {
        let findings = audit.check_chunk(
            &patch("A <e:s> <e:p> <e:o> <e:g> ."),
            [Ok(later)].into_iter(),
            std::iter::empty(),
            no_replay,
        );
        assert_eq!(findings.unwrap().problems.len(), problems);
    }
    // What comes before a release, latest first.
    let (mask, reset) =
        ((Band::Edit, patch("D <e:s> <e:p> <e:o> <e:g> .")), (Band::Reset, clearing(b"<e:g>")));
    for (earlier, problems) in [([mask.clone(), reset.clone()], 0), ([reset, mask], 1)] {
        let added = patch("A <e:s> <e:p> <e:o> <e:g> .");
        let findings = audit.check_chunk(&added, std::iter::empty(), earlier.into_iter().map(Ok), no_replay);
        assert_eq!(findings.unwrap().problems.len(), problems);
    }
    let (add, delete) = ("A <e:s> <e:p> <e:o> <e:g> .\n", "D <e:s> <e:p> <e:o> <e:g> .\n");
    for (rows, problems) in [([add, delete, ""], 0), ([delete, add, ""], 1), ([add, delete, add], 1)] {
        let findings =
            audit.check_chunk(&patch(&rows.concat()), std::iter::empty(), std::iter::empty(), no_replay);
        assert_eq!(findings.unwrap().problems.len(), problems, "{rows:?}");
    }
}

#[test]
fn an_edit_that_names_no_quad_excuses_only_what_was_then_asserted() {
    let (rules, patch) = (&RuleSet::default(), |rows: &str| parse_document(rows, Format::Patch).unwrap());
    let empty = &Setting::usual(1).finish(rules, &Checkpoint::empty(1), &[]).unwrap().closure();
    let built = |write: fn(&mut ChunkBuilder)| {
        let mut chunk = ChunkBuilder::default();
        write(&mut chunk);
        (Band::Edit, chunk.finish())
    };
    let [add, delete] =
        ["A", "D"].map(|it| (Band::Release, patch(&format!("{it} <e:s> <e:p> <e:o> <e:g> ."))));
    for edit in [
        built(|it| it.clear(Some(b"<e:g>"))),
        built(|it| it.push(Action::DeleteEverywhere, None, [b"<e:s>", b"<e:p>", b"<e:o>"])),
    ] {
        for (chunks, problems) in [
            (vec![&edit, &add], 1),
            (vec![&add, &delete, &edit, &add], 1),
            (vec![&add, &edit, &delete, &add], 0),
            (vec![&add, &edit, &delete, &edit, &add], 0),
        ] {
            let chunks = Vec::from_iter(chunks.into_iter().cloned());
            assert_eq!(audit_chunks(rules, empty, &chunks).problems.len(), problems);
        }
    }
}

#[test]
fn a_triple_must_be_in_the_graph_that_its_chunk_names() {
    let (rules, patch) = (&RuleSet::default(), |rows: &str| parse_document(rows, Format::Patch).unwrap());
    let input = [vec![patch("A <e:s> <e:p> <e:o> <e:g> .")]];
    let closure = &Setting::usual(1).finish(rules, &Checkpoint::empty(2), &input).unwrap().closure();
    let tables = &AuditTables::new(2, u64::MAX, std::env::temp_dir());
    let audit = Audit { closure, rules, sample: Some(0), tables, peers: tables };
    (0..2).for_each(|partition| drop(audit.hash_terms(partition).unwrap()));
    audit.check_partitions(&[0, 1]).unwrap();
    for (graph, problems) in [("<e:g>", 0), ("<e:h>", 1), ("", 1)] {
        let findings = audit.check_chunk(
            &patch(&format!("A <e:s> <e:p> <e:o> {graph} .")),
            std::iter::empty(),
            std::iter::empty(),
            no_replay,
        );
        assert_eq!(findings.unwrap().problems.len(), problems, "{graph}");
    }
}

/// A proof needs only one spelling of a triple, and none of its graphs.
#[test]
fn the_sample_has_what_the_graphs_hold_as_it_was_written() {
    let rules = &RuleSet::parse(&tessera_rules::RuleFile::resolve("equality").unwrap()).unwrap();
    let patch = |rows: &str| parse_document(rows, Format::Patch).unwrap();
    let right = format!("A <e:a> {} <e:b> .\nA <e:a> <e:p> <e:o> .\n", tessera_rules::SAME_AS);
    for extra in ["", "A <e:b> <e:p> <e:o> .", "A <e:a> <e:p> <e:o> <e:g> ."] {
        let input = [vec![patch(&format!("{right}{extra}"))]];
        let closure = Setting::usual(1).finish(rules, &Checkpoint::empty(2), &input).unwrap().closure();
        let findings = audit_chunks(rules, &closure, &[(Band::Edit, patch(&right))]);
        assert_eq!(findings.problems.len(), usize::from(!extra.is_empty()), "{extra}");
    }
}

/// All that is replayed is held at once, on one node.
#[test]
fn a_triple_of_many_graphs_is_replayed_only_for_those_of_the_sample() {
    let rows = (0..20_000).map(|number| format!("A <e:s> <e:p> <e:o{}> <e:g{number}> .\n", number % 3));
    let (rules, chunk) =
        (&RuleSet::default(), parse_document(String::from_iter(rows), Format::Patch).unwrap());
    let closure = Setting::usual(1).finish(rules, &Checkpoint::empty(1), &[vec![chunk.clone()]]).unwrap();
    let tables = &AuditTables::new(1, u64::MAX, std::env::temp_dir());
    let audit = Audit { closure: &closure.closure(), rules, sample: Some(3), tables, peers: tables };
    let Findings { leaves, quads, .. } =
        audit.hash_terms(0).and_then(|_| audit.check_partitions(&[0])).unwrap();
    let graphs = Vec::from_iter(quads.into_iter().map(|(_, graph)| graph));
    let mentions = WantedFacts::new(&Vec::from_iter(leaves)).only_in(&graphs).within(&chunk);
    assert!(mentions.len() <= 9, "{}", mentions.len());
    assert_eq!(Replay::of(mentions.into_iter().map(|mention| (Band::Edit, mention))).held().len(), 3);
}

#[test]
fn a_chunk_that_repeats_itself_is_replayed_as_what_it_comes_to() {
    let turn = "A <e:s> <e:p> <e:o> <e:g> .\nD <e:s> <e:p> <e:o> <e:h> .\nD <e:s> <e:p> <e:o> <e:g> .\nA <e:s> <e:p> <e:o> <e:h> .\n";
    let chunk = parse_document(turn.repeat(1000), Format::Patch).unwrap();
    let mentions = WantedFacts::new(&[["<e:s>", "<e:p>", "<e:o>"].map(String::from)]).within(&chunk);
    assert_eq!(mentions.len(), 2);
    let replay = Replay::of(mentions.into_iter().map(|mention| (Band::Edit, mention)));
    assert!(replay.holds(Some("<e:h>"), 0) && !replay.holds(Some("<e:g>"), 0));
}

#[test]
fn the_closure_of_a_history_passes_and_that_of_the_night_before_fails() {
    check_random_cases(0..150, |case| {
        let (rules, mut rng) = (&case.rule_set(), fastrand::Rng::with_seed(case.seed));
        if is_large(case, rules) {
            return Ok(());
        }
        let (mut history, mut closure) = (History::new(case.triples(), case.seed), Checkpoint::empty(3));
        for _ in 0..4 {
            let (before, held_before) = (closure.closure(), history.replay());
            (0..2).for_each(|_| history.harder_step());
            let setting = Setting::cramped(1, &mut rng);
            closure = setting.run_changesets(rules, &closure, &[history.changeset()])?.pop().unwrap();
            history.start_over();
            let (changeset, mut chunks) = history.changeset();
            chunks.sort_by_key(|chunk| chunk.position);
            let band = |chunk: &Chunk| {
                changeset.stamps.iter().rfind(|it| it.first_chunk <= chunk.position).unwrap().band
            };
            let chunks = Vec::from_iter(chunks.into_iter().map(|chunk| (band(&chunk), chunk)));
            if let Some(problem) = audit_chunks(rules, &closure.closure(), &chunks).problems.pop() {
                return Err(problem);
            }
            let passes = audit_chunks(rules, &before, &chunks).problems.is_empty();
            assert_eq!(passes, held_before == history.replay());
        }
        Ok(())
    });
}
