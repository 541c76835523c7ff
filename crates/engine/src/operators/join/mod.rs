//! Carries out a round's plans over each partition, and ships what they derive as candidates.
//!
//! A match that needs triples from another partition is shipped there as a row, and goes on after an exchange. The join is
//! over when no worker has shipped a row, and none has more to do.
//!
//! The memory needed depends on the size of the closure, and not on the number of matches. A worker that has sent its quota
//! of rows or candidates *pauses*: it asks for an exchange in the middle of its work. All workers then finish the rows that
//! have come, which may pause in turn, and drop the duplicates among their candidates. Only then does the paused work go on.
//! So at most one quota waits for each step of a plan.
//!
//! Duplicate rows meet only if they come in the same exchange. A plan that relies on that may expect more rows than the
//! quota. It is then run several times, each time for one *bucket* of the values of its carried set.
//!
//! A plan that searches an index runs by itself, after the plan that builds it. An index that outgrows the memory is searched
//! as far as it has got, and then begun anew. If only its texts do, it is searched in several parts.

mod ahead;
mod arrivals;
mod bundles;
mod costs;
mod doubling;
mod extremes;
mod functions;
mod head;
mod index;
mod intersect;
mod lookup;
mod matcher;
mod partial;
mod prefetch;
mod projection;
mod seek;
mod sink;
mod texts;
mod triggers;
mod tuples;
mod values;

use std::{mem, rc::Rc};

use tessera_rules::Operand;
use tessera_store::{Entry, Id};

pub(crate) use self::{
    ahead::{Neighbours, RunAhead},
    doubling::Doubling,
    functions::within_limits,
    lookup::JoinInput,
    sink::ROWS,
    texts::fetch_texts,
};
use self::{
    costs::Costs,
    extremes::{ListId, Lists},
    index::{IndexRows, JoinIndex},
    lookup::{JoinProgress, Site},
    sink::{Sink, StepId},
    texts::RowTexts,
    values::SetValues,
};
use super::{
    candidates::{Candidates, Derivations},
    members::MemberOutbox,
    rows::{self, RowOutbox},
};
use crate::{
    dataflow::{Address, Any, Exchange, Sum},
    execution::{BUCKET_CELLS_FACTOR, Statistics},
    plan::{Merge, Needed, Operator, Plan, Reduction},
    state::{Cardinalities, Store},
};

/// An index with more cells than this on one worker is full, however much memory there is.
const INDEX_CELLS_MAX: usize = 1 << 26;
/// How many times wider than the last one a bucket may be.
const BUCKET_GROWTH_MAX: f64 = 8.0;

/// Returns the candidates for this worker's partitions, those already in `derivations` included, unless it was given up.
pub(crate) fn join(
    plans: &[Rc<Plan>],
    input: JoinInput,
    derivations: Derivations,
    doubling: &mut Doubling,
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) -> Option<Candidates> {
    let JoinInput { store, cardinalities, given, .. } = input;
    let (main, builders) = (plans.len(), plans.iter().filter_map(|plan| plan.index_builder.as_deref()));
    let plans = &Vec::from_iter(plans.iter().map(Rc::as_ref).chain(builders));
    let progress @ JoinProgress { work, bucket, .. } =
        &JoinProgress::new(exchange, plans.iter().map(|plan| plan.buckets).fold(1.0, f64::max));
    let site = |(place, partition)| Site::new(partition, given.map(|all| &all[place]), input, progress);
    let sites = Vec::from_iter(store.stored().enumerate().map(site));
    let (execution, quotas) = (exchange.execution, Quotas::new(plans, cardinalities, exchange));
    let mut join = Join {
        plans,
        sites: &sites,
        store,
        input,
        rows: RowOutbox::new(store.layout.partitions),
        members: MemberOutbox::new(exchange),
        pause_at_size: 2 * quotas.candidates,
        quotas,
        peak_cells: 0,
        derivations,
        candidates: Candidates::none(store),
        doubling,
        texts: Default::default(),
        long_lists: Lists::default(),
        thinned_lists: Lists::default(),
        indexing: None,
        index_rows: IndexRows::default(),
        index_needs_parts: false,
        index: JoinIndex::default(),
        costs: Costs::new(work, plans.len()),
        rows_made: 0,
        is_given_up: false,
        exchange,
        statistics,
    };
    let has_index = |number: usize| plans[number].index_builder.is_some();
    for (searcher, builder) in (0..main).filter(|&it| has_index(it)).zip(main..) {
        join.indexing = Some([builder, searcher]);
        join.run(|number| number == builder);
        join.search_index();
    }
    join.run(|number| number < main && !has_index(number));
    loop {
        let room = execution.cells_per_bucket(cardinalities.total.all());
        let growth = room / mem::take(&mut join.peak_cells).max(1) as f64;
        let next = bucket.get().next(growth.clamp(0.5, BUCKET_GROWTH_MAX)).filter(|_| !join.is_given_up);
        let Some(next) = next else { return join.report() };
        bucket.set(next);
        join.run(|number| plans[number].buckets > 1.0);
    }
}

