//! Finds out which nodes have the files of a release, by asking them all. So any node takes any request, and no file is on record.
//!
//! A node is asked only about the files that the request names, so a sender's traffic does not grow with the other senders' parts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_api::Awaited;
use tessera_catalog::{Catalog, NodeId};
use tessera_consensus::addressee;
use tessera_node::Error;
use tessera_peer::{Call, PeerError};

use super::Name;
use super::room::Lack;
use super::senders::Sender;
use super::staged::{File, Key, Sent, discard};
use crate::{NewBatch, Uploads};

const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A node that has failed within this time is asked only once.
pub(super) const DOUBTED_FOR: Duration = Duration::from_secs(60);

/// Where all the files of a release are.
#[derive(Default)]
pub struct Located {
    pub(super) key: Key,
    /// Each node that can take part, with the files that it is to read.
    pub(super) files: BTreeMap<NodeId, Vec<String>>,
    pub(super) sent: Sent,
    /// What each of several senders has sent.
    pub(super) parts: Vec<Sent>,
    /// The names of the tokens that have sent the files and their lists.
    pub(crate) tokens: BTreeSet<String>,
    /// For a sender that repeats its part of a saved release: its number, and that of all.
    pub(crate) repeated_part: Option<(u32, u32)>,
}

/// What comes of a list of files.
pub enum Whereabouts {
    /// The release can be saved.
    Located(Located),
    /// It cannot yet.
    Awaited(Awaited),
    /// All senders have come, and this other node had better lead them.
    LedBy(NodeId),
}

impl Located {
    /// How many they are.
    pub fn file_count(&self) -> usize {
        self.files.values().map(Vec::len).sum()
    }
}

/// What a node is asked, or told, about a release.
#[derive(Serialize, Deserialize)]
pub(super) enum About {
    /// Only the keys of its files, and whether it can help. The first key that is proposed to it becomes its choice.
    Keys(Option<Key>),
    /// Those with these names, or all.
    Files(Option<BTreeSet<String>>),
    /// The lists of the senders with these numbers.
    Lists(BTreeSet<u32>),
    /// This one has staged its files.
    Sender(Sender),
    /// A file has been staged with this content, so any other of its name is out of date. The node comes with its speed if it is now free.
    Staged { file: String, key: Key, sent: Sent, by: Option<(NodeId, Option<f64>)> },
    /// It is cut off from some others, and is to leave the release to them.
    CutOff,
}

#[derive(Serialize, Deserialize)]
struct Look {
    name: Name,
    /// Only the files with rows count.
    needs_rows: bool,
    about: About,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Holding {
    choice: Option<Key>,
    /// How many of all its files have each.
    keys: BTreeMap<Key, usize>,
    pub can_help: bool,
    speed: Option<f64>,
    files: Vec<(String, Held)>,
    pub senders: Vec<Sender>,
}

#[derive(Serialize, Deserialize)]
struct Held {
    key: Key,
    sent: Sent,
    token: Option<String>,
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

/// That of most files. Before there are any, all who ask take the first node's choice, since what they would propose may change meanwhile.
fn common_key(holdings: &BTreeMap<NodeId, Holding>) -> Option<Key> {
    let mut counts = BTreeMap::<_, usize>::new();
    holdings
        .values()
        .flat_map(|it| &it.keys)
        .for_each(|(key, count)| *counts.entry(*key).or_default() += count);
    let most = counts.into_iter().max_by_key(|it| it.1);
    most.map(|it| it.0).or(holdings.values().next().and_then(|it| it.choice))
}

impl Uploads {
    async fn holding(&self, Look { name, needs_rows, about }: Look) -> Result<Holding, Error> {
        let (mut files, mut senders, mut keys) =
            (Vec::<(String, Arc<File>)>::new(), Vec::new(), BTreeMap::new());
        let choice = self.staged.with(&name, |release| {
            match about {
                About::Keys(proposed) => release.choice = release.choice.or(proposed),
                About::Files(names) => {
                    let wanted =
                        release.files.iter().filter(|it| names.as_ref().is_none_or(|all| all.contains(it.0)));
                    files.extend(wanted.map(|(name, file)| (name.clone(), file.clone())));
                    // The files that are sent next must have the key that is found now.
                    release.key = None;
                }
                About::Lists(numbers) => {
                    senders.extend(numbers.iter().filter_map(|it| release.senders.get(it)).cloned())
                }
                About::Sender(sender) => _ = release.senders.insert(sender.number, sender),
                About::CutOff => {
                    discard(release.leave(&name, Some(Lack::Links), &"it is cut off from other nodes"))
                }
                About::Staged { file, key, sent, by } => {
                    by.into_iter().for_each(|(node, speed)| self.staged.helping.lock().hear(node, speed));
                    if release.files.get(&file).is_some_and(|it| (it.key, it.sent) != (key, sent)) {
                        discard(release.files.remove(&file));
                    }
                }
            }
            release.files.values().for_each(|it| *keys.entry(it.key).or_default() += 1);
            release.choice
        });
        if needs_rows && !files.is_empty() {
            let catalog = self.node.catalog().await?;
            let screen = self.screen(&catalog, &name).await?;
            files.retain(|(_, it)| {
                it.rows.as_ref().is_some_and(|it| it.screen == screen)
                    && !it.token.as_ref().is_some_and(|it| catalog.is_revoked(it))
            });
        }
        let held = |file: &File| Held { key: file.key, sent: file.sent, token: file.token.clone() };
        let files = files.into_iter().map(|(name, it)| (name, held(&it))).collect();
        let has_room = self.node.files.store.room_bytes().is_ok_and(|it| it > 0);
        let can_help = has_room && self.check_may_take(&name).is_ok();
        let speed = self.staged.helping.lock().speed().filter(|_| can_help);
        Ok(Holding { choice, keys, can_help, speed, files, senders })
    }

