//! Joins rows with triple patterns. Rows that agree on the patterns' variables share one look-up.

use std::hash::BuildHasher;
use std::iter::successors;

use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};

use super::scan_order::scan_order;
use super::{Evaluator, Sink};
use crate::View;
use crate::error::Result;
use crate::request::binding::{Bindings, PartialMatch};
use crate::request::counts::CliqueRanges;
use crate::request::quads::GraphFilter;
use crate::request::search::{Atom, Clause, ClauseKind, Scope, Search, Slot};
use crate::request::stride::Stride;
use crate::sparql::dataset::DatasetIds;
use crate::sparql::plan::{Match, Place, Step};
use crate::sparql::row::{Row, Value, Var};

impl Evaluator<'_> {
    /// `rest` is what `sink` will do.
    pub(super) fn matching(
        &self,
        step: &Match,
        rest: &[Step],
        partition: Option<Stride>,
        matches_max: Option<usize>,
        mut rows: Vec<Row>,
        sink: Sink,
    ) -> Result<()> {
        let variables = step.variables();
        let position =
            |variable: &Var| variables.binary_search(variable).expect("a variable of the patterns");
        self.look_up(&variables, &mut rows)?;
        // A term that the closure does not have matches nothing, be it a constant or a value.
        let is_absent = |row: &Row, at: Var| row.values[at].is_bound() && row.values[at].key().is_none();
        let required = step.patterns.iter().flat_map(|it| &it.0).filter_map(Place::variable);
        let required = Vec::from_iter(required.chain(step.scope.variable()));
        rows.retain(|row| !required.iter().any(|&at| is_absent(row, at)));
        let Some(patterns) = atoms(step, &variables, &rows, &[]) else { return Ok(()) };
        // Owners cannot be told of such a term, so the clauses with one are left to this evaluator.
        let has_absent =
            !step.then.is_empty() && rows.iter().any(|row| variables.iter().any(|&at| is_absent(row, at)));
        let clause = |step: &Step| {
            let (mut kind, branches) = step.as_clause().filter(|_| !has_absent)?;
            if let ClauseKind::Unequal(pair) = &mut kind {
                *pair = pair.each_ref().map(position);
            }
            let branch = |branch| atoms(branch, &variables, &rows, &required);
            Some(Clause { kind, branches: branches.into_iter().map(branch).collect::<Option<_>>()? })
        };
        let (clauses, depth) = (Vec::from_iter(step.then.iter().map_while(clause)), patterns.len());

        // Owners count only the variables that no row binds yet, unless the rows can be handed over to them whole.
        let is_handed_over = !step.aggregated.is_empty() && differ_only_in_keys(&variables, &rows);
        let is_new =
            |variable: &&Var| is_handed_over || rows.iter().all(|row| !row.values[**variable].is_bound());
        let may_aggregate = clauses.len() == step.then.len();
        let aggregated =
            step.aggregated.iter().filter(|it| may_aggregate && is_new(it)).map(position).collect();
        // A text that is sent unasked also shows that its term is in no clique, which saves asking for its size.
        let is_counted = |variable| {
            step.counted
                && !step.cliques.is_empty()
                && self.context.view == View::Expanded
                && step.aggregated.contains(variable)
        };
        let named = variables
            .iter()
            .filter(|&it| self.context.written.contains(it) || is_counted(it))
            .map(position)
            .collect();
        let compares = clauses.iter().any(|clause| matches!(clause.kind, ClauseKind::Unequal(_)));
        let needs_cliques = compares || !step.aggregated.is_empty() || self.hidden.is_some();
        let search = Search {
            graphs: self.graphs_for(step, &rows),
            keys: step.keys.clone(),
            clauses,
            aggregated,
            cliques: if needs_cliques { step.cliques.clone() } else { CliqueRanges::all() },
            named,
            counted: step.counted,
            largest: step.largest,
            // A limited look-up is never split, and one among quads may pass over any number.
            matches_max: matches_max.filter(|_| step.scope == Scope::View),
            partition,
            scan_order: scan_order(step, rest),
            ..self.closure.search_for(self.context.view, variables.len(), patterns)?
        };

        let (seeds, next_alike) = seeds(&variables, &rows, is_handed_over);
        if is_handed_over {
            rows.truncate(1);
            rows[0].count = 1;
            variables.iter().for_each(|&at| rows[0].values[at] = Value::Unbound);
        }
        self.closure.search(search, seeds, self.hidden.as_deref(), self.wanted_rows.get(), &mut |found| {
            self.budget.proceed()?;
            let later_depth =
                |after: usize| found.iter().map(PartialMatch::depth).filter(|&it| it > after).min();
            successors(later_depth(0), |&passed| later_depth(passed)).try_for_each(|passed| {
                self.batched(&mut |rows| self.run(&step.then[passed - depth..], rows, sink), |out| {
                    for found in found.iter().filter(|found| found.depth() == passed) {
                        for input in successors(Some(found.seed()), |&at| next_alike[at]).map(|at| &rows[at])
                        {
                            let mut row =
                                Row { count: input.count.saturating_mul(found.count()), ..input.clone() };
                            for (position, id) in found.bound() {
                                if let value @ Value::Unbound = &mut row.values[variables[position]] {
                                    *value = Value::Key(id);
                                }
                            }
                            out.push(row)?;
                        }
                    }
                    Ok(())
                })
            })
        })
    }

    /// The graphs in which `step` can extend any of `rows`.
    fn graphs_for(&self, step: &Match, rows: &[Row]) -> GraphFilter {
        let DatasetIds { default, named, .. } = &self.context.dataset;
        let Some(graph) = step.scope.variable() else { return default.clone().unwrap_or(GraphFilter::All) };
        match rows.iter().map(|row| row.values[graph].key()).collect::<Option<Vec<_>>>() {
            Some(bound) => GraphFilter::among(bound.into_iter().filter(|&graph| named.contains(graph))),
            None => named.clone(),
        }
    }
}

