//! A release that several senders bring. The catalog has the numbers of those that have come, and every node is told their lists of files.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_api::{Awaited, Parted, SenderNumber};
use tessera_catalog::{InputCommand, Parts, PartsChange, Refusal};
use tessera_node::{Error, now_ms};

use super::Name;
use super::locating::{Located, find};
use crate::{Uploads, without_ending};

/// One of those who send the files of a release.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sender {
    pub(super) number: u32,
    pub(super) count: u32,
    pub(super) files: Vec<String>,
    /// The same in each retry of one command.
    request: u64,
    at_ms: u64,
}

impl Sender {
    /// The one that names these `files` in a `request`.
    pub fn new(SenderNumber { number, count }: SenderNumber, files: Vec<String>, request: u64) -> Self {
        Self { number, count, files, request, at_ms: now_ms() }
    }

    fn list(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.files.join("\n").as_bytes())
    }
}

fn lost(parts: &[u32]) -> Error {
    Error::Gone(format!(
        "nothing was saved, as files of these parts are no longer on any node that answers: {}. Send those parts again",
        Vec::from_iter(parts.iter().map(u32::to_string)).join(", ")
    ))
}

impl Uploads {
    pub(crate) async fn change_parts(&self, id: &str, change: PartsChange) -> Result<(), Error> {
        self.node.propose(InputCommand::Parts { release: id.to_owned(), change }.into()).await.map(drop)
    }

    /// For a `sender` whose own files are staged. Gives the files of all senders, or the numbers of those that have yet to come.
    pub(super) async fn join(&self, name: &Name, sender: Sender) -> Result<Result<Located, Awaited>, Error> {
        // Whoever finds this sender on record must be able to find its list.
        let mut catalog = self.node.catalog_with_batch(&name.id).await?;
        self.look(&catalog, name, Some(sender.clone())).await;
        if name.needs_rows(&catalog) {
            let (graph, draft, number) = (name.graph.clone(), name.draft.clone(), sender.number);
            let release = Parted { graph, draft, again: name.resets, count: sender.count };
            let arrive = PartsChange::Arrive { release, number, list: sender.list(), at_ms: sender.at_ms };
            self.change_parts(&name.id, arrive).await?;
            catalog = self.node.catalog_with_batch(&name.id).await?;
        }
        let record = match catalog.inputs.parts().get(&name.id) {
            _ if !name.needs_rows(&catalog) => None,
            None => return Err(Error::unavailable("the release has just been saved and withdrawn")),
            record => record,
        };
        if let Some(record) = record.filter(|it| !it.awaited().is_empty()) {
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
                _ => Ok(Err(Awaited { files: Vec::new(), parts: record.awaited() })),
            };
        }

        let holdings = self.look(&catalog, name, None).await;
        let mut told = Vec::from_iter(holdings.values().flat_map(|it| &it.senders));
        told.retain(|it| {
            it.count == sender.count && record.is_none_or(|all| all.lists.get(&it.number) == Some(&it.list()))
        });
        told.sort_by_key(|it| it.at_ms);
        let lists = BTreeMap::from_iter(told.into_iter().chain([&sender]).map(|it| (it.number, &it.files)));
        let all = Vec::from_iter(lists.values().copied().flatten().cloned());
        let (missing, located) = find(&holdings, name.saved_key(&catalog), &all)?;
        let is_lost =
            |number: &u32| lists.get(number).is_none_or(|files| files.iter().any(|it| missing.contains(it)));
        let parts = Vec::from_iter((0..sender.count).filter(is_lost));
        match record {
            _ if parts.is_empty() => Ok(Ok(located)),
            None if lists.len() < sender.count as usize => Err(Refusal::Conflict(name.id.clone()).into()),
            None => Err(lost(&parts)),
            // Another sender has been quicker, and the nodes have dropped the rows.
            Some(_) if !name.needs_rows(&*self.node.catalog_with_batch(&name.id).await?) => {
                Err(Error::unavailable("a batch with this id has just been saved: send it again"))
            }
            Some(&Parts { arrivals, .. }) => {
                let (error, Sender { number: sender, request, .. }) = (lost(&parts), sender);
                self.change_parts(&name.id, PartsChange::Lose { parts, sender, request, arrivals }).await?;
                Err(error)
            }
        }
    }
}
