//! The second, independent check that an exchange is over. It only counts.
//!
//! Each worker closes an exchange by telling every other how much it sent there. The exchange may end only
//! if all have closed and each count equals what was received. Since votes travel with those closings, every
//! worker sees the same sums, and all take the same decisions.

use serde::{Deserialize, Serialize};

use super::message::Message;

/// What a worker knows that all must know. Summed over the workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Votes {
    /// Entries that were added or amended.
    pub changed: u64,
    /// Links between terms that are yet to be merged.
    pub links: u64,
    /// Further ones, for which there was no room.
    pub links_left: u64,
    /// Work that was handed on or put off, and needs a further exchange.
    pub pending: u64,
    /// Workers that have paused in the middle of a join.
    pub paused: u64,
    /// Workers that have sent their quota of candidates.
    pub floods: u64,
    /// Triples that have lost their last graph.
    pub lost: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Count {
    messages: u64,
    bytes: u64,
}

impl Count {
    fn add(&mut self, messages: &[Message]) {
        self.messages += messages.len() as u64;
        self.bytes += messages.iter().map(|message| message.body.bytes() as u64).sum::<u64>();
    }
}

/// A worker's last word to another in one exchange.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Closing {
    sent: Count,
    votes: Votes,
}

/// One worker's books for one exchange, by the other worker.
#[derive(Debug)]
pub(super) struct Tally {
    sent: Vec<Count>,
    received: Vec<Count>,
    closings: Vec<Option<Closing>>,
}

impl Tally {
    pub fn new(workers: usize) -> Self {
        let nothing = vec![Count::default(); workers];
        Self { sent: nothing.clone(), received: nothing, closings: vec![None; workers] }
    }

    /// With `votes`, these are the last messages, and the closing that goes with them is returned.
    pub fn count_sent(&mut self, to: usize, messages: &[Message], votes: Option<Votes>) -> Option<Closing> {
        self.sent[to].add(messages);
        votes.map(|votes| Closing { sent: self.sent[to], votes })
    }

    pub fn count_received(&mut self, from: usize, messages: &[Message], closing: Option<Closing>) {
        self.received[from].add(messages);
        self.closings[from] = self.closings[from].or(closing);
    }

    pub fn is_complete(&self) -> bool {
        self.closings.iter().all(Option::is_some)
    }

    /// The sum of the votes, or what does not add up.
    pub fn close(self) -> Result<Votes, String> {
        let mut sum = Votes::default();
        for (worker, (closing, received)) in self.closings.into_iter().zip(self.received).enumerate() {
            let Closing { sent, votes } = closing.ok_or_else(|| format!("worker {worker} has not closed"))?;
            if sent != received {
                return Err(format!("worker {worker} sent {sent:?} and {received:?} arrived"));
            }
            sum.changed += votes.changed;
            sum.links += votes.links;
            sum.links_left += votes.links_left;
            sum.pending += votes.pending;
            sum.paused += votes.paused;
            sum.floods += votes.floods;
            sum.lost += votes.lost;
        }
        Ok(sum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::exchange::message::{Address, Body};

    #[test]
    fn an_exchange_closes_only_when_all_that_was_sent_has_arrived() {
        let message =
            [Message { channel: 0, address: Address::Everyone, items: 1, body: Body::Encoded(vec![1]) }];
        let votes = Votes { changed: 3, ..Votes::default() };
        // (case, copies of the message that arrive, whether the closing does, the outcome)
        let cases = [
            ("all there", 1, true, Some(votes)),
            ("message in flight", 0, true, None),
            ("message repeated", 2, true, None),
            ("a silent worker", 0, false, None),
        ];
        for (case, copies, closed, expected) in cases {
            let mut tally = Tally::new(1);
            let closing = tally.count_sent(0, &message, Some(votes));
            (0..copies).for_each(|_| tally.count_received(0, &message, None));
            tally.count_received(0, &[], closing.filter(|_| closed));
            assert_eq!(tally.close().ok(), expected, "{case}");
        }
    }
}
