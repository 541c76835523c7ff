//! Deletions that are easy to get wrong or to make dear. Random histories are in `conformance`.

mod common;

use std::sync::Mutex;

use common::{assert_exact, owl_horst, turtle};
use tessera_engine::{Error, Statistics, StoredClosure, Tuning};
use tessera_rdf::{Action, Chunk, ChunkBuilder};
use tessera_store::Segment;

fn extend(closure: StoredClosure, chunk: Chunk) -> Result<(StoredClosure, Statistics), Error> {
    let (input, mut all) = (Mutex::new(Some(chunk)), Statistics::default());
    let report =
        |_, workers: &[Statistics], _: &StoredClosure| workers.iter().for_each(|worker| all.add(worker));
    let input = || Ok(input.lock().unwrap().take());
    Ok((closure.extend(&owl_horst(), 3, Tuning::default(), input, report)?, all))
}

fn deletion_of(text: &str) -> Chunk {
    let mut patch = ChunkBuilder::default();
    turtle([text.to_owned()]).iter().for_each(|triple| patch.push(Action::Delete, None, triple));
    patch.finish()
}

/// Loads both texts, deletes the second, and checks the outcome. Returns what the deletion did.
fn delete(staying: &str, deleted: &str) -> Result<Statistics, Error> {
    let (closure, _) = extend(StoredClosure::empty(5), turtle([staying, deleted].map(String::from)))?;
    let (closure, statistics) = extend(closure, deletion_of(deleted))?;
    assert_exact(&closure, &[turtle([staying.to_owned()])], deleted);
    Ok(statistics)
}

/// Deletes a text from the `closure`, and also finishes that from each checkpoint. The outcome must be the closure of the `rest`.
fn assert_exact_from_each_round(closure: StoredClosure, deleted: &str, rest: &[Chunk]) {
    let (input, mut checkpoints) = (Mutex::new(Some(deletion_of(deleted))), Vec::new());
    let keep = |_, _: &[Statistics], checkpoint: &StoredClosure| checkpoints.push(checkpoint.clone());
    closure.extend(&owl_horst(), 3, Tuning::default(), || Ok(input.lock().unwrap().take()), keep).unwrap();
    for (round, checkpoint) in checkpoints.into_iter().enumerate() {
        let (closure, _) = extend(checkpoint, Chunk::default()).unwrap();
        assert_exact(&closure, rest, &format!("{deleted}, from round {round}"));
    }
}

#[test]
fn nothing_holds_itself_up() {
    let key = ":key a owl:InverseFunctionalProperty . :a :key 1 ; :likes :x, :y, :z .";
    let transitive = ":to a owl:TransitiveProperty . :a :to :b . :c :to :d . :d :to :a .";
    // (what stays, what is deleted)
    for (staying, deleted) in [
        (key.to_owned(), ":b :key 1 ."),
        // `:a` represents the clique, so what followed from the deleted triple is stored as one that is asserted.
        (format!("{key} :code rdfs:subPropertyOf :key ."), ":b :code 1 ."),
        (":a :key 1 . :b :key 1 .".to_owned(), ":key a owl:InverseFunctionalProperty ."),
        (":a :same :b . :b :likes :x .".to_owned(), ":same owl:sameAs owl:sameAs ."),
        (
            ":x :isA :A . :A rdfs:subClassOf :B . :y a :A .".to_owned(),
            ":isA owl:sameAs <http://www.w3.org/1999/02/22-rdf-syntax-ns#type> .",
        ),
        (":A owl:equivalentClass :B .".to_owned(), ":x a :A ."),
        (transitive.to_owned(), ":b :to :c ."),
        (format!("{transitive} :to a owl:SymmetricProperty ."), ":b :to :c . :d :to :e ."),
        (format!("{transitive} :b :to :c ."), ":to a owl:SymmetricProperty ."),
    ] {
        assert!(delete(&staying, deleted).unwrap().retired > 1, "{deleted}");
    }
}

/// Each deleted triple is the only real reason for another, which would seem to have older support if some care were not taken.
#[test]
fn support_that_rests_on_the_suspect_does_not_count() {
    let is_a = ":isA rdfs:subPropertyOf <http://www.w3.org/1999/02/22-rdf-syntax-ns#type> .";
    let reached = format!("{is_a} :K owl:onProperty :to ; owl:allValuesFrom :K .");
    let equating = format!(
        "{is_a} :K owl:onProperty :to ; owl:allValuesFrom :L . :x :to rdfs:domain .
         :L owl:onProperty owl:sameAs ; owl:hasValue rdfs:range ."
    );
    // (what stays, what is deleted)
    for (staying, deleted) in [
        (format!("{reached} :x :to :x ."), ":x :isA :K ."),
        (format!("{reached} :x :to :y . :y :to :z . :z :to :x, :y ."), ":x :isA :K ."),
        // Another suspect of the same subject is younger.
        (format!("{reached} :x :to :x . :hasKind rdfs:subPropertyOf :isA ."), ":x :isA :K ; :hasKind :L ."),
        // The suspect is itself the schema of the rule.
        (":q rdfs:subPropertyOf owl:inverseOf . owl:inverseOf :p :p .".to_owned(), ":p :q owl:inverseOf ."),
        // It makes two terms of the rules the same, whichever of them represents the other.
        (format!("{equating} :p rdfs:range :K . :x :p 1 ."), ":x :isA :K ."),
        (format!("{equating} :p rdfs:domain :K . :y :p :x ."), ":x :isA :K ."),
    ] {
        assert!(delete(&staying, deleted).unwrap().retired > 1, "{staying}");
    }
}

