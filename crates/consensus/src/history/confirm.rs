//! A client is told of a change only once several machines have it in their history files.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, FileId, NodeId, Refusal, Upload};
use tokio::time::{sleep, timeout};

use super::progress::Confirmed;
use crate::calls::Request;
use crate::replica::Position;
use crate::{Consensus, Error};

/// While too few nodes have confirmed a record, one more is asked this often.
const STAND_IN_EVERY: Duration = Duration::from_millis(200);
pub(super) const CONFIRM_TIME_MAX: Duration = Duration::from_secs(10);

impl Confirmed {
    fn note(self, node: &Consensus) {
        node.0.history_progress.send_modify(|it| it.confirmed = it.confirmed.max(self));
    }
}

impl Request for Confirmed {
    const NAME: &'static str = "history.confirmed";
    type Reply = ();

    async fn answer(self, node: Consensus) -> Result<(), Error> {
        node.check_cluster(self.numbering.0.cluster)?;
        self.note(&node);
        Ok(())
    }
}

/// Answered once the node's history file has all up to this position, with how far the node knows the batches to be confirmed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Confirm(pub(super) Position);

impl Request for Confirm {
    const NAME: &'static str = "history.confirm";
    type Reply = Confirmed;

    async fn answer(self, node: Consensus) -> Result<Confirmed, Error> {
        node.check_cluster(self.0.epoch.cluster)?;
        let mut progress = node.0.history_progress.subscribe();
        let settled = progress.wait_for(|progress| progress.durable >= self.0 || progress.failure.is_some());
        match timeout(CONFIRM_TIME_MAX, settled).await {
            Ok(Ok(progress)) => progress.failure.clone().map_or(Ok(progress.confirmed), Err),
            _ => Err(Error::unavailable("the node's history file is behind")),
        }
    }
}

impl Consensus {
    /// Waits until all that this node has seen committed is in the history files of as many machines as a batch has
    /// copies. The holders of `batch` are asked first: with the record,
    /// they keep its chunks even if the catalog forgets them.
    pub async fn confirm_history(&self, batch: Option<&str>) -> Result<(), Error> {
        let catalog = self.local();
        let is_open = |id| {
            catalog.inputs.batches().contains_key(id)
                || catalog.drafts.open().values().any(|draft| draft.batch(id).is_some())
        };
        // The volume of a sealed batch has as many copies as its chunks.
        if batch.is_some_and(|id| catalog.inputs.ledger().batches > 0 && !is_open(id)) {
            return Ok(());
        }
        self.confirm_on(catalog.settings.copies().batch, batch).await
    }

    /// The same for a group of batches, some of which have just been saved in `pack`.
    pub(crate) async fn confirm_group(
        &self,
        pack: FileId,
        batches: &[(String, Upload)],
    ) -> Result<(), Error> {
        let catalog = self.local();
        let is_saved =
            |id: &&str| catalog.batch(id).is_ok_and(|it| it.chunks.iter().any(|it| it.file == pack));
        self.confirm_on(
            catalog.settings.copies().batch,
            batches.iter().map(|(id, _)| id.as_str()).rfind(is_saved),
        )
        .await
    }

    /// The same, but most of those that are up will do. That a purge is accepted promises nothing yet, and its client must learn
    /// of a run that waits for machines, to be able to cancel it. And an operator must be able to change a setting while a machine is down.
    pub(crate) async fn confirm_on_most(&self) -> Result<(), Error> {
        let catalog = self.local();
        let up = catalog.machines_up(catalog.members.nodes().keys().copied());
        let needed = catalog.settings.copies().batch.min(up) / 2 + 1;
        match self.confirm_on(needed, None).await {
            // Just after a recovery no node may count as up, not even this one.
            Err(_) if needed == 1 && Confirm(self.position()).answer(self.clone()).await.is_ok() => Ok(()),
            confirmed => confirmed,
        }
    }

    /// Asks as many machines as a batch has copies, and fails if fewer than `needed` answer.
    async fn confirm_on(&self, needed: usize, batch: Option<&str>) -> Result<(), Error> {
        let (position, catalog, slow) = (self.position(), self.local(), self.slow_nodes());
        let chunks =
            batch.and_then(|id| catalog.inputs.batches().get(id)).into_iter().flat_map(|it| &it.chunks);
        let holders: BTreeSet<_> =
            chunks.flat_map(|chunk| &catalog.files.recorded()[&chunk.file].holders).collect();
        let mut nodes =
            Vec::from_iter(catalog.members.nodes().keys().copied().filter(|node| catalog.is_up(*node)));
        nodes.sort_by_key(|node| (slow.contains(node), !holders.contains(node)));
        if catalog.zone_without(nodes.iter().copied().take(catalog.settings.copies().batch)).is_some()
            && let Some(place) = nodes.iter().position(|node| catalog.zone(*node) != catalog.zone(nodes[0]))
        {
            nodes[..=place].rotate_right(1);
        }

        let (catalog, wanted) = (&catalog, catalog.settings.copies().batch);
        let confirm = async |(place, node): (usize, NodeId)| {
            if place >= wanted {
                sleep(STAND_IN_EVERY * (1 + place - wanted) as u32).await;
            }
            Some((node, self.call_while_up(catalog, node, Confirm(position)).await?))
        };
        let mut answers: FuturesUnordered<_> = nodes.into_iter().enumerate().map(confirm).collect();
        let (mut machines, mut known) = (BTreeMap::new(), self.0.history_progress.borrow().confirmed);
        let zone_lacking =
            |machines: &BTreeMap<&str, NodeId>| catalog.zone_without(machines.values().copied());
        let are_enough =
            |machines: &BTreeMap<&str, NodeId>| machines.len() >= wanted && zone_lacking(machines).is_none();
        while !are_enough(&machines)
            && let Some(answer) = answers.next().await
        {
            let Some((node, confirmed)) = answer else { continue };
            machines.insert(catalog.machine(node), node);
            known = known.max(confirmed);
        }
        match batch.and_then(|id| Confirmed::through(id, position.epoch, catalog)) {
            Some(this) if are_enough(&machines) || known.covers(this) => {
                self.share(this, catalog, machines.into_values()).await;
                return Ok(());
            }
            _ => {}
        }
        match machines.len() {
            count if count < needed => Err(Error::unavailable(format!(
                "the change is in the history files of only {count} of {needed} machines; start or mend more, or lower `tessera admin copies`"
            ))),
            _ if let Some(zone) = zone_lacking(&machines).filter(|_| needed >= wanted) => {
                Err(Refusal::ZoneAway(zone.to_owned()).into())
            }
            _ => Ok(()),
        }
    }

    /// This node may be the one that goes down, so it waits until one on another machine knows too.
    async fn share(&self, confirmed: Confirmed, catalog: &Catalog, nodes: impl Iterator<Item = NodeId>) {
        confirmed.note(self);
        let others =
            nodes.filter(|node| catalog.members.nodes()[node].profile.machine != self.0.profile.machine);
        let mut calls: FuturesUnordered<_> =
            others.map(|node| self.call_while_up(catalog, node, confirmed)).collect();
        while let Some(None) = calls.next().await {}
    }

    async fn call_while_up<R: Request>(
        &self,
        catalog: &Catalog,
        node: NodeId,
        request: R,
    ) -> Option<R::Reply> {
        let (to, mut watched) = (crate::addressee(catalog, node), self.watch());
        tokio::select! {
            answer = self.call_member(&to, request, CONFIRM_TIME_MAX) => answer.ok(),
            () = async { drop(watched.wait_for(|now| !now.is_up(node)).await) } => None,
        }
    }
}
