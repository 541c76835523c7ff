//! Finds the new values that a head has in the place of a row that it has dropped. All values in that place and graph are looked at, in pages.
//!
//! A value is *new* if it came when that row left, or later than that or than the edit. An older value is one of several.

use std::collections::{BTreeMap, HashMap};

use tessera_api::Hook;
use tessera_rdf::{IdentityHash, Kind};
use tessera_store::Id;

use super::ages::{Age, Ages, identity};
use super::corrections::{Edit, Placed};
use super::pages::FETCH_ROWS;
use crate::error::Result;
use crate::request::quads::{GraphFilter, QuadMatch, StoredStanding, WhichGraphs};
use crate::{Closure, Pattern, View};

/// When a row left the head.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Left {
    Never,
    With(u64),
    /// With the source's base, or before it.
    Folded,
}

/// A place where a new value would bear on an edit.
pub(super) struct Suspect<'a> {
    pub edit: &'a Edit,
    pub graph: Id,
    pub pattern: Pattern,
    /// That of the row that was there.
    pub identity: u128,
    pub left: Left,
    pub ages: &'a Ages,
}

/// A triple that a head has in such a place.
pub(super) struct Value<'a> {
    pub keys: [Id; 3],
    pub terms: [&'a [u8]; 3],
    pub identity: u128,
    pub since: u64,
    /// When it last left the head.
    left: Option<u64>,
    pub is_edited: bool,
}

impl Suspect<'_> {
    pub fn came_as_it_left(&self, value: &Value) -> bool {
        match self.left {
            Left::Never => false,
            Left::With(left) => value.since >= left,
            Left::Folded if value.since > self.ages.base => true,
            Left::Folded => self.ages.has(|| Age::CameAsItLeft { row: self.identity, value: value.identity }),
        }
    }

    pub fn came_after_edit(&self, value: &Value) -> bool {
        value.since > self.edit.sequence
            && (value.since > self.ages.base || self.ages.came_after(self.edit.batch, value.identity))
    }

    /// What a purge notes of a new `value`, since the order of the stamps may not outlive it.
    pub fn fact(&self, value: &Value) -> Age {
        Age::CameAfter { edit: self.edit.batch, value: value.identity }
    }

    /// What a purge or a fold notes if another structure has stood in this place.
    pub fn replacement(&self) -> Age {
        Age::Replaced { edit: self.edit.batch, anchor: self.identity }
    }

    pub fn is_new(&self, value: &Value) -> bool {
        self.came_as_it_left(value) || self.came_after_edit(value) || self.edit.knows(|| self.fact(value))
    }

    /// No value that has been supplied for longer is new.
    fn earliest(&self) -> u64 {
        match self.left {
            _ if !self.edit.facts.is_empty() => 0,
            Left::Never => self.edit.sequence,
            Left::With(left) => left.min(self.edit.sequence),
            Left::Folded => 0,
        }
    }
}

/// Which values of a place are looked at.
#[derive(Clone, Copy)]
pub(super) enum Values {
    /// The asserted ones that the head has.
    Present,
    /// All that the release with this sequence has.
    Of(u64),
    /// Those that had left the head by then, since the last fold.
    LeftBy(u64),
}

/// A corrected structure, with the positions of the rows that name it.
pub(super) type Hooked<'a> = (&'a Hook, Vec<usize>);