/// `:x a :B` came along the hierarchy. Were it spared for its later reason, nothing would carry it on to `:C`.
#[test]
fn a_triple_that_a_chain_passed_along_is_derived_anew() {
    let [schema, first, later] =
        [":A rdfs:subClassOf :B . :B rdfs:subClassOf :C . :p rdfs:domain :B .", ":x a :A .", ":x :p 1 ."]
            .map(String::from);
    let (closure, _) = extend(StoredClosure::empty(5), turtle([schema.clone(), first.clone()])).unwrap();
    let (closure, _) = extend(closure, turtle([later.clone()])).unwrap();
    let (closure, _) = extend(closure, deletion_of(&first)).unwrap();
    assert_exact(&closure, &[turtle([schema, later])], &first);
}

/// In each case `:x a :D` loses its reason, and seems to have another along the hierarchy.
#[test]
fn a_hierarchy_spares_nothing_for_a_class_that_goes_too() {
    let late = ":q0 owl:inverseOf :q1 . :q1 owl:inverseOf :q2 . :q2 rdfs:domain :C .";
    let cycle = ":D owl:onProperty :to ; owl:allValuesFrom :C . :x :to :x . :C rdfs:subClassOf :D .";
    let edge = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>";
    let own_edge = format!(
        ":D owl:onProperty :to ; owl:allValuesFrom [ owl:onProperty {edge} ; owl:hasValue :D ] . :x :to :C ; a :C ."
    );
    // (what stays, what is older than `:x a :D` and goes, what comes)
    for (staying, older, gained) in
        [(late, ":x :q0 :y .", ":C rdfs:subClassOf :D ."), (cycle, "", ""), (&own_edge, "", "")]
    {
        let [staying, older, gained] = [staying, older, gained].map(|it| turtle([it.to_owned()]));
        let (mut closure, lost) = (StoredClosure::empty(5), turtle([":K rdfs:subClassOf :D .".to_owned()]));
        let (member, mut patch) = (turtle([":x a :K .".to_owned()]), ChunkBuilder::default());
        for (action, chunk) in [(Action::Delete, &older), (Action::Delete, &lost), (Action::Add, &gained)] {
            chunk.iter().for_each(|triple| patch.push(action, None, triple));
        }
        for change in [staying.clone(), older, member.clone(), lost, patch.finish()] {
            (closure, _) = extend(closure, change).unwrap();
        }
        assert_exact(&closure, &[staying, member, gained], "after the move");
    }
}

#[test]
fn a_path_of_edges_spares_no_pair_once_its_predicate_is_not_transitive() {
    delete(":a :to :b . :b :to :c . :x a :A .", ":to a owl:TransitiveProperty . :A rdfs:subClassOf :B .")
        .unwrap();
}

/// The two are one because each is a `:D`. Whichever represents them still inherits that.
#[test]
fn a_class_that_one_member_inherits_does_not_hold_its_clique_together() {
    let key = ":key a owl:InverseFunctionalProperty . :D owl:onProperty :key ; owl:hasValue 1 .";
    let edges = [":A rdfs:subClassOf :D .", ":B rdfs:subClassOf :D ."];
    for lost in 0..2 {
        delete(&format!("{key} :a a :A . :b a :B . {}", edges[1 - lost]), edges[lost]).unwrap();
    }
}

