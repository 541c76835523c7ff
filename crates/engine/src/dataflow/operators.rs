//! The operators by which workers trade data. All workers must call the same one at the same time.
//!
//! | operator | what each worker gets |
//! |---|---|
//! | [`shuffle`](Exchange::shuffle) | the items that were sent to its partitions |
//! | [`all_gather`](Exchange::all_gather) | the items of all workers |
//! | [`ask`](Exchange::ask) | an answer to each of its questions, from the partition that knows |
//! | [`complete`](Exchange::complete) | what some [`Port`]s bring: several shuffles and sums for the price of one trip |
//! | [`send_ahead`](Exchange::send_ahead), [`collect`](Exchange::collect) | the same, by the trip of whichever operator comes next |

use super::{Address, Any, Channel, Exchange, Item, Port};

impl Exchange<'_> {
    /// Sends what is left in `port`, waits until all workers have done so, and returns what the port has brought.
    #[track_caller]
    pub fn complete<P: Port>(&mut self, mut port: P) -> P::Output {
        port.close(self);
        let mut inbox = self.barrier();
        let output = port.receive(&mut inbox);
        assert!(inbox.is_empty(), "a message was sent on a channel that is not among the exchange's ports");
        output
    }

    /// Sends each of `items` to its partition. Returns those for this worker's, partition by partition.
    #[track_caller]
    pub fn shuffle<T: Item>(&mut self, items: impl IntoIterator<Item = (usize, T)>) -> Vec<T> {
        self.shuffle_if_any(items).unwrap_or_default()
    }

    /// Like [`shuffle`](Self::shuffle), but `None` if no worker had an item. All workers can then leave a loop together.
    #[track_caller]
    pub fn shuffle_if_any<T: Item>(&mut self, items: impl IntoIterator<Item = (usize, T)>) -> Option<Vec<T>> {
        let outbox = self.outbox_of(const { Channel::new("shuffled") }, items);
        let any = Any(outbox.is_used());
        let (arrivals, any) = self.complete((outbox, any));
        any.then(|| arrivals.into_items())
    }

    /// The `items` of all workers, in the same order on each.
    #[track_caller]
    pub fn all_gather<T: Item>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let outbox = self.broadcast(const { Channel::new("gathered") }, items);
        self.complete(outbox).into_items()
    }

    /// Sends each of `questions` to its partition, where `answer` gets a list of them and the partition's index, and returns as
    /// many answers. Those come back in the order of the questions. `None` if no worker had a question, which saves the second trip.
    #[track_caller]
    pub fn ask<Q: Item, A: Item>(
        &mut self,
        questions: impl IntoIterator<Item = (usize, Q)>,
        mut answer: impl FnMut(usize, Vec<Q>) -> Vec<A>,
    ) -> Option<Vec<A>> {
        let mut asked_of = Vec::new();
        let questions = questions.into_iter().inspect(|&(partition, _)| asked_of.push(partition));
        let outbox = self.outbox_of(const { Channel::new("questions") }, questions);
        let (mut questions, any) = self.complete((outbox, Any(!asked_of.is_empty())));
        any.then_some(())?;

        let channel = const { Channel::new("answers") };
        for (partition, messages) in questions.by_partition() {
            for message in messages {
                let asker = message.from;
                self.send_to_worker(
                    asker,
                    channel,
                    Address::Partition(partition),
                    answer(partition, message.open()),
                );
            }
        }
        let mut answers = self.complete(channel);
        let from = |partition| answers.take_items(Address::Partition(partition)).into_iter();
        let mut answers = Vec::from_iter((0..self.execution.owners.len()).map(from));
        Some(asked_of.into_iter().map(|it| answers[it].next().expect("an answer to each question")).collect())
    }
}
