//! Considers joining a *star*, several atoms about one variable, through an index that is built for this one join.
//!
//! Stored triples can be looked up by only one term at a time. That makes too many rows if the star must agree with a row
//! on several variables, none of which is selective by itself, or if their values are compared. An index on the
//! combination avoids that, at the cost of reading all the star's matches once. For a few rows a stored index is cheaper,
//! if there is one: that of the literals by value, or a range index.

use std::rc::Rc;

use tessera_rules::BuiltIn::StartsWith;
use tessera_store::Order;

use super::{
    search::{COMPARISON_SELECTIVITY, SHIP, Search},
    stages::{Access, IndexedStar, Operation},
};
use crate::plan::{
    instance::Source,
    steps::{IndexKey, Seek},
    template::{RangeAtoms, Register, Shape},
};

/// What a match of the star costs to ship and to sort, in look-ups.
const INDEXING: f64 = 8.0;
/// A star is not indexed if it may have more matches than this for each of its triples.
const MATCHES_PER_TRIPLE_MAX: f64 = 4.0;

/// How many rows one search takes, if it is for a rule that waits.
const STAR_MATCHES_MAX: usize = 3;

/// The share of a range index that one search is supposed to find.
const RANGE_SELECTIVITY: f64 = 0.001;
/// That is only a guess. So no more rows than this search it, in case each finds a great deal.
const RANGE_SEARCHES_MAX: f64 = 16.0;

