//! Carries out an [`Intersection`], in time that follows the shortest of its lists of matches.

use tessera_store::Id;

use super::{
    lookup::{Lookup, Route, wanted},
    partial::{PartialMatch, Position, Reached, SKIP_KEY, until_enough},
    sink::Sink,
};
use crate::{
    dataflow::Address,
    plan::{Intersection, Take},
};

/// A register holds the lowest count so far, and in so many low bits the atom that has it.
const ATOM_BITS: u32 = 8;
/// The number of matches that a hub is supposed to have. Counting them is not worth a visit to every partition.
const MANY: u64 = 1 << 32;

impl<'a> PartialMatch<'a> {
    #[inline]
    pub(super) fn intersect(
        &mut self,
        at: Position,
        intersection: &Intersection,
        lookup: &mut Lookup<'a>,
        later: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Reached {
        if sink.is_exhausted() {
            return SKIP_KEY;
        }
        let Intersection { atoms, visits, take, .. } = intersection;
        let may_merge = !at.has_arrived && matches!(take, Take::Each);
        if may_merge && lookup.intersect(self.site, &visits[..*atoms], &self.registers) {
            let step = &self.plan.steps[at.step];
            let go_on = |value| {
                self.registers[visits[0].probe.registers[2]] = value;
                self.extend(at.step + 1, later, sink)
            };
            return until_enough(step, at.step, lookup.values().map(go_on));
        }
        lookup.visits.resize_with(visits.len(), Lookup::default);
        let Some(at) = self.count(at, intersection, &mut lookup.visits, sink) else { return at.step };
        self.propose_or_check(at, intersection, &mut lookup.visits[at.visit..], later, sink)
    }

    /// Makes the counts that are left, and returns the visit after them. `None` if one is zero, or the row had to be shipped.
    fn count(
        &mut self,
        mut at: Position,
        &Intersection { atoms, ref visits, fewest, .. }: &Intersection,
        lookups: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Option<Position> {
        while at.visit < atoms {
            let (probe, lookup) = (&visits[at.visit].probe, &mut lookups[at.visit]);
            let here = lookup.count(self.site, probe, wanted(probe, &self.registers)?, at.has_arrived);
            let count = match lookup.route {
                Route::Away(Address::Everyone) => MANY,
                Route::Away(address) => {
                    self.ship(at, address, sink);
                    return None;
                }
                _ if here == 0 => return None,
                _ => here as u64,
            };
            let own = Id::from_bits(count << ATOM_BITS | at.visit as u64);
            self.registers[fewest] = if at.visit == 0 { own } else { own.min(self.registers[fewest]) };
            let proposer = self.registers[fewest].bits() as usize % (1 << ATOM_BITS);
            let visit = if at.visit + 1 < atoms { at.visit + 1 } else { atoms * (1 + proposer) };
            at = Position { visit, has_arrived: false, ..at };
        }
        Some(at)
    }

    /// `lookups` are those of the visits from this one on.
    fn propose_or_check<S: Sink>(
        &mut self,
        at: Position,
        intersection: &Intersection,
        lookups: &mut [Lookup<'a>],
        later: &mut [Lookup<'a>],
        sink: &mut S,
    ) -> Reached {
        let (lookup, rest) = lookups.split_first_mut().expect("a visit is left");
        let next = Position { visit: at.visit + 1, has_arrived: false, ..at };
        let atom = (&intersection.visits[at.visit].probe, &intersection.take);
        self.look_up(at, atom, lookup, sink, |this, sink| match next.visit % intersection.atoms {
            0 => this.extend(at.step + 1, later, sink),
            _ => this.propose_or_check(next, intersection, rest, later, sink),
        })
    }
}