impl Closure {
    /// The places from which the structures of some `placed` rows hang, if the standing of the anchor after a `sequence` is `wanted`.
    pub(super) fn anchors<'a>(
        &self,
        placed: &[Placed<'a>],
        sequence: u64,
        wanted: impl Fn(StoredStanding) -> bool,
    ) -> Result<(Vec<Suspect<'a>>, Vec<Hooked<'a>>)> {
        let mut hooks = BTreeMap::<_, Hooked>::new();
        for (position, (row, hook)) in
            placed.iter().enumerate().filter_map(|(at, it)| Some((at, (it, it.hook?))))
        {
            let key = (row.row.edit.batch, hook.graph, hook.anchor);
            hooks.entry(key).or_insert((hook, Vec::new())).1.push(position);
        }
        let hooks = Vec::from_iter(hooks.into_values());
        let keys = self.keys_by_hash(&Vec::from_iter(hooks.iter().flat_map(|it| it.0.anchor)))?;
        let keys: &[Pattern] = keys.as_chunks().0;
        let known = keys.iter().zip(&hooks).enumerate().filter_map(|(at, (&[s, p, o], it))| {
            Some((at, ([s?, p?, o?], WhichGraphs::One(placed[it.1[0]].graph))))
        });
        let (known, mut standings) = (Vec::from_iter(known), vec![StoredStanding::default(); hooks.len()]);
        for (at, _, standing) in self.standings_at(sequence, known.iter().map(|it| it.1))? {
            standings[known[at].0] = standing;
        }
        let suspect = |((hooked, &[subject, predicate, object]), standing): ((Hooked<'a>, &Pattern), _)| {
            let (hook, row) = (hooked.0, &placed[hooked.1[0]]);
            let pattern = match hook.hangs_from_subject {
                true => [Some(subject?), Some(predicate?), None],
                false => [None, Some(predicate?), Some(object?)],
            };
            let identity = IdentityHash::of(&[hook.anchor.map(u64::to_le_bytes).as_flattened()]);
            let (edit, graph, ages) = (&*row.row.edit, row.graph, row.ages);
            let suspect =
                Suspect { edit, graph, pattern, identity, left: ages.left(identity, standing), ages };
            wanted(standing).then_some((suspect, hooked))
        };
        Ok(hooks.into_iter().zip(keys).zip(standings).filter_map(suspect).unzip())
    }

    /// For each of some `suspects`, whether a new structure has stood in its place, and had left again by some `sequence`.
    pub(super) fn were_replaced(&self, suspects: &[Suspect], sequence: u64) -> Result<Vec<bool>> {
        let is_noted = |it: &Suspect| it.ages.has(|| it.replacement()) || it.edit.knows(|| it.replacement());
        let mut all = Vec::from_iter(suspects.iter().map(is_noted));
        self.for_each_value(suspects, Values::LeftBy(sequence), |position, value| {
            let suspect = &suspects[position];
            all[position] |= value.keys[2].kind() == Kind::Blank
                && value.left > Some(suspect.ages.base)
                && suspect.is_new(value);
        })?;
        Ok(all)
    }

    /// Hands `take` the position of each of the `suspects`, with each of the `values` in its place that may be new.
    pub(super) fn for_each_value(
        &self,
        suspects: &[Suspect],
        values: Values,
        mut take: impl FnMut(usize, &Value),
    ) -> Result<()> {
        let mut places = BTreeMap::<_, HashMap<Pattern, Vec<usize>>>::new();
        for (position, Suspect { graph, pattern, .. }) in suspects.iter().enumerate() {
            // Only the asserted triples can be found by their objects.
            let is_in_quads = pattern[0].is_some() && !matches!(values, Values::Present);
            if is_in_quads || !matches!(values, Values::LeftBy(_)) {
                places.entry((*graph, is_in_quads)).or_default().entry(*pattern).or_default().push(position);
            }
        }
        let (sequence, has_left) = match values {
            Values::Present => (u64::MAX, false),
            Values::Of(sequence) => (sequence, false),
            Values::LeftBy(sequence) => (sequence, true),
        };
        let since = |it: &StoredStanding| if has_left { it.last_came } else { it.supplied_since };
        for ((graph, is_in_quads), places) in places {
            let (patterns, groups): (Vec<_>, Vec<_>) = places.into_iter().unzip();
            let earliest = |group: &Vec<usize>| group.iter().map(|it| suspects[*it].earliest()).min();
            let earliest = Vec::from_iter(groups.iter().map(earliest));
            let mut look = |mut found: Vec<QuadMatch>| {
                found.retain(|(at, triple, _)| patterns[*at][0].is_some() || triple[0].kind() == Kind::Blank);
                let wanted = found.iter().map(|it| (it.1, WhichGraphs::One(graph)));
                let mut values = self.standings_at(sequence, wanted)?;
                values.retain(|(at, _, standing)| since(standing) >= earliest[found[*at].0]);
                values.sort_unstable_by_key(|it| found[it.0]);
                let keys =
                    |range| <[(usize, _, _)]>::iter(&values[range]).flat_map(|it| found[it.0].1).collect();
                self.for_each_names(
                    View::Asserted,
                    values.len(),
                    self.names_bytes_max,
                    keys,
                    |range, names| {
                        for &(at, _, standing) in &values[range] {
                            let (group, keys, _) = found[at];
                            let (terms, since) =
                                (keys.map(|it| names.one(it)), since(&standing).unwrap_or(0));
                            let (is_edited, left) = (standing.edit.is_some(), standing.last_left);
                            let value =
                                Value { keys, terms, identity: identity(terms), since, left, is_edited };
                            groups[group].iter().for_each(|position| take(*position, &value));
                        }
                        Ok(())
                    },
                )
            };
            if is_in_quads {
                let graph =
                    if has_left { GraphFilter::LeftBy } else { GraphFilter::SuppliedAt }(graph, sequence);
                self.ask_for_quads(
                    patterns.iter().copied().enumerate(),
                    &graph,
                    None,
                    FETCH_ROWS,
                    &mut look,
                )?;
            } else {
                self.quads(&patterns, &GraphFilter::among([graph]), None, FETCH_ROWS, &mut look)?;
            }
        }
        Ok(())
    }
}
