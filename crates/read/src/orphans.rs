//! Picks those rows of corrections whose subjects their sources have [dropped](tessera_query::Closure::orphans).

use std::collections::BTreeSet;

use tessera_api::{CorrectedRow, CorrectionState};
use tessera_node::Error;
use tessera_query::{CorrectedSubject, EditedTriple};

use crate::versions::VersionReader;

/// Takes the rows of some corrections in portions, in their order.
#[derive(Default)]
pub(crate) struct OrphanPicker {
    /// The sequences of those that have deleted anything so far.
    masking: BTreeSet<u64>,
}

impl OrphanPicker {
    /// Each of the `rows` comes after its position among the `edited` triples.
    pub async fn pick(
        &mut self,
        reader: VersionReader,
        edited: &[EditedTriple],
        mut rows: Vec<(usize, CorrectedRow)>,
    ) -> Result<Vec<(usize, CorrectedRow)>, Error> {
        let masks =
            rows.extract_if(.., |it| !it.1.adds).map(|(at, _)| (edited[at].sequence, &edited[at].terms[0]));
        let masked = BTreeSet::from_iter(masks);
        self.masking.extend(masked.iter().map(|it| it.0));
        let subject_of = |(at, row): &(usize, CorrectedRow)| {
            let EditedTriple { sequence, terms: [term, ..], has_purged_masks, .. } = &edited[*at];
            let is_blank = term.starts_with("_:");
            // A purge leaves no sign of which subject a mask had. Any reworded axiom is a new blank node beside a mask.
            let was_there = match is_blank {
                true => masked.contains(&(*sequence, term)),
                false => *has_purged_masks || self.masking.contains(sequence),
            };
            let subject = || CorrectedSubject { term: term.clone(), graph: row.graph.clone(), was_there };
            (row.state != CorrectionState::Agreed && (was_there || is_blank)).then(subject)
        };
        let subjects = Vec::from_iter(BTreeSet::from_iter(rows.iter().filter_map(subject_of)));
        let orphans = BTreeSet::from_iter(reader.run(move |it| it.orphans(&subjects)).await?);
        rows.retain(|it| subject_of(it).is_some_and(|it| orphans.contains(&it)));
        Ok(rows)
    }
}
