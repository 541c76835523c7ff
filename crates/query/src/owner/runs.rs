//! Counts matches that follow one another, and differ only in values that are counted, without making a binding of each.

use tessera_store::Id;

use crate::request::binding::Binding;
use crate::request::counts::CliqueRanges;
use crate::request::search::{Atom, ClauseKind, Found, Search, Slot};
use crate::{Pattern, View};

/// A page can end after so many.
const RUN_MATCHES_MAX: u64 = 1 << 12;

/// Which matches of one look-up form a *run*.
#[derive(Clone, Copy)]
pub(super) struct Runs<'a> {
    is_counted: [bool; 3],
    /// A value that may stand for several terms, or that a test singles out, is in no run.
    cliques: Option<&'a CliqueRanges>,
    pub except: Option<Id>,
}

impl Runs<'_> {
    #[inline(always)]
    pub fn admits(&self, found: &Found) -> bool {
        let is_plain = |id| Some(id) != self.except && !self.cliques.is_some_and(|it| it.may_have(id));
        (0..3).all(|at| !self.is_counted[at] || is_plain(found.triple[at]))
    }

    #[inline(always)]
    pub fn goes_on(&self, run: &Found, next: &Found) -> bool {
        run.times < RUN_MATCHES_MAX
            && run.graph == next.graph
            && (0..3).all(|at| self.is_counted[at] || run.triple[at] == next.triple[at])
    }
}

/// The same for all look-ups of one atom.
pub(super) struct AtomRuns<'a> {
    runs: Runs<'a>,
    /// A variable from which the counted ones must differ.
    other: Option<usize>,
}

impl<'a> AtomRuns<'a> {
    /// No later atom has the `counted` variables.
    pub fn new(search: &'a Search, atom: &Atom, counted: &[usize]) -> Option<Self> {
        let is_counted = atom.slots.map(|slot| {
            let is_once = atom.slots.iter().filter(|&&other| other == slot).count() == 1;
            matches!(slot, Slot::Variable(it) if counted.contains(&it) && is_once && atom.scope.variable() != Some(it))
        });
        let others = Vec::from_iter(counted.iter().flat_map(|&variable| compared_with(search, variable)));
        let cliques = (search.view == View::Expanded && search.counted).then_some(&search.cliques);
        (others.len() <= 1 && search.matches_max.is_none()).then(|| Self {
            runs: Runs { is_counted, cliques, except: None },
            other: others.first().copied(),
        })
    }

    /// For the `pattern` that `binding` makes of the atom.
    #[inline]
    pub fn of(&self, pattern: Pattern, binding: &Binding) -> Option<Runs<'a>> {
        let is_counted = std::array::from_fn(|at| self.runs.is_counted[at] && pattern[at].is_none());
        let except = match self.other {
            Some(other) => Some(binding.get(other).filter(|id| id.is_resource())?),
            None => None,
        };
        (is_counted != [false; 3]).then_some(Runs { is_counted, except, ..self.runs })
    }
}

/// The variables that must differ from this one.
pub(super) fn compared_with(search: &Search, variable: usize) -> impl Iterator<Item = usize> {
    search.clauses.iter().filter_map(move |clause| match clause.kind {
        ClauseKind::Unequal([one, other] | [other, one]) if one == variable => Some(other),
        _ => None,
    })
}
