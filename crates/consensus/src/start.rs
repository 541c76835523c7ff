//! Loads what is on the disk, and starts the tasks and the handlers of calls.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tessera_catalog::Profile;
use tessera_peer::Network;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::commit::{PATIENCE, Propose, ReadIndex, TakeTurn};
use crate::heartbeat::Heartbeat;
use crate::history::{self, HistoryFile};
use crate::history::{Confirm, Confirmed, Forked, SendCatalog};
use crate::identity::Identity;
use crate::instances::{Fence, Found, SendLog, StartInstance, StopInstance};
use crate::majority::ShowLogEnd;
use crate::ping::Ping;
use crate::raft::earlier::InstanceLogs;
use crate::raft::{self};
use crate::read::SharedRead;
use crate::recovery::Probe;
use crate::relay::Relay;
use crate::scrub::Scrub;
use crate::seeds::{Identify, ListMembers};
use crate::site::Site;
use crate::slow::link::Echo;
use crate::state::{Consensus, Shared};
use crate::system::{blocking, random};
use crate::{Config, Error};

/// A read takes as long as a small query, which would take twice that if it had to wait for another's read first.
const READS_IN_FLIGHT_MAX: usize = 3;

impl Consensus {
    /// Starts taking part, and returns without waiting for any other node. Its tasks run on the network's urgent runtime.
    pub fn start(config: Config, network: Network) -> BoxFuture<'static, Result<Self, Error>> {
        Box::pin(async move { network.clone().urgently(Self::load_and_spawn(config, network)).await })
    }

    async fn load_and_spawn(config: Config, network: Network) -> Result<Self, Error> {
        let (dir, history) = (config.dir.clone(), config.history.clone());
        let load = move || {
            let identity = Identity::load_or_create(&dir)?;
            let history = HistoryFile::load([history, dir.join(history::COPY)], identity.cluster)?;
            Ok::<_, Error>((identity, InstanceLogs::load(&dir)?, history))
        };
        let (identity, logs, history) = blocking(load).await??;
        let profile = Profile {
            address: config.address.clone(),
            machine: config.machine.clone(),
            zone: config.zone.clone(),
            workers: config.workers,
            disk: identity.disk,
            room_bytes: config.room_bytes,
            incarnation: random(),
        };
        let node = Self(Arc::new(Shared {
            site: Site::new(&config, &identity).into(),
            stranger: Default::default(),
            config,
            profile,
            network,
            is_confirmed: Default::default(),
            has_joined: Default::default(),
            has_given_way: Default::default(),
            is_leaving: Default::default(),
            restart_for: Default::default(),
            too_small: Default::default(),
            other_leader: Default::default(),
            identity: identity.into(),
            saving_identity: Default::default(),
            callers: Default::default(),
            callers_committed: Default::default(),
            founding: Default::default(),
            history_progress: watch::Sender::new(history::Progress::of(&history)),
            history: Arc::new(history.into()),
            logs: logs.into(),
            scrub_report: Default::default(),
            instance: Default::default(),
            leadership: Default::default(),
            reads_as_leader: SharedRead::new(1),
            turns: Default::default(),
            leader: Default::default(),
            started_at: Instant::now(),
            pushed_at: Default::default(),
            lost_at: (Instant::now() + PATIENCE).into(),
            reach: Default::default(),
            unfit_in_term: Default::default(),
            handed_over: Default::default(),
            fitness: Default::default(),
            sharing_until: Instant::now().into(),
            strain: Default::default(),
            disk_fault: Default::default(),
            slow: Default::default(),
            heartbeat_replies: Default::default(),
            working_relay: Default::default(),
            copy: Default::default(),
            catalog: Default::default(),
            ready: Default::default(),
            waiting_for: Mutex::new("the leader".into()),
            reads: SharedRead::new(READS_IN_FLIGHT_MAX),
            log_ends: Default::default(),
            held_jobs: Default::default(),
            opening_jobs: Default::default(),
            tasks: Default::default(),
        }));
        node.serve_peers();
        let mut tasks = JoinSet::new();
        tasks.spawn(node.clone().report_to_other_groups());
        tasks.spawn(node.clone().seek_leader());
        tasks.spawn(node.clone().ping_leader());
        tasks.spawn(node.clone().follow_relay());
        tasks.spawn(node.clone().watch_for_stalls());
        tasks.spawn(node.clone().measure_cpu());
        tasks.spawn(node.clone().measure_link());
        tasks.spawn(node.clone().measure_loss());
        tasks.spawn(node.clone().take_part());
        tasks.spawn(node.clone().keep_tidying());
        tasks.spawn(node.clone().keep_history());
        tasks.spawn(node.clone().keep_scrubbing());
        tasks.spawn(node.clone().close_dropped_jobs());
        tasks.spawn(node.clone().lead_when_elected());
        tasks.spawn(node.clone().stand_when_leader_is_silent());
        *node.0.tasks.lock() = tasks;
        Ok(node)
    }

    fn serve_peers(&self) {
        self.answer_to_own_name();
        self.serve::<Probe>();
        self.serve::<Identify>();
        self.serve::<ListMembers>();
        self.serve::<Ping>();
        self.serve::<Echo>();
        self.serve::<Heartbeat>();
        self.serve::<Relay>();
        self.serve::<crate::leader::donors::Donate>();
        self.serve::<TakeTurn>();
        self.serve::<Propose>();
        self.serve::<ReadIndex>();
        self.serve::<ShowLogEnd>();
        self.serve::<StartInstance>();
        self.serve::<StopInstance>();
        self.serve::<Fence>();
        self.serve::<SendLog>();
        self.serve::<Found>();
        self.serve::<Scrub>();
        self.serve::<Confirm>();
        self.serve::<Confirmed>();
        self.serve::<SendCatalog>();
        self.serve::<Forked>();
        let node = Arc::downgrade(&self.0);
        raft::serve(&self.0.network, move |id| {
            Consensus(node.upgrade()?).instance().filter(|it| (it.epoch, it.id) == id)
        });
    }

    /// Stops taking part. Unless it has [signed off](Self::sign_off), this looks like a crash to the others.
    pub async fn shutdown(&self) {
        let mut tasks = std::mem::take(&mut *self.0.tasks.lock());
        tasks.shutdown().await;
        self.leave_for_good().await;
        self.0.leadership.send_replace(None);
        self.0.ready.send_replace(None);
    }

    /// After a [shutdown](Self::shutdown), leaves the catalog's log in the form that a later release can read.
    pub async fn fold_log(&self) -> Result<(), Error> {
        let (_kept, dir) = (self.0.logs.lock().await, self.0.config.dir.clone());
        Ok(blocking(move || raft::earlier::fold_logs(&dir)).await??)
    }
}
