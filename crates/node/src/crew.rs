//! Shares the tasks of one step among nodes. Releases, folds, purges and restores all do that here, so that being late never makes more work.
//!
//! - A node has only a few calls at a time, and takes its next task when it has ended one. So no task waits in another node's queue.
//! - What is timed is a node's silence: the time in which it ends none of its calls, while most others do. One that is many times slower
//!   than the rest, with much left to do, counts as silent.
//! - A node that fails is out of the step. What it has finished is kept, and its other tasks go to the nodes that can take them.
//! - This node remembers who has failed it, so that a step which has to begin again [does without them](Node::sound_nodes).

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tessera_catalog::{Catalog, Holder, NodeId};
use tessera_peer::PeerError;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;

use crate::{Error, Node};

/// Silence is counted in these, so a pause of this process is not held against the others.
const TICK: Duration = Duration::from_secs(1);
/// A node is left behind if its calls take this many times as long as the others', and the rest of them would take so many times the longest silence.
const SLOWNESS_MAX: f32 = 8.0;
const LEFT_OVER_SILENCE: f32 = 3.0;
/// A step that begins again does without the nodes that have failed within this time.
const FAILURE_LASTS: Duration = Duration::from_secs(2 * 3600);
/// Those between the tries of a call that has got no reply. There are no more once they have taken [`RETRY_TIME_MAX`].
const RETRY_PAUSES: [Duration; 3] =
    [Duration::from_millis(200), Duration::from_millis(600), Duration::from_secs(2)];
const RETRY_TIME_MAX: Duration = Duration::from_secs(30);

/// When each process last failed this node. One that has restarted begins anew.
#[derive(Default)]
pub(crate) struct Failures(Mutex<HashMap<NodeId, (Holder, Instant)>>);

/// How one step treats its nodes.
#[derive(Clone, Copy)]
pub struct Crew {
    /// How many calls each has at a time.
    pub at_once: usize,
    /// One that ends no call for so long has failed. Without this, only its calls decide that.
    pub silence_max: Option<Duration>,
}

#[derive(Default)]
struct Member {
    /// The tasks that it can take. Others may have done so.
    queue: VecDeque<usize>,
    calls: usize,
    /// How many it has ended, and for how long it has had any.
    ended: u32,
    busy_ticks: u32,
    silent_ticks: u32,
    /// Cancelled once it is out.
    out: CancellationToken,
}

