//! The fixpoint loop.
//!
//! Between rounds no message is in flight and no work is deferred. Every stored live triple uses only
//! representatives, and every settled rule has been applied to all triples but the delta. So the segments
//! and the header are the whole state, and a round that changes nothing and leaves no rule unsettled is the
//! fixpoint. All decisions here come from summed votes, so all workers take them alike.

use std::{mem, sync::Mutex, time::Instant};

use hashbrown::HashSet;
use tessera_store::{Id, Order, Partition, Span};

use crate::{
    Error, Figures, Header, Host, Job, Phases, RoundEnd,
    candidates::CommonSets,
    equality::Predicates,
    join::SentFilter,
    mesh::{Inbox, Mesh},
    mirror::Mirror,
    plan::{Pace, Program},
    stack::Owned,
};

/// A *feed* is the input that joins a closure at one fixpoint. These are the host's answers to whether there is
/// another, so that it is asked once for all the workers of a process.
#[derive(Debug, Default)]
pub(crate) struct Feeds(Mutex<Vec<bool>>);

impl Feeds {
    fn open(&self, feed: usize, host: &dyn Host) -> Result<bool, Error> {
        let mut answers = self.0.lock().expect("no worker panicked");
        if feed == answers.len() && answers.last() != Some(&false) {
            answers.push(host.open_feed(feed as u32).map_err(Error::Host)?);
        }
        Ok(answers.get(feed) == Some(&true))
    }
}

/// One reasoning thread. The steps of a round are in the modules of their names.
pub(crate) struct Worker<'a> {
    pub job: &'a Job,
    pub host: &'a dyn Host,
    pub mesh: Mesh<'a>,
    pub header: Header,
    /// The layout's hub objects, for asking quickly, and those that this worker has just declared.
    pub hub_objects: HashSet<Id>,
    pub partitions: Vec<Owned>,
    pub predicates: Predicates,
    pub mirror: Mirror,
    pub program: Program<'a>,
    pub pace: Pace,
    pub sent: SentFilter,
    pub common_sets: CommonSets,
    pub figures: Figures,
    /// How much more of its segments this worker may hold in memory.
    pub room_bytes: u64,
}

impl<'a> Worker<'a> {
    pub fn start(mesh: Mesh<'a>, job: &'a Job, host: &'a dyn Host) -> Result<Self, Error> {
        let (mut partitions, mut predicates) = (Vec::new(), Predicates::default());
        for index in (0..job.owners.len()).filter(|&index| job.owners[index] == mesh.index()) {
            let segments = host.segments(index).map_err(Error::Host)?;
            let stored = Partition { index, segments };
            let used = stored.reader(Order::BySubject).predicates(Span::FACTS_AND_HELPERS);
            used.into_iter().for_each(|predicate| predicates.note_use(predicate));
            partitions.push(Owned::new(stored));
        }
        let mut worker = Self {
            job,
            host,
            mesh,
            header: job.start.clone(),
            hub_objects: job.start.layout.hubs.keys().copied().collect(),
            partitions,
            predicates,
            mirror: Mirror::default(),
            program: Program::new(&job.rules),
            pace: Pace::default(),
            sent: SentFilter::default(),
            common_sets: CommonSets::new(job),
            figures: Figures::default(),
            room_bytes: job.budget().segment_bytes,
        };
        if worker.header.generation > 0 {
            worker.load(false)?;
            let knows_all = worker.partitions.iter().all(|owned| owned.new_terms.sequences().is_empty());
            assert!(knows_all, "the closure was begun with other rules");
            worker.refresh_mirror();
            worker.program.resume(&worker.mirror, &job.start.unsettled);
            worker.refresh_mirror();
        }
        Ok(worker)
    }

    /// Runs rounds until there is a fixpoint and no more input.
    pub fn run(mut self, feeds: &Feeds) -> Result<(), Error> {
        let mut feed = 0;
        for round in self.job.first_round.. {
            let started;
            let candidates = if self.header.fixpoint {
                let has_input = feeds.open(feed, self.host)?;
                // Even with no input, a new closure needs a first round: rules may have empty bodies.
                if !has_input && self.header.generation > 0 {
                    break;
                }
                feed += 1;
                self.pace = Pace::default();
                started = Instant::now();
                match self.timed(|phases| &mut phases.load, |worker| worker.load(has_input)) {
                    Err(Error::NeedsRebuild) => {
                        self.mesh.finish();
                        return Err(Error::NeedsRebuild);
                    }
                    loaded => loaded?,
                }
            } else {
                started = Instant::now();
                self.timed(|phases| &mut phases.join, Self::join)
            };
            let changed = self.store(candidates);
            self.timed(|phases| &mut phases.upkeep, Self::prepare_next_round);
            self.header.fixpoint = !changed && self.header.unsettled.is_empty();
            // A job with more memory would take the schema triples in this delta for rows that are settled.
            self.header.unsettled.extend(self.program.unmirrored().filter(|_| changed));
            self.report(round, started)?;
        }
        self.mesh.finish();
        Ok(())
    }

    /// Makes the next delta of the candidates that are new. Returns whether any worker changed anything.
    fn store(&mut self, candidates: Inbox) -> bool {
        self.header.generation += 1;
        let (mut links, changed) =
            self.timed(|phases| &mut phases.absorb, |worker| worker.absorb(candidates));
        let new_before_merges = self.figures.new;
        while !links.is_empty() {
            links = self.timed(
                |phases| &mut phases.equality,
                |worker| {
                    let some_were_left = links.some_were_left;
                    let rewritten = worker.merge_cliques(links);
                    let (links, _) = worker.absorb(rewritten);
                    // Those that have just been found are in the delta too.
                    if some_were_left { worker.links_in_delta() } else { links }
                },
            );
        }
        self.figures.new_by_merges = self.figures.new - new_before_merges;
        changed
    }

    fn prepare_next_round(&mut self) {
        // The schema decides the plans, and the plans decide which of the hubs' triples are mirrored.
        self.refresh_mirror();
        let leaps = self.pace.advance(self.figures.new, &self.job.tuning);
        self.header.unsettled = self.program.replan(&self.mirror, leaps);
        if self.program.unmirrored().next().is_some() {
            self.find_hub_predicates();
        }
        self.refresh_mirror();
        (0..self.partitions.len()).for_each(|partition| self.merge_segments(partition));
    }

    fn timed<T>(&mut self, phase: fn(&mut Phases) -> &mut f64, step: impl FnOnce(&mut Self) -> T) -> T {
        let started = Instant::now();
        let outcome = step(self);
        *phase(&mut self.figures.phases) += started.elapsed().as_secs_f64();
        outcome
    }

    fn report(&mut self, round: u32, started: Instant) -> Result<(), Error> {
        let (traffic, elapsed) = (mem::take(&mut self.mesh.traffic), started.elapsed());
        let figures = Figures {
            work: self.figures.work + self.figures.derived,
            bytes_shipped: traffic.bytes_shipped,
            exchanges: traffic.exchanges,
            seconds: elapsed.as_secs_f64(),
            busy_seconds: elapsed.saturating_sub(traffic.waited).as_secs_f64(),
            ..mem::take(&mut self.figures)
        };
        let partitions = self.partitions.iter().map(|owned| owned.stored.clone()).collect();
        let end =
            RoundEnd { worker: self.mesh.index(), round, header: self.header.clone(), partitions, figures };
        self.host.round_ended(end).map_err(Error::Host)
    }
}
