//! What a merge must know of all workers. It travels with the passes of `absorb`, and so costs no exchange.
//!
//! A worker sends no more links at a time than its memory allows, and simply drops the others. Merging retires a
//! link or restates it in the new terms, so those that remain can always be read from the delta.

use hashbrown::HashSet;
use tessera_store::{Entry, Id, Reader, Span};

use crate::{
    Job,
    mesh::{Address, Channel, Inbox, Mesh, Outbox, Votes},
    worker::Worker,
};

/// Two terms that are equal.
pub(crate) type Link = (Id, Id);

/// Links on their way to the owners of both ends and, while they seem to be few, to all workers.
#[derive(Debug, Default)]
pub(crate) struct Links {
    /// Each of this worker's terms with each of its neighbours.
    around: Vec<Link>,
    found_here: usize,
    /// The same on every worker, as is `total`.
    shared: Vec<Link>,
    total: u64,
    /// Whether any worker had more.
    pub some_were_left: bool,
}

/// The link that a `sameAs` triple is, if it is one.
pub(crate) fn link(entry: Entry) -> Option<Link> {
    let (subject, object) = (entry.key(), entry.value());
    (entry.is_live() && object.is_resource() && subject != object).then_some((subject, object))
}

/// Adds `link` to those `found` if there is `room` for so many, and votes either way.
pub(crate) fn keep(link: Link, found: &mut Vec<Link>, room: usize, votes: &mut Votes) {
    if found.len() < room {
        found.push(link);
        votes.links += 1;
    } else {
        votes.links_left += 1;
    }
}

impl Links {
    /// How many more this worker may send.
    pub fn room(&self, job: &Job) -> usize {
        job.budget().links - self.found_here
    }

    /// Sends what this worker `found`, whose number must be its vote in this exchange.
    pub fn send(&mut self, found: &[Link], job: &Job, mesh: &mut Mesh) {
        self.found_here += found.len();
        let seem_few = self.found_here <= job.tuning.shared_links_max / job.owning_workers();
        let mut outbox = Outbox::new(Channel::Links, mesh);
        for link in found.iter().map(|&(a, b)| Entry::new(Id::MIN, a, b)) {
            outbox.push(mesh, link);
            outbox.push(mesh, link.flipped());
            if seem_few {
                outbox.push_to_everyone(mesh, link);
            }
        }
        outbox.flush(mesh);
    }

    /// Takes in what the exchange brought.
    pub fn learn(&mut self, inbox: &mut Inbox, votes: Votes) {
        self.shared.extend(pairs(inbox.take_entries(Channel::Links, Address::Everyone)));
        self.around.extend(pairs(inbox.take_all_entries(Channel::Links)));
        self.total += votes.links;
        self.some_were_left |= votes.links_left > 0;
    }

    /// Ends an exchange with the links that this worker `found`. Also returns whatever else it brought.
    pub(super) fn exchange(found: &[Link], job: &Job, mesh: &mut Mesh) -> (Self, Inbox) {
        let mut links = Self::default();
        links.send(found, job, mesh);
        let (mut inbox, votes) = mesh.meet(Votes { links: found.len() as u64, ..Votes::default() });
        links.learn(&mut inbox, votes);
        (links, inbox)
    }

    /// Whether no worker found any.
    pub fn is_empty(&self) -> bool {
        self.total == 0
    }

    /// Takes an exchange if the links are few, but one worker found more than its share.
    pub(super) fn sort_out(mut self, job: &Job, mesh: &mut Mesh) -> Known {
        if self.shared.len() as u64 == self.total {
            return Known::All(self.shared);
        }
        self.around.sort_unstable_by_key(|&link| (link.0.partition(), link));
        self.around.dedup();
        if self.total > job.tuning.shared_links_max as u64 {
            return Known::Around(self.around);
        }
        let mut outbox = Outbox::new(Channel::Links, mesh);
        for (a, b) in self.around.into_iter().filter(|(a, b)| a < b) {
            outbox.push_to_everyone(mesh, Entry::new(Id::MIN, a, b));
        }
        outbox.flush(mesh);
        Known::All(pairs(mesh.meet(Votes::default()).0.take_all_entries(Channel::Links)).collect())
    }
}

impl Worker<'_> {
    /// The links that are yet to be merged, or some of them. Takes an exchange.
    pub fn links_in_delta(&mut self) -> Links {
        let (mut links, mut found, mut votes) = (Links::default(), Vec::new(), Votes::default());
        let (same_as, room) =
            (self.program.same_as().expect("only equality has links"), links.room(self.job));
        for owned in &self.partitions {
            let delta = owned.split_at(self.header.generation).1.iter().map(|segment| &segment.by_subject);
            let (mut reader, mut span, mut entries) =
                (Reader::new(delta), Span::predicate(same_as), Vec::new());
            while votes.links_left == 0 && reader.read(&mut span, &mut entries) {
                entries
                    .iter()
                    .filter_map(|&entry| link(entry))
                    .for_each(|link| keep(link, &mut found, room, &mut votes));
            }
        }
        links.send(&found, self.job, &mut self.mesh);
        let (mut inbox, votes) = self.mesh.meet(votes);
        links.learn(&mut inbox, votes);
        links
    }
}

/// The links that a worker has. All workers have the same variant.
pub(super) enum Known {
    /// All there are, in the same order everywhere.
    All(Vec<Link>),
    /// Each of its terms with each neighbour, sorted within each partition.
    Around(Vec<Link>),
}

pub(super) fn pairs(entries: Vec<Entry>) -> impl Iterator<Item = (Id, Id)> {
    entries.into_iter().map(|entry| (entry.key(), entry.value()))
}

/// Only the partitions that use a predicate know that it is one, and its owner needs to.
#[derive(Debug, Default)]
pub(crate) struct Predicates {
    used: HashSet<Id>,
    unannounced: Vec<Id>,
    pub(super) own: HashSet<Id>,
}

impl Predicates {
    pub fn note_use(&mut self, predicate: Id) {
        // The argument of a helper relation is part of a predicate.
        let term = predicate.helper_argument().map_or(predicate, |(_, argument)| argument);
        if term.is_resource() && self.used.insert(term) {
            self.unannounced.push(term);
        }
    }

    pub fn announce(&mut self, mesh: &mut Mesh) {
        let mut outbox = Outbox::new(Channel::Predicates, mesh);
        self.unannounced.drain(..).for_each(|used| outbox.push(mesh, Entry::new(Id::MIN, used, Id::MIN)));
        outbox.flush(mesh);
    }

    pub fn learn(&mut self, inbox: &mut Inbox) {
        self.own.extend(inbox.take_all_entries(Channel::Predicates).into_iter().map(Entry::key));
    }
}
