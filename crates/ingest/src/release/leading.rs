//! Takes the nodes through one comparison. The leader is the node that got the request, and handles neither rows nor their hashes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_api::HashedMasks;
use tessera_catalog::{Batch, FileId, NewChunk, NodeId};
use tessera_consensus::addressee;
use tessera_difference::{Age, Plan, Tally, Wanted};
use tessera_node::{Error, Node};
use tessera_peer::Channel;
use tessera_rdf::Piece;
use tokio::time::timeout;

use super::dealing::{Group, KnownScopes, Tasks, rows_of, shares, take_offers};
use super::keeping::Offer;
use super::locating::{About, helpers};
use super::messages::{Answer, CHANNEL, Effort, Fault, Open, SILENCE_MAX, Step, Stored, Summary, Written};
use super::reading::Waiting;
use super::recalling::Recall;
use super::staged::{File, Sent, discard};
use super::{Body, Located, Name};
use crate::distinct::Distinct;
use crate::sieve::Found;
use crate::upload::{Judging, UploadState};
use crate::{NewBatch, Uploads};

/// No node is asked to help for fewer rows of the head than this.
const ROWS_FOR_A_NODE: u64 = 500_000;

/// The files of a release, on their way to becoming chunks.
pub(crate) struct Comparison {
    uploads: Arc<Uploads>,
    name: Name,
    located: Located,
    /// The name of the request's own body, if that is the only file.
    own_file: Option<String>,
    /// While these are open, no other request compares the same release.
    members: Vec<Member>,
    scopes: KnownScopes,
}

/// What the nodes have written.
pub(crate) struct Compared {
    /// Those that add, and those that delete.
    pub chunks: [Vec<NewChunk>; 2],
    /// How many rows the filter has passed.
    pub rows: u64,
    /// The corrected structures that go, for the release's record.
    pub remembered: Option<HashedMasks>,
}

struct Member {
    node: NodeId,
    channel: Channel,
    /// Of its files.
    rows: u64,
    offers: Vec<Offer>,
    speed: Option<f64>,
    /// Whether it, or a node that it has called, has been silent while it was up.
    is_cut: bool,
}

impl Member {
    async fn ask<T: DeserializeOwned>(
        &mut self,
        own: &Node,
        step: &(impl Serialize + Sync),
        tasks: &Mutex<Tasks>,
    ) -> Result<(T, Effort), Error> {
        let (node, channel, mut fault) = (self.node, &mut self.channel, Fault::Link);
        let failed = |why: &dyn std::fmt::Display| {
            Error::unavailable(format!(
                "{} could not compare the release: {why}",
                own.consensus.local().name(node)
            ))
        };
        let exchange = async {
            timeout(SILENCE_MAX, channel.sender.send(step))
                .await
                .map_err(|it| failed(&it))?
                .map_err(|it| failed(&it))?;
            loop {
                let answer = timeout(SILENCE_MAX, channel.receiver.receive()).await;
                match answer.map_err(|it| failed(&it))?.map_err(|it| failed(&it))? {
                    Answer::Busy => {}
                    Answer::WantsTask => {
                        let task = tasks.lock().next_for(node);
                        let sent = timeout(SILENCE_MAX, channel.sender.send(&task)).await;
                        sent.map_err(|it| failed(&it))?.map_err(|it| failed(&it))?;
                    }
                    Answer::Done(done, effort) => return Ok((done, effort)),
                    Answer::Failed(why, Fault::Release) => {
                        fault = Fault::Release;
                        return Err(Error::bad_input(why));
                    }
                    Answer::Failed(why, its) => {
                        fault = its;
                        return Err(failed(&why));
                    }
                }
            }
        };
        let outcome = own.while_up(node, exchange).await?;
        self.is_cut = outcome.is_err() && matches!(fault, Fault::Link);
        outcome
    }
}

impl Uploads {
    /// Begins with the files that were staged for the `new` batch, or else stages the `pieces` here.
    pub(crate) async fn comparison(
        self: &Arc<Self>,
        new: &mut NewBatch,
        pieces: impl Iterator<Item = Result<Piece, Error>> + Send + 'static,
    ) -> Result<Comparison, Error> {
        let (uploads, name) = (self.clone(), Name::of(new));
        if let Body::Staged(located) = std::mem::take(&mut new.body) {
            return Ok(Comparison {
                uploads,
                name,
                located,
                own_file: None,
                members: Vec::new(),
                scopes: KnownScopes::new(),
            });
        }
        let catalog = self.node.with_batch(self.node.consensus.local(), &name.id).await?;
        let key = name
            .saved_key(&catalog)
            .or(self.lasting_key(&name).await)
            .unwrap_or_else(|| self.staged.key_for(&name));
        let file @ File { sent, .. } = self.take_in(&catalog, new, key, pieces).await?;
        // No sender can give a file this name.
        let own_file = format!("\n{}", fastrand::u64(..));
        self.staged.insert(&name, &own_file, file)?;
        let (located, own_file) = (Located { key, sent, ..Located::default() }, Some(own_file));
        Ok(Comparison { uploads, name, located, own_file, members: Vec::new(), scopes: KnownScopes::new() })
    }
}

