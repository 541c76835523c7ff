//! From a round's segments on this node's disk to this member's part of a checkpoint.
//!
//! Invariant: the coordinator hears of a round only once every keeper has fsynced its new segments.
//!
//! A member to which a round has brought nothing writes nothing: its bundle stays. That may still be on its way to the keepers, but
//! a round is recorded only after those before it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{FutureExt, TryFutureExt, TryStreamExt, stream};
use tessera_catalog::{Bundle, FileId, Label, NodeId};
use tessera_failpoints::{failpoint, is_armed};
use tessera_node::files::{FileError, label_of};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use super::Member;
use crate::calls::{Costs, Fault, RoundState, Saved, fault_of_files};
use crate::pipe::{AttemptSpec, Order, Written};

/// A disk hangs if syncing a round's segments takes longer than this, plus their size at the pace below.
const SYNC_TIME_MAX: Duration = Duration::from_secs(20);
const SYNC_BYTES_PER_SECOND_MIN: u64 = 5_000_000;

/// What one home is to sync of a round.
#[derive(Default)]
struct Unsynced {
    segments: Vec<Label>,
    bundle: Option<(Label, Bytes)>,
}

impl Member {
    /// Saves each round that all workers have written. The rounds that lack a checkpoint are few, and
    /// are saved side by side.
    pub(super) async fn save_rounds(
        &self,
        spec: &AttemptSpec,
        mut written: UnboundedReceiver<Written>,
        saved: UnboundedSender<(Saved, Costs)>,
    ) -> Result<(), Fault> {
        let (workers, mut file_names) = (spec.workers, spec.file_names(None));
        let mut rounds = BTreeMap::<u32, Vec<Written>>::new();
        let whole_rounds = stream::poll_fn(|context| written.poll_recv(context).map(|part| part.map(Ok)));
        let whole_rounds = whole_rounds.try_filter_map(|part| {
            let round = part.round;
            rounds.entry(round).or_default().push(part);
            std::future::ready(Ok(if rounds[&round].len() == workers { rounds.remove(&round) } else { None }))
        });
        let mut last: Option<(Bundle, Bytes)> = None;
        let save = |mut parts: Vec<Written>| {
            parts.sort_by_key(|part| part.worker);
            let (mut bundle, mut unsaved) = (None, None);
            if !parts[0].state.is_passed_over {
                let present = self.bundle_of(&parts, file_names.next());
                if present.as_ref().map(|it| &it.1) != last.as_ref().map(|it| &it.1) {
                    (last, unsaved) = (present.clone(), present);
                }
                bundle = last.as_ref().map(|(bundle, _)| bundle.clone());
            }
            self.save_round(parts, bundle, unsaved).map_ok(|report| _ = saved.send(report))
        };
        whole_rounds.try_for_each_concurrent(None, save).await
    }

    /// The bundle for a round and its content, unless every segment has a file. It goes to the keepers of a partition that is not slow, if it can.
    fn bundle_of(&self, parts: &[Written], name: FileId) -> Option<(Bundle, Bytes)> {
        let (segments, relieved) =
            (Vec::from_iter(parts.iter().flat_map(|part| &part.bundled)), self.catalog.members.relieved());
        let mut partitions = Vec::from_iter(segments.iter().map(|segment| segment.partition));
        partitions.dedup();
        partitions
            .sort_by_key(|it| self.placement.homes[*it as usize].iter().any(|it| relieved.contains_key(it)));
        let content = Bytes::from(postcard::to_stdvec(&segments).expect("a vector takes any segments"));
        (!segments.is_empty()).then(|| (Bundle { label: label_of(name, &content), partitions }, content))
    }

    /// The `bundle` is `unsaved` if it is not that of the checkpoint before.
    async fn save_round(
        &self,
        parts: Vec<Written>,
        bundle: Option<Bundle>,
        unsaved: Option<(Bundle, Bytes)>,
    ) -> Result<(Saved, Costs), Fault> {
        let mut copies = Vec::new();
        if !parts[0].state.is_passed_over {
            copies = self.make_durable(&parts, unsaved.as_ref()).await?;
            failpoint("checkpoint-after-copies");
        }

        let (round, state) = (parts[0].round, parts[0].state.clone());
        if parts.iter().any(|part| part.state != state) {
            return Err(Fault::Stopped(format!("its workers disagree about round {round}")));
        }
        let (lines, costs) = (parts.iter().map(|part| part.lines).sum(), self.costs(&parts, copies));
        let mut changes: Vec<_> = parts.into_iter().flat_map(|part| part.changes).collect();
        for change in &mut changes {
            change.holders.clone_from(&self.placement.homes[change.partition as usize]);
        }
        let RoundState { is_passed_over, header, fixpoint, changesets_taken } = state;
        // To the engine each portion is a changeset, which ends in a fixpoint.
        let (sharing, next) =
            changesets_taken.checked_sub(1).map(|last| self.sharings.lock()[last as usize]).unzip();
        let (changesets_taken, loaded) = next.map_or((0, None), |next| (next.changeset, next.after));
        let fixpoint = fixpoint && loaded.is_none();
        let member = self.id;
        Ok((
            Saved {
                is_passed_over,
                member,
                round,
                changesets_taken,
                loaded,
                sharing,
                fixpoint,
                header,
                changes,
                bundle,
                lines,
            },
            costs,
        ))
    }

