//! Has nodes that have ended their picking carry out the [orders](Order) of those that have not, for the chunks of the head that they too hold.
//!
//! Nothing depends on a helper. What one has not answered in time is done again by the node that has asked.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Chunk, NodeId};
use tessera_consensus::addressee;
use tessera_difference::{Order, Picked, Picking, Post};
use tessera_failpoints::failpoint;
use tessera_peer::Call;
use tessera_rdf::PackedChunk;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::messages::SILENCE_MAX;
use super::transfers::{HeadChunks, Transfers};
use crate::Uploads;

/// From one node to one helper.
const ORDERS_AT_ONCE: usize = 2;
/// From one thread to all.
const HANDED_OVER_MAX: usize = 16;
/// For an answer, once there is nothing else to do.
const PATIENCE: Duration = Duration::from_millis(500);

/// The nodes that have offered their help, each with the room for orders to it.
pub(super) type Helpers = Mutex<HashMap<NodeId, Arc<Semaphore>>>;

/// This node has picked all its own rows in the comparison with that number.
#[derive(Serialize, Deserialize)]
struct Idle(NodeId, u64);

impl Call for Idle {
    const NAME: &'static str = "release.idle";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
struct Help(Chunk, Arc<Order>);

impl Call for Help {
    const NAME: &'static str = "release.help";
    type Reply = Option<Picked>;

    fn lane(&self) -> tessera_peer::Lane {
        tessera_peer::Lane::Bulk
    }
}

struct HandedOver {
    order: Arc<Order>,
    helper: NodeId,
    answer: AbortOnDropHandle<Option<Picked>>,
}

pub(super) fn serve(uploads: &Arc<Uploads>) {
    let (told, asked) = (uploads.clone(), uploads.clone());
    uploads.node.network.handle(move |Idle(node, comparison)| {
        if let Some(inbox) = told.staged.shares.lock().get(&comparison) {
            inbox.helpers.lock().insert(node, Semaphore::new(ORDERS_AT_ONCE).into());
        }
        async {}
    });
    uploads.node.network.handle(move |Help(chunk, order)| {
        let uploads = asked.clone();
        async move {
            let core = uploads.cores.clone().acquire_owned().await;
            let bytes = uploads.node.read_chunk(chunk).await.ok()?;
            let pick = move || {
                let _core = core;
                failpoint("release-while-helping");
                order.carry_out(PackedChunk::decode(&bytes).ok()?).ok()
            };
            spawn_blocking(pick).await.ok()?
        }
    });
}

impl Transfers {
    /// Tells all others that this node is free.
    pub fn offer_help(&self) {
        let (catalog, own) = (self.uploads.node.consensus.local(), self.own());
        for other in self.open.nodes.iter().filter(|it| **it != own) {
            let (node, to, idle) =
                (self.uploads.node.clone(), addressee(&catalog, *other), Idle(own, self.open.comparison));
            self.runtime.spawn(async move { node.network.call(&to, &idle, SILENCE_MAX).await });
        }
    }

    /// Carries out all orders of a part of the `head`, and gives `take` the rows of each.
    pub fn pick_from_head(
        &self,
        (picking, head): (&mut Picking<impl Post>, &HeadChunks),
        mut take: impl FnMut(tessera_rdf::Chunk) -> io::Result<()>,
    ) -> io::Result<()> {
        failpoint("release-before-picking");
        let (mut handed, mut unread) = (Vec::<HandedOver>::new(), vec![head.is_unread; head.stored.len()]);
        let by_itself = |order: &Order| order.carry_out(head.get(self, order.number)?);
        let answer_to = |HandedOver { order, helper, answer }| {
            let answer = self.runtime.block_on(async { timeout(PATIENCE, answer).await.ok()?.ok()? });
            match answer.is_some() {
                true => self.effort.lock().helped += 1,
                false => drop(self.helpers.lock().remove(&helper)),
            }
            answer.map_or_else(|| by_itself(&order), Ok)
        };
        while let Some(order) = picking.next_order()?.map(Arc::new) {
            unread[order.number] = false;
            match (handed.len() < HANDED_OVER_MAX).then(|| self.hand_over(head, &order)).flatten() {
                Some(it) => handed.push(it),
                None => take(picking.accept(by_itself(&order)?)?)?,
            }
            for done in Vec::from_iter(handed.extract_if(.., |it| it.answer.is_finished())) {
                take(picking.accept(answer_to(done)?)?)?;
            }
        }
        handed.into_iter().try_for_each(|it| take(picking.accept(answer_to(it)?)?))?;
        // A release counts on its head, so all of that must still be there.
        let unread = head.stored.iter().zip(unread).filter(|it| it.1).map(|it| *it.0);
        self.read(unread.collect()).try_for_each(|it| it.map(drop))
    }

    fn hand_over(&self, head: &HeadChunks, order: &Arc<Order>) -> Option<HandedOver> {
        let (stored, node) = (&head.stored[order.number], self.uploads.node.clone());
        let with_room =
            |it: NodeId| Some((it, self.helpers.lock().get(&it)?.clone().try_acquire_owned().ok()?));
        let (helper, room) = self.holders(stored).into_iter().find_map(with_room)?;
        let (to, help) = (addressee(&node.consensus.local(), helper), Help(stored.0, order.clone()));
        let answer = self.runtime.spawn(async move {
            let _room = room;
            node.network.call(&to, &help, SILENCE_MAX).await.ok()?
        });
        Some(HandedOver { order: order.clone(), helper, answer: AbortOnDropHandle::new(answer) })
    }
}
