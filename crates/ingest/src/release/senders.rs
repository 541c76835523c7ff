//! A release that several senders bring. The catalog has the numbers of those that have come, and every node is told their lists of files.
//!
//! Once the release is saved, its record tells each sender whether that had the same rows. The nodes may have forgotten the other senders by then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tessera_api::{Awaited, Parted, SenderNumber};
use tessera_catalog::{Catalog, Health, InputCommand, NodeId, Parts, PartsChange, Refusal};
use tessera_node::{Error, now_ms};

use super::locating::{About, Located, Whereabouts, find};
use super::staged::Sent;
use super::{Name, just_saved};
use crate::{Uploads, without_ending};

/// The other senders may have long ended, so a part counts as lost only once a node that does not answer has been asked for so long.
const ABSENCE_MAX: Duration = Duration::from_secs(20);
const ASK_EVERY: Duration = Duration::from_secs(2);

/// One of those who send the files of a release.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sender {
    pub(super) number: u32,
    pub(super) count: u32,
    pub(super) files: Vec<String>,
    /// The name of its token.
    pub(super) token: Option<String>,
    /// The same in each retry of one command.
    request: u64,
    at_ms: u64,
}

impl Sender {
    /// The one that names these `files` in a `request`.
    pub fn new(SenderNumber { number, count }: SenderNumber, files: Vec<String>, request: u64) -> Self {
        Self { number, count, files, token: None, request, at_ms: now_ms() }
    }

    fn list(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.files.join("\n").as_bytes())
    }

    /// For a release that the `catalog` has saved. If its `own` files have the rows of its part, they stand for all files.
    fn repeat(&self, catalog: &Catalog, name: &Name, own: Located) -> Result<Located, Error> {
        let saved = catalog.batch_in(name.draft.as_deref(), &name.id)?;
        let parts = Vec::from_iter(saved.source.traces.parts.iter().map(|&[rows, sum]| Sent { rows, sum }));
        if name.saved_key(catalog).is_some_and(|key| key != own.key) {
            return Err(just_saved());
        } else if self.count == 1 {
            return Ok(own);
        } else if parts.len() != self.count as usize || parts[self.number as usize] != own.sent {
            return Err(Refusal::Conflict(name.id.clone()).into());
        }
        let repeated_part = Some((self.number, self.count));
        Ok(Located { sent: parts.iter().copied().sum(), parts, repeated_part, ..own })
    }
}

fn lost(parts: &[u32]) -> Error {
    Error::Gone(format!(
        "nothing was saved, as files of these parts came with a token that has been revoked, or are no longer on any node that answers: {}. Send those parts again",
        Vec::from_iter(parts.iter().map(u32::to_string)).join(", ")
    ))
}

impl Uploads {
    pub(crate) async fn change_parts(&self, id: &str, change: PartsChange) -> Result<(), Error> {
        self.node.propose(InputCommand::Parts { release: id.to_owned(), change }.into()).await.map(drop)
    }

    /// The senders that a `record` stands for, with their lists of files. Each of the `nodes` in turn is asked for those that are still missing.
    async fn lists(
        &self,
        catalog: &Catalog,
        (name, record): (&Name, &Parts),
        mut nodes: Vec<NodeId>,
    ) -> BTreeMap<u32, Sender> {
        let (mut lists, own) = (BTreeMap::new(), self.node.consensus.holder().map(|it| it.node));
        nodes.sort_by_key(|it| Some(*it) != own);
        for node in nodes {
            let missing =
                BTreeSet::from_iter(record.lists.keys().copied().filter(|it| !lists.contains_key(it)));
            if missing.is_empty() {
                break;
            }
            let holding = self.look_at((catalog, vec![node]), name, About::Lists(missing)).await;
            let told = holding.into_values().flat_map(|it| it.senders);
            let is_on_record = |it: &Sender| {
                it.count == record.release.count
                    && record.lists.get(&it.number) == Some(&it.list())
                    && !it.token.as_ref().is_some_and(|it| catalog.is_revoked(it))
            };
            lists.extend(told.filter(is_on_record).map(|it| (it.number, it)));
        }
        lists
    }

