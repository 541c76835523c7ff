//! The arguments of every command that is a client of a cluster.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tessera_client::{Client, Settings};

use crate::exit::bad_input;
use crate::output::tell;

/// Where `tessera up` listens unless it is told otherwise.
const DEFAULT_URL: &str = "127.0.0.1:7400";
/// The same reason for a retry is printed no more often than this.
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);

/// How far a node's clock may be ahead of this machine's.
const CLOCK_SLACK: Duration = Duration::from_secs(900);

/// How to reach a cluster.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Reaching the cluster")]
pub struct Connection {
    /// One or more nodes, separated by commas; if one fails, the next is asked
    #[arg(long = "url", env = "TESSERA_URL", value_name = "URL", value_delimiter = ',')]
    pub urls: Vec<String>,
    /// A token from `tessera token`, if the cluster has a secret
    #[arg(long, env = "TESSERA_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Trust the certificates in this PEM file instead of the system's. A URL without a scheme is then https
    #[arg(long, env = "TESSERA_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Whether to compress plain files for upload, and long answers [default: large uploads of N-Triples and N-Quads, and all else unless the cluster is on this machine]
    #[arg(long, env = "TESSERA_COMPRESS", value_name = "BOOL")]
    compress: Option<bool>,
    /// How long to go on retrying while the cluster is busy or out of reach
    #[arg(long, env = "TESSERA_PATIENCE", value_name = "SECONDS", default_value_t = 300)]
    patience: u64,
}

impl Connection {
    /// Has its requests show that their sender has the cluster's secret, in the place of any token.
    pub fn prove(&mut self, secret: &tessera_peer::Secret) {
        let lifetime = CLOCK_SLACK.saturating_add(Duration::from_secs(self.patience));
        self.token = Some(tessera_http::token_of_the_secret(secret, lifetime));
    }

    /// A client that says on stderr why it is retrying.
    pub fn client(&self) -> anyhow::Result<Client> {
        let read = |path: &PathBuf| {
            std::fs::read(path).map_err(|error| bad_input(format!("cannot read {}: {error}", path.display())))
        };
        let urls = if self.urls.is_empty() { vec![DEFAULT_URL.into()] } else { self.urls.clone() };
        Ok(Client::new(Settings {
            token: self.token.clone(),
            authorities: self.ca_file.as_ref().map(read).transpose()?,
            compress: self.compress,
            patience: Duration::from_secs(self.patience),
            on_retry: Arc::new(retry_printer()),
            ..Settings::new(urls)
        })?)
    }
}

/// The same, for a command that can work in a draft.
#[derive(Clone, clap::Args)]
pub struct DraftConnection {
    /// Work in this draft, and not on the live data. Its first change creates it; see `tessera draft`
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub draft: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl DraftConnection {
    /// A client that works on the live data all the same.
    pub fn live_client(&self) -> anyhow::Result<Client> {
        self.connection.client()
    }

    /// A client that works in the draft, if one is named.
    pub fn client(&self) -> anyhow::Result<Client> {
        let live = self.connection.client()?;
        Ok(match &self.draft {
            Some(name) => live.in_draft(name)?,
            None => live,
        })
    }
}

/// The same, for a command that can work in a draft or a dataset.
#[derive(Clone, clap::Args)]
pub struct ReadConnection {
    /// Read the closure of this dataset's graphs alone, and change no other graph; see `tessera dataset`
    #[arg(long, value_name = "NAME", conflicts_with = "draft", value_parser = dataset_name)]
    dataset: Option<String>,
    #[command(flatten)]
    connection: DraftConnection,
}

impl ReadConnection {
    /// A client that works in the draft or the dataset, if one is named.
    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(self.connection.client()?.in_dataset(self.dataset.as_deref()))
    }
}

/// The name goes into the path of a URL.
pub fn dataset_name(name: &str) -> Result<String, String> {
    tessera_api::check_name("dataset", name).map(|()| name.to_owned())
}

/// Where a change has gone that was acknowledged for this `version`.
pub fn destination(client: &Client, version: u64) -> String {
    match client.draft().filter(|_| version == 0) {
        Some(name) => format!("draft {name}"),
        None => format!("version {version}"),
    }
}

fn retry_printer() -> impl Fn(&str) + Send + Sync {
    let printed = Mutex::new(HashMap::<String, Instant>::new());
    move |cause| {
        let mut printed = printed.lock().expect("no panic while printing");
        printed.retain(|_, at| at.elapsed() < REMINDER_INTERVAL);
        if !printed.contains_key(cause) {
            printed.insert(cause.to_owned(), Instant::now());
            tell(format!("retrying: {cause}"));
        }
    }
}