/// Each partition merges in its own time. So the subject's may have forgotten that `:x a :A` was once direct, while the
/// object's still has that entry, beneath a retirement that lacks the flag.
#[test]
fn a_deleted_triple_stays_hidden_from_chains_however_segments_are_merged() {
    let merge = |closure: &mut StoredClosure, index: usize, from: usize| {
        let segments = &mut closure.partitions[index].segments;
        let merged = Segment::merge(&segments.split_off(from), u64::MAX, &std::env::temp_dir());
        segments.push(merged.into());
    };
    let [schema, direct, passed_along, later] =
        [":Z rdfs:subClassOf :A .", ":x a :A .", ":x a :Z .", ":A rdfs:subClassOf :B ."].map(String::from);
    let others = String::from_iter((0..50).map(|other| format!(":y{other} a :A .")));
    let (first, _) =
        extend(StoredClosure::empty(5), turtle([schema.clone(), others.clone(), direct.clone()])).unwrap();
    for forgetful in 0..5 {
        let (mut closure, _) = extend(first.clone(), deletion_of(&direct)).unwrap();
        merge(&mut closure, forgetful, 0);
        for change in [turtle([passed_along.clone()]), deletion_of(&passed_along)] {
            (closure, _) = extend(closure, change).unwrap();
        }
        for index in (0..5).filter(|&index| index != forgetful) {
            merge(&mut closure, index, first.partitions[index].segments.len());
        }
        let (closure, _) = extend(closure, turtle([later.clone()])).unwrap();
        let asserted = turtle([schema.clone(), others.clone(), later.clone()]);
        assert_exact(&closure, &[asserted], &format!("partition {forgetful}"));
    }
}

/// Whether a spared triple has a clique among its terms is asked only now and then, so a checkpoint may come in between.
#[test]
fn a_clique_splits_whichever_round_the_deletion_ends_or_resumes_in() {
    for steps in 1..8 {
        // `:b :key 1` follows after so many steps, and is stored as `:a :key 1`, which is asserted.
        let inverses = (0..steps).map(|step| format!(":p{step} owl:inverseOf :p{} .", step + 1));
        let key =
            format!(":p{steps} a owl:InverseFunctionalProperty . :a :p{steps} :k ; :likes :x, :y, :z .");
        let path = (0..6).map(|step| format!(":s{step} :to :s{} .", step + 1));
        let reached = ":K owl:onProperty :to ; owl:allValuesFrom :K .".to_owned();
        let staying = String::from_iter(inverses.chain(path).chain([key, reached]));
        for others in ["", ":s0 a :K ."] {
            let deleted = format!("{} {others}", [":b :p0 :k .", ":k :p0 :b ."][steps % 2]);
            let (closure, _) =
                extend(StoredClosure::empty(5), turtle([staying.clone(), deleted.clone()])).unwrap();
            assert_exact_from_each_round(closure, &deleted, &[turtle([staying.clone()])]);
        }
    }
}

#[test]
fn what_has_older_support_is_not_retired() {
    let step = |layer, from| (0..4).map(move |to| format!(":s{layer}_{from} :to :s{}_{to} .\n", layer + 1));
    let steps = (1..30).flat_map(|layer| (0..4).flat_map(move |from| step(layer, from)));
    let schema =
        ":K owl:onProperty :to ; owl:allValuesFrom :K . :to rdfs:range :Step . :s0_0 a :K . :s0_1 a :K .";
    let graph = String::from_iter(steps.chain(step(0, 0)).chain([schema.to_owned()]));
    assert_eq!(delete(&graph, &String::from_iter(step(0, 1))).unwrap().retired, 4);
}

#[test]
fn a_triple_about_a_clique_is_spared_only_if_it_is_younger_than_the_clique() {
    let staying = ":a owl:sameAs :b . :p rdfs:domain :K . :K rdfs:subClassOf :L . :a :p 1 .";
    assert_eq!(delete(staying, ":b :p 2 .").unwrap().retired, 1);

    // `:b a :K` leads to `:y a :K`, and that to `:a a :K`. Once the two are one, `:y a :K` seems to be an older reason for both.
    let cycle = ":K owl:onProperty :to ; owl:allValuesFrom :K . :p rdfs:domain :K . :b :to :y . :y :to :a .";
    for steps in 0..6 {
        let inverses = String::from_iter((0..steps).map(|it| format!(":q{it} owl:inverseOf :q{} .", it + 1)));
        // `:a` has more aliases, and so stays.
        let merge = format!(":a owl:sameAs :c . :a :q0 :b . :q{steps} owl:inverseOf owl:sameAs . {inverses}");
        assert!(delete(&format!("{cycle} {merge}"), ":b :p 1 .").unwrap().retired > 1, "{steps} steps");
    }
}

