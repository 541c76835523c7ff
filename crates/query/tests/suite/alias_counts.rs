//! What owners remember of the sizes of cliques.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tessera_query::{AliasCounts, Closure, Error, LocalShards, Reply, Request, Shards, View, answer};

use crate::fixture::{LIMITS, Metered, ask, chunk};

struct Keeping(LocalShards, Vec<AliasCounts>);

impl Shards for Keeping {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let Self(LocalShards { layout, partitions }, counts) = self;
        requests
            .iter()
            .map(|(at, it)| Ok(answer(layout, &partitions[*at], None, &counts[*at], it)?))
            .collect()
    }
}

#[test]
fn they_keep_to_their_room_and_counts_are_the_same_without_it() {
    let same_as = "<http://www.w3.org/2002/07/owl#sameAs>";
    let line = |n: u32| format!("<e:a{n}> {same_as} <e:b{n}> ; <e:p> <e:a{}> .\n", (n + 1) % 1000);
    let night = [chunk(&String::from_iter((0..1000).map(line)))];
    // (the room, and whether the counts of some partition fit)
    for (bytes, is_used) in [(0, false), (8000, true), (1 << 20, true)] {
        let (local, room) =
            (Metered::versions(&night, 4, 1 << 20).remove(0), Arc::new(AtomicU64::new(bytes)));
        let counts = Vec::from_iter((0..4).map(|_| AliasCounts::within(room.clone())));
        let closure = Closure::new(local.layout.clone(), Arc::new(Keeping(local, counts)));
        let count = ask(&closure, View::Expanded, LIMITS, "SELECT (COUNT(*) AS ?n) { ?s <e:p> ?o }").unwrap();
        assert!(count[0].contains("4000"), "{count:?}");
        assert_eq!(room.load(Relaxed) < bytes, is_used);
        drop(closure);
        assert_eq!(room.load(Relaxed), bytes);
    }
}

#[test]
fn cliques_that_are_looked_up_count_like_those_that_are_kept() {
    let random = &mut fastrand::Rng::with_seed(1);
    for _ in 0..20 {
        let mut line = |_| {
            let [subject, object] = [(); 2].map(|()| random.u8(..80).min(random.u8(..80)));
            format!(
                ":n{subject} {} :n{object} .",
                random.choice([":p", ":p", ":q", ":q", "owl:sameAs"]).unwrap()
            )
        };
        let nights = [(); 3].map(|()| chunk(&String::from_iter((0..60).map(&mut line))));
        let local = Metered::versions(&nights, 3, random.choice([3, 1 << 20]).unwrap()).pop().unwrap();
        for bytes in [0, 1 << 20] {
            let room = Arc::new(AtomicU64::new(bytes));
            let counts = Vec::from_iter((0..3).map(|_| AliasCounts::within(room.clone())));
            let shards = LocalShards { layout: local.layout.clone(), partitions: local.partitions.clone() };
            let closure = Closure::new(local.layout.clone(), Arc::new(Keeping(shards, counts)));
            let rows = |query: &str| ask(&closure, View::Expanded, LIMITS, query).unwrap();
            for (pattern, by) in [("?s ?p ?o", "?p"), ("?s :p ?o", "?o"), ("?s :q ?o", "?s")] {
                let mut listed = BTreeMap::<String, u64>::new();
                for row in rows(&format!("SELECT {by} {{ {pattern} }}")) {
                    *listed.entry(row).or_default() += 1;
                }
                let counted = rows(&format!("SELECT {by} (COUNT(*) AS ?n) {{ {pattern} }} GROUP BY {by}"));
                let counted = counted.iter().map(|row| {
                    let (key, count) = row.split_once('\t').unwrap();
                    (
                        key.to_owned(),
                        count.trim_start_matches('"').split('"').next().unwrap().parse().unwrap(),
                    )
                });
                assert_eq!(BTreeMap::from_iter(counted), listed, "{pattern} by {by} in {bytes} bytes");
            }
        }
    }
}

/// Counts the entries that scans have brought.
struct Scanned(LocalShards, AtomicU64);

impl Shards for Scanned {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let replies = self.0.ask(requests)?;
        for reply in &replies {
            if let Reply::Scan(entries, _) = reply {
                self.1.fetch_add(entries.len() as u64, Relaxed);
            }
        }
        Ok(replies)
    }
}

#[test]
fn members_are_handed_on_before_all_cliques_are_listed() {
    const CLIQUES: u64 = 300_000;
    // Each has two aliases, or one, so that some reach from one page into the next.
    let line = |n| format!(":a{n} owl:sameAs :b{n}, :{}{n} .\n", if n % 3 == 0 { 'b' } else { 'c' });
    let local = Metered::versions(&[chunk(&String::from_iter((0..CLIQUES).map(line)))], 1, 1 << 20).remove(0);
    let shards = Arc::new(Scanned(local, AtomicU64::new(0)));
    let (mut aliases, mut cliques, mut held) = (0, 0, 0);
    let take = |_, member: &[u8], canonical: &[u8]| {
        held = held.max(shards.1.load(Relaxed).saturating_sub(aliases));
        *(if member == canonical { &mut cliques } else { &mut aliases }) += 1;
    };
    Closure::new(shards.0.layout.clone(), shards.clone()).for_each_member_in(0, take).unwrap();
    assert_eq!((cliques, aliases), (CLIQUES, CLIQUES / 3 * 5));
    assert!(held < aliases / 2, "{held} of {aliases}");
}
