//! Where a join puts what it finds: candidates, and rows that must go on elsewhere.

use hashbrown::HashMap;
use tessera_store::{Entry, Id, Layout};

use crate::{
    Job,
    candidates::{Candidates, CommonSets, RecordOutbox},
    credit::Notes,
    mesh::{Address, Body, Channel, Inbox, Mesh, Votes},
};

/// Small enough to stay in a core's own cache.
const FILTER_BITS: u32 = 16;

/// Candidates meet the filter this many at a time, so that its cache misses overlap.
const UNFILTERED_MAX: usize = 512;

/// [`Host::derived`](crate::Host::derived) hears of a plan's triples in multiples of this.
const TOLD_TRIPLES: u64 = 1 << 14;

/// Remembers some of the triples that this worker has sent. It forgets, but it never errs: it holds whole
/// triples, and what was sent once in a job is known from then on.
#[derive(Debug)]
pub(crate) struct SentFilter(Box<[Entry; 1 << FILTER_BITS]>);

impl Default for SentFilter {
    fn default() -> Self {
        let never_sent = Entry::new(Id::MAX, Id::MAX, Id::MAX);
        Self(vec![never_sent; 1 << FILTER_BITS].try_into().expect("the length just given"))
    }
}

impl SentFilter {
    /// Whether `triple` may not have been sent before.
    #[inline]
    fn admit(&mut self, triple: Entry) -> bool {
        let folded = (triple.bits() as u64)
            .wrapping_add(((triple.bits() >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93));
        let hash = (folded ^ folded >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        std::mem::replace(&mut self.0[(hash >> (64 - FILTER_BITS)) as usize], triple) != triple
    }
}

/// The step of a plan at which a row goes on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stage {
    pub plan: usize,
    pub step: usize,
}

impl Stage {
    fn tag(self) -> u64 {
        (self.plan as u64) << 32 | self.step as u64
    }

    pub fn from_tag(tag: u64) -> Self {
        Self { plan: (tag >> 32) as usize, step: tag as u32 as usize }
    }
}

pub(super) struct Output<'a, 'm> {
    mesh: &'a mut Mesh<'m>,
    sent: &'a mut SentFilter,
    unfiltered: Vec<Entry>,
    candidates: Candidates,
    records: RecordOutbox<'a>,
    notes: Notes<'a>,
    set_members_min: usize,
    /// By stage and partition, where `None` is all of them.
    rows: HashMap<(u64, Option<usize>), Vec<u8>>,
    row_bytes: usize,
    row_bytes_max: usize,
    rows_deferred: u64,
    pub derived_by_plan: Vec<u64>,
    /// Takes a plan, a predicate and a number of triples.
    tell_derived: &'a dyn Fn(usize, Id, u64),
    pub shipped: u64,
    /// See [`Pace::credit`](crate::plan::Pace::credit).
    pub leap_credit: i64,
}

impl<'a, 'm> Output<'a, 'm> {
    pub fn new(
        job: &Job,
        layout: &'a Layout,
        mesh: &'a mut Mesh<'m>,
        sent: &'a mut SentFilter,
        common_sets: &'a CommonSets,
        plans: usize,
        tell_derived: &'a dyn Fn(usize, Id, u64),
    ) -> Self {
        let (candidates, records) =
            (Candidates::new(job, layout, mesh), RecordOutbox::new(job, mesh, common_sets));
        let (rows, derived_by_plan) = (HashMap::new(), vec![0; plans]);
        Self {
            mesh,
            sent,
            unfiltered: Vec::with_capacity(UNFILTERED_MAX),
            candidates,
            records,
            notes: Notes::new(job, layout),
            set_members_min: job.tuning.set_members_min,
            rows,
            row_bytes: 0,
            row_bytes_max: job.budget().wave_bytes,
            rows_deferred: 0,
            derived_by_plan,
            tell_derived,
            shipped: 0,
            leap_credit: 0,
        }
    }

    #[inline]
    fn count(&mut self, plan: usize, predicate: Id, triples: u64) {
        let untold = self.derived_by_plan[plan] % TOLD_TRIPLES + triples;
        self.derived_by_plan[plan] += triples;
        if untold >= TOLD_TRIPLES {
            (self.tell_derived)(plan, predicate, untold - untold % TOLD_TRIPLES);
        }
    }

    #[inline]
    pub fn derive(&mut self, plan: usize, candidate: Entry) {
        self.count(plan, candidate.predicate(), 1);
        self.notes.offer(plan, candidate.predicate(), &[candidate.key()], &[candidate.value()]);
        self.unfiltered.push(candidate);
        if self.unfiltered.len() == UNFILTERED_MAX {
            self.filter();
        }
    }

    /// Derives each of `subjects` with each of the sorted `objects`, and the predicate and flags of `like`.
    #[inline]
    pub fn derive_all(&mut self, plan: usize, like: Entry, subjects: &[Id], objects: &[Id]) {
        if objects.len() >= self.set_members_min && !self.candidates.may_flood(subjects, objects) {
            self.count(plan, like.predicate(), (subjects.len() * objects.len()) as u64);
            self.notes.offer(plan, like.predicate(), subjects, objects);
            return self.records.push(self.mesh, like, subjects, objects);
        }
        for &subject in subjects {
            for &object in objects {
                self.derive(plan, Entry::new(like.predicate(), subject, object).with(like.flags()));
            }
        }
    }

    #[inline(never)]
    fn filter(&mut self) {
        // Free of branches, which would each wait for their miss.
        let mut admitted = 0;
        for position in 0..self.unfiltered.len() {
            let candidate = self.unfiltered[position];
            self.unfiltered[admitted] = candidate;
            admitted += usize::from(self.sent.admit(candidate.bare()));
        }
        self.shipped += admitted as u64;
        self.unfiltered
            .drain(..)
            .take(admitted)
            .for_each(|candidate| self.candidates.push(self.mesh, candidate));
    }

    /// Ships a row to one partition, or to all.
    pub fn defer(&mut self, stage: Stage, partition: Option<usize>, row: &[Id]) {
        let bytes = self.rows.entry((stage.tag(), partition)).or_default();
        bytes.extend(row.iter().flat_map(|id| id.bits().to_le_bytes()));
        self.rows_deferred += 1;
        self.row_bytes += size_of_val(row);
        if self.row_bytes >= self.row_bytes_max {
            self.flush_rows();
        }
    }

    /// Ends an exchange, adding what came to `inbox`. Returns whether any worker has rows to go on with.
    pub fn meet(&mut self, inbox: &mut Inbox) -> bool {
        self.filter();
        self.flush_rows();
        self.candidates.flush(self.mesh);
        self.records.flush(self.mesh);
        self.notes.flush(self.mesh);
        self.shipped += std::mem::take(&mut self.records.shipped);
        let deferred = std::mem::take(&mut self.rows_deferred);
        let (arrived, votes) = self.mesh.meet(Votes { deferred, ..Votes::default() });
        inbox.append(arrived);
        votes.deferred > 0
    }

    fn flush_rows(&mut self) {
        for ((tag, partition), bytes) in self.rows.drain() {
            self.mesh.send(
                Channel::Rows,
                partition.map_or(Address::Everyone, Address::Partition),
                tag,
                Body::Bytes(bytes),
            );
        }
        self.row_bytes = 0;
    }
}