/// `:a` represents its clique, since it has the most aliases when the others come.
#[test]
fn a_member_stays_only_if_the_input_says_so_whichever_round_the_deletion_resumes_in() {
    let first =
        ":a owl:sameAs :a1, :a2 ; :likes :x . :likes rdfs:domain :Fan . :hates owl:inverseOf :hatedBy .";
    let (key, same_as) = (":key a owl:InverseFunctionalProperty .", "<http://www.w3.org/2002/07/owl#sameAs>");
    let circle = format!(":K owl:onProperty {same_as} ; owl:hasValue :c . :b a :K .");
    // (what stays beside `first`, what is deleted)
    for (staying, deleted) in [
        (":b :hates :y . :z :hates :b . :b :hates :b, :a1 .".to_owned(), ":b owl:sameAs :a1 ."),
        // A part leaves together, and another stays by its key.
        (format!("{key} :b owl:sameAs :c . :c :hates :y . :d :key 1 . :a2 :key 1 ."), ":c owl:sameAs :a ."),
        (format!("{key} :b :key 1 . :a :key 1 . :c :hates :y ."), ":a owl:sameAs :a1, :a2 . :c :key 1 ."),
        // It leaves, and comes back for a reason that is no ground.
        (format!("{circle} :c owl:sameAs :a . :b :hates :y ."), ":b owl:sameAs :a ."),
        // The link to `:c` is derived, and only while `:b` is `:a`.
        (format!("{key} :b :code 1 . :c :key 1 . :c :hates :y . :K owl:onProperty :key ; owl:hasValue 1 . :Fan rdfs:subClassOf :K ."), ":a :likes :x ."),
        // The key is declared only by what the clique says.
        (":b :key 1 . :a :key 1 . :b :to :key . :Fan owl:onProperty :to ; owl:allValuesFrom owl:InverseFunctionalProperty .".to_owned(), ":b owl:sameAs :a ."),
        (format!(":b :match :a . :b :to :match . :Fan owl:onProperty :to ; owl:allValuesFrom [ owl:onProperty rdfs:subPropertyOf ; owl:hasValue {same_as} ] ."), ":b owl:sameAs :a ."),
        // A value's clique rests on the subject's.
        (":of a owl:FunctionalProperty . :a :of :u . :a1 :of :v . :b :of :w . :w :hates :y .".to_owned(), ":b owl:sameAs :a ."),
        // A rule concludes the leaver, or the input has it as a predicate.
        (":c a rdfs:Datatype . :p a rdfs:ContainerMembershipProperty .".to_owned(), "rdfs:Literal owl:sameAs rdfs:member ."),
        (":y :b :z . :z :a :y .".to_owned(), ":b owl:sameAs :a ."),
        // The leaver is a class, and has the only superclass.
        (":b rdfs:subClassOf :B . :y a :a . :z a :b .".to_owned(), ":b owl:sameAs :a ."),
    ] {
        let (closure, _) = extend(StoredClosure::empty(5), turtle([first.to_owned()])).unwrap();
        let (closure, _) = extend(closure, turtle([staying.clone(), deleted.to_owned()])).unwrap();
        let (all, gone) = (turtle([first.to_owned(), staying.clone()]), turtle([deleted.to_owned()]));
        let mut rest = ChunkBuilder::default();
        all.iter().filter(|&it| gone.iter().all(|other| other != it)).for_each(|it| rest.push(Action::Add, None, it));
        assert_exact_from_each_round(closure, deleted, &[rest.finish()]);
    }
}

/// It would take 400 rounds, and give way to a rebuild.
#[test]
fn cliques_that_depend_on_each_other_are_dissolved_at_once() {
    let steps = (0..200).map(|it| format!(":a{it} :next :a{0} . :b{it} :next :b{0} .\n", it + 1));
    let chains = String::from_iter(steps.chain([":next a owl:FunctionalProperty .".to_owned()]));
    assert!(delete(&chains, ":a0 owl:sameAs :b0 .").unwrap().retired > 400);
}

#[test]
fn the_work_follows_what_is_deleted() {
    let things = (0..20_000).map(|thing| format!(":t{thing} a :A ; :near :t{} .\n", thing / 2));
    let schema = ":A rdfs:subClassOf :B . :near rdfs:domain :C ; rdfs:range :B ; owl:inverseOf :by .";
    let graph = String::from_iter(things.chain([schema.to_owned()]));
    let statistics = delete(&graph, ":t7 :near :t9 . :new a :A .").unwrap();
    assert!(statistics.work < 1000, "{statistics:?}");

    let links = (0..20_000)
        .filter(|&link| link != 9000)
        .map(|link| format!(":m{link} owl:sameAs :m{} .\n", link + 1));
    let statistics = delete(&String::from_iter(links), ":m9000 owl:sameAs :m9001 .").unwrap();
    assert!(statistics.merged < 12_000 && statistics.work < 100 * 20_000, "{statistics:?}");
}

/// It would take a round for each step of the path.
#[test]
fn a_deletion_that_goes_on_and_on_gives_way_to_a_rebuild() {
    let steps = (0..300).map(|step| format!(":s{step} :next :s{} .\n", step + 1));
    let schema = ":Reached owl:onProperty :next ; owl:allValuesFrom :Reached .";
    let outcome = delete(&String::from_iter(steps.chain([schema.to_owned()])), ":s0 a :Reached .");
    assert!(matches!(outcome, Err(Error::NeedsRebuild)), "{outcome:?}");
}
