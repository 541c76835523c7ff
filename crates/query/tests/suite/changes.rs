//! What changed between two versions, whether the later one extends the earlier or was built anew.

use tessera_api::{Changes, Clique};
use tessera_query::VersionPair;

use crate::fixture::{Metered, chunk};

/// Makes `:{name}0` to `:{name}{members - 1}` the same.
fn clique(name: &str, members: usize) -> String {
    (1..members).map(|member| format!(":{name}0 owl:sameAs :{name}{member} . ")).collect()
}

/// The changes that `night` makes to `base`, in each of the ways that a closure can lie.
fn changes(base: &str, night: &str) -> impl Iterator<Item = Changes> {
    let (whole, base, night) = (chunk(&format!("{night} {base}")), chunk(base), chunk(night));
    [usize::MAX, 2].into_iter().flat_map(move |hub_entries_min| {
        let earlier = Metered::build(std::slice::from_ref(&base), 3, hub_entries_min).reader();
        [(vec![base.clone(), night.clone()], 3), (vec![whole.clone()], 5)].map(|(nights, partitions)| {
            let later = Metered::build(&nights, partitions, hub_entries_min).reader();
            VersionPair { from: (1, &earlier), to: (2, &later), same_ids: false }.changes(None).unwrap()
        })
    })
}

fn sizes(cliques: &[Clique]) -> Vec<(u64, u64)> {
    cliques.iter().map(|clique| (clique.members_before, clique.members)).collect()
}

#[test]
fn only_cliques_that_grew_suddenly_are_named_as_such() {
    let base = [clique("a", 300), clique("b", 40), clique("c", 12)].concat();
    // (case, night, the sizes before and after of the cliques that are named)
    let cases: [(_, String, &[_]); 6] = [
        ("nothing happens", ":x :p :y .".into(), &[]),
        ("one more member, which comes first", ":new owl:sameAs :b3 .".into(), &[]),
        ("a giant gains little for its size", ":a7 owl:sameAs :c7 .".into(), &[]),
        ("a giant gains much", ":a7 owl:sameAs :b7 .".into(), &[(300, 340)]),
        ("out of nowhere", clique("d", 11), &[(1, 11)]),
        ("the larger gain first", clique("d", 11) + ":b1 owl:sameAs :c1 .", &[(40, 52), (1, 11)]),
    ];
    for (case, night, expected) in cases {
        for found in changes(&base, &night) {
            assert_eq!(sizes(&found.grown_cliques), expected, "{case}");
        }
    }
}

#[test]
fn contradictions_are_counted_by_rule_and_a_clique_counts_once() {
    let violate = |name: &str, count, rule| -> String {
        (0..count).map(|n| format!(":{name}{n} <urn:tessera:violates> <urn:tessera:{rule}> . ")).collect()
    };
    let base = violate("a", 1500, "one") + &violate("b", 3, "two") + ":b0 owl:sameAs :b1 .";
    let night = violate("a", 1507, "one") + &violate("a", 1, "three");
    for found in changes(&base, &night) {
        let figures = found.contradictions.iter().map(|it| (&*it.rule, it.count, it.new, it.examples.len()));
        assert_eq!(Vec::from_iter(figures), [("one", 1507, 7, 5), ("three", 1, 1, 1), ("two", 2, 0, 0)]);
        assert!(found.contradictions[0].examples.iter().all(|example| example.contains("a150")));
    }
}

#[test]
fn cliques_that_split_are_named_with_their_largest_part() {
    let parts = [clique("a", 300), clique("b", 40), clique("c", 12)].concat();
    let links = ":a7 owl:sameAs :b7 . :x owl:sameAs :y . :c1 :p 1 .";
    let [earlier, later] = [format!("{parts}{links}"), format!("{parts} :c1 owl:sameAs :x .")]
        .map(|input| Metered::build(&[chunk(&input)], 3, usize::MAX).reader());
    let found = VersionPair { from: (1, &earlier), to: (2, &later), same_ids: false }.changes(None).unwrap();
    assert_eq!(sizes(&found.split_cliques)[0], (340, 300));
    assert!(found.split_cliques.iter().all(|clique| clique.members_before != 12));
    // The 40 links to `a0`, two lines for `x` and `y`, and the fact.
    assert_eq!((found.removed, found.removed_is_estimate), (43, false));
}

#[test]
fn the_largest_cliques_are_named_in_order() {
    let base: String = (2..30).map(|members| clique(&format!("of{members}-"), members)).collect();
    for found in changes(&base, ":of29-0 owl:sameAs :new .") {
        let expected: Vec<_> =
            [(29, 30)].into_iter().chain((20..29).rev().map(|size| (size, size))).collect();
        assert_eq!(sizes(&found.largest_cliques), expected);
        assert!(found.largest_cliques[1].member.starts_with("<http://e/of28-"));
    }
}

#[test]
fn long_terms_are_abridged() {
    let long = "é".repeat(5000);
    for found in changes("", &format!(":a :{long} 1 . {}", clique(&long, 2))) {
        assert!(format!("{found:?}").len() < 3000 && found.largest_cliques[0].member.ends_with("é…>"));
    }
}

#[test]
fn predicates_are_counted_as_the_canonical_form_has_them() {
    let base = ":a :same 1 . :a :merges 1, 2 . :b :merges 1, 2 . :a :z 1 .";
    for found in changes(base, ":a owl:sameAs :b . :z owl:sameAs :y . :c :grows 1, 2, 3, 4 .") {
        let counts: Vec<_> =
            found.predicates.iter().map(|it| (&*it.predicate, it.added, it.triples)).collect();
        let same_as = counts.iter().position(|(predicate, ..)| predicate.ends_with("#sameAs>")).unwrap();
        let expected = [
            ("<http://e/grows>", 4, 4),
            ("<http://e/merges>", -2, 2),
            ("<http://e/y>", 1, 1),
            ("<http://e/z>", -1, 0),
        ];
        assert_eq!([&counts[..same_as], &counts[same_as + 1..]].concat(), expected);
    }
}

#[test]
fn predicates_are_compared_across_pages() {
    let facts =
        |numbers: std::ops::Range<u32>| -> String { numbers.map(|n| format!(":s{n} :p{n} :o . ")).collect() };
    let night = format!("{} :t :p50000 :o, :u . :p60000 owl:sameAs :p60001 .", facts(10..70_020));
    let [earlier, later] =
        [facts(0..70_000), night].map(|text| Metered::build(&[chunk(&text)], 2, usize::MAX).reader());
    let found = VersionPair { from: (1, &earlier), to: (2, &later), same_ids: false }.changes(None).unwrap();
    let added =
        |name: &str| found.predicates.iter().find(|it| it.predicate.ends_with(name)).map(|it| it.added);
    assert_eq!(
        ["/p50000>", "/p60000>", "/p60001>", "/p0>", "/p70019>"].map(added),
        [2, 1, -1, -1, 1].map(Some)
    );
    assert_eq!(found.predicates_changed, 10 + 20 + 3 + 1, "the last is owl:sameAs");
}
