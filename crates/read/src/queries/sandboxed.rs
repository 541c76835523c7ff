//! How a query or an update, which is evaluated in a sandbox, reads its version through the node.
//!
//! The sandbox has no sockets and no files. It keeps its own caches of the last few versions, and asks the node for
//! what is too costly for each sandbox to find out anew.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessera_query::sparql::Limits;
use tessera_query::{
    Aliases, Caches, CliqueRanges, Closure, Cluster, Error, Estimate, Pattern, Reply, Request, ServiceCall,
    Shards, SpillExtent, Stage, Thresholds, Upstream, View,
};
use tessera_sandbox::Parent;
use tessera_store::{Id, Layout};

const VERSIONS_KEPT: usize = 3;

/// What a sandbox says to the node. `P` is a part of its result.
#[derive(Serialize, Deserialize)]
pub(crate) enum SandboxCall<P = ()> {
    Layout,
    HubSizes,
    Aliases,
    NamedGraphs,
    Estimates(View, Vec<Pattern>),
    Ask(Vec<(usize, Request)>),
    ExpectHeavy,
    Start(Stage),
    Next,
    Spill(ByteBuf),
    Fetch(Vec<SpillExtent>),
    Service(ServiceCall),
    Part(P),
}

/// The reply to the [`SandboxCall`] of the same name, which is sent without its name.
#[derive(Serialize)]
#[serde(untagged)]
pub(crate) enum SandboxReply<'a> {
    /// With whether the version [reads named nodes](Closure::reads_named_nodes), and [orders blank nodes](Closure::orders_blank_nodes).
    Layout((&'a Layout, bool, bool)),
    HubSizes(&'a BTreeMap<Id, u64>),
    Aliases(&'a (Aliases, CliqueRanges)),
    NamedGraphs(&'a [Id]),
    Estimates(Vec<Estimate>),
    Ask(Vec<Reply>),
    ExpectHeavy(Result<(), Error>),
    Start(()),
    Next(ByteBuf),
    Spill(SpillExtent),
    Fetch(Vec<ByteBuf>),
    Service(Result<Vec<u8>, Error>),
    Part(()),
}

impl<P> SandboxCall<P> {
    /// In the node.
    pub fn answer<'a>(
        self,
        closure: &'a Closure,
        cluster: &dyn Cluster,
        take: impl FnOnce(P) -> Result<(), Error>,
    ) -> Result<SandboxReply<'a>, Error> {
        Ok(match self {
            Self::Layout => SandboxReply::Layout((
                closure.layout(),
                closure.reads_named_nodes(),
                closure.orders_blank_nodes(),
            )),
            Self::HubSizes => SandboxReply::HubSizes(closure.hub_sizes()?),
            Self::Aliases => SandboxReply::Aliases(closure.aliases_and_ranges()?),
            Self::NamedGraphs => SandboxReply::NamedGraphs(closure.named_graphs()?),
            Self::Estimates(view, patterns) => {
                SandboxReply::Estimates(closure.fetch_estimates(view, &patterns)?)
            }
            Self::Ask(requests) => SandboxReply::Ask(closure.ask(requests)?),
            Self::ExpectHeavy => SandboxReply::ExpectHeavy(cluster.expect_heavy()),
            Self::Start(stage) => SandboxReply::Start(cluster.start(stage)?),
            Self::Next => SandboxReply::Next(cluster.next()?),
            Self::Spill(bytes) => SandboxReply::Spill(cluster.spill(bytes)?),
            Self::Fetch(extents) => SandboxReply::Fetch(cluster.fetch(extents)?),
            Self::Service(_) => {
                SandboxReply::Service(Err(Error::BadQuery("SERVICE cannot be used here".into())))
            }
            Self::Part(part) => SandboxReply::Part(take(part)?),
        })
    }
}

/// What a sandbox is to read, and with how much memory for its rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReadGrant {
    /// The version's serial number.
    pub version: u64,
    pub memory_bytes: usize,
}

impl ReadGrant {
    /// In the sandbox. `work` need not ask whether to proceed, since the node can stop it at any time.
    pub fn read<T>(
        self,
        parent: Parent,
        work: impl FnOnce(&Closure, Limits) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let limits = Limits { memory_bytes: self.memory_bytes, proceed: &|| Ok(()) };
        work(&self.closure(parent), limits).map_err(|error| match error {
            Error::Store(_) | Error::Output(_) => Error::Unavailable(error.to_string()),
            can_be_sent => can_be_sent,
        })
    }

    fn closure(self, parent: Parent) -> Closure {
        static CACHES: OnceLock<Caches> = OnceLock::new();
        thread_local!(static KEPT: RefCell<VecDeque<(u64, Closure)>> = RefCell::default());
        KEPT.with_borrow_mut(|kept| {
            if let Some((_, closure)) = kept.iter().find(|(version, _)| *version == self.version) {
                return closure.clone();
            }
            let caches = CACHES.get_or_init(|| Caches::new(self.memory_bytes as u64 / 4));
            let (layout, reads_named_nodes, orders_blank_nodes) = parent.call(&<SandboxCall>::Layout);
            let closure = Closure::sharing(layout, Arc::new(ParentNode(parent)), caches)
                .reading_named_nodes(reads_named_nodes)
                .ordering_blank_nodes(orders_blank_nodes);
            kept.truncate(VERSIONS_KEPT - 1);
            kept.push_front((self.version, closure.clone()));
            closure
        })
    }
}

/// If the node cannot answer, it ends the sandbox.
struct ParentNode(Parent);

impl Shards for ParentNode {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        Ok(self.0.call(&<SandboxCall>::Ask(requests)))
    }

    fn upstream(&self) -> Option<&dyn Upstream> {
        Some(self)
    }

    fn cluster(&self) -> Option<&dyn Cluster> {
        Some(self)
    }
}

impl Cluster for ParentNode {
    fn expect_heavy(&self) -> Result<(), Error> {
        self.0.call(&<SandboxCall>::ExpectHeavy)
    }

    fn start(&self, stage: Stage) -> Result<(), Error> {
        self.0.call::<()>(&<SandboxCall>::Start(stage));
        Ok(())
    }

    fn next(&self) -> Result<ByteBuf, Error> {
        Ok(self.0.call(&<SandboxCall>::Next))
    }

    fn spill(&self, bytes: ByteBuf) -> Result<SpillExtent, Error> {
        Ok(self.0.call(&<SandboxCall>::Spill(bytes)))
    }

    fn fetch(&self, extents: Vec<SpillExtent>) -> Result<Vec<ByteBuf>, Error> {
        Ok(self.0.call(&<SandboxCall>::Fetch(extents)))
    }

    fn thresholds(&self) -> Thresholds {
        if tessera_failpoints::is_armed("spread-every-query") {
            Thresholds::LOWEST
        } else {
            Thresholds::USUAL
        }
    }
}

impl Upstream for ParentNode {
    fn hub_sizes(&self) -> BTreeMap<Id, u64> {
        self.0.call(&<SandboxCall>::HubSizes)
    }

    fn aliases(&self) -> (Aliases, CliqueRanges) {
        self.0.call(&<SandboxCall>::Aliases)
    }

    fn named_graphs(&self) -> Vec<Id> {
        self.0.call(&<SandboxCall>::NamedGraphs)
    }

    fn fetch_estimates(&self, view: View, patterns: Vec<Pattern>) -> Vec<Estimate> {
        self.0.call(&<SandboxCall>::Estimates(view, patterns))
    }

    fn service(&self, call: ServiceCall) -> Result<Vec<u8>, Error> {
        self.0.call(&<SandboxCall>::Service(call))
    }
}
