//! How a node is set up. The same values reach its attempts' child processes.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_peer::Secret;

use crate::{AllowedService, MemoryShares};

/// One node's settings. `tessera node --help` gives the defaults.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// The data directory.
    pub data: PathBuf,
    /// `HOST:PORT` to bind. Clients use PORT, peers PORT + 1, the dataflow what follows.
    pub listen: String,
    /// `HOST:PORT` at which others reach this node.
    pub advertise: String,
    /// Advertised addresses of some of the cluster's nodes.
    pub seeds: Vec<String>,
    /// Nodes with the same machine may fail together.
    pub machine: String,
    /// Machines with the same zone may fail together.
    pub zone: String,
    /// Reasoning threads.
    pub workers: usize,
    /// The memory budget.
    pub memory_bytes: u64,
    /// How fast it can send to the other nodes, unless there is no link to fill.
    pub link_bytes_per_second: Option<u64>,
    /// Holds the cluster's secret.
    pub secret_file: Option<PathBuf>,
    /// The provider whose tokens are accepted too.
    pub open_id: Option<OpenId>,
    /// With it, clients must use HTTPS.
    pub tls: Option<TlsFiles>,
    /// The origins of the web pages that may use the API, as browsers write them.
    pub cors_origins: Vec<String>,
    /// The names under which it answers if it has no secret, beside IP addresses and those in its own settings.
    pub allowed_hosts: Vec<String>,
    /// The endpoints that `SERVICE` may reach.
    pub allowed_services: Vec<AllowedService>,
    /// Space that files leave free for the catalog's log; by default 5% of the disk, at most 1 GiB.
    pub disk_reserve_bytes: Option<u64>,
    /// How long a node may be silent before its copies are made anew elsewhere.
    pub gone_after: Duration,
    /// How long a version stays after a request has named it.
    pub keep_named: Duration,
    /// How long a purge leaves followers to read the latest version.
    pub purge_grace: Duration,
    /// How long a file stays after it has ceased to be needed.
    pub collect_after: Duration,
    /// About how many records of batches or versions are sealed into one volume.
    pub volume_records: usize,
    /// How many differences of a source make a fold due, however few rows they have.
    pub chain_releases: usize,
    /// With fewer nodes than this, a packet for every other costs a run less than a second trip over the network.
    pub grid_from: usize,
    /// The fewest triples for each worker that a run loads between two checkpoints.
    pub portion_triples: u64,
    /// The least pause between two checks of all local files.
    pub scrub_every: Duration,
    /// Starts a run this long after the last one, if there is anything to do.
    pub run_every: Option<Duration>,
}

/// What clients are shown, as PEM files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TlsFiles {
    /// The certificate, followed by its chain.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

/// An OpenID Connect provider.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenId {
    /// Its URL.
    pub issuer: String,
    /// Whom its tokens must be for.
    pub audience: String,
    /// The claim that names a token's holder.
    pub name_claim: String,
    /// The claim that lists the holder's groups.
    pub groups_claim: String,
    /// The id under which the provider knows the console.
    pub client: String,
    /// What the console asks for, if not the usual scopes.
    pub scope: Option<String>,
}

impl Config {
    /// How its memory is divided.
    pub fn memory(&self) -> MemoryShares {
        MemoryShares::of(self.memory_bytes)
    }

    /// Reads the secret, if there is one.
    pub fn secret(&self) -> io::Result<Option<Secret>> {
        self.secret_file.as_deref().map(Secret::read).transpose()
    }
}