impl Drop for Comparison {
    fn drop(&mut self) {
        if let Some(own) = &self.own_file {
            discard(self.uploads.staged.with(&self.name, |it| it.files.remove(own)));
        }
    }
}

/// The chunks with rows of the `head`, in order.
pub(crate) fn chunks_of(head: &[(String, Arc<Batch>)]) -> Vec<Stored> {
    // A difference has lost some of its rows or of its base's, if it was purged in a draft or comes after another base.
    let is_linked = crate::is_linked(head);
    let chunks = head.iter().zip(1..).flat_map(|((_, it), batch)| {
        let age =
            Age { batch, is_exact: is_linked && it.purged.is_none() && !it.source.is_patch_of_source() };
        it.chunks.iter().filter(|chunk| chunk.triples > 0).map(move |chunk| (*chunk, age))
    });
    chunks.collect()
}

impl Comparison {
    pub fn key(&self) -> [u8; 16] {
        self.located.key
    }

    pub fn sent(&self) -> Sent {
        self.located.sent
    }

    /// For the release's [record](tessera_api::Traces::parts).
    pub fn parts(&self) -> Arc<[[u64; 2]]> {
        self.located.parts.iter().map(|it| [it.rows, it.sum]).collect()
    }

    /// Whether another try needs nothing of the sender.
    pub fn has_own_file(&self) -> bool {
        self.own_file
            .as_ref()
            .is_some_and(|own| self.uploads.staged.with(&self.name, |it| it.files.contains_key(own)))
    }

    /// Chooses the nodes, and has each get ready. Notes in the `state` what they have found so far, and gives how many rows are repeats.
    pub async fn open(
        &mut self,
        state: &UploadState,
        head: &[(String, Arc<Batch>)],
        wanted: Wanted,
    ) -> Result<u64, Error> {
        self.members.clear();
        let (uploads, catalog) = (self.uploads.clone(), self.uploads.node.consensus.local());
        let leader =
            uploads.node.consensus.holder().ok_or_else(|| Error::unavailable("the node is starting"))?.node;
        let head_rows = rows_of(&chunks_of(head));
        let count = (head_rows.div_ceil(ROWS_FOR_A_NODE) as usize).max(1);
        if let Some(own) = &self.own_file {
            let others = if count > 1 {
                uploads.look(&catalog, &self.name, About::Keys(None)).await
            } else {
                BTreeMap::new()
            };
            self.located.files = helpers(&others);
            self.located.files.insert(leader, vec![own.clone()]);
        }
        let (usable, slow, files) =
            (catalog.usable_nodes(), uploads.node.consensus.slow_nodes(), &self.located.files);
        let mut nodes = Vec::from_iter(files.keys().copied().filter(|it| !files[it].is_empty()));
        let helpers =
            files.keys().filter(|it| files[it].is_empty() && usable.contains(it) && !slow.contains(it));
        nodes.extend(helpers.take(count.saturating_sub(nodes.len())));
        nodes.extend(nodes.is_empty().then_some(leader));
        // In one order, so that two leaders never wait for each other.
        nodes.sort();

        let (comparison, job) = (fastrand::u64(..), uploads.job_of(state).await?);
        let plan =
            Plan { key: self.located.key, salt: fastrand::u128(..) | 1, nodes: nodes.len() as u32, wanted };
        let (mut sent, mut distinct, mut found) = (Sent::default(), Distinct::default(), Found::default());
        let (own, began) = (&uploads.node, Instant::now());
        let connect = |node: NodeId| async move {
            let to = addressee(&own.consensus.local(), node);
            let channel = own.persistently(node, || own.network.open(&to, CHANNEL)).await?;
            Ok::<_, Error>(Member { node, channel, rows: 0, offers: Vec::new(), speed: None, is_cut: false })
        };
        let rows = (head_rows + self.located.sent.rows) / nodes.len() as u64;
        let (members, mut ends) =
            (try_join_all(Vec::from_iter(nodes.iter().copied().map(connect))).await?, Vec::new());
        for (number, mut member) in (0..).zip(members) {
            let node = member.node;
            let (first_chunk, name) = (FileId { job, number: state.many_file_numbers() }, self.name.clone());
            let (nodes, files) = (nodes.clone(), files.get(&node).cloned().unwrap_or_default());
            let open = Open { comparison, leader, plan, nodes, number, name, files, rows, first_chunk };
            let (summary, effort): (Summary, _) = member.ask(own, &open, &Mutex::default()).await?;
            ends.push((began.elapsed().as_millis() as u64, node, effort));
            self.members.push(Member {
                rows: summary.sent.rows,
                offers: summary.offers,
                speed: summary.speed,
                ..member
            });
            self.scopes.extend(summary.scopes);
            sent.add(summary.sent);
            distinct.merge(&summary.distinct);
            found.merge(summary.found);
            summary.imports.into_iter().for_each(|iri| state.content.note_import(iri));
        }
        self.log_step("open", ends);
        if sent != self.located.sent || (state.content.sieve.is_none() && !found.is_empty()) {
            return Err(Error::unavailable("a file of the release, or the filter, has changed meanwhile"));
        }
        state.content.sieve.iter().for_each(|sieve| sieve.begin_with(std::mem::take(&mut found)));
        Ok(distinct.repeats())
    }