impl Crew {
    /// See [`Node::share`].
    async fn share<T, F: Future<Output = Result<T, Error>>>(
        self,
        tasks: &[Vec<NodeId>],
        call: impl Fn(usize, NodeId) -> F,
        (mut take, note_failure): (impl FnMut(usize, Result<T, Error>) -> Result<(), Error>, impl Fn(NodeId)),
    ) -> Result<(), Error> {
        let (mut members, mut is_waiting) = (BTreeMap::<NodeId, Member>::new(), vec![true; tasks.len()]);
        for (at, nodes) in tasks.iter().enumerate() {
            nodes.iter().for_each(|node| members.entry(*node).or_default().queue.push_back(at));
            if nodes.is_empty() {
                take(at, Err(Error::unavailable("no node that is up can do it")))?;
            }
        }
        let (mut calls, mut ticks) = (FuturesUnordered::new(), interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut free = Vec::from_iter((0..self.at_once).flat_map(|_| members.keys().copied()));
        loop {
            for node in free.drain(..) {
                let member = members.get_mut(&node).expect("it has had a task");
                let has_room = member.calls < self.at_once && !member.out.is_cancelled();
                let next = || has_room.then(|| member.queue.pop_front()).flatten();
                if let Some(at) = std::iter::from_fn(next).find(|at| is_waiting[*at]) {
                    (is_waiting[at], member.calls) = (false, member.calls + 1);
                    let outcome = member.out.clone().run_until_cancelled_owned(call(at, node));
                    calls.push(async move { (at, node, outcome.await) });
                }
            }
            let (at, node, outcome) = tokio::select! {
                biased;
                ended = calls.next() => match ended {
                    Some(ended) => ended,
                    None => return Ok(()),
                },
                _ = ticks.tick(), if self.silence_max.is_some() => {
                    self.stop_the_silent(&mut members);
                    continue;
                }
            };
            let member = members.get_mut(&node).expect("it has had a task");
            (member.calls, member.ended, member.silent_ticks) = (member.calls - 1, member.ended + 1, 0);
            let error = match outcome.unwrap_or_else(|| Err(Error::unavailable("a node has fallen silent"))) {
                Ok(done) => {
                    free.push(node);
                    take(at, Ok(done))?;
                    continue;
                }
                Err(error) => error,
            };
            note_failure(node);
            member.out.cancel();
            let (left, why) = (std::mem::take(&mut member.queue), error.to_string());
            let (mut error, mut others) = (Some(error), Vec::new());
            is_waiting[at] = true;
            for task in [at].into_iter().chain(left) {
                others.clear();
                others.extend(tasks[task].iter().filter(|it| !members[it].out.is_cancelled()));
                if is_waiting[task] && others.is_empty() {
                    is_waiting[task] = false;
                    take(task, Err(error.take().unwrap_or_else(|| Error::unavailable(&why))))?;
                } else if task == at {
                    others.iter().for_each(|it| members.entry(*it).or_default().queue.push_front(at));
                    free.extend(&others);
                }
            }
        }
    }

    /// If most are silent, it is this node or its link that is late.
    fn stop_the_silent(self, members: &mut BTreeMap<NodeId, Member>) {
        let (ticks_max, count) =
            (self.silence_max.map_or(0.0, |it| it.div_duration_f32(TICK)), members.len());
        for member in members.values_mut().filter(|it| it.calls > 0) {
            (member.busy_ticks, member.silent_ticks) = (member.busy_ticks + 1, member.silent_ticks + 1);
        }
        let (all_ticks, all_ended) =
            members.values().fold((0, 0), |sum, it| (sum.0 + it.busy_ticks, sum.1 + it.ended));
        let is_left_behind = |it: &Member| {
            let pace = it.busy_ticks as f32 / it.ended.max(1) as f32;
            let usual = (all_ticks - it.busy_ticks) as f32 / (all_ended - it.ended).max(1) as f32;
            it.busy_ticks as f32 > ticks_max
                && pace > SLOWNESS_MAX * usual
                && pace * it.queue.len() as f32 > LEFT_OVER_SILENCE * ticks_max
        };
        let is_doubtful = |it: &&Member| it.silent_ticks as f32 > ticks_max / 2.0 || is_left_behind(it);
        if 2 * members.values().filter(is_doubtful).count() <= count + 1 {
            let late = members.values().filter(|it| it.silent_ticks as f32 > ticks_max || is_left_behind(it));
            late.for_each(|it| it.out.cancel());
        }
    }
}

impl Node {
    /// Has each of the `tasks`, which is the list of the nodes that can take it, done by one of those. `call` gets a task's position.
    /// `take` gets each task's outcome once, which is an error only if all its nodes have failed. It may end the step.
    /// A task with several nodes may be begun on more than one, so it must be safe to repeat.
    pub async fn share<T, F: Future<Output = Result<T, Error>>>(
        &self,
        (crew, tasks): (Crew, &[Vec<NodeId>]),
        call: impl Fn(usize, NodeId) -> F,
        take: impl FnMut(usize, Result<T, Error>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let crew = Crew { silence_max: crew.silence_max.map(|it| self.network.stretched(it)), ..crew };
        crew.share(tasks, call, (take, |node| self.note_failure(node))).await
    }

    /// The same for a step that needs all its tasks, of which each node has so many `at_once`. The replies are in their order.
    pub async fn share_all<T, F: Future<Output = Result<T, Error>>>(
        &self,
        (at_once, tasks): (usize, &[Vec<NodeId>]),
        call: impl Fn(usize, NodeId) -> F,
    ) -> Result<Vec<T>, Error> {
        let mut replies = BTreeMap::new();
        let take = |at, reply: Result<T, Error>| reply.map(|it| _ = replies.insert(at, it));
        self.share((Crew { at_once, silence_max: None }, tasks), call, take).await?;
        Ok(replies.into_values().collect())
    }

    /// Makes a `call` that is safe to repeat, and again if it gets no reply, so that one lost connection ends no step.
    pub async fn persistently<T, F: Future<Output = Result<T, PeerError>>>(
        &self,
        to: NodeId,
        call: impl Fn() -> F,
    ) -> Result<T, Error> {
        let tries = async {
            let (began, mut pauses) = (Instant::now(), RETRY_PAUSES.into_iter());
            loop {
                match (call().await, pauses.next().filter(|_| began.elapsed() < RETRY_TIME_MAX)) {
                    (Err(PeerError::Misdirected), _) => return Err(PeerError::Misdirected),
                    (Err(_), Some(pause)) => sleep(pause.mul_f32(0.5 + fastrand::f32())).await,
                    (outcome, _) => return outcome,
                }
            }
        };
        let blame = |why| Error::unavailable(format!("{}: {why}", self.consensus.local().name(to)));
        self.while_up(to, tries).await?.map_err(blame)
    }

    /// Remembers that a `node` has failed a task, or has been far slower than others.
    pub fn note_failure(&self, node: NodeId) {
        let holder = self.consensus.local().holder(node);
        self.failures.0.lock().extend(holder.map(|it| (node, (it, Instant::now()))));
    }

    /// How long ago that was last so.
    pub fn since_failure(&self, catalog: &Catalog, node: NodeId) -> Option<Duration> {
        let (holder, at) = *self.failures.0.lock().get(&node)?;
        (catalog.holder(node) == Some(holder)).then(|| at.elapsed())
    }

    /// The nodes for a step that has failed: those that reach each other, less a minority that has lately failed or is short of room.
    pub async fn sound_nodes(&self, catalog: &Catalog) -> Vec<NodeId> {
        let mut nodes = self.connected_nodes(catalog).await;
        let is_short = |node: &NodeId| catalog.members.nodes()[node].short_of_room.is_some();
        let are_few_short = 2 * nodes.iter().filter(|it| is_short(it)).count() < nodes.len();
        let doubt = |node: &NodeId| {
            let failed = self.since_failure(catalog, *node).filter(|it| *it < FAILURE_LASTS);
            failed.or((are_few_short && is_short(node)).then_some(FAILURE_LASTS))
        };
        let mut doubtful = Vec::from_iter(nodes.iter().filter_map(|node| Some((doubt(node)?, *node))));
        doubtful.sort();
        doubtful.truncate(nodes.len().saturating_sub(1) / 2);
        nodes.retain(|node| doubtful.iter().all(|it| it.1 != *node));
        nodes
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// Node 0 takes so many seconds for a call, or fails its third, and the others take one. Gives who has done each task, and who has failed.
    async fn done_by(tasks: &[Vec<NodeId>], seconds: Option<u64>) -> (Vec<Option<u32>>, bool) {
        let (crew, calls) = (Crew { at_once: 2, silence_max: Some(10 * TICK) }, &RefCell::new([(0, 0); 4]));
        let call = |_, NodeId(node)| async move {
            let (open, all) = calls.borrow()[node as usize];
            assert!(open < crew.at_once);
            calls.borrow_mut()[node as usize] = (open + 1, all + 1);
            sleep(Duration::from_secs(seconds.filter(|_| node == 0).unwrap_or(1))).await;
            calls.borrow_mut()[node as usize].0 -= 1;
            if node == 0 && all == 2 && seconds.is_none() {
                Err(Error::unavailable("full"))
            } else {
                Ok(node)
            }
        };
        let (mut done, failed) = (BTreeMap::new(), RefCell::new(Vec::new()));
        let take = |at, by: Result<u32, Error>| {
            assert!(done.insert(at, by.ok()).is_none());
            Ok(())
        };
        crew.share(tasks, call, (take, |node| failed.borrow_mut().push(node))).await.unwrap();
        assert!(done.len() == tasks.len() && failed.borrow().iter().all(|it| it.0 == 0));
        (done.into_values().collect(), !failed.take().is_empty())
    }

    #[tokio::test(start_paused = true)]
    async fn a_step_keeps_what_is_done_and_goes_on_without_a_node_that_fails_or_is_silent() {
        let pinned = Vec::from_iter((0..400).map(|it| vec![NodeId(it % 4)]));
        let free = Vec::from_iter((0..400).map(|it| vec![NodeId(it % 4), NodeId((it + 1) % 4)]));
        // (seconds, how many of its own tasks are not done). A long queue is no silence.
        for (seconds, undone) in
            [(Some(4), 0..=0), (Some(9), 90..=98), (Some(3600), 100..=100), (None, 97..=98)]
        {
            let ((done, failed), has_failed) = (done_by(&pinned, seconds).await, !undone.contains(&0));
            let missing = done.iter().filter(|it| it.is_none()).count();
            assert!(failed == has_failed && undone.contains(&missing), "{seconds:?}: {missing}");
            let (done, failed) = done_by(&free, seconds).await;
            assert!(failed == has_failed && done.iter().all(Option::is_some), "{seconds:?}");
            assert!(done.iter().filter(|it| **it == Some(0)).count() < 50, "{seconds:?}");
        }
    }
}