/// How much a worker may send before it pauses. It grows with the closure, as far as the memory allows.
struct Quotas {
    /// Of rows, in one exchange.
    cells_max: usize,
    /// Twice this many may be sent before their duplicates are dropped, beyond those that are known to be new.
    candidates: usize,
}

impl Quotas {
    fn new(plans: &[&Plan], cardinalities: &Cardinalities, exchange: &Exchange) -> Self {
        let (execution, tuning) = (exchange.execution, &exchange.execution.tuning);
        // An exchange between machines is dear, so there each worker gets a whole process's minimum.
        let floor = tuning.join_cells_min / if exchange.is_distributed() { 1 } else { execution.workers };
        let share = (cardinalities.total.all() as f64 * tuning.join_cells_per_triple) as usize
            / execution.owning_workers();
        let quota = |floor: usize| floor.max(share).min(exchange.budget.sorted_entries / 4).max(1);
        let has_sets = plans.iter().any(|plan| plan.buckets * BUCKET_CELLS_FACTOR as f64 > 1.0);
        Self {
            cells_max: quota(if has_sets { BUCKET_CELLS_FACTOR * floor } else { floor }),
            candidates: quota(floor),
        }
    }
}

struct Join<'a, 'd, 'e> {
    plans: &'a [&'a Plan],
    sites: &'a [Site<'a>],
    store: &'a Store<'a>,
    input: JoinInput<'a>,
    rows: RowOutbox<'a, StepId>,
    members: MemberOutbox,
    quotas: Quotas,
    /// The most cells that all workers together have sent in one exchange, for the present bucket.
    peak_cells: u64,
    derivations: Derivations<'d>,
    /// The [size](Derivations::size) at which the candidates have used up their quota.
    pause_at_size: usize,
    candidates: Candidates,
    doubling: &'a mut Doubling,
    texts: RowTexts,
    /// For the rows that are on their way out, and for those that are being matched.
    long_lists: Lists,
    thinned_lists: Lists,
    /// The plan that is building an index, and the one that searches it.
    indexing: Option<[usize; 2]>,
    index_rows: IndexRows,
    /// Whether some worker could not hold the texts of those rows, at the last exchange.
    index_needs_parts: bool,
    index: JoinIndex,
    costs: Costs<'a>,
    /// Duplicates included, which are dropped before anything else counts them.
    rows_made: u64,
    is_given_up: bool,
    exchange: &'a mut Exchange<'e>,
    statistics: &'a mut Statistics,
}

