//! A query's footprint is reached by every change that alters its answer.

use tessera_query::sparql::Update;
use tessera_query::{Closure, Influence, View};

use crate::fixture::{LIMITS, Metered, PREFIXES, ask, chunk, equality};
use crate::random_query::{Draw, GRAPHS, Graphs};

fn may_reach(closure: &Closure, change: &str, pattern: &str) -> bool {
    let (text, dataset) = (&format!("{PREFIXES} INSERT {{}} WHERE {pattern}"), &Default::default());
    let update = Update { text, base_iri: None, view: View::Expanded, dataset, deletes_only_unnamed: false };
    let mut influence = Influence::new(closure, &equality()).unwrap();
    influence.note(closure, &[chunk(":else :where :too ."), chunk(change)]).unwrap();
    influence.may_reach(closure, &update.outline().unwrap().reads.unwrap()).unwrap()
}

#[test]
fn a_change_of_another_subject_is_told_apart() {
    let data = ":a :id 1 ; :n 5 ; :home :h . :b :id 2 ; :n 5 ; :home :i . :a owl:sameAs :alias .";
    let closure = Metered::build(&[chunk(data)], 3, 1000).reader();
    // (pattern, a change that reaches it, one that does not)
    for (pattern, reaching, other) in [
        ("{ :a ?p ?o }", ":alias :n 6 .", ":b :n :a ."),
        ("{ ?s :id 1 ; :n ?n }", ":a :n 6 .", ":b :n 6 ."),
        ("{ :a :home/:town ?t }", ":h :town :t .", ":i :town :t ."),
        ("{ ?s :id 1 OPTIONAL { ?s :m ?m } }", ":a :m 6 .", ":b :m 6 ."),
        ("{ ?s :id 1 FILTER NOT EXISTS { ?s :m ?m } }", ":new :id 1 .", ":new :m 6 ."),
        ("{ VALUES ?s { :a } ?s :n ?n }", ":a :n 6 .", ":b :n 6 ."),
        ("{ BIND(:a AS ?s) GRAPH :g { ?s :n ?n } }", ":g { :a :n 6 }", ":g { :b :n 6 }"),
        ("{ ?s :n ?n FILTER(?s = :a) }", ":a owl:sameAs :b .", ":b :n 6 ."),
    ] {
        assert!(may_reach(&closure, reaching, pattern) && !may_reach(&closure, other, pattern), "{pattern}");
    }
}

#[test]
fn no_random_query_has_another_answer_after_a_change_that_does_not_reach_it() {
    let mut unreached = 0;
    for seed in 0..300 {
        let mut draw =
            Draw(fastrand::Rng::with_seed(seed), if seed % 3 == 0 { Graphs::Plainly } else { Graphs::Never });
        let graph = GRAPHS[draw.0.usize(..3)];
        let data = format!("{} :a {{ {} }}", draw.triples(), draw.triples());
        let change = format!("{graph} {{ {} }}", draw.triples().split(" .").next().unwrap());
        let versions = Metered::versions(&[chunk(&data), chunk(&change)], 2, 1000).into_iter();
        let versions = Vec::from_iter(versions.map(|it| Closure::local(it.layout, it.partitions)));
        for _ in 0..40 {
            let (depth, view) =
                (draw.0.u8(1..3), [View::Expanded, View::Canonical, View::Asserted][draw.0.usize(..3)]);
            let pattern = draw.group(depth);
            let [before, after] = [0, 1].map(|version| {
                let mut rows = ask(&versions[version], view, LIMITS, &format!("SELECT * {pattern}")).unwrap();
                rows.sort();
                rows
            });
            // The same change, undone, leads from the later version to the earlier.
            for _ in versions.iter().filter(|closure| !may_reach(closure, &change, &pattern)) {
                assert_eq!(before, after, "seed {seed}, {view:?}: {pattern}\nover {data}\nand {change}");
                unreached += 1;
            }
        }
    }
    assert!(unreached > 5000, "only {unreached}");
}
