//! What a reader may ask of a partition, and the seam behind which partitions may be far away.

use serde::{Deserialize, Serialize};
use tessera_rdf::Terms;
use tessera_store::{Entry, Id, Layout, Order, Partition, Span};

use crate::{
    Error, answer,
    search::{Page, PageRequest},
    statistics::Estimate,
};

/// The partitions of one version, wherever they are.
pub trait Shards: Send + Sync {
    /// The [`answer`] to each request from the partition it names, in order: all of them, or an error.
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error>;
}

/// A bounded piece of work for one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The ids of some terms.
    Ids(Terms),
    /// The representatives of some terms.
    Representatives(Vec<Id>),
    /// The sizes of the cliques of some representatives, none of them a hub.
    Sizes(Vec<Id>),
    /// The text of some terms.
    Texts {
        /// The terms.
        ids: Vec<Id>,
        /// Whether to say which of them represent a clique.
        heads: bool,
        /// Whether to say which of them are represented by another term.
        members: bool,
    },
    /// The first page of some entries.
    Scan(Order, Span),
    /// How many live triples there are.
    Census,
    /// About how many triples match a pattern.
    Estimate([Option<Id>; 3]),
    /// A page of matches for some triple patterns.
    Search(PageRequest),
}

/// The answer to the [`Request`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// For each term that the closure has, its id and its representative.
    Ids(Vec<Option<(Id, Id)>>),
    /// One for each term.
    Representatives(Vec<Id>),
    /// One for each representative.
    Sizes(Vec<u64>),
    /// The texts, each with its term, and with the representative if the term is in a clique.
    Texts(Terms, Vec<(Id, Option<Id>)>),
    /// The entries, live or not, and what is left of the span.
    Scan(Vec<Entry>, Span),
    /// Counts for the subjects of this partition.
    Census {
        /// The triples whose predicate is an IRI.
        visible: u64,
        /// The terms that another one represents.
        aliases: u64,
    },
    /// Counts for this partition alone.
    Estimate(Estimate),
    /// The matches, and where to go on.
    Search(Page),
}

/// Takes apart a reply, which is always of its request's kind.
macro_rules! expect_reply {
    ($reply:expr, $kind:pat => $contents:expr) => {
        match $reply {
            $kind => $contents,
            _ => unreachable!("a reply is of its request's kind"),
        }
    };
}
pub(crate) use expect_reply;

/// Partitions that are all in this process.
#[derive(Debug)]
pub struct LocalShards {
    /// Their layout.
    pub layout: Layout,
    /// Every partition, in order.
    pub partitions: Vec<Partition>,
}

impl Shards for LocalShards {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let reply = |(index, request): &(usize, _)| answer(&self.layout, &self.partitions[*index], request);
        Ok(requests.iter().map(reply).collect::<Result<_, _>>()?)
    }
}
