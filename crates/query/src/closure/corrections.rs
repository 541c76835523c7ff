//! How the rows of edits stand to the heads of sources. It takes a few look-ups for each row, whatever the size of the heads.
//!
//! A masked row that the head lacks is in conflict if the head has a *rival*: another value of that subject and predicate which nobody
//! has edited, and which came when the masked one left, or later than that or than the mask. An older value is one of several, and no rival.
//! If the subject is blank, a changed structure has new labels. The rival then has the same predicate and object, and came as the row left, or later.

use tessera_api::{CorrectedRow, CorrectionState};
use tessera_rdf::{Kind, UNNAMED_GRAPH};
use tessera_store::Id;

use super::ages::{Age, Ages, Bases};
use crate::error::Result;
use crate::request::quads::{CANDIDATES_MAX, GraphFilter, WhichGraphs};
use crate::{Closure, Pattern, View};

const SUSPECTS_AT_ONCE: usize = 256;

/// A triple for which an edit has a row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EditedTriple {
    /// That of the edit's batch.
    pub sequence: u64,
    /// A hash of that batch's id, which no restore changes.
    pub batch: u64,
    /// As N-Triples writes them.
    pub terms: [String; 3],
    /// Whether a purge has left only hashes of that edit's masks. A new value beside one that it adds is then the only sign of a conflict.
    pub has_purged_masks: bool,
}

/// A row that may have a rival.
pub(super) struct Suspect<'a> {
    pub row: usize,
    pub graph: Id,
    pub edited: &'a EditedTriple,
    /// Where its rival would be.
    pub pattern: Pattern,
    pub left: Left,
    pub ages: &'a Ages,
}

/// When a masked row left the head.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Left {
    Never,
    With(u64),
    /// With the source's base, or before it.
    Folded,
}

impl<'a> Suspect<'a> {
    /// Unless it is a row of a blank node that has not left.
    pub fn of(
        row: usize,
        (triple, graph): ([Id; 3], Id),
        left: Left,
        edited: &'a EditedTriple,
        ages: &'a Ages,
    ) -> Option<Self> {
        let [subject, predicate, object] = triple.map(Some);
        let is_named = |term: &Id| term.kind() != Kind::Blank;
        let pattern = match subject.filter(is_named) {
            Some(_) => [subject, predicate, None],
            None if left == Left::Never => return None,
            None => [None, predicate, object.filter(is_named)],
        };
        Some(Self { row, graph, edited, pattern, left, ages })
    }

    /// Whether a `value` that has been supplied `since` some release came as the row left, or later.
    pub fn came_as_it_left(&self, value: &[&[u8]; 3], since: u64) -> bool {
        match self.left {
            Left::Never => false,
            Left::With(left) => since >= left,
            Left::Folded if since > self.ages.base => true,
            Left::Folded => self.ages.has(Age::CameAsItLeft(self.edited, value)),
        }
    }

    /// Whether it came after the edit. That tells nothing of a blank node's row.
    pub fn came_after_edit(&self, value: &[&[u8]; 3], since: u64) -> bool {
        self.pattern[0].is_some()
            && since > self.edited.sequence
            && (since > self.ages.base || !self.ages.has(Age::CameBefore(self.edited, value)))
    }
}

impl Closure {
    /// A row for each graph in which one of the `edited` triples has had no later edit, with that triple's position.
    pub fn judge_edits(&self, edited: &[EditedTriple], bases: &Bases) -> Result<Vec<(usize, CorrectedRow)>> {
        let (known, unfolded) = (self.known_triples(edited)?, Ages::default());
        let wanted = known.iter().map(|&(at, triple)| (triple, WhichGraphs::EditedBy(edited[at].sequence)));
        let standings = self.standings(wanted)?;
        let named = standings.iter().map(|it| it.1).filter(|&graph| graph != Id::UNNAMED_GRAPH);
        let (names, mut rows, mut suspects) =
            (self.names(View::Asserted, named.collect())?, Vec::new(), Vec::new());
        for (at, graph, standing) in standings {
            let ((position, triple), adds) = (known[at], standing.edit.is_some_and(|it| it.1));
            let state = match standing.supplied_since.is_some() == adds {
                true => CorrectionState::Agreed,
                false => CorrectionState::Applies,
            };
            let iri = if graph == Id::UNNAMED_GRAPH { UNNAMED_GRAPH.to_owned() } else { names.iri(graph) };
            let (row, ages) = (&edited[position], bases.get(&iri).unwrap_or(&unfolded));
            if standing.supplied_since.is_none() && (!adds || row.has_purged_masks) {
                let left = if adds { Left::Never } else { ages.left(row, standing) };
                suspects.extend(Suspect::of(rows.len(), (triple, graph), left, row, ages));
            }
            rows.push((
                position,
                CorrectedRow { graph: iri, triple: row.terms.clone(), adds, state, rival: None },
            ));
        }
        let crowded = self.for_each_value(&suspects, None, |suspect, value, since, is_edited| {
            let row = &mut rows[suspect.row].1;
            if row.rival.is_none()
                && !is_edited
                && (suspect.came_as_it_left(value, since) || suspect.came_after_edit(value, since))
            {
                row.rival = Some(value.map(|term| String::from_utf8_lossy(term).into_owned()));
                row.state = CorrectionState::Conflict;
            }
        })?;
        // Their masks hold no longer, and they may be back among the others.
        crowded.into_iter().for_each(|row| rows[row].1.state = CorrectionState::Conflict);
        Ok(rows)
    }

