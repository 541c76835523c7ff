//! Picks those rows of corrections whose subjects their sources have [dropped](tessera_query::Closure::orphans).

use std::collections::BTreeSet;

use tessera_node::Error;
use tessera_query::{CorrectedSubject, EditedRow, Judged, RowTerms};

use crate::versions::VersionReader;

/// Takes the rows of some corrections in portions, in their order.
#[derive(Default)]
pub(crate) struct OrphanPicker {
    /// The sequences of those that have deleted anything so far.
    masking: BTreeSet<u64>,
}

impl OrphanPicker {
    /// For the `rows` that some `edited` ones have given. The function tells by its position whether the batch of one `has_purged_masks`.
    pub async fn pick(
        &mut self,
        reader: VersionReader,
        (edited, has_purged_masks): (&[EditedRow], impl Fn(usize) -> bool),
        mut rows: Vec<Judged>,
    ) -> Result<Vec<Judged>, Error> {
        let subject = |row: &Judged| match &edited[row.at].terms {
            RowTerms::Text([subject, ..]) => Some((edited[row.at].edit.sequence, &**subject)),
            RowTerms::Hashed(..) => None,
        };
        let masked = BTreeSet::from_iter(rows.extract_if(.., |it| !it.adds).filter_map(|it| subject(&it)));
        self.masking.extend(masked.iter().map(|it| it.0));
        let subject_of = |row: &Judged| {
            let (sequence, term) = subject(row)?;
            let is_blank = term.starts_with("_:");
            // A purge leaves no sign of which subject a mask had. Any reworded axiom is a new blank node beside a mask.
            let was_there = match is_blank {
                true => masked.contains(&(sequence, term)),
                false => has_purged_masks(row.at) || self.masking.contains(&sequence),
            };
            let subject =
                || CorrectedSubject { term: term.to_owned(), graph: row.graph.to_string(), was_there };
            (!row.is_supplied && (was_there || is_blank)).then(subject)
        };
        let subjects = Vec::from_iter(BTreeSet::from_iter(rows.iter().filter_map(subject_of)));
        let orphans = BTreeSet::from_iter(reader.run(move |it| it.orphans(&subjects)).await?);
        rows.retain(|it| subject_of(it).is_some_and(|it| orphans.contains(&it)));
        Ok(rows)
    }
}
