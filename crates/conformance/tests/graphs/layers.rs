//! Chunks are loaded beneath others that came earlier, as live batches are beneath a draft's.

use tessera_conformance::history::Batch;
use tessera_engine::StampedChunks;

use super::*;

/// Added to the stamps of the upper history.
const ABOVE: u64 = 1 << 53;

/// The lower history has every kind of batch. The upper one adds and deletes rows, whether or not they are there.
fn check_layers(case: &Case) -> Result<(), String> {
    let (rules, mut rng, triples) = (case.rule_set(), Rng::with_seed(!case.seed), case.triples());
    let [mut lower, mut upper, mut both] = [0, 1, 2].map(|it| History::new(triples.clone(), case.seed + it));
    let (mut closure, mut rows) = (Checkpoint::empty(rng.usize(1..6)), BTreeSet::new());
    lower.add_all();
    for night in 0..8 {
        (0..rng.usize(..3)).for_each(|_| lower.harder_step());
        rows.extend(lower.replay());
        let count = rng.usize(..6);
        let edited = rng.choose_multiple(&rows, count).into_iter().cloned();
        let edits =
            edited.map(|(graph, it)| (if rng.bool() { Action::Add } else { Action::Delete }, graph, it));
        upper.batches.push(Batch {
            replaces: None,
            rows: edits.collect(),
            band: tessera_rdf::Band::Edit,
            is_withdrawn: false,
        });
        upper.batches[rng.usize(..=night)].is_withdrawn |= rng.u8(..4) == 0;

        let ((mut changeset, mut chunks), (edits, their_chunks)) = (lower.changeset(), upper.changeset());
        let first = chunks.len() as u32;
        let lifted = |it: &StampedChunks| StampedChunks {
            first_chunk: first + it.first_chunk,
            stamp: ABOVE + it.stamp,
            band: it.band,
        };
        changeset.stamps.extend(edits.stamps.iter().map(lifted));
        changeset.forgotten.extend(edits.forgotten.iter().map(|stamp| ABOVE + stamp));
        chunks.extend(
            their_chunks.into_iter().map(|chunk| Chunk { position: first + chunk.position, ..chunk }),
        );

        let changesets = in_portions((changeset, chunks), case.seed + night as u64);
        let setting =
            run_night(&rules, &mut closure, changesets, |rng| cramped(case, workers(rng), rng), &mut rng)?;
        both.batches = [&lower.batches[..], &upper.batches].concat();
        assert_eq!(dataset(&closure), both.replay(), "night {night}");
        let asserted = Case { increments: vec![Vec::from_iter(union(&both.replay()))], ..case.clone() };
        check(&asserted, &setting, &closure).map_err(|error| format!("night {night}: {error}"))?;
    }
    Ok(())
}

#[test]
fn the_highest_stamp_decides_whichever_changeset_brought_it() {
    check_cases(Case::random_cliques, 0..30, check_layers);
    check_cases(Case::random_wide, 0..16, check_layers);
}
