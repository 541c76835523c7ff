//! Which member loads which chunk of a changeset.
//!
//! Loading ends when the last member is done, and fetching a chunk costs less than loading it. So balance
//! comes first, and a chunk is read from a local copy where that costs no balance.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::policy::capacities;
use crate::{Catalog, Chunk, NodeId, Slot, planted};

/// The chunks of each member, with their positions in the changeset.
pub type ChunkShares = BTreeMap<NodeId, Vec<(u32, Chunk)>>;

/// The chunks of `batches`, in the order of their positions.
pub fn chunks_of<'c>(catalog: &'c Catalog, slot: Slot, batches: &[String]) -> Vec<&'c Chunk> {
    let (late, early) = batches.split_at(usize::from(planted("swapped-batches") && batches.len() == 2));
    early.iter().chain(late).flat_map(|batch| catalog.input(slot, batch).1).collect()
}

/// A share for every member. Each of the `chunks`, whose positions begin at `first`, is in exactly one.
pub fn share_out(catalog: &Catalog, members: &[NodeId], first: u32, chunks: &[&Chunk]) -> ChunkShares {
    let count = chunks.len();
    let chunks = (first..).zip(chunks).map(|(at, chunk)| {
        ((at, **chunk), chunk.triples, catalog.files.recorded()[&chunk.file].holders.as_slice())
    });
    deal(chunks.collect(), &capacities(catalog, &members.iter().copied().collect(), count))
}

/// A hash of who has got which.
pub fn fingerprint(shares: &ChunkShares) -> u64 {
    let dealt = shares.iter().flat_map(|(member, share)| share.iter().flat_map(|(at, _)| [member.0, *at]));
    xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(dealt.flat_map(u32::to_le_bytes)))
}

/// The largest chunks go first, each to the least loaded of its holders unless that would put the holder
/// over its due, and otherwise to the least loaded of all.
fn deal<C>(
    mut chunks: Vec<(C, u64, &[NodeId])>,
    capacities: &BTreeMap<NodeId, usize>,
) -> BTreeMap<NodeId, Vec<C>> {
    chunks.sort_by_key(|(_, triples, _)| Reverse(*triples));
    let all_triples: u64 = chunks.iter().map(|(_, triples, _)| triples).sum();
    // Loads are what the most capable member would do in the same time.
    let scale = capacities.values().copied().max().unwrap_or(1) as u64;
    let due = (all_triples * scale).div_ceil(capacities.values().sum::<usize>() as u64);
    let mut shares: BTreeMap<_, _> = capacities.keys().map(|member| (*member, (0, Vec::new()))).collect();
    for (file, triples, holders) in chunks {
        let load_with = |member: &&NodeId| (shares[*member].0 + triples) * scale / capacities[*member] as u64;
        let holder = holders
            .iter()
            .filter(|it| capacities.contains_key(it) && load_with(it) <= due)
            .min_by_key(load_with);
        let lightest = || capacities.keys().min_by_key(|it| (load_with(it), !holders.contains(it)));
        let member = *holder.or_else(lightest).expect("an attempt has members");
        let (load, files) = shares.get_mut(&member).expect("every member has a share");
        *load += triples;
        files.push(file);
    }
    shares.into_iter().map(|(member, (_, files))| (member, files)).collect()
}

#[test]
fn each_chunk_is_dealt_once_evenly_and_mostly_to_a_holder() {
    // (members, nodes that hold chunks, chunks, least percentage read locally)
    for (members, nodes, count, local_percent) in
        [(1, 1, 5, 100), (50, 50, 6_000, 95), (50, 50, 75, 50), (2, 8, 64, 50)]
    {
        let mut random = fastrand::Rng::with_seed(7);
        let holders: Vec<_> = (0..count).map(|_| random.choose_multiple((0..nodes).map(NodeId), 3)).collect();
        let file = |number| crate::FileId { job: crate::JobId(0), number };
        let chunks =
            holders.iter().zip(0..).map(|(holders, number)| (file(number), 1_000, holders.as_slice()));
        let shares = deal(chunks.collect(), &(0..members).map(|member| (NodeId(member), 16)).collect());

        let mut dealt: Vec<_> = shares.values().flatten().copied().collect();
        dealt.sort();
        assert_eq!(dealt, Vec::from_iter((0..count).map(file)));
        assert!(shares.values().all(|share| share.len() as u64 <= count.div_ceil(members.into())));
        let is_local =
            |(member, file): &(&NodeId, &crate::FileId)| holders[file.number as usize].contains(member);
        let local = shares.iter().flat_map(|(member, share)| share.iter().map(move |file| (member, file)));
        assert!(local.filter(is_local).count() as u64 * 100 >= count * local_percent, "{members} members");
    }
}