    /// Hands `take` the supplied values that may be rivals of `suspects`, with the releases that brought them, and whether they have been edited.
    /// Those are the asserted values, or else all that a `base` has in its graph. Gives the rows of blank nodes for which there are too many.
    pub(super) fn for_each_value(
        &self,
        suspects: &[Suspect],
        base: Option<(Id, u64)>,
        mut take: impl FnMut(&Suspect, &[&[u8]; 3], u64, bool),
    ) -> Result<Vec<usize>> {
        let mut crowded = Vec::new();
        for suspects in suspects.chunks(SUSPECTS_AT_ONCE) {
            // Only the asserted triples can be found by their objects.
            let (of_base, suspects): (Vec<_>, Vec<_>) =
                suspects.iter().partition(|it| base.is_some() && it.pattern[0].is_some());
            let (patterns, mut candidates) =
                (Vec::from_iter(suspects.iter().map(|it| it.pattern)), Vec::new());
            if let Some((graph, base)) = base {
                let (patterns, graph) =
                    (of_base.iter().map(|it| it.pattern), GraphFilter::SuppliedAt(graph, base));
                self.ask_for_quads(patterns.enumerate(), &graph, None, CANDIDATES_MAX, &mut |found| {
                    candidates.extend(found.into_iter().map(|(at, triple, _)| (of_base[at], triple)));
                    Ok(())
                })?;
            }
            for (suspect, mut found) in
                suspects.into_iter().zip(self.triples(View::Asserted, &patterns, Some(CANDIDATES_MAX))?)
            {
                if suspect.pattern[0].is_none() {
                    crowded.extend((found.len() == CANDIDATES_MAX).then_some(suspect.row));
                    found.retain(|it| it[0].kind() == Kind::Blank);
                }
                candidates.extend(found.into_iter().map(|triple| (suspect, triple)));
            }
            let wanted =
                candidates.iter().map(|(suspect, triple)| (*triple, WhichGraphs::One(suspect.graph)));
            let mut supplied = Vec::from_iter(
                self.standings_at(base.map_or(u64::MAX, |it| it.1), wanted)?.into_iter().filter_map(
                    |(at, _, standing)| {
                        Some((candidates[at], standing.supplied_since?, standing.edit.is_some()))
                    },
                ),
            );
            supplied.sort_unstable_by_key(|((suspect, triple), ..)| (suspect.row, *triple));
            for some in supplied.chunks(CANDIDATES_MAX) {
                let names = self.names(View::Asserted, some.iter().flat_map(|it| it.0.1).collect())?;
                for &((suspect, triple), since, is_edited) in some {
                    take(suspect, &triple.map(|term| names.one(term)), since, is_edited);
                }
            }
        }
        Ok(crowded)
    }

    /// The ids of those `edited` triples whose terms are known, each after its position.
    pub(super) fn known_triples(&self, edited: &[EditedTriple]) -> Result<Vec<(usize, [Id; 3])>> {
        let terms = Vec::from_iter(edited.iter().flat_map(|it| &it.terms).map(String::as_bytes));
        let keys = self.keys(View::Asserted, &terms)?;
        let known = keys.as_chunks().0.iter().enumerate();
        Ok(known.filter_map(|(at, &[s, p, o])| Some((at, [s?, p?, o?]))).collect())
    }
}
