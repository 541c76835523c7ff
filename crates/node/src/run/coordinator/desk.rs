//! Where members' calls arrive, and are passed to the attempt that this node conducts.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_catalog::JobId;
use tessera_peer::{Call, Network};
use tokio::sync::watch;
use tokio::time::timeout;

use super::conduct::Conduct;
use super::suspects::Suspects;
use crate::run::calls::{Failed, NextShare, Progress, Saved};

/// A member may hear of an attempt a moment before its coordinator does.
const EARLY_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Desk {
    current: watch::Sender<Option<Arc<Conduct>>>,
    /// Outlasts attempts and runs.
    pub suspects: Mutex<Suspects>,
}

impl Desk {
    pub fn open(network: &Network) -> Arc<Self> {
        let desk = Arc::new(Self::default());
        desk.answer(network, async |desk, saved: Saved| {
            desk.conduct(saved.attempt).await?.saved(saved);
            Some(())
        });
        desk.answer(network, async |desk, NextShare { attempt, member, feed }| {
            desk.conduct(attempt).await?.share(member, feed).await
        });
        desk.answer(network, async |desk, Failed { attempt, member, fault }| {
            desk.conduct(attempt).await?.failed(member, fault);
            Some(())
        });
        desk.answer(network, async |desk, Progress(attempt)| Some(desk.conduct(attempt).await?.details()));
        desk
    }

    /// Says which attempt is being conducted.
    pub fn show(&self, conduct: Option<Arc<Conduct>>) {
        self.current.send_replace(conduct);
    }

    async fn conduct(&self, attempt: JobId) -> Option<Arc<Conduct>> {
        let mut current = self.current.subscribe();
        let shown = current.wait_for(|conduct| conduct.as_ref().is_some_and(|it| it.attempt == attempt));
        timeout(EARLY_MAX, shown).await.ok()?.ok()?.clone()
    }

    fn answer<C, F>(
        self: &Arc<Self>,
        network: &Network,
        answer: impl Fn(Arc<Self>, C) -> F + Send + Sync + 'static,
    ) where
        C: Call,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let desk = self.clone();
        network.handle(move |call| answer(desk.clone(), call));
    }
}