impl Join<'_, '_, '_> {
    /// Carries out the plans that are `due`, to their end on all workers.
    fn run(&mut self, due: impl Fn(usize) -> bool) {
        let due = Vec::from_iter((0..self.plans.len()).filter(|&number| due(number)));
        for site in self.sites {
            due.iter().for_each(|&number| self.start(number, site));
        }
        while self.trade_rows(false) {}
    }

    /// Joins with the rows that have come for the index so far, and drops them.
    fn search_index(&mut self) {
        let [builder, searcher] = self.indexing.expect("an index is being built");
        let step = self.plans[builder].steps.last().expect("it adds to the index");
        let Operator::AddToIndex { key, .. } = &step.operator else { unreachable!("it adds to the index") };
        let mut rows = mem::take(&mut self.index_rows);
        // All must have the same parts, since a match may search at another worker each time.
        let parts = match self.index_needs_parts {
            true => self
                .exchange
                .all_gather([rows.parts_needed(&step.row, self.store)])
                .into_iter()
                .fold(1, u64::max),
            false => 1,
        };
        for part in 0..parts {
            let (cells, texts) = rows.take_part((part, parts), self.plans[builder], &step.row, self.store);
            self.index = JoinIndex::new(cells, texts, &step.row, key);
            self.run(|number| number == searcher);
            self.index = JoinIndex::default();
        }
    }

    /// Trades rows and candidates with all workers, and finishes the rows that come. Returns whether any worker `is_paused`.
    fn trade_rows(&mut self, is_paused: bool) -> bool {
        let interrupted = self.costs.switch_to(None);
        let (cells, mut requests) = (Sum(self.rows.size() as u64), texts::Requests::new(self.exchange));
        let candidates = self.derivations.flush(self.exchange);
        let members = self.members.flush(&mut self.candidates.members, self.exchange);
        self.rows.take(|to, rows| {
            let (plan, layout) = (self.plans[rows.purpose.plan], rows.purpose.row(self.plans));
            self.statistics.rows_shipped += (rows.cells.len() / rows::width(layout)) as u64;
            requests.add(texts::needed(plan, layout, &rows.cells), to, self.exchange);
            self.exchange.send(ROWS, to, rows);
        });
        let mut lists = mem::take(&mut self.long_lists);
        lists.request_texts(&mut requests, self.exchange);
        let votes = (
            Any(is_paused),
            Any(self.is_exhausted()),
            Any(self.derivations.size() >= self.pause_at_size),
            Any(self.index_rows.size() > self.exchange.budget.sorted_entries.min(INDEX_CELLS_MAX)),
            Any(!self.index_rows.texts.fit()),
        );
        let found = (candidates, members, Any(self.derivations.total > 0));
        let ((candidates, members, any_derived), (mut rows, cells, (requests, any_keys)), votes) =
            self.exchange.complete((found, (ROWS, cells, (requests.port(), Any(lists.has_keys()))), votes));
        let (any_paused, any_exhausted, any_flooding, any_index_full, index_needs_parts) = votes;
        self.index_needs_parts = index_needs_parts;

        self.is_given_up |= any_exhausted;
        self.peak_cells = self.peak_cells.max(cells);
        self.candidates.append(Candidates { members, ..candidates });
        self.candidates.are_nowhere = !any_derived;
        if any_flooding {
            let (keeps_known, work) = (self.input.given.is_some(), &mut self.statistics.work);
            let left = self.candidates.reduce(self.store, keeps_known, self.exchange, work);
            self.pause_at_size = self.derivations.size() + 2 * (self.quotas.candidates + left);
        }
        if cells > 0 {
            if any_keys {
                lists.thin_keys(self.store, self.exchange);
            }
            let brought = requests.map(|it| texts::answer(it, self.store, self.exchange)).unwrap_or_default();
            let (sites, paused_texts) =
                (self.sites, mem::replace(&mut self.texts, RowTexts { brought, ..RowTexts::default() }));
            lists.thin(&mut self.texts, self.store);
            let paused_lists = mem::replace(&mut self.thinned_lists, lists);
            for (site, (_, own)) in sites.iter().zip(rows.by_partition()) {
                self.carry_on(own, std::slice::from_ref(site));
            }
            self.carry_on(rows.take(Address::Everyone), sites);
            (self.texts, self.thinned_lists) = (paused_texts, paused_lists);
            while self.trade_rows(false) {}
        }
        if any_index_full {
            self.search_index();
        }
        self.costs.switch_to(interrupted);
        any_paused
    }

    #[inline]
    fn pause_if_flooding(&mut self) {
        if self.derivations.size() >= self.pause_at_size {
            self.trade_rows(true);
        }
    }

    #[cold]
    fn pause_unless_rows_repeat(&mut self) {
        self.rows.deduplicate();
        if self.rows.size() > self.quotas.cells_max / 2 {
            self.trade_rows(true);
        }
    }

    fn report(self) -> Option<Candidates> {
        self.derivations.report(self.statistics);
        self.costs.report(self.plans, self.statistics);
        (!self.is_given_up).then_some(self.candidates)
    }
}