    /// What each of the `nodes` has that answers.
    pub(super) async fn look_at(
        &self,
        (catalog, nodes): (&Catalog, Vec<NodeId>),
        name: &Name,
        about: About,
    ) -> BTreeMap<NodeId, Holding> {
        let (own, look) =
            (&self.node, &Look { name: name.clone(), needs_rows: name.needs_rows(catalog), about });
        let ask = |node: NodeId| async move {
            let to = addressee(catalog, node);
            // It has no answer while it cannot read the catalog, which shows nothing about its files.
            let call = || async {
                own.network.call_patiently(&to, look, SILENCE_MAX).await?.ok_or(PeerError::TimedOut)
            };
            let reply = match own.since_failure(catalog, node).is_some_and(|it| it < DOUBTED_FOR) {
                true => own.while_up(node, call()).await.ok().and_then(Result::ok),
                false => own.persistently(node, call).await.ok(),
            };
            if reply.is_none() {
                own.note_failure(node);
            }
            Some((node, reply?))
        };
        join_all(Vec::from_iter(nodes.into_iter().map(ask))).await.into_iter().flatten().collect()
    }

    /// The same for all that are up.
    pub(super) async fn look(
        &self,
        catalog: &Catalog,
        name: &Name,
        about: About,
    ) -> BTreeMap<NodeId, Holding> {
        let up = catalog.members.nodes().keys().copied().filter(|node| catalog.is_up(*node)).collect();
        self.look_at((catalog, up), name, about).await
    }

    /// The key for one more file of a release.
    pub(super) async fn key_of(&self, catalog: &Catalog, name: &Name) -> Key {
        if let Some(key) = name.saved_key(catalog).or_else(|| self.staged.with(name, |it| it.key)) {
            return key;
        }
        let own = self.lasting_key(name).await.unwrap_or(self.staged.key_for(name));
        let key = common_key(&self.look(catalog, name, About::Keys(Some(own))).await).unwrap_or(own);
        self.staged.with(name, |it| *it.key.insert(key))
    }

    /// Finds the files of the `new` batch, or else what is still to be sent. The `sender` counts only once all its own files are there.
    pub async fn locate(
        &self,
        new: &NewBatch,
        mut sender: Sender,
        must_lead: bool,
    ) -> Result<Whereabouts, Error> {
        let (name, _) = (Name::of(new), new.scope()?);
        sender.token.clone_from(&new.intent.token);
        let catalog = self.node.catalog_with_batch(&name.id).await?;
        let holdings =
            self.look(&catalog, &name, About::Files(Some(sender.files.iter().cloned().collect()))).await;
        let (missing, located, _) = find(&holdings, name.saved_key(&catalog), &sender.files)?;
        let speeds = holdings.iter().filter_map(|(node, it)| Some((*node, it.speed?))).collect();
        let leader = self.better_leader(speeds).filter(|_| !must_lead && name.needs_rows(&catalog));
        match sender.count {
            _ if !missing.is_empty() => {
                Ok(Whereabouts::Awaited(Awaited { files: Vec::from_iter(missing), parts: Vec::new() }))
            }
            1 if !catalog.inputs.parts().contains_key(&name.id) => {
                Ok(leader.map_or(Whereabouts::Located(located), Whereabouts::LedBy))
            }
            _ => self.join(&name, sender, located, leader).await,
        }
    }
}

/// Those of the `wanted` files that no node has, where the others are, and what each of those has. Each is read by one node.
/// If two nodes have different content under one name, nothing tells which came last, so that file is missing too.
pub(super) fn find(
    holdings: &BTreeMap<NodeId, Holding>,
    saved_key: Option<Key>,
    wanted: &[String],
) -> Result<(BTreeSet<String>, Located, Vec<Sent>), Error> {
    let mut missing = BTreeSet::from_iter(wanted.iter().cloned());
    if missing.len() < wanted.len() {
        return Err(Error::bad_input("two files of the release have the same name"));
    }
    let key = saved_key.or_else(|| common_key(holdings)).unwrap_or_default();
    let mut copies = HashMap::<_, Vec<_>>::new();
    for (node, holding) in holdings {
        for (file, held) in holding.files.iter().filter(|it| it.1.key == key) {
            copies.entry(file).or_default().push((*node, held));
        }
    }
    copies.retain(|_, all| all.iter().all(|it| it.1.sent == all[0].1.sent));
    let (mut located, mut each) =
        (Located { key, files: helpers(holdings), ..Located::default() }, Vec::new());
    for file in wanted {
        if let Some(&(node, held)) = copies.get(file).and_then(|it| it.first()) {
            located.files.entry(node).or_default().push(file.clone());
            located.sent.add(held.sent);
            located.tokens.extend(held.token.clone());
            each.push(held.sent);
            missing.remove(file);
        }
    }
    Ok((missing, located, each))
}

/// The nodes that can help, as yet without files.
pub(super) fn helpers(holdings: &BTreeMap<NodeId, Holding>) -> BTreeMap<NodeId, Vec<String>> {
    holdings.iter().filter(|it| it.1.can_help).map(|(node, _)| (*node, Vec::new())).collect()
}