    /// Has every home sync the new segments and the bundle, and returns how long each took. They are sent while this
    /// node syncs its own copies, since rounds go no faster than their checkpoints.
    async fn make_durable(
        &self,
        parts: &[Written],
        bundle: Option<&(Bundle, Bytes)>,
    ) -> Result<Vec<(NodeId, f64)>, Fault> {
        let homes = |partition: u32| self.placement.homes[partition as usize].iter().copied();
        let mut by_home = BTreeMap::from([(self.id, Unsynced::default())]);
        for &(partition, label) in parts.iter().flat_map(|part| &part.new) {
            homes(partition).for_each(|home| by_home.entry(home).or_default().segments.push(label));
        }
        if let Some((Bundle { label, partitions }, content)) = bundle {
            for home in homes(partitions[0]) {
                by_home.entry(home).or_default().bundle = Some((*label, content.clone()));
            }
        }
        let (files, own) = (&self.node.files, by_home.remove(&self.id).unwrap_or_default());
        let put = async |home, bundle: Option<(Label, Bytes)>| match bundle {
            Some((label, content)) => files.put(&self.addressee(home), label, content).await,
            None => Ok(()),
        };
        let adopted = async {
            let (started, bytes) = (Instant::now(), own.segments.iter().map(|label| label.bytes).sum());
            let adopt = async {
                if own.segments.is_empty() {
                    Ok(())
                } else {
                    files.on_disk(move |it| it.adopt(&own.segments)).await
                }
            };
            self.on_own_disk(bytes, try_join(adopt, put(self.id, own.bundle))).await?;
            failpoint("checkpoint-before-copies");
            let write_seconds = parts.iter().map(|part| part.write_seconds).fold(0.0, f64::max);
            Ok((self.id, write_seconds + started.elapsed().as_secs_f64()))
        };
        let adopted = &adopted.shared();
        let copy = async |(backup, Unsynced { segments, bundle }): (NodeId, Unsynced)| {
            if is_armed("checkpoint-before-copies") {
                adopted.clone().await?;
            }
            let started = Instant::now();
            let copied = try_join(files.copy(&self.addressee(backup), segments), put(backup, bundle)).await;
            if copied.is_err() {
                // The fault may be this node's.
                adopted.clone().await?;
            }
            copied.map_err(|error| fault_of_files(backup, &error))?;
            Ok((backup, started.elapsed().as_secs_f64()))
        };
        let (own, mut homes) = try_join(adopted.clone(), try_join_all(by_home.into_iter().map(copy))).await?;
        homes.push(own);
        Ok(homes)
    }

    /// Nobody else would notice a disk that hangs here. It is waited for only if the run needs this node.
    async fn on_own_disk<T>(
        &self,
        bytes: u64,
        work: impl Future<Output = Result<T, FileError>>,
    ) -> Result<T, Fault> {
        let hangs = async {
            tokio::time::sleep(SYNC_TIME_MAX + Duration::from_secs(bytes / SYNC_BYTES_PER_SECOND_MIN)).await;
            let others = self.placement.nodes().into_iter().filter(|node| *node != self.id);
            self.catalog.keeps_partition(others)
        };
        tokio::select! {
            done = work => done.map_err(|error| fault_of_files(self.id, &error)),
            true = hangs => Err(Fault::Disk(self.id, "it hangs".into())),
        }
    }

    fn costs(&self, parts: &[Written], save_seconds: Vec<(NodeId, f64)>) -> Costs {
        let mut costs =
            Costs { save_seconds, start_seconds: self.pace.lock().start_seconds, ..Costs::default() };
        for part in parts {
            costs.statistics.add(&part.statistics);
            costs.written_bytes += part.new.iter().map(|(_, label)| label.bytes).sum::<u64>();
            costs.peak_memory_bytes = costs.peak_memory_bytes.max(part.peak_memory_bytes);
        }
        (costs.statistics.seconds, costs.statistics.phases) =
            (parts[0].statistics.seconds, parts[0].statistics.phases);
        costs.held_seconds = parts[0].held_seconds;
        let own_workers = parts.iter().take(self.node.config.workers);
        costs.work = own_workers.clone().map(|part| part.statistics.work).collect();
        costs.busy_seconds = own_workers.map(|part| part.statistics.busy_seconds).collect();
        costs
    }

    /// Lets the workers move on as checkpoints are recorded, and removes the files that these replace.
    /// Collection would leave them until the attempt is over, and a rebuild would need twice the disk.
    pub(super) async fn follow_checkpoints(&self) -> Result<(), Fault> {
        let mut catalogs = self.node.consensus.watch();
        let (mut round, mut seen) = (None, self.catalog.clone());
        loop {
            let catalog = catalogs.borrow_and_update().clone();
            let checkpointed = catalog.run(self.slot).and_then(|run| run.round);
            if checkpointed > round && !catalog.is_closed(self.attempt) {
                round = checkpointed;
                self.order(Order::Checkpointed(round.expect("it is above none")));
                let before = std::mem::replace(&mut seen, catalog.clone());
                let gone = catalog.files.changes_since(&before.files).filter(|(.., now)| now.is_none());
                let own = gone.filter(|(id, was, _)| {
                    id.job == self.attempt && was.is_some_and(|file| file.holders.contains(&self.id))
                });
                let replaced = Vec::from_iter(own.map(|(id, ..)| id));
                if !replaced.is_empty() {
                    // Nobody waits for this: what is left is collected later.
                    let files = &self.node.files;
                    drop(
                        files
                            .on_disk(|store| Ok(replaced.into_iter().try_for_each(|id| store.remove(id))?)),
                    );
                }
            }
            if catalogs.changed().await.is_err() {
                return Ok(());
            }
        }
    }
}
