//! Collects entries into messages of [`Tuples`], one for each partition.

use tessera_store::{Entry, StripLists, TupleLists, Tuples};

use super::{Address, Arrivals, Channel, Exchange, Inbox, Payload, Port};

/// After so many bases, all lists leave and the numbering begins anew.
const BASES_MAX: usize = 1 << 16;

/// They are a set: encoding sorts them and drops repeats.
impl Payload for Tuples {
    fn bytes(&self) -> usize {
        self.memory_bytes()
    }

    fn items(&self) -> usize {
        self.len()
    }

    fn encode(&mut self) -> Vec<u8> {
        self.pack()
    }

    fn decode(bytes: &[u8]) -> Self {
        Self::unpack(bytes).expect("entries as they were encoded")
    }
}

/// What an [`Outbox`](super::Outbox) is for other items.
pub(crate) struct TupleOutbox {
    channel: Channel<Tuples>,
    /// For the entries that come singly, and for those that come in strips. Each is there from its first entry on.
    lists: Option<TupleLists>,
    strips: Option<StripLists>,
    partitions: usize,
    share: usize,
}

impl TupleOutbox {
    pub fn new(channel: Channel<Tuples>, exchange: &Exchange) -> Self {
        let partitions = exchange.execution.owners.len();
        Self {
            channel,
            lists: None,
            strips: None,
            partitions,
            share: exchange.budget.wave_bytes / size_of::<Entry>() / partitions,
        }
    }

    #[inline(always)]
    fn lists(&mut self) -> &mut TupleLists {
        self.lists.get_or_insert_with(|| TupleLists::new(self.partitions))
    }

    #[inline(always)]
    pub fn push(&mut self, exchange: &mut Exchange, partition: usize, entry: Entry) {
        let (share, lists) = (self.share, self.lists());
        if lists.push(partition, entry) >= share || lists.bases() > BASES_MAX {
            self.send_full(exchange, partition);
        }
    }

    /// Pushes entries that have one `base`. Each is given as its partition and its word.
    #[inline(always)]
    pub fn extend(
        &mut self,
        exchange: &mut Exchange,
        base: Entry,
        mut entries: impl Iterator<Item = (usize, u64)>,
    ) {
        let strips = self.strips.get_or_insert_with(|| StripLists::new(self.partitions));
        while let Some(full) = strips.extend(base, &mut entries, self.share) {
            exchange.send(self.channel, Address::Partition(full), strips.take(full, self.share));
        }
    }

    #[cold]
    fn send_full(&mut self, exchange: &mut Exchange, partition: usize) {
        let (channel, lists) = (self.channel, self.lists());
        if lists.bases() > BASES_MAX {
            return self.flush(exchange);
        }
        exchange.send(channel, Address::Partition(partition), lists.take_keeping_room(partition));
    }

    pub fn flush(&mut self, exchange: &mut Exchange) {
        let (mut lists, mut strips) = (self.lists.take(), self.strips.take());
        if lists.is_none() && strips.is_none() {
            return;
        }
        for partition in 0..self.partitions {
            let both = [
                lists.as_mut().map(|it| it.take(partition)),
                strips.as_mut().map(|it| it.take(partition, 0)),
            ];
            for tuples in both.into_iter().flatten().filter(|tuples| !tuples.is_empty()) {
                exchange.send(self.channel, Address::Partition(partition), tuples);
            }
        }
    }
}

impl Port for TupleOutbox {
    type Output = Arrivals<Tuples>;

    fn close(&mut self, exchange: &mut Exchange) {
        self.flush(exchange);
    }

    fn receive(self, inbox: &mut Inbox) -> Self::Output {
        self.channel.receive(inbox)
    }
}

impl Drop for TupleOutbox {
    fn drop(&mut self) {
        assert!(
            self.lists.is_none() && self.strips.is_none() || std::thread::panicking(),
            "entries were left unsent"
        );
    }
}

impl Arrivals<Tuples> {
    /// Takes out the entries for a `partition`, and sorts them.
    pub fn take_sorted(&mut self, partition: usize) -> Tuples {
        Tuples::union(self.take(Address::Partition(partition)).into_iter().map(|it| it.open()).collect())
    }

    /// The same, but in the other order.
    pub fn take_flipped(&mut self, partition: usize) -> Tuples {
        let deliveries = self.take(Address::Partition(partition));
        if deliveries.is_empty() {
            return Tuples::default();
        }
        Tuples::flipped(&Vec::from_iter(deliveries.into_iter().map(|delivery| delivery.open())))
    }
}
