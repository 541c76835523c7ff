//! Running ahead: when round after round adds next to nothing, each worker follows its few new triples by itself.
//!
//! It joins one triple at a time with all that it can reach without a message, which is the partitions of its own process,
//! the broadcast tables and its own finds, and goes on at once with what that derives. So a path of a million edges takes a few
//! rounds and not a million. The predicates that it misses in one try are broadcast for the next, if they are small enough.
//!
//! This only adds candidates, and all of them are true. The ordinary join still meets each of them in the next round. So
//! a worker may drop any match that it cannot finish, and stop at any time. It stops when its credit is spent, which keeps
//! the work between two checkpoints bounded. Where it gains nothing, the workers try ever more seldom, since a try costs exchanges.
//!
//! A linear chain starts only from [`DIRECT`] triples, and a triple keeps the flag with which it first arrives. Two workers could each
//! make the other's start arrive first as a chain's output, and leave no start at all. So a direct find *amends* what is stored.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::{Mutex, MutexGuard},
};

use hashbrown::HashMap;
use tessera_rules::Operand;
use tessera_store::{Entry, Flags, Id, Order, Partition, Reader, Span};

use super::{
    JoinInput,
    index::JoinIndex,
    lookup::{JoinProgress, Pattern, Site},
    matcher::Matcher,
    partial::{PartialMatch, Reached, bind},
    sink::{Sink, StepId},
    texts::Texts,
    values::SetValues,
};
use crate::{
    dataflow::{Address, Exchange, Item},
    execution::Execution,
    operators::candidates::Derivations,
    plan::{Operator, Plan, Probe, Take},
    state::{Age, Cardinalities, DIRECT, Keys, Purpose, Replicated, Selection, Store},
};

/// A round is nearly empty if its delta has no more triples than this.
const DELTA_MAX: u64 = 256;
/// A round among several processes costs more. It is nearly empty if a worker's share of it would cost less than that, were each
/// triple so many times as dear as in a join.
const COST_PER_TRIPLE: u64 = 32;
/// A try has paid if the next delta is this many times as large.
const GROWTH_MIN: u64 = 4;
/// After so many tries in a row that have not paid, a predicate that is still growing is worth broadcasting too.
const FAILURES_WITHOUT_GROWING_TABLES: u64 = 3;
/// After so many, the pause before the next is the square of the further ones.
const FAILURES_WITHOUT_PAUSE: u64 = 8;
/// How many triples and rows a worker may look at when it first runs ahead, and at the most.
const CREDIT_MIN: usize = 1 << 10;
const CREDIT_MAX: usize = 1 << 21;
/// How much more it may look at for each triple of its delta, and for each that it has found.
const CREDIT_PER_TRIPLE: usize = 32;

/// The partitions of all workers of a process, so that each can read the others' while it runs ahead.
#[derive(Debug, Default)]
pub(crate) struct Neighbours(Mutex<HashMap<usize, Partition>>);

/// What one worker has counted since the changeset began. All but `found` and `missed` is the same on every worker.
#[derive(Debug, Default)]
pub(crate) struct RunAhead {
    nearly_empty_rounds: u64,
    /// The size of the delta that the last round ran ahead from, if it did.
    tried_from: Option<u64>,
    /// The tries since the last that paid, and the rounds that are yet to pass before the next.
    failures: u64,
    pause: u64,
    /// Since the last failure.
    found: usize,
    /// The look-ups that the last try could not make, since their triples lie in other processes.
    missed: BTreeSet<(Id, Order)>,
}

impl RunAhead {
    /// Whether to run ahead in the round that is about to be joined.
    pub fn advance(&mut self, cardinalities: &Cardinalities, execution: &Execution) -> bool {
        let (delta, tuning, workers) =
            (cardinalities.total.delta, &execution.tuning, execution.owning_workers());
        self.pause = match self.tried_from.take() {
            // Most of this delta has been followed already, and only an ordinary round tells which of it has not.
            Some(before) if delta > GROWTH_MIN * before => {
                self.failures = 0;
                1
            }
            Some(_) => {
                (self.failures, self.found) = (self.failures + 1, 0);
                self.failures.saturating_sub(FAILURES_WITHOUT_PAUSE).pow(2)
            }
            None => self.pause.saturating_sub(1),
        };
        let shares = if workers > execution.workers { workers as u64 } else { 0 };
        if delta <= DELTA_MAX.max(shares.saturating_mul(tuning.round_cost_triples / COST_PER_TRIPLE)) {
            self.nearly_empty_rounds += 1;
            let is_due = self.nearly_empty_rounds > tuning.rounds_before_running_ahead && self.pause == 0;
            self.tried_from = is_due.then_some(delta);
        }
        self.tried_from.is_some()
    }

