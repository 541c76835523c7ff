//! Gets links to the workers that need them: the owners of both ends and, while they seem to be few, everyone.
//!
//! Links can travel in an exchange that happens anyway. A worker sends no more than its memory allows. It drops the rest and
//! says so, and the caller must then find them again.

use std::hash::Hash;

use tessera_store::Id;

use crate::dataflow::{Address, Any, Arrivals, Channel, Exchange, Item, Outbox, Port, Sum};

/// A vertex with more links than this from one worker would flood its owner.
const DEGREE_MAX: usize = 1024;

/// What links connect.
pub(crate) trait Vertex: Item + Copy + Ord + Hash {
    /// The term whose partition owns it.
    fn term(self) -> Id;

    fn partition(self) -> usize {
        self.term().partition()
    }
}

impl Vertex for Id {
    fn term(self) -> Id {
        self
    }
}

pub(crate) type Link<V> = (V, V);
pub(crate) type SentLinks<V> = (Arrivals<Vec<Link<V>>>, u64, bool);

/// The links that one worker has found for the next exchange.
pub(crate) struct FoundLinks<V> {
    links: Vec<Link<V>>,
    room: usize,
    pub has_dropped: bool,
}

impl<V> FoundLinks<V> {
    pub fn push(&mut self, link: Link<V>) {
        if self.links.len() < self.room {
            self.links.push(link);
        } else {
            self.has_dropped = true;
        }
    }
}

/// What one worker has received, in one exchange or in several.
#[derive(Debug)]
pub(crate) struct Links<V> {
    around: Vec<Link<V>>,
    sent: usize,
    /// The same on every worker, as is `total`.
    shared: Vec<Link<V>>,
    pub total: u64,
    /// Whether any worker had more.
    pub some_were_dropped: bool,
}

/// The links that a worker has received. It is the same variant on all workers.
pub(crate) enum Known<V> {
    /// All there are, in the same order everywhere.
    All(Vec<Link<V>>),
    /// Each of its vertices with each neighbour, sorted within each partition.
    Around(Vec<Link<V>>),
}

impl<V> Default for Links<V> {
    fn default() -> Self {
        Self { around: Vec::new(), sent: 0, shared: Vec::new(), total: 0, some_were_dropped: false }
    }
}

impl<V: Vertex> Links<V> {
    /// Room for as many more as this worker may send.
    pub fn find_more(&self, exchange: &Exchange) -> FoundLinks<V> {
        FoundLinks {
            links: Vec::new(),
            room: exchange.budget.links.saturating_sub(self.sent),
            has_dropped: false,
        }
    }

    /// Sends the links that this worker has `found`. The port adds those that arrive.
    pub fn send(
        &mut self,
        found: FoundLinks<V>,
        exchange: &mut Exchange,
    ) -> impl Port<Output = ()> + use<'_, V> {
        self.post(found, exchange).map(|sent| self.receive(sent))
    }

    /// The same, but the port only brings what is to be [received](Self::receive).
    pub fn post(&mut self, found: FoundLinks<V>, exchange: &mut Exchange) -> (Outbox<Link<V>>, Sum, Any) {
        let links = without_hubs(found.links);
        let (count, dropped) = (Sum(links.len() as u64), Any(found.has_dropped));
        self.sent += links.len();
        let seem_few =
            self.sent <= exchange.execution.tuning.shared_links_max / exchange.execution.owning_workers();
        let mut outbox = Outbox::new(const { Channel::new("links") }, exchange);
        for (a, b) in links {
            outbox.push(exchange, a.partition(), (a, b));
            outbox.push(exchange, b.partition(), (b, a));
            if seem_few {
                outbox.push_to_everyone(exchange, (a, b));
            }
        }
        (outbox, count, dropped)
    }

    pub fn receive(&mut self, (mut arrivals, count, dropped): SentLinks<V>) {
        self.shared.extend(arrivals.take_items(Address::Everyone));
        self.around.extend(arrivals.into_items());
        self.total += count;
        self.some_were_dropped |= dropped;
    }

    /// Trades the links that each worker has `found`, and with them whatever the `other` port brings.
    #[track_caller]
    pub fn exchange<P: Port>(found: FoundLinks<V>, other: P, exchange: &mut Exchange) -> (Self, P::Output) {
        let mut links = Self::default();
        let port = links.send(found, exchange);
        let ((), other) = exchange.complete((port, other));
        (links, other)
    }

    /// Each of this worker's vertices with each of its neighbours, in the order of the exchanges that brought them.
    pub fn around(&self) -> &[Link<V>] {
        &self.around
    }

    /// Whether no worker found any.
    pub fn is_empty(&self) -> bool {
        self.total == 0
    }

    /// Few links are known to all, and many only to the owners of their ends. This takes an exchange if they are few but
    /// were not sent to all.
    pub fn into_known(mut self, exchange: &mut Exchange) -> Known<V> {
        if self.shared.len() as u64 == self.total {
            return Known::All(self.shared);
        }
        self.around.sort_unstable_by_key(|&link| (link.0.partition(), link));
        self.around.dedup();
        if self.total > exchange.execution.tuning.shared_links_max as u64 {
            return Known::Around(self.around);
        }
        Known::All(exchange.all_gather(self.around.into_iter().filter(|(a, b)| a < b)))
    }
}

impl<V> From<Vec<Link<V>>> for FoundLinks<V> {
    fn from(links: Vec<Link<V>>) -> Self {
        Self { room: links.len(), links, has_dropped: false }
    }
}

/// Links with the same components. The neighbours of a vertex that has very many are linked to one another instead.
fn without_hubs<V: Vertex>(mut links: Vec<Link<V>>) -> Vec<Link<V>> {
    if links.len() <= DEGREE_MAX {
        return links;
    }
    for _ in 0..2 {
        links.sort_unstable();
        links.dedup();
        for star in links.chunk_by_mut(|a, b| a.0 == b.0).filter(|star| star.len() > DEGREE_MAX) {
            (1..star.len()).for_each(|leaf| star[leaf].0 = star[(leaf - 1) / (DEGREE_MAX / 2)].1);
        }
        links.iter_mut().for_each(|link| *link = (link.1, link.0));
    }
    links
}