/// Whether there are several `rows`, which have no terms for `variables` and are alike in all others.
fn differ_only_in_keys(variables: &[Var], rows: &[Row]) -> bool {
    let [first, _, ..] = rows else { return false };
    let others = Vec::from_iter((0..first.values.len()).filter(|at| !variables.contains(at)));
    rows.iter().all(|row| {
        row.origin == first.origin
            && others.iter().all(|&at| row.values[at] == first.values[at])
            && variables.iter().all(|&at| !matches!(row.values[at], Value::Term(_)))
    })
}

/// A binding for each choice of `variables` among `rows`, whose seed is the first row that has it. Also gives for each row the next
/// with the same choice. If the rows are handed over, all have the first as their seed, and take their counts along.
fn seeds(variables: &[Var], rows: &[Row], is_handed_over: bool) -> (Bindings, Vec<Option<usize>>) {
    let (mut seeds, mut next_alike) = (Bindings::default(), vec![None; rows.len()]);
    // The offset of each, and its last row so far.
    let (mut known, hasher) =
        (HashTable::<(u32, u32)>::with_capacity(rows.len()), DefaultHashBuilder::default());
    for (position, row) in rows.iter().enumerate() {
        let new = (seeds.end() as u32, position as u32);
        let (seed, count) = if is_handed_over { (0, Some(row.count)) } else { (position, None) };
        seeds.push_seed(seed, variables.iter().map(|&at| row.values[at].key()), count);
        let values = |&(offset, _): &(u32, u32)| seeds.at(offset as usize).value_words();
        let hash = |it: &(u32, u32)| hasher.hash_one(values(it));
        match known.entry(hash(&new), |old| values(old) == values(&new), hash) {
            Entry::Vacant(place) => drop(place.insert(new)),
            Entry::Occupied(mut same) => {
                match count {
                    Some(count) => seeds.add_to_count(same.get().0 as usize, count),
                    None => {
                        next_alike[std::mem::replace(&mut same.get_mut().1, new.1) as usize] = Some(position)
                    }
                }
                seeds.truncate(new.0 as usize);
            }
        }
    }
    (seeds, next_alike)
}

/// What the owners are to match for the patterns of `step`, unless the closure lacks one of its constants. They know the
/// `variables` by their positions. Those that are `matched` have been bound, beside those of the `rows`.
fn atoms(step: &Match, variables: &[Var], rows: &[Row], matched: &[Var]) -> Option<Vec<Atom>> {
    let position = |variable: Var| variables.binary_search(&variable).expect("a variable of the patterns");
    let slot = |place: &Place| match place {
        Place::Constant(term) => term.key.flatten().map(Slot::Constant),
        Place::Variable(variable) => Some(Slot::Variable(position(*variable))),
    };
    let scope = step.scope.variable().map_or(step.scope, |graph| Scope::EachGraph(position(graph)));
    let (mut atoms, mut matched) = (Vec::new(), matched.to_vec());
    for (places @ [subject, predicate, object], _) in &step.patterns {
        let slots = [slot(subject)?, slot(predicate)?, slot(object)?];
        if scope != Scope::View {
            let bound_in = |place: &Place| match place.variable().filter(|it| !matched.contains(it)) {
                Some(variable) => rows.iter().filter(|row| row.values[variable].is_bound()).count(),
                None => rows.len(),
            };
            let [subjects, predicates, objects] = places.each_ref().map(bound_in);
            let suits_quads =
                subjects.min(predicates) == rows.len() || subjects + objects == 0 && matched.is_empty();
            atoms.extend((!suits_quads).then_some(Atom { slots, scope: Scope::View }));
            matched.extend(places.iter().filter_map(Place::variable));
        }
        atoms.push(Atom { slots, scope });
    }
    Some(atoms)
}