    /// Shares this worker's partitions with its neighbours, and fetches the tables that any worker has missed. Takes an exchange, and
    /// another if there are such tables. Returns how many entries came.
    pub fn prepare(
        &mut self,
        store: &Store,
        Replicated { cardinalities, broadcast }: &mut Replicated,
        neighbours: &Neighbours,
        exchange: &mut Exchange,
    ) -> u64 {
        neighbours.partitions().extend(store.stored().map(|partition| (partition.index, partition.clone())));
        let mut missed = exchange.all_gather(mem::take(&mut self.missed));
        if self.failures < FAILURES_WITHOUT_GROWING_TABLES {
            missed.retain(|&(predicate, _)| cardinalities.get(predicate).delta == 0);
        }
        let wanted =
            missed.into_iter().map(|(predicate, order)| Selection { predicate, order, keys: Keys::All });
        broadcast.fetch(wanted.collect(), Purpose::Lookups, store, cardinalities, exchange)
    }

    /// Derives what follows from this worker's delta by the plans that `plans_for` gives for each predicate.
    /// It must have been [prepared](Self::prepare).
    pub fn run<'p>(
        &mut self,
        plans_for: impl Fn(Id) -> Vec<&'p Plan>,
        input: JoinInput,
        neighbours: &Neighbours,
        derivations: &mut Derivations,
        exchange: &mut Exchange,
    ) {
        let (store, mut delta) = (input.store, VecDeque::new());
        for partition in store.stored() {
            let mut reader = store.reader(partition, Order::BySubject, Age::Delta);
            reader.for_each(Span::FACTS_AND_HELPERS, |entry| delta.extend(entry.is_live().then_some(entry)));
        }
        if delta.is_empty() {
            return;
        }
        let (partitions, progress) = (neighbours.partitions().clone(), JoinProgress::new(exchange, 1.0));
        let site = |index| Some(Site::new(partitions.get(&index)?, None, input, &progress));
        let sites = Vec::from_iter((0..store.layout.partitions).map(site));
        let credit = (CREDIT_MIN + CREDIT_PER_TRIPLE * (delta.len() + self.found))
            .min(CREDIT_MAX)
            .min(exchange.budget.sorted_entries);
        let stored = sites
            .iter()
            .map(|site| site.as_ref().map(|site| site.reader(Order::BySubject, Age::All)))
            .collect();
        let (seen, rows, cells, texts) = Default::default();
        let mut frontier =
            Frontier { delta, seen, stored, rows, cells, texts, credit, no_credit: 0, derivations, exchange };
        follow(&mut frontier, &sites, plans_for, &mut self.missed);
        self.found += frontier.seen.len();
    }
}

impl Item for Order {}

impl Neighbours {
    fn partitions(&self) -> MutexGuard<'_, HashMap<usize, Partition>> {
        self.0.lock().expect("no worker panicked")
    }

    /// Lets go of a worker's partitions, so that segments that it merges away are freed. No worker may be running ahead.
    pub fn withdraw(&self, store: &Store) {
        let mut shared = self.partitions();
        store.stored().for_each(|partition| drop(shared.remove(&partition.index)));
    }
}

fn follow<'a, 'p: 'a>(
    frontier: &mut Frontier,
    sites: &'a [Option<Site<'a>>],
    plans_for: impl Fn(Id) -> Vec<&'p Plan>,
    missed: &mut BTreeSet<(Id, Order)>,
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
            let Some(site) = &sites[partition] else {
                let probes = plans[number].steps[step].operator.probes().into_iter();
                let by_key = probes.filter(|probe| probe.given[0] && probe.given[1]);
                missed.extend(
                    by_key.filter_map(|it| Some((it.kind.stored(registers[it.registers[0]])?, it.order))),
                );
                continue;
            };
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

impl PartialMatch<'_> {
    /// Goes on with the matches of a look-up by subject among the triples that running ahead has found, which are not stored yet.
    pub(super) fn take_finds<S: Sink>(
        &mut self,
        (probe, take): (&Probe, &Take),
        [predicate, key, _]: Pattern,
        sink: &mut S,
        go_on: &mut impl FnMut(&mut Self, &mut S) -> Reached,
    ) {
        if probe.order != Order::BySubject || !probe.given[0] || !probe.given[1] {
            return;
        }
        for entry in
            sink.finds(Span::key(predicate, key)).into_iter().filter(|it| it.flags().has(probe.flags))
        {
            let matches = match *take {
                Take::Each | Take::Thinned(_) => bind(probe, entry, &mut self.registers),
                Take::AsSet(side) => self.replace_set(side, [entry.value()].into_iter(), sink),
                _ => false,
            };
            if matches {
                go_on(self, sink);
            }
        }
    }
}

struct Frontier<'a, 'd, 'e> {
    /// The triples to go on from.
    delta: VecDeque<Entry>,
    seen: BTreeSet<Entry>,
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
    const HAS_FINDS: bool = true;

    fn derive(&mut self, rule: usize, triple: Entry) {
        if self.spend()
            && self.stored[triple.key().partition()]
                .as_mut()
                .is_none_or(|stored| stored.get(triple).is_none())
            && self.seen.insert(triple)
        {
            self.delta.push_back(triple);
            let amends = if triple.flags().has(DIRECT) { Flags::AMENDS } else { Flags::NONE };
            self.derivations.derive(self.exchange, rule, triple.with(amends));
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

    fn finds(&mut self, span: Span) -> Vec<Entry> {
        let finds = Vec::from_iter(self.seen.range(span.start..span.end).take(self.credit).copied());
        self.credit -= finds.len();
        finds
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
