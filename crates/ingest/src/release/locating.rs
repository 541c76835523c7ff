//! Finds out which nodes have the files of a release, by asking them all. So any node takes any request, and no file is on record.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_api::Awaited;
use tessera_catalog::{Catalog, NodeId};
use tessera_consensus::addressee;
use tessera_node::Error;
use tessera_peer::Call;

use super::Name;
use super::senders::Sender;
use super::staged::Sent;
use crate::{NewBatch, Uploads};

const ASKING_TIME_MAX: Duration = Duration::from_secs(10);

/// Where all the files of a release are.
#[derive(Default)]
pub struct Located {
    pub(super) key: [u8; 16],
    /// Each node that has answered, with the files that it is to read.
    pub(super) files: BTreeMap<NodeId, Vec<String>>,
    pub(super) sent: Sent,
    /// What each of several senders has sent.
    pub(super) parts: Vec<Sent>,
}

impl Located {
    /// How many they are.
    pub fn file_count(&self) -> usize {
        self.files.values().map(Vec::len).sum()
    }
}

#[derive(Serialize, Deserialize)]
struct Look {
    name: Name,
    /// Only the files with rows count.
    needs_rows: bool,
    sender: Option<Sender>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Holding {
    own_key: [u8; 16],
    files: Vec<(String, [u8; 16], Sent)>,
    pub senders: Vec<Sender>,
}

impl Call for Look {
    const NAME: &'static str = "release.look";
    type Reply = Option<Holding>;
}

pub(super) fn serve(uploads: &Arc<Uploads>) {
    let own = uploads.clone();
    uploads.node.network.handle(move |look: Look| {
        let uploads = own.clone();
        async move { uploads.holding(look).await.ok() }
    });
}

/// That of most files. Before there are any, all who ask take that of the first node.
fn common_key(holdings: &BTreeMap<NodeId, Holding>) -> Option<[u8; 16]> {
    let mut counts = BTreeMap::<_, usize>::new();
    holdings.values().flat_map(|it| &it.files).for_each(|(_, key, _)| *counts.entry(*key).or_default() += 1);
    let most = counts.into_iter().max_by_key(|it| it.1);
    most.map(|it| it.0).or(holdings.values().next().map(|it| it.own_key))
}

impl Uploads {
    async fn holding(&self, Look { name, needs_rows, sender }: Look) -> Result<Holding, Error> {
        let (files, senders) = self.staged.with(&name, |release| {
            release.senders.extend(sender.map(|it| (it.number, it)));
            (release.files.clone(), release.senders.values().cloned().collect())
        });
        let screen = match needs_rows && !files.is_empty() {
            true => Some(self.screen(&self.node.catalog().await?, &name).await?),
            false => None,
        };
        let usable = files
            .into_iter()
            .filter(|(_, it)| screen.is_none() || it.rows.as_ref().map(|it| &it.screen) == screen.as_ref());
        let files = usable.map(|(file_name, it)| (file_name, it.key, it.sent)).collect();
        Ok(Holding { own_key: self.staged.key_for(&name), files, senders })
    }

    /// What each node has that answers.
    pub(super) async fn look(
        &self,
        catalog: &Catalog,
        name: &Name,
        sender: Option<Sender>,
    ) -> BTreeMap<NodeId, Holding> {
        let look = &Look { name: name.clone(), needs_rows: name.needs_rows(catalog), sender };
        let ask = |node: NodeId| async move {
            let to = addressee(catalog, node);
            let reply = self.node.while_up(node, self.node.network.call(&to, look, ASKING_TIME_MAX)).await;
            Some((node, reply.ok()?.ok()??))
        };
        let up = catalog.members.nodes().keys().copied().filter(|node| catalog.is_up(*node));
        join_all(Vec::from_iter(up.map(ask))).await.into_iter().flatten().collect()
    }

    /// The key for one more file of a release.
    pub(super) async fn key_of(&self, catalog: &Catalog, name: &Name) -> [u8; 16] {
        match name.saved_key(catalog) {
            Some(key) => key,
            None => common_key(&self.look(catalog, name, None).await).unwrap_or(self.staged.key_for(name)),
        }
    }

    /// Finds the files of the `new` batch, or else what is still to be sent. The `sender` counts only once all its own files are there.
    pub async fn locate(&self, new: &NewBatch, sender: Sender) -> Result<Result<Located, Awaited>, Error> {
        let (name, _) = (Name::of(new), new.scope()?);
        let catalog = self.node.catalog_with_batch(&name.id).await?;
        let holdings = self.look(&catalog, &name, None).await;
        let (missing, located, _) = find(&holdings, name.saved_key(&catalog), &sender.files)?;
        match sender.count {
            _ if !missing.is_empty() => {
                Ok(Err(Awaited { files: Vec::from_iter(missing), parts: Vec::new() }))
            }
            1 if !catalog.inputs.parts().contains_key(&name.id) => Ok(Ok(located)),
            _ => self.join(&name, sender, located).await,
        }
    }
}

/// Those of the `wanted` files that no node has, where the others are, and what each of those has. Each is read by one node.
pub(super) fn find(
    holdings: &BTreeMap<NodeId, Holding>,
    saved_key: Option<[u8; 16]>,
    wanted: &[String],
) -> Result<(BTreeSet<String>, Located, Vec<Sent>), Error> {
    let mut missing = BTreeSet::from_iter(wanted.iter().cloned());
    if missing.len() < wanted.len() {
        return Err(Error::bad_input("two files of the release have the same name"));
    }
    let key = saved_key.or_else(|| common_key(holdings)).unwrap_or_default();
    let mut copies = HashMap::<_, Vec<_>>::new();
    for (node, holding) in holdings {
        for (file, _, sent) in holding.files.iter().filter(|it| it.1 == key) {
            copies.entry(file).or_default().push((*node, *sent));
        }
    }
    let files = holdings.keys().map(|node| (*node, Vec::new())).collect();
    let (mut located, mut each) = (Located { key, files, ..Located::default() }, Vec::new());
    for file in wanted {
        if let Some(&(node, sent)) = copies.get(file).and_then(|it| it.first()) {
            located.files.entry(node).or_default().push(file.clone());
            located.sent.add(sent);
            each.push(sent);
            missing.remove(file);
        }
    }
    Ok((missing, located, each))
}