impl Search<'_> {
    /// The ways to go on from here by an index.
    pub fn with_index(&self) -> Vec<Self> {
        let is_open = |&it: &Register| self.instance.sources[it] == Source::Data && !self.is_joined(it);
        let mut operations = self.order.stages.iter().map(|stage| &stage.operation);
        let has_index = operations.any(|it| matches!(it, Operation::SearchIndex(_) | Operation::Seek(..)));
        // An index does not know when its triples were born.
        let is_possible = !has_index && !self.delta_rule.limits_births && !self.has_urgent_step();
        if !is_possible {
            return Vec::new();
        }
        let stars = (0..self.instance.sources.len()).filter(is_open).filter_map(|centre| self.star(centre));
        let mut stars = Vec::from_iter(stars);
        let is_by_key = |star: &IndexedStar| star.key.paired.is_some() && !star.key.equal.is_empty();
        // A search by value alone finds the rows of other keys, and each row of a merged term. Only a few rows can afford that.
        let mut may_seek = true;
        if let Some(star) = stars.iter().find(|it| is_by_key(it)) {
            may_seek = self.rows * INDEXING < star.matches;
            stars.retain(is_by_key);
        }
        let by_value = self.atoms_left.iter().filter_map(|&atom| self.seek_value(atom));
        let by_range = self.instance.template.ranges.iter().filter_map(|atoms| self.seek_range(atoms));
        stars
            .into_iter()
            .map(|star| self.clone().search_index(star))
            .chain(by_value.chain(by_range).filter(|_| may_seek))
            .collect()
    }

    /// The way to go on with `atom` by the values of its object, if the rows bound those.
    fn seek_value(&self, atom: usize) -> Option<Self> {
        let (template, data) = (&self.instance.template, self.instance.template.data[atom]);
        let is_open = !self.is_known(data.subject) && !self.is_known(data.object);
        (is_open && self.instance.is_fixed(data.predicate) && template.shape == Shape::Plain).then_some(())?;
        let is_ready = |side: &Register| self.is_joined(*side) || *side == data.object;
        let mut comparisons = self.comparisons_left.clone();
        comparisons.retain(|&it| template.comparisons[it].sides.iter().flatten().all(is_ready));
        let [upper, lower] =
            template.bounds(comparisons, &[data.object]).map(|it| it.filter(|it| it.operator != StartsWith));
        let seek = Seek { bounds: [upper?, lower?], index: None, group: None };
        Some(self.seek((atom, Order::ByObject), seek, COMPARISON_SELECTIVITY.powi(2)))
    }

    /// The way to go on with the subject of `atoms` by their range index, if the rows have all that it is searched by.
    fn seek_range(&self, atoms @ &RangeAtoms { ends, bounds, group }: &RangeAtoms) -> Option<Self> {
        let (index, group) = (atoms.index(&self.instance.rows[0]), group.map(|atom| atom.object));
        let has_inputs = bounds.iter().map(|bound| bound.given).chain(group).all(|it| self.is_joined(it));
        let is_open = !self.is_known(ends[0].subject) && ends.iter().all(|atom| !self.is_known(atom.object));
        let are_few = self.rows <= RANGE_SEARCHES_MAX || self.execution.tuning.index_cost < 0.0;
        (has_inputs && is_open && are_few && self.range_indexes.contains(&index.id())).then_some(())?;
        let atom = *self.atoms_left.iter().find(|&&atom| self.instance.template.data[atom] == ends[0])?;
        Some(self.seek(
            (atom, Order::BySubject),
            Seek { bounds, index: Some(index), group },
            RANGE_SELECTIVITY,
        ))
    }

    fn seek(&self, access: Access, seek: Seek, selectivity: f64) -> Self {
        let mut search = self.clone();
        search.arrive(Operation::Seek(access, seek));
        let (cost, rows) = (search.order.cost, search.rows);
        search.look_up(access);
        search.rows *= selectivity;
        search.order.cost = cost + rows * SHIP * self.execution.owning_workers() as f64 + search.rows;
        // Tests set this below zero, to have every kind of index used wherever it can be.
        search.order.cost += self.execution.tuning.index_cost.min(0.0);
        search
    }

    /// All atoms about `centre`, if they are worth an index.
    fn star(&self, centre: Register) -> Option<IndexedStar> {
        let (instance, template) = (self.instance, &self.instance.template);
        let (mut atoms, mut variables) = (Vec::<Access>::new(), vec![centre]);
        let is_for_values =
            |atom: usize| template.pairing.as_ref().is_some_and(|it| it.value_atoms.contains(&atom));
        let is_paired = template.pairing.as_ref().is_some_and(|it| it.ends.contains(&centre));
        let (mut left, mut reached) = (self.atoms_left.clone(), vec![centre]);
        // A paired term is indexed with the values of its linked nodes too.
        while let Some(&key) = reached.last() {
            let Some(place) = left.iter().position(|&it| template.data[it].registers().contains(&key)) else {
                reached.pop();
                continue;
            };
            let atom = left.remove(place);
            let order = if template.data[atom].subject == key { Order::BySubject } else { Order::ByObject };
            let other = template.data[atom].ends(order)[1];
            (instance.is_fixed(template.data[atom].predicate) && !instance.is_column(other)).then_some(())?;
            reached.extend((is_paired && is_for_values(atom) && !self.is_known(other)).then_some(other));
            variables.extend((!instance.is_fixed(other) && !variables.contains(&other)).then_some(other));
            atoms.push((atom, order));
        }
        atoms.first()?;
        let (equal, open): (Vec<_>, Vec<_>) = variables.into_iter().partition(|&it| self.is_joined(it));
        let is_ready = |side: &Register| self.is_joined(*side) || open.contains(side);
        let mut comparisons = self.comparisons_left.clone();
        comparisons.retain(|&it| template.comparisons[it].sides.iter().flatten().all(is_ready));
        comparisons.retain(|&it| !template.comparisons[it].may_exceed_limits());
        let is_star = matches!(template.shape, Shape::Star { .. });
        let is_own = |it: &mut usize| {
            is_paired && template.comparisons[*it].sides.iter().flatten().all(|it| open.contains(it))
        };
        let own_comparisons =
            Vec::from_iter(comparisons.extract_if(.., |it| instance.rules.len() == 1 && is_own(it)));
        let is_loose = |&it: &usize| template.comparisons[it].is_loose();
        // Between two bounds no one term need match most others, so each is linked to its first few matches.
        let takes_few = is_star
            && comparisons.iter().all(is_loose)
            && template.bounds(comparisons.iter().copied(), &open).iter().all(Option::is_some);
        comparisons.retain(|it| !is_star || takes_few || !is_loose(it));
        let bounds = template.bounds(comparisons.iter().copied(), &open);
        let is_past_leading = self.atoms_left.iter().all(|&atom| atom >= template.leading_atoms());
        let is_allowed = match template.shape {
            Shape::Plain => true,
            Shape::Star { .. } => is_past_leading,
            _ => is_past_leading && atoms.len() == self.atoms_left.len() && template.comparisons.is_empty(),
        };
        (is_allowed && (equal.len() > 1 || bounds.iter().any(Option::is_some))).then_some(())?;

        let triples = |&(atom, order): &Access| {
            self.estimates[atom].triples * self.estimates[atom].ends[1 - order as usize].share
        };
        let per_centre = |access: &Access| {
            let end = self.estimates[access.0].ends[access.1 as usize];
            let is_thinned =
                is_paired && self.is_only_compared(access.0, template.data[access.0].ends(access.1)[1]);
            if is_thinned { 1.0 } else { (triples(access) / end.keys * end.skew).max(1.0) }
        };
        atoms.sort_by(|a, b| triples(a).total_cmp(&triples(b)));
        if is_paired {
            atoms = self.values_first(centre, atoms);
        }
        let matches = triples(&atoms[0]) * atoms[1..].iter().map(per_centre).product::<f64>();
        (matches <= MATCHES_PER_TRIPLE_MAX * atoms.iter().map(triples).sum::<f64>()).then_some(())?;
        if instance.is_fixed(template.data[atoms[0].0].ends(atoms[0].1)[1]) {
            atoms[0].1 = [Order::ByObject, Order::BySubject][atoms[0].1 as usize];
        }
        // An index is spread by the terms that must be equal. Those may be too few to spread it well, so a small one is
        // copied to every worker.
        let is_small = matches * self.execution.owning_workers() as f64 <= self.rows;
        let is_replicated = equal.is_empty() || (is_small && bounds.iter().any(Option::is_some));
        Some(IndexedStar {
            atoms,
            key: IndexKey {
                equal,
                bounds,
                is_replicated,
                paired: is_paired.then_some((centre, usize::MAX)),
                found_max: if takes_few { STAR_MATCHES_MAX } else { usize::MAX },
            },
            open,
            comparisons,
            own_comparisons,
            matches,
        })
    }

    fn search_index(mut self, star: IndexedStar) -> Self {
        let star = Rc::new(star);
        self.arrive(Operation::SearchIndex(star.clone()));
        let building = self.execution.tuning.index_cost + star.matches * (INDEXING + star.atoms.len() as f64);
        // The index yields as many rows as the look-ups would, without the cost of those in between.
        let (cost, set, set_size, searches) = (self.order.cost, self.set, self.set_size, self.rows);
        let mut atoms = Vec::from_iter(star.atoms.iter().map(|access| access.0));
        atoms.sort_by_key(|&atom| {
            !self.instance.template.data[atom].registers().iter().any(|&it| self.is_joined(it))
        });
        let compared = [&star.comparisons[..], &star.own_comparisons].concat();
        atoms.into_iter().for_each(|atom| self.look_up(self.access(atom)));
        (self.set, self.set_size, self.last_list, self.here) = (set, set_size, None, None);
        compared.iter().for_each(|_| self.rows *= COMPARISON_SELECTIVITY);
        self.rows = self.rows.min(searches * star.key.found_max as f64);
        self.comparisons_left.retain(|it| !compared.contains(it));
        self.order.cost = cost + building + self.rows / self.set_size;
        self.project();
        self
    }
}
