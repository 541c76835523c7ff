//! What owners remember of the sizes of cliques.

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
