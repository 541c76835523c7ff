//! Gathers the entries of one thread into messages, and keeps its part of the [`Tally`].

use std::io;
use std::sync::Arc;

use crate::tally::sum_of;
use crate::{Entry, Message, Post, Share, Tally};

/// One thread gathers this part of the memory for all nodes together, before it sends.
const UNSENT_DIVISOR: usize = 16;
const MESSAGE_ENTRIES: std::ops::RangeInclusive<usize> = 2048..=16384;

pub(crate) struct Outbox<'a, P> {
    share: &'a Share,
    post: &'a P,
    message: Message,
    owners: Arc<[u32]>,
    /// By node.
    unsent: Vec<Vec<Entry>>,
    unsent_max: usize,
    pub tally: Tally,
}

impl<'a, P: Post> Outbox<'a, P> {
    pub fn new(share: &'a Share, message: Message, post: &'a P) -> Self {
        let nodes = share.plan.nodes as usize;
        let fitting = share.memory_bytes / UNSENT_DIVISOR / size_of::<Entry>() / nodes;
        let (unsent, unsent_max) =
            (vec![Vec::new(); nodes], fitting.clamp(*MESSAGE_ENTRIES.start(), *MESSAGE_ENTRIES.end()));
        Self {
            share,
            post,
            message,
            owners: share.owners.lock().clone(),
            unsent,
            unsent_max,
            tally: Tally::default(),
        }
    }

    #[inline]
    pub fn push(&mut self, node: u32, entry: Entry) -> io::Result<()> {
        let unsent = &mut self.unsent[node as usize];
        unsent.push(entry);
        if unsent.len() >= self.unsent_max { self.send(node) } else { Ok(()) }
    }

    /// Sends an `entry` to the node of its hash.
    #[inline]
    pub fn ask(&mut self, entry: Entry) -> io::Result<()> {
        self.push(self.owners[entry.share(self.owners.len())], entry)
    }

    fn send(&mut self, node: u32) -> io::Result<()> {
        let entries = &mut self.unsent[node as usize];
        if self.message == Message::Question {
            self.tally.unsorted = self.tally.unsorted.wrapping_add(sum_of(node, entries));
        }
        self.tally.entries += entries.len() as u64;
        (self.post)(node, self.message, entries).map(|()| entries.clear())
    }

    pub fn finish(mut self) -> io::Result<()> {
        for node in 0..self.share.plan.nodes {
            if !self.unsent[node as usize].is_empty() {
                self.send(node)?;
            }
        }
        self.share.tally.lock().merge(self.tally);
        Ok(())
    }
}
