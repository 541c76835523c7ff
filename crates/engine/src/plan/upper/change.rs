//! What differs between two programs of the upper layer.
//!
//! A rule is *kept* if it is written alike and lowered alike: in the same stratum, and with each atom reading the same layers. Its
//! internal relations then hold the same, and keep their numbers. Any other rule counts as removed and added, and its relations get
//! numbers that the closure has never used.

use hashbrown::HashMap;
use tessera_rules::UpperRule;
use tessera_store::Id;

use super::{Clause, Component, UpperProgram};
use crate::plan::Predicate;

/// Half of all the numbers for internal relations. A closure that has used up so many is rebuilt.
const RELATIONS_USED_MAX: u32 = 1 << 23;

/// What is kept, removed or added as a whole.
pub(super) struct Part {
    pub source: Source,
    /// For each atom, whether it reads the upper layer's facts, and whether those of its own stratum.
    pub reads: Vec<[bool; 2]>,
    /// The positions of its internal relations among all.
    pub relations: Vec<usize>,
}

#[derive(PartialEq)]
pub(super) enum Source {
    Data([String; 3]),
    /// It has no name.
    Rule {
        rule: Box<UpperRule>,
        stratum: usize,
    },
    CanonicalMembers,
}

impl Source {
    /// Tells nearly all sources apart.
    fn key(&self) -> (Option<&[String; 3]>, Option<u128>) {
        match self {
            Self::Data(fact) => (Some(fact), None),
            Self::Rule { rule, .. } => (None, Some(rule.identity)),
            Self::CanonicalMembers => (None, None),
        }
    }
}

/// The numbers of the internal relations. Further ones count on from the last.
#[derive(Default)]
pub(super) struct Numbering(pub Vec<u32>);

impl Numbering {
    pub fn of(&self, position: usize) -> u32 {
        let listed = position.min(self.0.len().saturating_sub(1));
        self.0.get(listed).unwrap_or(&0) + (position - listed) as u32
    }
}

pub(crate) struct UpperChange {
    /// The numbers for the relations of the later program.
    pub relations: Vec<u32>,
    /// The removed rules' clauses that conclude facts, and their internal relations.
    pub removed: Vec<Clause>,
    pub lost_relations: Vec<Id>,
    /// Whether the earlier program [read ahead](UpperProgram::reads_ahead).
    pub has_read_ahead: bool,
}

impl UpperProgram {
    fn clauses(&mut self) -> impl Iterator<Item = &mut Clause> {
        self.components.iter_mut().flat_map(|component| match component {
            Component::Clauses { clauses, .. } => clauses,
            Component::Groups(groups) => &mut groups.clauses,
        })
    }

    fn relation_count(&self) -> usize {
        self.parts.iter().map(|part| part.relations.len()).sum()
    }

    /// For each part, its position in the `earlier` program, if it is kept.
    fn origins(&self, earlier: &Self) -> Vec<Option<usize>> {
        let mut positions =
            HashMap::<_, usize>::from_iter(earlier.parts.iter().map(|it| it.source.key()).zip(0..));
        let mut origins = Vec::new();
        for part in &self.parts {
            let is_alike = |&it: &usize| {
                earlier.parts[it].source == part.source && earlier.parts[it].reads == part.reads
            };
            let origin = positions.remove(&part.source.key()).filter(is_alike);
            origins.push(origin.filter(|_| !self.reads_ahead && !earlier.reads_ahead));
        }
        origins
    }

    /// Marks the clauses that the `earlier` program lacks.
    pub fn mark_fresh(&mut self, earlier: &Self) {
        let origins = self.origins(earlier);
        self.clauses().for_each(|clause| clause.is_fresh = origins[clause.part].is_none());
    }

    /// How to get here from the `earlier` program, which has these `relations`. `None` if their numbers have run out.
    pub fn change_from(&self, earlier: &Self, relations: &[u32]) -> Option<UpperChange> {
        let (old, mut is_kept) = (Numbering(relations.into()), vec![false; earlier.parts.len()]);
        let mut numbers = vec![None; self.relation_count() + 1];
        for (part, origin) in self.parts.iter().zip(self.origins(earlier)) {
            let Some(origin) = origin else { continue };
            is_kept[origin] = true;
            let both = part.relations.iter().zip(&earlier.parts[origin].relations);
            both.for_each(|(&now, &then)| numbers[now] = Some(old.of(then)));
        }
        let mut unused = old.of(earlier.relation_count().max(relations.len()))..RELATIONS_USED_MAX;
        let relations =
            numbers.into_iter().map(|kept| kept.or_else(|| unused.next())).collect::<Option<_>>()?;

        let lost = earlier.parts.iter().zip(&is_kept).filter(|(_, is_kept)| !**is_kept);
        let lost_relations =
            lost.flat_map(|(part, _)| &part.relations).map(|&it| Id::internal(old.of(it))).collect();
        let is_removed = |clause: &&Clause| {
            !is_kept[clause.part] && clause.head.as_ref().is_some_and(|it| it.atom.kind != Predicate::Helper)
        };
        let all = earlier.components.iter().flat_map(|component| match component {
            Component::Clauses { clauses, .. } => &clauses[..],
            Component::Groups(_) => &[],
        });
        let removed = all.filter(is_removed).cloned().collect();
        Some(UpperChange { relations, removed, lost_relations, has_read_ahead: earlier.reads_ahead })
    }
}
