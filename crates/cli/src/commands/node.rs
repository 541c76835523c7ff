//! `tessera node`: runs one node. A flag wins over its environment variable, and that over the file.

use std::io::{self, IsTerminal};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::{CommandFactory, FromArgMatches};
use humantime::parse_duration;
use tessera_client::Url;
use tessera_node::{AllowedService, Config, OpenId, TlsFiles};
use tessera_server::Sequel;
use tracing_subscriber::EnvFilter;

use super::Command;
use crate::exit::bad_input;
use crate::host;
use crate::units::parse_size;

/// What a worker needs, and as much for the rest of the node.
const WORKER_BYTES_MIN: u64 = 512 << 20;
/// Proofs and audits recurse. Only the pages that are touched cost memory.
const THREAD_STACK_BYTES: usize = 64 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with any of these options, such as `data = "/var/lib/tessera"`
    #[arg(long, env = "TESSERA_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Where the node keeps its files and its copy of the catalog
    #[arg(long, env = "TESSERA_DATA", value_name = "DIR")]
    data: Option<PathBuf>,
    /// Clients use PORT; PORT+1 to PORT+9 are the node's own
    #[arg(long, env = "TESSERA_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:7400", value_parser = parse_address)]
    listen: String,
    /// Some of the cluster's nodes, the same on all of them. The first to join a cluster of one must be among them [default: this node]
    #[arg(long, env = "TESSERA_SEEDS", value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = parse_address)]
    seeds: Vec<String>,
    /// Where others reach this node [default: --listen, with the host name for 0.0.0.0]
    #[arg(long, env = "TESSERA_ADVERTISE", value_name = "HOST:PORT", value_parser = parse_address)]
    advertise: Option<String>,
    /// Copies of the same data go to different machines [default: the host name]
    #[arg(long, env = "TESSERA_MACHINE", value_name = "NAME")]
    machine: Option<String>,
    /// Copies and voters are spread over zones, such as racks or data centres
    #[arg(long, env = "TESSERA_ZONE", value_name = "NAME")]
    zone: Option<String>,
    /// Reasoning threads [default: one for each core, as far as the memory goes]
    #[arg(long, env = "TESSERA_WORKERS", value_name = "N")]
    workers: Option<NonZero<usize>>,
    /// The memory budget [default: three quarters of the machine's]
    #[arg(long, env = "TESSERA_MEMORY", value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// The speed of the node's link, of which runs, copies and exports leave some to queries [default: 1000, and
    /// unlimited on loopback]
    #[arg(long, env = "TESSERA_LINK_MBIT", value_name = "MBIT/S")]
    link_mbit: Option<NonZero<u32>>,
    /// The cluster's secret: nodes prove it to each other, and clients need tokens
    #[arg(long, env = "TESSERA_SECRET_FILE", value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Also accept the tokens of this OpenID Connect provider; see `tessera admin grant`
    #[arg(long, env = "TESSERA_OIDC_ISSUER", value_name = "URL")]
    oidc_issuer: Option<String>,
    /// The audience that those tokens must name
    #[arg(long, env = "TESSERA_OIDC_AUDIENCE", value_name = "NAME")]
    oidc_audience: Option<String>,
    /// The claim that lists a user's groups, or its path, such as realm_access.roles
    #[arg(long, env = "TESSERA_OIDC_GROUPS_CLAIM", value_name = "CLAIM", default_value = "groups")]
    oidc_groups_claim: String,
    /// The claim that names a user in the audit log. Users must not be able to change it
    #[arg(long, env = "TESSERA_OIDC_NAME_CLAIM", value_name = "CLAIM", default_value = "sub")]
    oidc_name_claim: String,
    /// The console's client id at the provider [default: the audience]
    #[arg(long, env = "TESSERA_OIDC_CLIENT", value_name = "ID")]
    oidc_client: Option<String>,
    /// The scopes that the console asks for [default: openid, and those of profile, email and groups that the provider has]
    #[arg(long, env = "TESSERA_OIDC_SCOPE", value_name = "SCOPES")]
    oidc_scope: Option<String>,
    /// Listen beyond loopback without a secret, open to all who can reach the node, or with one but without TLS
    #[arg(long, env = "TESSERA_INSECURE")]
    insecure: bool,
    /// Serve clients over HTTPS, with this certificate chain (PEM)
    #[arg(long, env = "TESSERA_TLS_CERT", value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// The private key of --tls-cert (PEM)
    #[arg(long, env = "TESSERA_TLS_KEY", value_name = "FILE")]
    tls_key: Option<PathBuf>,
    /// Take tokens over plain HTTP beyond loopback, since clients reach the node only through a proxy that provides TLS
    #[arg(long, env = "TESSERA_BEHIND_TLS_PROXY")]
    behind_tls_proxy: bool,
    /// Let the web pages of these origins use the API, such as https://example.org
    #[arg(long, env = "TESSERA_CORS_ORIGINS", value_name = "ORIGIN,...", value_delimiter = ',', value_parser = parse_origin)]
    cors_origins: Vec<String>,
    /// Without a secret, also answer to these host names, such as that of a proxy
    #[arg(long, env = "TESSERA_ALLOW_HOST", value_name = "NAME,...", value_delimiter = ',')]
    allow_host: Vec<String>,
    /// Let SERVICE in a query reach these endpoints and those below them, such as https://sparql.uniprot.org/sparql
    #[arg(long, env = "TESSERA_ALLOW_SERVICE", value_name = "URL,...", value_delimiter = ',')]
    allow_service: Vec<AllowedService>,
    /// Start a run at this interval, such as 24h, if there is anything new
    #[arg(long, env = "TESSERA_RUN_EVERY", value_name = "TIME", value_parser = parse_duration)]
    run_every: Option<Duration>,
    /// Disk space to leave free for the catalog [default: 5% of the disk, at most 1GiB]
    #[arg(long, env = "TESSERA_DISK_RESERVE", value_name = "SIZE", value_parser = parse_size)]
    disk_reserve: Option<u64>,
    /// How long a node may be silent before its copies are made anew elsewhere
    #[arg(long, env = "TESSERA_GONE_AFTER", value_name = "TIME", default_value = "15s", value_parser = parse_duration)]
    gone_after: Duration,
    /// How long a version stays after a read has named it
    #[arg(long, env = "TESSERA_KEEP_NAMED", value_name = "TIME", default_value = "10m", value_parser = parse_duration)]
    keep_named: Duration,
    /// How long a purge leaves followers of the changes to read the latest version
    #[arg(long, env = "TESSERA_PURGE_GRACE", value_name = "TIME", default_value = "30s", value_parser = parse_duration)]
    purge_grace: Duration,
    /// How long a file stays after it has ceased to be needed, unless the disk is short of room
    #[arg(long, env = "TESSERA_COLLECT_AFTER", value_name = "TIME", default_value = "2s", value_parser = parse_duration)]
    collect_after: Duration,
    /// About how many old records of batches or versions go into one file. Tests make it small
    #[arg(long, env = "TESSERA_VOLUME_RECORDS", value_name = "N", default_value = "4096", hide = true)]
    volume_records: std::num::NonZeroU16,
    /// How many differences of a source make a fold due. Tests make it small
    #[arg(long, env = "TESSERA_CHAIN_RELEASES", value_name = "N", default_value_t = 64, hide = true, value_parser = clap::value_parser!(u16).range(2..))]
    chain_releases: u16,
    /// From how many nodes on a run sends few messages along a tree, and one that adds to a closure sends more through
    /// rows and columns. It must be the same on all nodes
    #[arg(long, env = "TESSERA_GRID_FROM", value_name = "N", default_value_t = 32)]
    grid_from: usize,
    /// The fewest triples for each worker that a run loads between two checkpoints. The leader's setting counts
    /// [default: one for each 128 bytes of a worker's memory, from 1 to 8 million]
    #[arg(long, env = "TESSERA_PORTION_TRIPLES", value_name = "N")]
    portion_triples: Option<u64>,
    /// The least pause between two checks of all files on the disk
    #[arg(long, env = "TESSERA_SCRUB_EVERY", value_name = "TIME", default_value = "1m", value_parser = parse_duration)]
    scrub_every: Duration,
    /// What to log: a level, or filters such as `info,tessera_http=debug`
    #[arg(
        long,
        env = "TESSERA_LOG",
        value_name = "FILTER",
        default_value = "warn,tessera=info,openraft=off"
    )]
    log: String,
    /// Log one JSON object a line
    #[arg(long, env = "TESSERA_LOG_JSON")]
    log_json: bool,
    /// Stop when stdin is closed, so as not to outlive whoever started the node
    #[arg(long, env = "TESSERA_STOP_WITH_STDIN", hide = true)]
    stop_with_stdin: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let args = match &args.config {
        Some(file) => {
            with_defaults_from(file).with_context(|| format!("in {}", file.display())).map_err(bad_input)?
        }
        None => args,
    };
    host::fit_allocator(Some(args.memory.unwrap_or_else(host::memory_budget_bytes)))?;
    host::reap_former_children();
    let filter = EnvFilter::try_new(&args.log).map_err(bad_input)?;
    // A log on a full disk must not take the node with it.
    let logger =
        tracing_subscriber::fmt().with_env_filter(filter).log_internal_errors(false).with_writer(io::stderr);
    if args.log_json {
        logger.json().init();
    } else {
        logger.with_ansi(io::stderr().is_terminal()).init();
    }
    // Every open segment and every call under way takes a descriptor.
    rlimit::increase_nofile_limit(u64::MAX)?;

    tessera_failpoints::sleep_through(host::block_own_task);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .thread_stack_size(THREAD_STACK_BYTES)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(async {
        let (signalled, stop_with_stdin) = (host::stop_signal()?, args.stop_with_stdin);
        let stop = async {
            let orphaned = async { tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await };
            tokio::select! {
                () = signalled => {}
                _ = orphaned, if stop_with_stdin => {}
            }
        };
        let config = args.into_config()?;
        tessera_store::limit_tables(config.memory().tables(), &config.data);
        tessera_server::run_until(config, Box::pin(stop)).await
    });
    // The process ends now. Shutting the runtime down first would panic the threads that wait on its timers.
    std::mem::forget(runtime);
    match outcome? {
        Sequel::Exit => Ok(()),
        Sequel::StartAfresh => Err(host::start_anew(&[])).context("cannot start afresh"),
    }
}