    /// The files of all senders. Otherwise the parts that lack some, and whether a node that may come back has not answered.
    async fn find_parts(
        &self,
        catalog: &Catalog,
        (name, record): (&Name, &Parts),
        sender: &Sender,
    ) -> Result<Result<Located, (Vec<u32>, bool)>, Error> {
        let holdings = self.look(catalog, name, About::Files(None)).await;
        let mut senders = self.lists(catalog, (name, record), holdings.keys().copied().collect()).await;
        senders.insert(sender.number, sender.clone());
        let lists = BTreeMap::from_iter(senders.iter().map(|(number, it)| (*number, &it.files)));
        let all = Vec::from_iter(lists.values().copied().flatten().cloned());
        let (missing, mut located, sent) = find(&holdings, name.saved_key(catalog), &all)?;
        let is_lost =
            |number: &u32| lists.get(number).is_none_or(|files| files.iter().any(|it| missing.contains(it)));
        let parts = Vec::from_iter((0..sender.count).filter(is_lost));
        if !parts.is_empty() {
            let mut nodes = catalog.members.nodes().iter();
            return Ok(Err((
                parts,
                nodes.any(|(node, it)| it.health != Health::Gone && !holdings.contains_key(node)),
            )));
        }
        located.tokens.extend(senders.values().filter_map(|it| it.token.clone()));
        let mut sent = sent.into_iter();
        let parts = lists.values().filter(|_| sender.count > 1).map(|it| sent.by_ref().take(it.len()).sum());
        Ok(Ok(Located { parts: parts.collect(), ..located }))
    }

    /// For a `sender` whose `own` files are staged. If it is the last, the files of all are found, unless there is a better `leader`.
    pub(super) async fn join(
        &self,
        name: &Name,
        sender: Sender,
        own: Located,
        leader: Option<NodeId>,
    ) -> Result<Whereabouts, Error> {
        let mut catalog = self.node.catalog_with_batch(&name.id).await?;
        if name.needs_rows(&catalog) {
            // Whoever finds this sender on record must be able to find its list.
            self.look(&catalog, name, About::Sender(sender.clone())).await;
            let (graph, draft, number) = (name.graph.clone(), name.draft.clone(), sender.number);
            let release = Parted { graph, draft, again: name.resets, count: sender.count };
            let arrive = PartsChange::Arrive { release, number, list: sender.list(), at_ms: sender.at_ms };
            self.change_parts(&name.id, arrive).await?;
            catalog = self.node.catalog_with_batch(&name.id).await?;
        }
        if !name.needs_rows(&catalog) {
            return sender.repeat(&catalog, name, own).map(Whereabouts::Located);
        }
        let Some(record) = catalog.inputs.parts().get(&name.id) else {
            return Err(Error::unavailable("the release has just been saved and withdrawn"));
        };
        if !record.awaited().is_empty() {
            let is_of_other_token = |(id, other): (&String, &Parts)| {
                *id != name.id
                    && without_ending(id) == without_ending(&name.id)
                    && other.release.graph == name.graph
            };
            return match record.failed.get(&sender.number) {
                Some(request) if *request == sender.request => Err(lost(&record.awaited())),
                _ if catalog.inputs.parts().iter().any(is_of_other_token) => {
                    Err(Refusal::OtherParts("token".into()).into())
                }
                _ => Ok(Whereabouts::Awaited(Awaited { files: Vec::new(), parts: record.awaited() })),
            };
        }
        if let Some(leader) = leader {
            return Ok(Whereabouts::LedBy(leader));
        }

        let began = Instant::now();
        let parts = loop {
            let now = self.node.with_batch(self.node.consensus.local(), &name.id).await?;
            if !name.needs_rows(&now) {
                return Err(just_saved());
            }
            match self.find_parts(&now, (name, record), &sender).await? {
                Ok(located) => return Ok(Whereabouts::Located(located)),
                Err((parts, is_any_absent)) if !is_any_absent || began.elapsed() > ABSENCE_MAX => {
                    break parts;
                }
                Err(_) => tokio::time::sleep(ASK_EVERY).await,
            }
        };
        // Another sender may have been quicker, so that the nodes have dropped the rows.
        if !name.needs_rows(&*self.node.catalog_with_batch(&name.id).await?) {
            return Err(just_saved());
        }
        let (error, Sender { number: sender, request, .. }) = (lost(&parts), sender);
        let lose = PartsChange::Lose { parts, sender, request, arrivals: record.arrivals };
        self.change_parts(&name.id, lose).await?;
        Err(error)
    }
}