    /// Has all nodes take a step, each given whether it may keep the chunks of its own files.
    async fn all<T: DeserializeOwned>(&mut self, step: impl FnMut(bool) -> Step) -> Result<Vec<T>, Error> {
        self.all_with(Tasks::default(), step).await
    }

    async fn all_with<T: DeserializeOwned>(
        &mut self,
        tasks: Tasks,
        mut step: impl FnMut(bool) -> Step,
    ) -> Result<Vec<T>, Error> {
        let (node, began, mut name, tasks) = (&self.uploads.node, Instant::now(), "", &Mutex::new(tasks));
        // So the disks still fill alike. A helper may well have three files where the others have two.
        let own_rows_max =
            self.located.sent.rows * 5 / 3 / node.consensus.local().usable_nodes().len().max(1) as u64;
        let steps = self.members.iter_mut().map(|member| {
            let step = step(member.rows <= own_rows_max);
            name = step.name();
            async move {
                let (done, effort) = member.ask(node, &step, tasks).await?;
                Ok::<_, Error>((done, (began.elapsed().as_millis() as u64, member.node, effort)))
            }
        });
        let outcome = try_join_all(Vec::from_iter(steps)).await;
        if self.members.iter().any(|it| it.is_cut) {
            self.leave_out_the_cut().await;
        }
        let (all, ends) = outcome?.into_iter().unzip();
        self.log_step(name, ends);
        Ok(all)
    }

    /// Ends the comparison. The next does without as few nodes as it takes for the rest to reach each other, whoever leads it.
    async fn leave_out_the_cut(&mut self) {
        let mut nodes = Vec::from_iter(self.members.drain(..).map(|it| it.node));
        let connected = self.uploads.node.connected_nodes(&self.uploads.node.consensus.local()).await;
        let catalog = self.uploads.node.consensus.local();
        nodes.retain(|it| catalog.usable_nodes().contains(it) && !connected.contains(it));
        self.uploads.look_at((&catalog, nodes), &self.name, About::CutOff).await;
    }

    /// Given after how many milliseconds each node ended it. The bytes are those of the mean node.
    fn log_step(&self, step: &str, mut ends: Vec<(u64, NodeId, Effort)>) {
        ends.sort_by_key(|it| it.0);
        let sum = |of: fn(&Effort) -> u64| ends.iter().map(|it| of(&it.2)).sum::<u64>();
        let mean = |of| sum(of) / ends.len() as u64;
        let (ms, last, _) = ends[ends.len() - 1];
        tracing::info!(
            batch = self.name.id,
            step,
            ms,
            first_ms = ends[0].0,
            median_ms = ends[ends.len() / 2].0,
            most_ms = ends[(ends.len() * 9).div_ceil(10) - 1].0,
            last = %self.uploads.node.consensus.local().name(last),
            read = mean(|it| it.read),
            fetched = mean(|it| it.fetched),
            sent = mean(|it| it.sent),
            written = mean(|it| it.written),
            kept_rows = sum(|it| it.kept),
            helped = sum(|it| it.helped),
            "a step of a comparison"
        );
    }

