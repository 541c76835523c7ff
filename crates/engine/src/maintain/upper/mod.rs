//! Updates the upper layer's facts, once the lower layer has reached its fixpoint.
//!
//! The [components](Component) are updated in order. Each starts from the net [`changes`] of the lower layer and of the
//! earlier components, and has two phases:
//!
//! 1. **Retire.** In the closure as it was, find the facts that followed from a triple that is now gone, or from the
//!    absence of one that is now there. Retire those, then what followed from them, and so on. As in a
//!    [deletion](crate::maintain::deletion), a recursive component spares a fact that also follows from older triples.
//! 2. **Derive.** In the closure as it is, derive what follows from a new triple or from the absence of a removed one,
//!    and the retired facts that still follow. Then join each delta, until there is none.
//!
//! A component that aggregates updates its [`groups`] instead. A fact is stored in this layer only while the lower one
//! lacks it. If retiring takes more than is left of the changeset's [`Allowance`], the update fails,
//! and the closure is rebuilt. But that must not throw away what a run has done before this changeset, or a stream of
//! additions could keep the run from ending. In that case the layer alone starts from nothing.
//!
//! After a change of rules, the pass first retires all that the removed rules have concluded. That is a net change like any
//! other. The clauses of added rules take no part in retiring, and then meet all triples.
//!
//! The closure as it was consists of the segments up to some generation, and each step leaves its result in new segments.
//! So a checkpoint needs only the [`UpperProgress`].

mod changes;
mod groups;
mod joins;
mod keyed;

use std::{collections::BTreeMap, mem};

use tessera_failpoints::planted;
use tessera_rdf::Kind;
use tessera_rules::{MADE_NODE_PREFIX, RuleSet};
use tessera_store::{Entry, Flags, Id, Order, Partition, Span, Table};

use self::changes::NetChange;
use super::{Allowance, deletion::unsupported};
use crate::{
    algorithms::Tallies,
    dataflow::Any,
    execution::{Error, Execution, UpperPhase, UpperPosition, UpperProgress},
    maintain::{Context, Triples},
    operators::{CandidateOutbox, Candidates, SentFilter},
    plan::{Clause, Component, Joins, Start, UpperProgram},
    state::{Broadcast, OwnedPartition},
};

const FIRST: UpperPosition = UpperPosition { component: 0, phase: UpperPhase::Starting };

/// One pass through the components.
pub(crate) struct Upper {
    program: UpperProgram,
    state: State,
    /// Whether it may fail with [`Error::NeedsRebuild`].
    may_give_way: bool,
}

/// What the steps of a pass share.
#[derive(Default)]
struct State {
    /// As in the [`UpperProgress`].
    complete_in: Option<u64>,
    /// The predicates that have had entries since then.
    touched: Tallies,
    /// The broadcast tables of the closure as it was after some generations.
    earlier_broadcasts: BTreeMap<u64, Broadcast>,
    /// The joins that the present phase repeats for each delta, and a filter of what they have derived.
    repeated: Option<Joins>,
    sent: Option<SentFilter>,
}

