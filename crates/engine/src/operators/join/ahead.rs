//! Running ahead: when round after round adds next to nothing, each worker follows its few new triples by itself.
//!
//! It joins one triple at a time with all that it can reach without a message, which is the partitions of its own process
//! and the broadcast tables, and goes on at once with what that derives. So a path of a million edges takes a few rounds
//! and not a million.
//!
//! This only adds candidates, and all of them are true. The ordinary join still meets each of them in the next round. So
//! a worker may drop any match that it cannot finish, and stop at any time. It stops when its credit is spent, which keeps
//! the work between two checkpoints bounded.

use std::{
    collections::{BTreeSet, VecDeque},
    rc::Rc,
    sync::Mutex,
};

use hashbrown::{HashMap, HashSet};
use tessera_rules::Operand;
use tessera_store::{Entry, Id, Order, Partition, Reader, Span};

use super::{
    JoinInput,
    index::JoinIndex,
    lookup::{JoinProgress, Site},
    matcher::Matcher,
    sink::{Sink, StepId},
    texts::Texts,
    values::SetValues,
};
use crate::{
    dataflow::{Address, Exchange},
    execution::Tuning,
    operators::candidates::Derivations,
    plan::{Operator, Plan},
    state::{Age, Cardinalities, Keys, Selection, Store},
};

/// A round is nearly empty if its delta has no more triples than this.
const DELTA_MAX: u64 = 256;
/// How many triples and rows a worker may look at when it first runs ahead, and at the most.
const CREDIT_MIN: usize = 1 << 10;
const CREDIT_MAX: usize = 1 << 21;
/// How much more it may look at for each triple that it has found.
const CREDIT_PER_TRIPLE: usize = 32;

/// The partitions of all workers of a process, so that each can read the others' while it runs ahead.
#[derive(Debug, Default)]
pub(crate) struct Neighbours(Mutex<HashMap<usize, Partition>>);

/// What one worker has counted since the changeset began.
#[derive(Debug, Default)]
pub(crate) struct RunAhead {
    /// The same on every worker.
    nearly_empty_rounds: u64,
    found: usize,
}

impl RunAhead {
    /// Whether to run ahead in the round that is about to be joined.
    pub fn advance(&mut self, cardinalities: &Cardinalities, tuning: &Tuning) -> bool {
        let is_nearly_empty = cardinalities.total.delta <= DELTA_MAX;
        self.nearly_empty_rounds += u64::from(is_nearly_empty);
        is_nearly_empty && self.nearly_empty_rounds > tuning.rounds_before_running_ahead
    }

    /// The tables that would let workers run ahead through other processes' triples: all that `plans` look up, and
    /// that is not growing itself.
    pub fn wanted_tables(plans: &[Rc<Plan>], cardinalities: &Cardinalities) -> BTreeSet<Selection> {
        let mut wanted = BTreeSet::new();
        for (plan, step) in plans.iter().flat_map(|plan| plan.steps.iter().map(move |step| (plan, step))) {
            for probe in step.operator.probes() {
                let is_fixed = probe.given[0] && !step.row.registers.contains(&probe.registers[0]);
                let predicate = probe.kind.stored(plan.registers[probe.registers[0]]).filter(|_| is_fixed);
                let predicate = predicate.filter(|&predicate| cardinalities.get(predicate).delta == 0);
                wanted.extend(predicate.map(|predicate| Selection {
                    predicate,
                    order: probe.order,
                    keys: Keys::All,
                }));
            }
        }
        wanted
    }

    /// Derives what follows from this worker's delta by the plans that `plans_for` gives for each predicate.
    /// Takes an exchange.
    pub fn run<'p>(
        &mut self,
        plans_for: impl Fn(Id) -> Vec<&'p Plan>,
        input: JoinInput,
        neighbours: &Neighbours,
        derivations: &mut Derivations,
        exchange: &mut Exchange,
    ) {
        let (store, shared) = (input.store, || neighbours.0.lock().expect("no worker panicked"));
        shared().extend(store.stored().map(|partition| (partition.index, partition.clone())));
        exchange.complete(());
        let mut delta = VecDeque::new();
        for partition in store.stored() {
            let mut reader = store.reader(partition, Order::BySubject, Age::Delta);
            reader.for_each(Span::FACTS_AND_HELPERS, |entry| delta.extend(entry.is_live().then_some(entry)));
        }
        if delta.is_empty() {
            return;
        }
        let (partitions, progress) = (shared().clone(), JoinProgress::new(exchange, 1.0));
        let site = |index| Some(Site::new(partitions.get(&index)?, None, input, &progress));
        let sites = Vec::from_iter((0..store.layout.partitions).map(site));
        let credit =
            (CREDIT_MIN + CREDIT_PER_TRIPLE * self.found).min(CREDIT_MAX).min(exchange.budget.sorted_entries);
        let stored = sites
            .iter()
            .map(|site| site.as_ref().map(|site| site.reader(Order::BySubject, Age::All)))
            .collect();
        let (seen, rows, cells, texts) = Default::default();
        let mut frontier =
            Frontier { delta, seen, stored, rows, cells, texts, credit, no_credit: 0, derivations, exchange };
        follow(&mut frontier, &sites, plans_for);
        self.found += frontier.seen.len();
    }
}

