//! How a reader reaches the partitions, which may be on other machines.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_store::{Id, Layout, Partition};

use crate::error::Result;
use crate::request::counts::{Aliases, CliqueRanges};
use crate::{AliasCounts, Cluster, Estimate, Pattern, Reply, Request, View, answer};

/// The partitions of one version, wherever they are.
pub trait Shards: Send + Sync {
    /// The [`answer`] to each request from the partition it names, in order: all of them, or an error.
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>>;

    /// The partitions that have other segments in the version of this number, if that is known without asking.
    fn changed_since(&self, _other: u64) -> Option<Vec<usize>> {
        None
    }

    /// The reader that the requests go through, if they do.
    fn upstream(&self) -> Option<&dyn Upstream> {
        None
    }

    /// The nodes that can take over parts of a heavy query, if there are any.
    fn cluster(&self) -> Option<&dyn Cluster> {
        None
    }
}

/// The node behind a sandbox. It caches what is too costly for each sandbox to find out, as
/// [`Closure`](crate::Closure)'s methods of the same names give it.
#[expect(missing_docs, reason = "those methods say it")]
pub trait Upstream {
    fn hub_sizes(&self) -> BTreeMap<Id, u64>;
    fn aliases(&self) -> (Aliases, CliqueRanges);
    fn named_graphs(&self) -> Vec<Id>;
    fn fetch_estimates(&self, view: View, patterns: Vec<Pattern>) -> Vec<Estimate>;
    /// Reaches another endpoint.
    fn service(&self, call: ServiceCall) -> Result<Vec<u8>>;
}

/// Partitions that are all in this process.
#[derive(Debug)]
pub struct LocalShards {
    /// Their layout.
    pub layout: Layout,
    /// Every partition, in order.
    pub partitions: Vec<Partition>,
}

impl Shards for LocalShards {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>> {
        let reply = |(index, request): &(usize, _)| {
            answer(&self.layout, &self.partitions[*index], None, &AliasCounts::default(), request)
        };
        requests.iter().map(|request| Ok(reply(request)?)).collect()
    }
}

/// The lower layer of other shards.
pub(crate) struct LowerShards(pub Arc<dyn Shards>);

impl Shards for LowerShards {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>> {
        self.0.ask(
            requests.into_iter().map(|(index, request)| (index, Request::Lower(request.into()))).collect(),
        )
    }
}

/// What a query asks of its node about another endpoint. It has at most one answer open at a time.
#[derive(Debug, Serialize, Deserialize)]
pub enum ServiceCall {
    /// Fails unless this endpoint may be asked.
    Check(String),
    /// Sends a query, and gives the [head](crate::AnswerHead) of the answer.
    Send {
        /// Its IRI.
        endpoint: String,
        /// A `SELECT`.
        query: String,
    },
    /// Gives some more of that answer, or nothing at its end.
    Read,
}
