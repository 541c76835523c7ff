//! The second, independent check that an exchange is over. It only counts.
//!
//! A worker that has sent all its messages also sends a [`Closing`], which says how much it sent to each worker. Closings
//! are added up on their way, and every worker gets the total. An exchange may end only if that total includes all
//! workers, and matches what was received.
//!
//! The numbers that workers give to a [`Sum`](super::Sum), their *votes*, travel in the closings too. So every worker
//! sees the same sums, and all take the same decisions.

use std::{mem, num::Wrapping};

use serde::{Deserialize, Serialize};
use xxhash_rust::const_xxh32::xxh32;

use super::message::{Message, Recipient};

/// The numbers that a worker gives to the [sums](super::Sum) of an exchange, or those sums.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Votes(pub Vec<u64>);

impl Votes {
    fn add(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(sum, more)| *sum += more);
    }
}

/// A sum of hashes, so that what is lost is not made up for by something else that comes twice. It wraps around.
type Checksum = Wrapping<u32>;

fn hash(from: usize, bytes: usize) -> Checksum {
    Wrapping(xxh32(&bytes.to_le_bytes(), from as u32) | 1)
}

/// Of each message's sender and length.
fn checksum(from: usize, messages: &[Message]) -> Checksum {
    messages.iter().map(|message| hash(from, message.body.bytes())).sum()
}

/// What some workers say of themselves when they close an exchange, added up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Closing {
    workers: usize,
    /// A checksum of their numbers.
    senders: Checksum,
    /// The sum of their [`Tally::step`]s.
    steps: Checksum,
    /// By recipient. Those at the end that were sent nothing are left out.
    sent: Vec<Checksum>,
    sent_to_all: Checksum,
    votes: Votes,
}

impl Closing {
    pub fn add(&mut self, other: &Self) {
        self.workers += other.workers;
        self.senders += other.senders;
        self.steps += other.steps;
        self.sent.resize(self.sent.len().max(other.sent.len()), Checksum::default());
        self.sent.iter_mut().zip(&other.sent).for_each(|(sum, more)| *sum += more);
        self.sent_to_all += other.sent_to_all;
        self.votes.add(&other.votes);
    }
}

/// What one worker has counted in one exchange.
#[derive(Debug, Default)]
pub(super) struct Tally {
    /// A hash of the place in the code at which this worker ends the exchange.
    pub step: u32,
    own: Closing,
    received: Checksum,
    /// The sum of the closings that have arrived.
    pub closings: Closing,
}

impl Tally {
    pub fn count_sent(&mut self, from: usize, to: Recipient, messages: &[Message]) {
        let Some(to) = to else { return self.own.sent_to_all += checksum(from, messages) };
        self.own.sent.resize(self.own.sent.len().max(to + 1), Checksum::default());
        self.own.sent[to] += checksum(from, messages);
    }

    /// This worker's closing, once it has sent its last messages.
    pub fn closing(&mut self, from: usize, votes: Votes) -> Closing {
        Closing {
            workers: 1,
            senders: hash(from, 0),
            steps: Wrapping(self.step),
            votes,
            ..mem::take(&mut self.own)
        }
    }

    pub fn count_received(&mut self, from: usize, messages: &[Message]) {
        self.received += checksum(from, messages);
    }

    /// The sum of the votes, or what does not add up for `worker`, which is one of so many `workers`.
    pub fn close(self, worker: usize, workers: usize) -> Result<Votes, String> {
        let Self { closings, received, step, .. } = self;
        let sent = closings.sent_to_all + closings.sent.get(worker).copied().unwrap_or_default();
        if closings.workers != workers {
            Err(format!("{} of {workers} workers have closed", closings.workers))
        } else if closings.senders != (0..workers).map(|from| hash(from, 0)).sum() {
            Err("one worker has closed twice, and another not at all".to_owned())
        } else if closings.steps != Wrapping(step.wrapping_mul(workers as u32)) {
            Err("another worker is at another step".to_owned())
        } else if sent != received {
            Err(format!(
                "worker {worker} was sent messages whose checksum is {sent}, and those that arrived have {received}"
            ))
        } else {
            Ok(closings.votes)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataflow::message::{Address, MessageBody};

    fn message(bytes: usize) -> [Message; 1] {
        [Message {
            channel: 0,
            address: Address::Everyone,
            items: 1,
            body: MessageBody::Encoded(vec![0; bytes]),
        }]
    }

    #[test]
    fn each_senders_messages_must_arrive_whole() {
        // (case, the sender and the length of each message that arrives, whose closings do, whether the exchange closes)
        let cases = [
            ("all there", [(0, 5), (1, 5)], [0, 1], true),
            ("one closing lost and the other repeated", [(0, 5), (1, 5)], [0, 0], false),
            ("bytes moved between messages", [(0, 8), (1, 4)], [0, 1], false),
            ("cut short", [(0, 5), (1, 4)], [0, 1], false),
            ("one lost and the other repeated", [(0, 5), (0, 5)], [0, 1], false),
        ];
        for (case, arrived, closers, closes) in cases {
            let mut tally = Tally::default();
            for (from, closer) in closers.into_iter().enumerate() {
                let mut sender = Tally::default();
                sender.count_sent(from, Some(0), &message(5));
                tally.closings.add(&sender.closing(closer, Votes::default()));
            }
            arrived.into_iter().for_each(|(from, bytes)| tally.count_received(from, &message(bytes)));
            assert_eq!(tally.close(0, 2).is_ok(), closes, "{case}");
        }
    }

    #[test]
    fn all_workers_must_be_at_the_same_step() {
        for (steps, closes) in [([7, 7], true), ([7, 8], false)] {
            let [mut own, mut other] = steps.map(|step| Tally { step, ..Tally::default() });
            for closing in [own.closing(0, Votes::default()), other.closing(1, Votes::default())] {
                own.closings.add(&closing);
            }
            assert_eq!(own.close(0, 2).is_ok(), closes);
        }
    }

    #[test]
    fn an_exchange_closes_only_when_all_that_was_sent_has_arrived() {
        let message = message(5);
        let votes = Votes(vec![3]);
        // (case, copies of the message that arrive, copies of the closing that do, the outcome)
        let cases = [
            ("all there", 1, 1, Some(votes.clone())),
            ("message in flight", 0, 1, None),
            ("message repeated", 2, 1, None),
            ("both repeated", 2, 2, None),
            ("a silent worker", 0, 0, None),
        ];
        for (case, copies, closings, expected) in cases {
            for to in [Some(0), None] {
                let mut tally = Tally::default();
                tally.count_sent(0, to, &message);
                let closing = tally.closing(0, votes.clone());
                (0..copies).for_each(|_| tally.count_received(0, &message));
                (0..closings).for_each(|_| tally.closings.add(&closing));
                assert_eq!(tally.close(0, 1).ok(), expected, "{case}, to {to:?}");
            }
        }
    }
}