impl Neighbours {
    /// Lets go of a worker's partitions, so that segments that it merges away are freed. No worker may be running ahead.
    pub fn withdraw(&self, store: &Store) {
        let mut shared = self.0.lock().expect("no worker panicked");
        store.stored().for_each(|partition| drop(shared.remove(&partition.index)));
    }
}

fn follow<'a, 'p: 'a>(
    frontier: &mut Frontier,
    sites: &'a [Option<Site<'a>>],
    plans_for: impl Fn(Id) -> Vec<&'p Plan>,
) {
    let any_site = sites.iter().flatten().next().expect("the delta lies in a partition");
    let (mut plans, mut by_predicate) = (Vec::new(), HashMap::new());
    // By plan, partition, and the step that it resumes at, if it does.
    let mut matchers = HashMap::<(usize, usize, Option<StepId>), Matcher>::new();
    while frontier.credit > 0
        && let Some(triple) = frontier.delta.pop_front()
    {
        let numbers = by_predicate.entry(triple.predicate()).or_insert_with(|| {
            let first = plans.len();
            plans.extend(plans_for(triple.predicate()));
            first..plans.len()
        });
        for number in numbers.clone() {
            let trigger = plans[number].trigger.as_ref().expect("it was triggered");
            let entry = if trigger.probe.order == Order::BySubject { triple } else { triple.flipped() };
            if trigger.keys.as_ref().is_none_or(|keys| keys.binary_search(&entry.key()).is_ok()) {
                let site = sites[entry.key().partition()].as_ref().unwrap_or(any_site);
                let matcher = matchers.entry((number, site.partition.index, None));
                let matcher = matcher.or_insert_with(|| Matcher::new(number, plans[number], site));
                matcher.done_before = Entry::default();
                matcher.trigger(&[entry], frontier);
            }
        }
        while let Some((step_id @ StepId { plan: number, step, .. }, partition, start)) = frontier.rows.pop()
        {
            let registers = frontier.cells.split_off(start);
            let Some(site) = &sites[partition] else { continue };
            let matcher = matchers.entry((number, partition, Some(step_id)));
            let matcher = matcher.or_insert_with(|| Matcher::new(number, plans[number], site));
            match &plans[number].steps[step].operator {
                Operator::Compare { comparison, .. } => {
                    let literals = Vec::from_iter(comparison.sides.iter().flatten().map(|&it| registers[it]));
                    frontier.texts.clear();
                    for &literal in &literals {
                        let mut keep = |_, text: &[u8]| drop(frontier.texts.insert(literal, text.into()));
                        sites[literal.partition()]
                            .iter()
                            .for_each(|site| site.partition.texts(&[literal], &mut keep));
                    }
                    if !literals.iter().all(|literal| frontier.texts.contains_key(literal)) {
                        continue;
                    }
                }
                Operator::MakeTuple { .. } | Operator::SearchIndex { .. } => continue,
                Operator::Lookup(probe, _) => {
                    matcher.expect_keys(step, || vec![registers[probe.registers[1]]])
                }
                _ => {}
            }
            let (own, set) = registers.split_at(plans[number].registers.len());
            matcher.resume(
                step_id,
                |it| it.copy_from_slice(own),
                |it| it.replace(set.iter().copied()),
                frontier,
            );
            matcher.finish(frontier);
        }
    }
}

struct Frontier<'a, 'd, 'e> {
    /// The triples to go on from.
    delta: VecDeque<Entry>,
    seen: HashSet<Entry>,
    /// For each partition of this process.
    stored: Vec<Option<Reader<'a>>>,
    /// Matches to be carried on at a partition, and where their registers and then their set's values start in `cells`.
    rows: Vec<(StepId, usize, usize)>,
    cells: Vec<Id>,
    texts: Texts,
    credit: usize,
    no_credit: i64,
    derivations: &'a mut Derivations<'d>,
    exchange: &'a mut Exchange<'e>,
}

impl Frontier<'_, '_, '_> {
    fn spend(&mut self) -> bool {
        self.credit = self.credit.saturating_sub(1);
        self.credit > 0
    }
}

impl Sink for Frontier<'_, '_, '_> {
    fn derive(&mut self, rule: usize, triple: Entry) {
        if self.spend()
            && self.stored[triple.key().partition()]
                .as_mut()
                .is_none_or(|stored| stored.get(triple).is_none())
            && self.seen.insert(triple)
        {
            self.delta.push_back(triple);
            self.derivations.derive(self.exchange, rule, triple);
        }
    }

    fn derive_all(&mut self, rule: usize, like: Entry, subjects: &[Id], objects: &[Id]) {
        let pairs = subjects.iter().flat_map(|&subject| objects.iter().map(move |&object| (subject, object)));
        for (subject, object) in pairs.take(self.credit) {
            self.derive(rule, Entry::new(like.predicate(), subject, object).with(like.flags()));
        }
    }

    fn ship(&mut self, step_id: StepId, to: Address, registers: &mut [Id], values: &mut SetValues) {
        if let Address::Partition(partition) = to
            && self.spend()
        {
            self.rows.push((step_id, partition, self.cells.len()));
            self.cells.extend(registers.iter().chain(values.members()));
        }
    }

    fn text(&self, literal: Id) -> Option<&Operand> {
        self.texts.get(&literal)
    }

    fn index(&self) -> &JoinIndex {
        unreachable!("no row is taken up that would search it")
    }

    fn doubling_credit(&mut self) -> &mut i64 {
        &mut self.no_credit
    }
}