impl Sink for Join<'_, '_, '_> {
    #[inline]
    fn derive(&mut self, rule: usize, triple: Entry) {
        self.derivations.derive(self.exchange, rule, triple);
        self.pause_if_flooding();
    }

    fn derive_each(&mut self, rule: usize, triples: &[Entry]) {
        self.derivations.derive_each(self.exchange, rule, triples);
        self.pause_if_flooding();
    }

    #[inline]
    fn derive_all(&mut self, rule: usize, like: Entry, subjects: &[Id], objects: &[Id]) {
        // In portions, in case the triples have to go one by one.
        for subjects in subjects.chunks((4 * self.quotas.candidates / objects.len().max(1)).max(1)) {
            if self.is_exhausted() {
                return;
            }
            self.derivations.derive_all(self.exchange, rule, like, subjects, objects);
            self.pause_if_flooding();
        }
    }

    #[inline]
    fn ship(&mut self, step_id: StepId, to: Address, registers: &mut [Id], values: &mut SetValues) {
        let layout = step_id.row(self.plans);
        self.rows_made += 1;
        match layout.registers.last().filter(|_| layout.merge == Merge::Unite) {
            None => self.rows.push(step_id, layout, to, registers),
            Some(&set) if values.members().len() >= self.store.execution.tuning.set_members_min => {
                // Put the value back, since the steps before the one that made it a set may still read it.
                let value = mem::replace(&mut registers[set], self.rows.refer_to(values.shared()));
                self.rows.push(step_id, layout, to, registers);
                registers[set] = value;
            }
            Some(&set) => {
                for &value in values.members() {
                    registers[set] = value;
                    self.rows.push(step_id, layout, to, registers);
                }
            }
        }
        if self.rows.size() >= self.quotas.cells_max {
            self.pause_unless_rows_repeat();
        }
    }

    fn reduce(&mut self, reduction: &Reduction, registers: &[Id]) {
        self.members.push(reduction, registers, &mut self.candidates.members, self.exchange);
    }

    fn text(&self, literal: Id) -> Option<&Operand> {
        self.texts.get(literal).or_else(|| self.index.texts.get(&literal))
    }

    fn thin_list(&mut self, id: ListId, needed: Needed, values: impl Iterator<Item = Id>) {
        if self.long_lists.values >= self.quotas.cells_max && self.long_lists.get(id).is_none() {
            self.trade_rows(true);
        }
        self.long_lists.add(id, needed, values);
    }

    fn thinned_list(&self, id: ListId) -> Option<Rc<[Id]>> {
        self.thinned_lists.get(id)
    }

    fn index(&self) -> &JoinIndex {
        &self.index
    }

    fn doubling_credit(&mut self) -> &mut i64 {
        &mut self.doubling.credit
    }

    #[inline]
    fn is_exhausted(&self) -> bool {
        let work = self.statistics.work + self.costs.work() + self.derivations.total + self.rows_made;
        self.is_given_up || work >= self.input.work_max
    }
}