    /// Takes all steps, once it is open. Without a `head`, all rows are written.
    pub async fn carry_out(
        &mut self,
        state: &UploadState,
        head: &[(String, Arc<Batch>)],
    ) -> Result<Compared, Error> {
        self.sift(state).await?;
        let sent = self.located.sent.rows;
        let passed = || sent - state.content.filtered().map_or(0, |it| it.triples);
        let (stored, mut all, rows) = (chunks_of(head), Written::default(), passed());
        let mut recall = Recall::of(&self.uploads, &self.name, state).await?;
        let is_compared = !head.is_empty() || recall.remembers_any();
        for Written { tally, chunks, aside, cut } in match !is_compared {
            true => self.all(Step::WriteAll).await?,
            false => self.compare(&stored, &mut recall).await?,
        } {
            all.tally.merge(tally);
            all.cut.extend(cut);
            all.aside.iter_mut().zip(aside).for_each(|(all, more)| all.extend(more));
            all.chunks.iter_mut().zip(chunks).for_each(|(all, more)| all.extend(more));
        }
        let [came, went] = all.chunks.each_ref().map(|it| it.iter().map(|it| it.triples).sum::<u64>());
        if is_compared {
            if let Err(fault) = all.tally.check(rows_of(&stored), rows) {
                _ = self.all::<()>(|_| Step::DropSums).await;
                return Err(Error::unavailable(fault));
            }
        } else if came != rows {
            return Err(Error::internal("not all rows of a release were written"));
        }
        let remembered = recall.settle(&self.uploads, state, (all.aside, all.cut), &mut all.chunks).await?;
        let (Tally { entries, suspects, oversized, .. }, nodes) = (all.tally, self.members.len());
        tracing::info!(
            batch = self.name.id,
            nodes,
            rows,
            entries,
            suspects,
            came,
            went,
            oversized,
            "compared a release"
        );
        Ok(Compared { chunks: all.chunks, rows: passed(), remembered })
    }

    async fn sift(&mut self, state: &UploadState) -> Result<(), Error> {
        let Some(sieve) = &state.content.sieve else { return Ok(()) };
        let (uploads, mut judging) = (self.uploads.clone(), Judging::default());
        while let Some(pass) = uploads.next_pass(state, &mut judging).await?.map(Arc::new) {
            let found = self.all(|_| Step::Sift(pass.clone())).await?;
            found.into_iter().try_for_each(|found| sieve.merge(found))?;
        }
        Ok(())
    }

    async fn compare(&mut self, stored: &[Stored], recall: &mut Recall) -> Result<Vec<Written>, Error> {
        let shares = shares(&Vec::from_iter(self.members.iter().map(|it| it.speed)));
        let nodes = &Vec::from_iter(self.members.iter().map(|it| it.node).zip(shares.clone()));
        let catalog = self.uploads.node.consensus.local();
        let offers = self.members.iter_mut().flat_map(|it| it.offers.drain(..).map(|offer| (it.node, offer)));
        let (others, mut groups) = take_offers(&catalog, stored, offers.collect());
        let (mut single, mut is_all_known) = (Vec::new(), true);
        let group_of = |(chunk, scopes): Waiting| Group { chunks: vec![chunk], scopes, offer: None };
        for chunk in others {
            match self.scopes.remove(&chunk.0.file).filter(|_| chunk.0.part.is_none()) {
                Some(scopes) if !scopes.is_empty() => groups.push(group_of((chunk, scopes))),
                known => {
                    is_all_known &= known.is_some();
                    single.push(chunk);
                }
            }
        }
        if !is_all_known {
            let tasks = Tasks::new(&catalog, nodes, std::mem::take(&mut single), &[]);
            let found: Vec<(Vec<Waiting>, bool)> =
                self.all_with(tasks, |_| Step::Read(Arc::default(), shares.clone())).await?;
            groups.extend(found.into_iter().flat_map(|it| it.0).map(group_of));
        }
        let (watch, tasks) = (
            recall.watch(&self.uploads, groups.iter().any(|it| !it.scopes.is_empty())).await?,
            Tasks::new(&catalog, nodes, single, &groups),
        );
        let read: Vec<(Vec<Waiting>, bool)> =
            self.all_with(tasks, |_| Step::Read(watch.clone(), shares.clone())).await?;
        if read.iter().any(|it| it.1) {
            self.all::<()>(|_| Step::Pair(true)).await?;
            self.all::<()>(|_| Step::Narrow).await?;
        }
        self.all::<()>(|_| Step::Pair(false)).await?;
        self.all::<()>(Step::Pick).await?;
        self.all::<()>(|_| Step::Pair(false)).await?;
        self.all(|_| Step::Finish).await
    }

    /// For a release that has been saved, or has changed nothing.
    pub async fn drop_rows(mut self) {
        for Member { channel, .. } in &mut self.members {
            _ = timeout(SILENCE_MAX, channel.sender.send(&Step::DropRows)).await;
        }
    }
}
