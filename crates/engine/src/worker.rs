//! The fixpoint loop.
//!
//! Between rounds no message is in flight and no work is deferred. Every stored live triple uses only
//! representatives, and every settled rule has been applied to all triples but the delta. So the segments
//! and the header are the whole state, and a round that changes nothing and leaves no rule unsettled is the
//! fixpoint. All decisions here come from summed votes, so all workers take them alike.

use std::{
    mem,
    sync::{Arc, Mutex},
    time::Instant,
};

use hashbrown::HashSet;
use tessera_store::{Dictionary, Id, Partition, Segment, segments_to_merge};

use crate::{
    Error, Figures, Header, Host, Job, Phases, RoundEnd,
    join::SentFilter,
    mesh::{Inbox, Mesh},
    mirror::Mirror,
    plan::{Pace, Program},
};

/// Smaller parts of segments stay in memory whatever the budget, since each file costs a descriptor.
const SPILLED_BYTES_MIN: u64 = 64 << 10;

/// The host's answers about feeds, so that it is asked once for all the workers of a process.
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

/// A partition that this worker owns.
pub(crate) struct Owned {
    pub stored: Partition,
    /// How many of its segments the job started with.
    inherited: usize,
    /// Terms that were just numbered, and go into the next segment.
    pub new_terms: Dictionary,
}

impl Owned {
    /// The segments before the round of `generation`, and those from it.
    pub fn split_at(&self, generation: u64) -> (&[Arc<Segment>], &[Arc<Segment>]) {
        let segments = &self.stored.segments;
        segments.split_at(segments.partition_point(|segment| segment.generation < generation))
    }
}

/// One reasoning thread. The steps of a round are in the modules of their names.
pub(crate) struct Worker<'a> {
    pub job: &'a Job,
    pub host: &'a dyn Host,
    pub mesh: Mesh<'a>,
    pub header: Header,
    /// The layout's hub objects, for asking quickly, and those that this worker has just declared.
    pub hubs: HashSet<Id>,
    pub partitions: Vec<Owned>,
    pub mirror: Mirror,
    pub program: Program<'a>,
    pub pace: Pace,
    pub sent: SentFilter,
    pub figures: Figures,
    /// How much more of its segments this worker may hold in memory.
    pub room_bytes: u64,
}

impl<'a> Worker<'a> {
    pub fn start(mesh: Mesh<'a>, job: &'a Job, host: &'a dyn Host) -> Result<Self, Error> {
        let mut partitions = Vec::new();
        for index in (0..job.owners.len()).filter(|&index| job.owners[index] == mesh.index()) {
            let segments = host.segments(index).map_err(Error::Host)?;
            let inherited = segments.len();
            partitions.push(Owned {
                stored: Partition { index, segments },
                inherited,
                new_terms: Dictionary::default(),
            });
        }
        let mut worker = Self {
            job,
            host,
            mesh,
            header: job.start.clone(),
            hubs: job.start.layout.hubs.keys().copied().collect(),
            partitions,
            mirror: Mirror::default(),
            program: Program::new(&job.rules),
            pace: Pace::default(),
            sent: SentFilter::default(),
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
                (feed, started, self.pace) = (feed + 1, Instant::now(), Pace::default());
                self.timed(|phases| &mut phases.load, |worker| worker.load(has_input))?
            } else {
                started = Instant::now();
                self.timed(|phases| &mut phases.join, Self::join)
            };
            let changed = self.store(candidates);
            self.timed(|phases| &mut phases.upkeep, Self::prepare_next_round);
            self.header.fixpoint = !changed && self.header.unsettled.is_empty();
            self.report(round, started)?;
        }
        self.mesh.finish();
        Ok(())
    }

    /// Makes the next delta of the candidates that are new. Returns whether any worker changed anything.
    fn store(&mut self, candidates: Inbox) -> bool {
        self.header.generation += 1;
        let (mut links, mut votes) =
            self.timed(|phases| &mut phases.absorb, |worker| worker.absorb(candidates));
        let changed = votes.changed > 0;
        while votes.links > 0 {
            (links, votes) = self.timed(
                |phases| &mut phases.equality,
                |worker| {
                    let rewritten = worker.merge_cliques(links, votes.links);
                    worker.absorb(rewritten)
                },
            );
        }
        changed
    }

    fn prepare_next_round(&mut self) {
        // The schema decides the plans, and the plans decide which of the hubs' triples are mirrored.
        self.refresh_mirror();
        let leaps = self.pace.advance(self.figures.new, &self.job.tuning);
        self.header.unsettled = self.program.replan(&self.mirror, leaps);
        self.refresh_mirror();
        (0..self.partitions.len()).for_each(|partition| self.merge_segments(partition));
    }

    /// Each segment costs every look-up a step, so merging pays only for those that are small beside the
    /// delta. The rest is left for after the job, unless the stack grows tall.
    fn merge_segments(&mut self, partition: usize) {
        let owned = &self.partitions[partition];
        let (older, delta) = owned.split_at(self.header.generation);
        let bytes: Vec<u64> = older[owned.inherited..].iter().map(|segment| segment.bytes()).collect();
        let fan_in = self.job.tuning.merge_fan_in;
        let small = SPILLED_BYTES_MIN.max(4 * delta.iter().map(|segment| segment.bytes()).sum::<u64>());
        let large = bytes.iter().rposition(|&bytes| bytes > small).map_or(0, |last| last + 1);
        let spared = if bytes.len() > 4 * fan_in { 0 } else { large };
        let Some(range) = segments_to_merge(&bytes[spared..], fan_in) else { return };

        let range = owned.inherited + spared + range.start..older.len();
        self.room_bytes += older[range.clone()].iter().map(|segment| segment.memory_bytes()).sum::<u64>();
        let mut merged = Segment::merge(&older[range.clone()]);
        self.fit(merged.by_subject.memory_bytes(), |scratch| merged.by_subject.spill(scratch));
        self.fit(merged.by_object.memory_bytes(), |scratch| merged.by_object.spill(scratch));
        self.fit(merged.dictionary.memory_bytes(), |scratch| merged.dictionary.spill(scratch));
        self.partitions[partition].stored.segments.splice(range, [Arc::new(merged)]);
    }

    /// Finds room in memory for a part of a segment, or has it spill.
    pub fn fit(
        &mut self,
        bytes: u64,
        spill: impl FnOnce(&std::path::Path) -> Result<(), tessera_store::Error>,
    ) {
        if bytes <= self.room_bytes.max(SPILLED_BYTES_MIN) {
            self.room_bytes = self.room_bytes.saturating_sub(bytes);
        } else {
            spill(&self.job.tuning.scratch).unwrap_or_else(|error| error.raise());
        }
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
