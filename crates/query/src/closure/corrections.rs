//! How the rows of edits stand to the heads of sources. It takes a few look-ups for each row, whatever the size of the heads.
//!
//! A masked row that the head lacks is in conflict if the head has a *rival*: another value of that subject and predicate which nobody
//! has edited, and which came when the masked one left, or later than that or than the mask. An older value is one of several, and no rival.
//! If the subject is blank, a changed structure has new labels. The rival then has the same predicate and object, and came as the row left.

use std::ops::RangeInclusive;

use tessera_api::{CorrectedRow, CorrectionState};
use tessera_rdf::{Kind, UNNAMED_GRAPH};
use tessera_store::Id;

use crate::error::Result;
use crate::request::quads::{StoredStanding, WhichGraphs};
use crate::{Closure, Pattern, View};

/// So many triples are looked at for a row's rival.
const CANDIDATES_MAX: usize = 1024;
const SUSPECTS_AT_ONCE: usize = 256;

/// A triple for which an edit has a row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EditedTriple {
    /// That of the edit's batch.
    pub sequence: u64,
    /// As N-Triples writes them.
    pub terms: [String; 3],
    /// Whether a purge has left only hashes of that edit's masks. A new value beside one that it adds is then the only sign of a conflict.
    pub has_purged_masks: bool,
}

/// Where a row's rival would be.
struct Suspect {
    row: usize,
    graph: Id,
    pattern: Pattern,
    /// The sequences of the releases that may have brought it.
    came: RangeInclusive<u64>,
}

impl Suspect {
    fn of(
        row: usize,
        (triple, graph): ([Id; 3], Id),
        standing: StoredStanding,
        edited: &EditedTriple,
    ) -> Option<Self> {
        let (sequence, adds) = standing.edit?;
        (standing.supplied_since.is_none() && (!adds || edited.has_purged_masks)).then_some(())?;
        let [subject, predicate, object] = triple.map(Some);
        let is_named = |term: &Id| term.kind() != Kind::Blank;
        let left = standing.retracted_by.filter(|_| !adds);
        let (pattern, came) = match subject.filter(is_named) {
            Some(_) => ([subject, predicate, None], left.unwrap_or(u64::MAX).min(sequence + 1)..=u64::MAX),
            None => ([None, predicate, object.filter(is_named)], left?..=left?),
        };
        Some(Self { row, graph, pattern, came })
    }
}

impl Closure {
    /// A row for each graph in which one of the `edited` triples has had no later edit, with that triple's position.
    pub fn judge_edits(&self, edited: &[EditedTriple]) -> Result<Vec<(usize, CorrectedRow)>> {
        let terms = Vec::from_iter(edited.iter().flat_map(|it| &it.terms).map(String::as_bytes));
        let keys = self.keys(View::Asserted, &terms)?;
        let known = keys.as_chunks().0.iter().enumerate();
        let known = Vec::from_iter(known.filter_map(|(at, &[s, p, o])| Some((at, [s?, p?, o?]))));
        let wanted = known.iter().map(|&(at, triple)| (triple, WhichGraphs::EditedBy(edited[at].sequence)));
        let standings = self.standings(wanted)?;
        let named = standings.iter().map(|it| it.1).filter(|&graph| graph != Id::UNNAMED_GRAPH);
        let (names, mut rows, mut suspects) =
            (self.names(View::Asserted, named.collect())?, Vec::new(), Vec::new());
        for (at, graph, standing) in standings {
            let ((position, triple), adds) = (known[at], standing.edit.is_some_and(|it| it.1));
            suspects.extend(Suspect::of(rows.len(), (triple, graph), standing, &edited[position]));
            let state = match standing.supplied_since.is_some() == adds {
                true => CorrectionState::Agreed,
                false => CorrectionState::Applies,
            };
            let graph = if graph == Id::UNNAMED_GRAPH { UNNAMED_GRAPH.to_owned() } else { names.iri(graph) };
            let triple = edited[position].terms.clone();
            rows.push((position, CorrectedRow { graph, triple, adds, state, rival: None }));
        }
        suspects.chunks(SUSPECTS_AT_ONCE).try_for_each(|some| self.find_rivals(some, &mut rows))?;
        Ok(rows)
    }

    fn find_rivals(&self, suspects: &[Suspect], rows: &mut [(usize, CorrectedRow)]) -> Result<()> {
        let patterns = Vec::from_iter(suspects.iter().map(|it| it.pattern));
        let (mut candidates, mut rivals) = (Vec::new(), Vec::new());
        for (suspect, mut found) in
            suspects.iter().zip(self.triples(View::Asserted, &patterns, Some(CANDIDATES_MAX))?)
        {
            if suspect.pattern[0].is_none() {
                // The mask holds no longer, and the row may be back among the others.
                if found.len() == CANDIDATES_MAX {
                    rows[suspect.row].1.state = CorrectionState::Conflict;
                }
                found.retain(|it| it[0].kind() == Kind::Blank);
            }
            candidates.extend(found.into_iter().map(|triple| (suspect, triple)));
        }
        let wanted = candidates.iter().map(|(suspect, triple)| (*triple, WhichGraphs::One(suspect.graph)));
        for (at, _, standing) in self.standings(wanted)? {
            let (suspect, triple) = candidates[at];
            if standing.edit.is_none() && standing.supplied_since.is_some_and(|it| suspect.came.contains(&it))
            {
                rivals.push((suspect.row, triple));
            }
        }
        rivals.sort_unstable();
        rivals.dedup_by_key(|it| it.0);
        let names = self.names(View::Asserted, rivals.iter().flat_map(|it| it.1).collect())?;
        for (row, triple) in rivals {
            let rival = triple.map(|term| String::from_utf8_lossy(names.one(term)).into_owned());
            (rows[row].1.state, rows[row].1.rival) = (CorrectionState::Conflict, Some(rival));
        }
        Ok(())
    }
}
