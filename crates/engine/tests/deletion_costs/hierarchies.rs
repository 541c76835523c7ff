//! Releases of an ontology. Each must cost what really changes.

use std::sync::Mutex;

use tessera_conformance::turtle;
use tessera_engine::{Error, Statistics, StoredClosure, Tuning};
use tessera_rdf::{Action, ChunkBuilder};
use tessera_rules::RuleSet;

use super::{extend, fingerprint, owl_horst};

const THINGS: u64 = 4000;

/// Takes the `lost` statements from a closure that also has the `staying` ones, and adds the `gained` ones. Returns each round's account.
fn release(tuning: Tuning, staying: &str, [lost, gained]: [&str; 2]) -> Result<Vec<Statistics>, Error> {
    let (rules, mut patch) = (RuleSet::parse(&owl_horst()).unwrap(), ChunkBuilder::default());
    let build =
        |more| extend(&rules, StoredClosure::empty(4), vec![turtle(staying), turtle(more)]).0.unwrap();
    for (action, text) in [(Action::Delete, lost), (Action::Add, gained)] {
        turtle(text).iter().for_each(|triple| patch.push(action, None, triple));
    }
    let (patch, mut rounds) = (Mutex::new(Some(patch.finish())), Vec::new());
    let report = |_, workers: &[Statistics], _: &StoredClosure| {
        let round = rounds.push_mut(Statistics::default());
        workers.iter().for_each(|it| round.add(it));
    };
    let closure = build(lost).extend(&rules, 2, tuning, || Ok(patch.lock().unwrap().take()), report)?;
    assert_eq!(fingerprint(closure), fingerprint(build(gained)));
    Ok(rounds)
}

fn retired(staying: &str, change: [&str; 2]) -> u64 {
    release(Tuning::default(), staying, change).unwrap().iter().map(|it| it.retired).sum()
}

/// A line of classes from `:C{from}` up to `:C{to}`.
fn line(from: u64, to: u64) -> String {
    String::from_iter((from..to).map(|it| format!(":C{it} rdfs:subClassOf :C{} . ", it + 1)))
}

fn things(statement: &str) -> String {
    String::from_iter((0..THINGS).map(|it| format!(":t{it} {statement} . ")))
}

#[test]
fn a_class_that_moves_takes_only_the_superclasses_that_it_loses() {
    let lost = ":C1 rdfs:subClassOf :C2 .";
    for members in ["a :C0", "a :C1", ":p 1"] {
        let staying = format!("{} {} {} :p rdfs:domain :C1 .", line(0, 1), line(2, 40), things(members));
        for (gained, lost_classes) in [
            (":C1 rdfs:subClassOf :C4 .", 2),
            (":C1 rdfs:subClassOf :New . :New rdfs:subClassOf :Newer . :Newer rdfs:subClassOf :C3 .", 1),
        ] {
            assert_eq!(retired(&staying, [lost, gained]), lost_classes * (THINGS + 2), "{members}: {gained}");
        }
        let between = ":C1 rdfs:subClassOf :New . :New rdfs:subClassOf :C2 .";
        assert_eq!(retired(&staying, [lost, between]), 1, "{members}");
    }
}

/// `:C1` loses all its superclasses, but its members have them by another parent of `:C0`, or by another class.
#[test]
fn what_comes_down_another_way_stays() {
    for (other, lost_by_c0) in [(":C0 rdfs:subClassOf :C3 .".to_owned(), 1), (things("a :C3"), 39)] {
        let staying = format!("{} {} {} {other}", line(0, 1), line(2, 40), things("a :C0"));
        assert_eq!(retired(&staying, [":C1 rdfs:subClassOf :C2 .", ""]), 39 + lost_by_c0 + THINGS);
    }
}

/// Each thing loses one class of 200.
#[test]
fn the_classes_that_stay_are_not_derived_again() {
    let (tuning, staying) =
        (Tuning { round_cost_triples: 1000, ..Tuning::default() }, line(0, 200) + &things("a :C0"));
    let rounds = release(tuning, &staying, [":C0 rdfs:subClassOf :Side .", ""]).unwrap();
    assert!(rounds.iter().map(|it| it.derived).sum::<u64>() < 3 * THINGS, "{rounds:?}");
}

/// No worker has room for the restrictions, so they are joined as data.
#[test]
fn a_deletion_that_resumes_does_not_join_a_large_schema_with_everything() {
    let (rules, mut patch) = (RuleSet::parse(&owl_horst()).unwrap(), ChunkBuilder::default());
    let tuning = Tuning { schema_triples_min: 1, ..Tuning::default() };
    let restrictions = (0..1000).map(|it| format!(":R{it} owl:onProperty :p ; owl:hasValue {it} . "));
    let (lost, staying) = (turtle(":x :p 1 ."), turtle(&(String::from_iter(restrictions) + &things(":p 1"))));
    lost.iter().for_each(|triple| patch.push(Action::Delete, None, triple));
    let run = |closure: StoredClosure, chunks: Vec<_>| {
        let (chunks, mut first, mut derived) = (Mutex::new(chunks), None, 0);
        let report = |_, workers: &[Statistics], checkpoint: &StoredClosure| {
            first.get_or_insert_with(|| checkpoint.clone());
            derived += workers.iter().map(|it| it.derived).sum::<u64>();
        };
        let last = closure.extend(&rules, 2, tuning.clone(), || Ok(chunks.lock().unwrap().pop()), report);
        (first.unwrap(), last.unwrap(), derived)
    };
    let closure = run(StoredClosure::empty(4), vec![lost, staying]).1;
    let (checkpoint, whole, _) = run(closure, vec![patch.finish()]);
    let (_, resumed, derived) = run(checkpoint, Vec::new());
    assert!(derived < 100, "{derived}");
    assert_eq!(fingerprint(resumed), fingerprint(whole));
}

#[test]
fn a_deep_hierarchy_loses_a_superclass_in_few_rounds() {
    let staying = format!("{} {}", line(0, 100), things("a :C0"));
    let rounds = release(Tuning::default(), &staying, [":C100 rdfs:subClassOf :Top .", ""]).unwrap();
    assert!(rounds.len() < 8, "{} rounds", rounds.len());
}

/// Each thing loses 225 classes of 1,000.
#[test]
fn over_a_fifth_of_the_closure_goes_without_a_rebuild() {
    let above = |it| format!(":{} rdfs:subClassOf :C{it} . ", if it < 225 { "Old" } else { "Kind" });
    let staying = String::from_iter((0..1000).map(above)) + &things("a :Kind");
    assert_eq!(retired(&staying, [":Kind rdfs:subClassOf :Old .", ""]), 226 * (THINGS + 1));
}

#[test]
fn a_deletion_does_not_give_way_to_a_rebuild_that_would_not_fit() {
    let (staying, change) = (line(1, 300) + &things("a :C0"), [":C0 rdfs:subClassOf :C1 .", ""]);
    assert!(matches!(release(Tuning::default(), &staying, change), Err(Error::NeedsRebuild)));
    release(Tuning { lacks_room_for_rebuild: true, ..Tuning::default() }, &staying, change).unwrap();
}