/// Reads the command line again, with the file's values in place of the built-in defaults.
fn with_defaults_from(file: &Path) -> anyhow::Result<Args> {
    let mut node = Command::command().find_subcommand("node").expect("this is that command").clone();
    for (key, value) in std::fs::read_to_string(file)?.parse::<toml::Table>()? {
        let id = key.replace('-', "_");
        anyhow::ensure!(node.get_arguments().any(|it| it.get_id() == &id), "there is no option {key}");
        let text = |value: &toml::Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        let values =
            value.as_array().map_or_else(|| vec![text(&value)], |list| list.iter().map(text).collect());
        node = node.mut_arg(id, |argument| argument.default_values(values));
    }
    Ok(Args::from_arg_matches(&node.try_get_matches_from(std::env::args_os().skip(1))?)?)
}

impl Args {
    fn into_config(self) -> anyhow::Result<Config> {
        let advertise = self.advertise.unwrap_or_else(|| match self.listen.rsplit_once(':') {
            Some(("0.0.0.0" | "[::]", port)) => format!("{}:{port}", host::name()),
            _ => self.listen.clone(),
        });
        let tls = match (self.tls_cert, self.tls_key) {
            (Some(certificate), Some(key)) => Some(TlsFiles { certificate, key }),
            (None, None) => None,
            _ => return Err(bad_input("--tls-cert and --tls-key go together")),
        };
        let must_be_secure = !self.insecure && !is_loopback(&self.listen);
        if must_be_secure && self.secret_file.is_none() {
            return Err(bad_input("a node that listens beyond loopback needs --secret-file, or --insecure"));
        }
        if must_be_secure && tls.is_none() && !self.behind_tls_proxy {
            return Err(bad_input(
                "tokens would travel in the clear: a node that listens beyond loopback needs --tls-cert and --tls-key, or --behind-tls-proxy",
            ));
        }
        let open_id = match (self.oidc_issuer, self.oidc_audience) {
            (None, None) => None,
            (Some(issuer), Some(audience)) if self.secret_file.is_some() => {
                tessera_http::provider_url(&issuer).map_err(bad_input)?;
                Some(OpenId {
                    client: self.oidc_client.unwrap_or_else(|| audience.clone()),
                    issuer,
                    audience,
                    name_claim: self.oidc_name_claim,
                    groups_claim: self.oidc_groups_claim,
                    scope: self.oidc_scope,
                })
            }
            _ => {
                return Err(bad_input(
                    "--oidc-issuer and --oidc-audience go together, and need --secret-file",
                ));
            }
        };
        let memory_bytes = self.memory.unwrap_or_else(host::memory_budget_bytes);
        let affordable = (memory_bytes / WORKER_BYTES_MIN).max(1) as usize;
        let workers = host::workers(self.workers, host::cores().min(affordable));
        // The messages of a larger portion would have to wait on the disk.
        let fitting_triples = (memory_bytes / workers as u64 / 128).clamp(1_000_000, 8_000_000);
        let usual_mbit = (!is_loopback(&self.listen)).then_some(1000);
        let link_mbit = self.link_mbit.map(NonZero::get).or(usual_mbit);
        Ok(Config {
            data: self.data.ok_or_else(|| bad_input("--data is required"))?,
            listen: self.listen,
            seeds: if self.seeds.is_empty() { vec![advertise.clone()] } else { self.seeds },
            advertise,
            machine: self.machine.unwrap_or_else(host::name),
            zone: self.zone.unwrap_or_default(),
            workers,
            memory_bytes,
            link_bytes_per_second: link_mbit.map(|mbit| u64::from(mbit) * 1_000_000 / 8),
            secret_file: self.secret_file,
            open_id,
            tls,
            cors_origins: self.cors_origins,
            allowed_hosts: [self.allow_host, vec![host::name()]].concat(),
            allowed_services: self.allow_service,
            disk_reserve_bytes: self.disk_reserve,
            gone_after: self.gone_after,
            keep_named: self.keep_named,
            purge_grace: self.purge_grace,
            collect_after: self.collect_after,
            volume_records: self.volume_records.get().into(),
            chain_releases: self.chain_releases.into(),
            grid_from: self.grid_from,
            portion_triples: self.portion_triples.unwrap_or(fitting_triples),
            scrub_every: self.scrub_every,
            run_every: self.run_every,
        })
    }
}

fn is_loopback(address: &str) -> bool {
    std::net::ToSocketAddrs::to_socket_addrs(address).is_ok_and(|mut all| all.all(|it| it.ip().is_loopback()))
}

fn parse_address(text: &str) -> io::Result<String> {
    tessera_peer::offset_port(text, 9).map(|_| text.to_owned())
}

fn parse_origin(text: &str) -> Result<String, &'static str> {
    let url = Url::parse(text).ok().filter(|url| url.origin().is_tuple() && url.path() == "/");
    let origin = url.filter(|_| !text.contains('*')).map(|url| url.origin().ascii_serialization());
    origin.ok_or("expected SCHEME://HOST or SCHEME://HOST:PORT, with no path and no wildcard")
}