impl Upper {
    /// The rules that the layer followed when it was last complete, if those were others.
    pub fn earlier_rules<'e>(progress: &UpperProgress, execution: &'e Execution) -> Option<&'e RuleSet> {
        let earlier = execution.earlier_rules.as_ref()?;
        (progress.complete_in? <= earlier.generation).then_some(&earlier.rules)
    }

    /// Begins a pass, or takes up the one that is under way.
    pub fn begin(
        progress: &mut UpperProgress,
        may_give_way: bool,
        worker: &mut Context,
    ) -> Result<Self, Error> {
        worker.allowance.add_for_upper_layer(worker.store);
        let lacks_room = worker.exchange.send_ahead(|_| Allowance::vote_on_room(worker.store));
        let (rules, constants) = (&worker.store.execution.rules, &worker.program.constants);
        let reads_named_nodes = worker.has_aliases()
            && UpperProgram::may_read_named_nodes(rules, constants)
            && worker.exchange.complete(Any(worker.store.stored().any(has_named_node)));
        let lower = |rules, relations: &[u32], first| {
            UpperProgram::new(rules, constants, reads_named_nodes, relations, first)
        };
        let aliases_of = |rules: &RuleSet| {
            let named_nodes = reads_named_nodes.then_some(UpperProgress::NAMED_NODES);
            Vec::from_iter(constants.upper_aliases(&rules.upper).into_iter().chain(named_nodes))
        };
        let (mut program, aliases) = (lower(rules, &progress.relations, 0), aliases_of(rules));
        let (earlier_rules, mut change) = (Self::earlier_rules(progress, worker.store.execution), None);
        if let Some(earlier) =
            earlier_rules.map(|it| lower(it, &progress.relations, rules.position_of_data() + 1))
        {
            if !progress.is_under_way() {
                let found = program.change_from(&earlier, &progress.relations).ok_or(Error::NeedsRebuild)?;
                program = lower(rules, &change.insert(found).relations, 0);
            }
            program.mark_fresh(&earlier);
        }
        let since =
            progress.complete_in.map(|it| Triples::since(it + 1, worker.store).counted(worker.exchange));
        worker.allowance.lift_if(worker.exchange.collect(lacks_room) && may_give_way);
        let mut state = State {
            complete_in: progress.complete_in,
            touched: since.iter().flat_map(|it| it.counts.within(Span::ALL)).map(|it| (it.0, 1)).collect(),
            ..State::default()
        };
        // A pass that was begun by a release which overlooked named nodes has to begin again.
        if progress.is_under_way() && aliases != progress.aliases {
            state.forget_all(worker);
            progress.next = None;
        }
        if !progress.is_under_way() {
            let has_other_aliases = aliases_of(earlier_rules.unwrap_or(rules)) != progress.aliases;
            let has_read_ahead = change.as_ref().is_some_and(|it| it.has_read_ahead);
            if state.complete_in.is_some() && (program.reads_ahead || has_read_ahead || has_other_aliases) {
                if may_give_way {
                    let count = |it: &Partition| it.stored_reader(Order::BySubject).count(Span::UPPER_LAYER);
                    worker.afford(worker.store.stored().map(count).sum())?;
                }
                state.forget_all(worker);
            }
            if let Some(change) = change {
                state.remove_rules(&change.removed, &change.lost_relations, worker)?;
                progress.relations = change.relations;
            }
            state.yield_to_lower_layer(worker);
            (progress.complete_in, progress.aliases, progress.next) =
                (state.complete_in, aliases, Some(FIRST));
        }
        Ok(Self { program, state, may_give_way })
    }

    /// Takes the next step, which may be to note that the layer is complete.
    pub fn step(&mut self, progress: &mut UpperProgress, worker: &mut Context) -> Result<(), Error> {
        match self.try_step(progress, worker) {
            Err(Error::NeedsRebuild) if !self.may_give_way => {
                mem::take(&mut self.state).forget_all(worker);
                (progress.next, progress.complete_in) = (Some(FIRST), None);
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn try_step(&mut self, progress: &mut UpperProgress, worker: &mut Context) -> Result<(), Error> {
        let UpperPosition { component, phase } = progress.next.expect("a pass is under way");
        let next = match self.program.components.get(component) {
            Some(Component::Clauses { clauses, rivals }) => {
                self.state.apply(clauses, rivals, phase, worker)?
            }
            Some(Component::Groups(groups)) => {
                self.state.aggregate(groups, worker)?;
                None
            }
            None => {
                (progress.next, progress.complete_in) = (None, Some(worker.store.generation));
                worker.store.merge_small_segments();
                worker.store.keep_apart(worker.store.generation);
                return Ok(());
            }
        };
        if next != Some(phase) {
            (self.state.repeated, self.state.sent) = (None, None);
        }
        // Unless a component is retiring, only the last complete closure is needed. All later segments may be merged, or each
        // component would leave its own.
        if let Some(complete_in) = self.state.complete_in
            && !matches!(next, Some(UpperPhase::Retiring(_)))
        {
            self.state.earlier_broadcasts.retain(|&generation, _| generation == complete_in);
            worker.store.keep_apart(complete_in);
        }
        progress.next = Some(match next {
            Some(phase) => UpperPosition { component, phase },
            None => UpperPosition { component: component + 1, phase: UpperPhase::Starting },
        });
        Ok(())
    }
}

impl State {
    /// Takes one step with the `clauses`, which makes one delta. Returns the phase that goes on from that delta, or `None`
    /// if the clauses are done.
    fn apply(
        &mut self,
        clauses: &[Clause],
        rivals: &[Clause],
        phase: UpperPhase,
        worker: &mut Context,
    ) -> Result<Option<UpperPhase>, Error> {
        let joins = |worker: &Context, keep: fn(&&Clause) -> bool| {
            let counts = &worker.replicated.cardinalities;
            Joins::of_clauses(clauses.iter().filter(keep), &[Start::Atoms], counts)
        };
        let [settled, fresh] =
            [false, true].map(|it| clauses.iter().filter(move |clause| clause.is_fresh == it));
        let (suspects, began) = match phase {
            UpperPhase::Starting if self.complete_in.is_none() => {
                let candidates = self.join_all(clauses.iter(), worker);
                return Ok(self.derive(candidates, worker));
            }
            UpperPhase::Deriving => {
                self.repeated.get_or_insert_with(|| joins(worker, |clause| clause.repeats));
                let candidates = self.join_delta(worker);
                return Ok(self.derive(candidates, worker));
            }
            UpperPhase::Starting => {
                let Some(changes) = self.changes(clauses, worker) else {
                    let candidates = self.join_all(fresh, worker);
                    return Ok(self.derive(candidates, worker));
                };
                let retracting = settled.clone().filter(|clause| clause.retracts);
                (self.lost(retracting, &changes, worker)?, worker.store.generation)
            }
            // Join with the closure as it was when this component began, and not with the last complete one. A triple may
            // have been spared for a reason that has come since then.
            UpperPhase::Retiring(began) => {
                let repeated = self
                    .repeated
                    .take()
                    .unwrap_or_else(|| joins(worker, |it| it.repeats && it.retracts && !it.is_fresh));
                let suspects = self.join_earlier(&repeated, &Triples::delta(worker), began, worker)?;
                self.repeated = Some(repeated);
                (suspects, began)
            }
        };
        if let Some(suspects) = suspects
            && self.retire(suspects, clauses, began, worker)?
        {
            return Ok(Some(UpperPhase::Retiring(began)));
        }

        // The rivals get all that these clauses have retired. A fact that a rival has only just concluded is among that, though it
        // is no net change.
        let mut found = Vec::new();
        if let Some(retired) = self.changes_after(began, rivals, worker) {
            found.extend(self.rederive(rivals, &retired.removed, worker)?);
        }
        if let Some(changes) = self.changes(clauses, worker) {
            found.extend(self.rederive(clauses, &changes.removed, worker)?);
            found.extend(self.gained(settled, &changes, worker));
        }
        found.extend(self.join_all(fresh, worker));
        Ok(self.derive(found.into_iter().reduce(Candidates::with), worker))
    }

    /// Those of the `retired` facts that still follow by the `clauses`.
    fn rederive(
        &mut self,
        clauses: &[Clause],
        retired: &Triples,
        worker: &mut Context,
    ) -> Result<Option<Candidates>, Error> {
        let retracting = clauses.iter().filter(|clause| clause.retracts && !clause.is_fresh);
        let heads = Joins::of_clauses(retracting, &[Start::Heads], &worker.replicated.cardinalities);
        self.join_again(&heads, retired, worker)
    }

    /// Files the `candidates`, and goes on deriving if any is new.
    fn derive(&mut self, candidates: Option<Candidates>, worker: &mut Context) -> Option<UpperPhase> {
        self.file(candidates?, worker).then_some(UpperPhase::Deriving)
    }

    /// Retires the `suspects`, except those that recursive `clauses` derive from older triples. The clauses `began` after
    /// that generation. Returns whether any was retired.
    fn retire(
        &mut self,
        suspects: Candidates,
        clauses: &[Clause],
        began: u64,
        worker: &mut Context,
    ) -> Result<bool, Error> {
        worker.store.keep_apart(began);
        if !clauses.iter().any(Clause::reads_own_component) {
            return self.retire_all(suspects, worker);
        }
        worker.allowance.spend_on_round();
        let reasons = Joins::of_reasons(clauses, &worker.replicated.cardinalities);
        let unspared = unsupported(suspects, &reasons, worker)?;
        let any = self.file_each(worker, |_, propose| {
            unspared.for_each(Span::ALL, |it| propose(it.bare().with(Flags::RETIRED)))
        });
        worker.allowance.spend_on_retiring(Triples::delta(worker).own_len());
        Ok(any)
    }

    /// The conclusions of the matches that the `changes` have undone.
    fn lost<'c>(
        &mut self,
        clauses: impl Iterator<Item = &'c Clause> + Clone,
        changes: &NetChange,
        worker: &mut Context,
    ) -> Result<Option<Candidates>, Error> {
        let negations = if planted("keep-negated-facts") { Start::Replacements } else { Start::Negations };
        let (complete_in, mut found) = (self.complete_in.expect("there are changes"), Vec::new());
        for (start, given) in [(Start::Atoms, &changes.removed), (negations, &changes.added)] {
            let starts = [start, Start::Replacements];
            let joins = Joins::of_clauses(clauses.clone(), &starts, &worker.replicated.cardinalities);
            found.extend(self.join_earlier(&joins, given, complete_in, worker)?);
        }
        Ok(found.into_iter().reduce(Candidates::with))
    }

    /// Makes a new delta of the `candidates`. Returns whether it has anything.
    fn file(&mut self, candidates: Candidates, worker: &mut Context) -> bool {
        worker.store.merge_segments();
        worker.store.generation += 1;
        worker.replicated.cardinalities.begin_round();
        let changed = worker.filing().insert(candidates, None).changed;
        self.touched.extend(worker.replicated.cardinalities.in_delta().map(|it| (it, 1)));
        changed
    }

    /// Files the candidates that `propose` passes to its second argument.
    fn file_each(
        &mut self,
        worker: &mut Context,
        propose: impl FnOnce(&[OwnedPartition], &mut dyn FnMut(Entry)),
    ) -> bool {
        let mut outbox = CandidateOutbox::new(&worker.store.layout, worker.exchange);
        propose(&worker.store.partitions, &mut |candidate| outbox.push(worker.exchange, candidate));
        self.file(outbox.deliver(worker.exchange), worker)
    }

    /// Retires all that the layer has.
    fn forget_all(&mut self, worker: &mut Context) {
        self.complete_in = None;
        self.forget(&[Span::UPPER_LAYER], worker);
    }

    /// Retires what the `clauses` of removed rules concluded when the layer was last complete, and their `relations`.
    fn remove_rules(
        &mut self,
        clauses: &[Clause],
        relations: &[Id],
        worker: &mut Context,
    ) -> Result<(), Error> {
        let Some(complete_in) = self.complete_in else { return Ok(()) };
        let joins = Joins::of_clauses(clauses, &[Start::Nothing], &worker.replicated.cardinalities);
        let (tasks, nothing) =
            (joins.tasks_for_all(&worker.replicated.cardinalities), Triples::none(worker.store));
        if let Some(facts) = self.run_earlier(tasks, &nothing, complete_in, worker)? {
            self.retire_all(facts, worker)?;
        }
        self.forget(&Vec::from_iter(relations.iter().copied().map(Span::predicate)), worker);
        Ok(())
    }

    /// Files the retired `facts`, unless they are more than the allowance is enough for. Returns whether any was live.
    fn retire_all(&mut self, mut facts: Candidates, worker: &mut Context) -> Result<bool, Error> {
        let count = facts.reduce(worker.store, true, worker.exchange, &mut worker.statistics.work);
        worker.afford(count as u64)?;
        Ok(self.file(facts, worker))
    }

    fn forget(&mut self, spans: &[Span], worker: &mut Context) {
        self.file_each(worker, |partitions, propose| {
            for mut reader in partitions.iter().map(|owned| owned.stored.stored_reader(Order::BySubject)) {
                let retire = |entry: Entry| entry.is_live().then(|| entry.bare().with(Flags::RETIRED));
                for &span in spans {
                    reader.for_each(span, |entry| retire(entry).into_iter().for_each(&mut *propose));
                }
            }
        });
    }

    /// Retires this layer's copy of each fact that the lower layer has now derived too.
    fn yield_to_lower_layer(&mut self, worker: &mut Context) {
        let is_in_both =
            |it: &Id| it.is_resource() && worker.replicated.cardinalities.get(it.upper()).all() > 0;
        let predicates =
            Table::from_iter(self.touched.within(Id::MIN..Id::MAX).map(|it| it.0).filter(is_in_both));
        let Some(complete_in) = self.complete_in.filter(|_| !predicates.is_empty()) else { return };
        let since = Triples::since(complete_in + 1, worker.store);
        self.file_each(worker, |_, propose| {
            for predicate in predicates.iter() {
                since.for_each(Span::predicate(predicate), |entry| {
                    if changes::is_added(entry) {
                        propose(entry.bare().under(predicate.upper()).with(Flags::RETIRED));
                    }
                });
            }
        });
    }
}

/// Whether a node that a rule makes is an alias in this `partition`. One is, if its clique has an IRI or a second such node.
fn has_named_node(partition: &Partition) -> bool {
    let (mut reader, mut span) = (partition.stored_reader(Order::BySubject), Span::predicate(Id::ALIAS_OF));
    let (mut entries, mut is_found) = (Vec::new(), false);
    while !is_found && reader.read(&mut span, &mut entries) {
        let aliases = entries.iter().filter(|entry| entry.is_live()).map(|entry| entry.key());
        let nodes = Vec::from_iter(aliases.filter(|alias| alias.kind() == Kind::Blank));
        partition.texts(&nodes, |_, label| is_found |= label.starts_with(MADE_NODE_PREFIX.as_bytes()));
    }
    is_found
}
