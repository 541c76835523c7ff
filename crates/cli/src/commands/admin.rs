//! `tessera admin`: changes to the cluster itself. Each prints the status that results.

use std::path::PathBuf;

use tessera_api::{CopyCounts, Status, TagsInPurge};
use tessera_client::{Client, Method};

use crate::connection::{Connection, DraftConnection};
use crate::exit::bad_input;
use crate::output::print;
use crate::progress::Progress;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Begin moving a node's data and work to the others
    Drain {
        /// The node's address or number
        node: String,
        /// Call it off
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Drain a node, wait until its data has its copies elsewhere, and forget it
    Remove {
        /// The node's address or number
        node: String,
        #[command(flatten)]
        connection: Connection,
    },
    /// Change the rules from the next version on
    Rules {
        /// rdfs, equality, owl-horst, owl-rl, owl-rl-restrictions, consistency, datatypes, owl-el, none, or .n3 or .srl files
        #[arg(required = true)]
        rules: Vec<String>,
        #[command(flatten)]
        connection: DraftConnection,
    },
    /// Set the SHACL shapes against which versions are validated, in the place of any others
    Shapes {
        /// Files of shapes, in any format that `ingest` reads
        #[arg(value_name = "FILE", required_unless_present = "clear")]
        files: Vec<std::path::PathBuf>,
        /// Validate the canonical form of the closure, and not just what is asserted
        #[arg(long)]
        infer: bool,
        /// Leave the cluster without shapes
        #[arg(long, conflicts_with_all = ["files", "infer"])]
        clear: bool,
        #[command(flatten)]
        imports: crate::imports::Options,
        #[command(flatten)]
        connection: Connection,
    },
    /// Have the nodes write backups by themselves, within seconds of each change
    Archive {
        /// A folder that all nodes share, or s3://BUCKET/PREFIX with the usual AWS_ variables set on the nodes
        #[arg(required_unless_present_any = ["off", "wait", "no_wait"])]
        place: Option<String>,
        /// Stop. What is in the archive stays there
        #[arg(long, conflicts_with_all = ["place", "wait"])]
        off: bool,
        /// From now on, acknowledge a change only once the archive has it
        #[arg(long)]
        wait: bool,
        /// End that, even while the archive hangs
        #[arg(long, conflicts_with = "wait")]
        no_wait: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Have graphs change only by publishing a draft, and list those that are so protected
    Protect {
        /// The IRI of a graph, or the start of one followed by *
        #[arg(value_name = "PATTERN")]
        patterns: Vec<String>,
        /// Lift the protection of these patterns
        #[arg(long, requires = "patterns")]
        remove: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Say how much the sources of some graphs may lose in one release, and how often they deliver; and list that
    Expect(super::expect::Args),
    /// Say what a group of the OpenID provider may do, and list the grants
    Grant(super::access::GrantArgs),
    /// Refuse every token of a name from now on, and list the names that are revoked
    Revoke(super::access::RevokeArgs),
    /// Keep these terms out of every later write, as `tessera erase` does
    Block(super::erase_filter::BlockArgs),
    /// Say which records belong to a person, so that they are erased and kept out too, and list those paths
    Owns(super::erase_filter::OwnsArgs),
    /// After an upgrade, say that the erasures which were made without --block have been repeated
    ErasuresRepeated {
        #[command(flatten)]
        connection: Connection,
    },
    /// Change the numbers of copies
    Copies {
        /// Copies of each batch
        #[arg(long, value_name = "N")]
        batch: Option<usize>,
        /// Copies of each segment of a closure
        #[arg(long, value_name = "N")]
        segment: Option<usize>,
        #[command(flatten)]
        connection: Connection,
    },
    /// Say which IRIs the ids of OBO get, in a cluster that has data from release 0.5 or earlier
    OboIris {
        /// `former` keeps the IRIs of 0.5, and links each to the current one. `current` gives those of the OWL API
        #[arg(value_parser = ["former", "current"])]
        choice: String,
        #[command(flatten)]
        connection: Connection,
    },
    /// Change how many of the latest versions can be queried, exported and compared
    KeepVersions {
        /// At least 2; a new cluster keeps 3
        count: u64,
        #[command(flatten)]
        connection: Connection,
    },
    /// Change how long `diff` can tell what has changed, even if the versions have been dropped
    KeepChanges {
        /// Such as 30days, or 0s; a new cluster keeps 7days
        #[arg(value_parser = humantime::parse_duration)]
        time: std::time::Duration,
        #[command(flatten)]
        connection: Connection,
    },
    /// Erase from every disk what has been withdrawn, deleted or replaced, and wait for that. It cannot be undone: earlier
    /// versions are dropped, and the batches so far can no longer be withdrawn
    Purge {
        /// Drop tagged versions too, with their tags. While there are tags, a purge needs this or --keep-tags
        #[arg(long)]
        drop_tags: bool,
        /// Let tagged versions keep what has been deleted or replaced since. They lose only what `tessera erase` has taken
        #[arg(long, conflicts_with = "drop_tags")]
        keep_tags: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Go on without voters or seeds that will never return. What only they knew is lost, even if acknowledged
    Recover {
        /// Required: the missing voters are gone for good, and the loss is accepted
        #[arg(long, required = true)]
        accept_data_loss: bool,
        /// The file that the nodes were given, if any. No token will do, since nodes without a quorum cannot tell whether it is revoked
        #[arg(long, env = "TESSERA_SECRET_FILE", value_name = "FILE")]
        secret_file: Option<PathBuf>,
        #[command(flatten)]
        connection: Connection,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let status: Status = match args {
        Args::Drain { node, cancel, connection } => {
            let (client, method) = (connection.client()?, if cancel { Method::DELETE } else { Method::PUT });
            client.call(method, &["admin", "nodes", &number(&client, &node)?, "drain"], |it| it)?
        }
        Args::ErasuresRepeated { connection } => {
            let client = connection.client()?;
            client.call::<()>(Method::POST, &["admin", "erasures-repeated"], |it| it)?;
            client.status()?
        }
        Args::Remove { node, connection } => remove(&connection.client()?, &node)?,
        Args::Rules { rules, connection } => {
            let sets = super::init::rule_sets(&rules)?;
            let status = connection.client()?.call(Method::PUT, &["admin", "rules"], |it| it.json(&sets))?;
            if let Some(name) = connection.draft {
                return print(format!("draft {name} has the rules {}", rules.join(" + ")));
            }
            status
        }
        Args::Shapes { clear: true, connection, .. } => {
            connection.client()?.call(Method::DELETE, &["admin", "shapes"], |it| it)?
        }
        Args::Shapes { files, infer, imports, connection, .. } => {
            let shapes = crate::shapes::read_with(&imports, &files, &[])?;
            connection.client()?.call(Method::PUT, &["admin", "shapes"], |it| {
                it.query(&[("infer", infer)]).body(shapes.clone())
            })?
        }
        Args::Archive { place, off, wait, no_wait, connection } => {
            let client = connection.client()?;
            let name = || client.call(Method::PUT, &["admin", "archive"], |it| it.json(&place));
            if off || !(wait || no_wait) {
                name()?
            } else {
                place.as_ref().map(|_| name()).transpose()?;
                client.call(Method::PUT, &["admin", "archive", "wait"], |it| it.json(&wait))?
            }
        }
        Args::Protect { patterns, remove, connection } => {
            return protect(&connection.client()?, &patterns, remove);
        }
        Args::Expect(args) => return super::expect::run(args),
        Args::Grant(args) => return super::access::grant(args),
        Args::Revoke(args) => return super::access::revoke(args),
        Args::Block(args) => return super::erase_filter::block(args),
        Args::Owns(args) => return super::erase_filter::owns(args),
        Args::Copies { batch, segment, connection } => {
            let counts = CopyCounts { batch, segment };
            connection.client()?.call(Method::PUT, &["admin", "copies"], |it| it.json(&counts))?
        }
        Args::OboIris { choice, connection } => {
            connection.client()?.call(Method::PUT, &["admin", "obo-iris"], |it| it.json(&choice))?
        }
        Args::KeepVersions { count, connection } => {
            connection.client()?.call(Method::PUT, &["admin", "versions-kept"], |it| it.json(&count))?
        }
        Args::KeepChanges { time, connection } => {
            connection
                .client()?
                .call(Method::PUT, &["admin", "changes-kept"], |it| it.json(&time.as_secs()))?
        }
        Args::Purge { drop_tags, keep_tags, connection } => {
            let tags = drop_tags.then_some(TagsInPurge::Drop).or(keep_tags.then_some(TagsInPurge::Keep));
            let (client, progress) = (connection.client()?, Progress::start());
            let report = super::run::follow(&client, client.start_purge(tags)?, &progress, |_| {})?;
            let status = client.status()?;
            let former = super::status::former_archives(&status);
            progress.line(format!(
                "purged as of version {}; every node that is up has erased{former}{}",
                report.version,
                super::tag::kept_by_purge(&client)?
            ));
            status
        }
        Args::Recover { mut connection, secret_file, .. } => {
            if let Some(path) = secret_file {
                connection.prove(&super::token::read_secret(&path)?);
            }
            connection.client()?.call(Method::POST, &["admin", "recover"], |it| it)?
        }
    };
    print(super::status::describe(&status))
}

fn protect(client: &Client, patterns: &[String], remove: bool) -> anyhow::Result<()> {
    let mut all = client.protected()?;
    if let Some(unknown) = patterns.iter().find(|pattern| remove && !all.contains(pattern)) {
        return Err(bad_input(format!("{unknown} is not one of the patterns; see `tessera admin protect`")));
    }
    if !patterns.is_empty() {
        all = client.protect(patterns, remove)?;
    }
    all.into_iter().try_for_each(print)
}

fn remove(client: &Client, name: &str) -> anyhow::Result<Status> {
    let number = number(client, name)?;
    match client.call(Method::DELETE, &["admin", "nodes", &number], |it| it) {
        // A try that got no answer, or a 503, may have removed it.
        Err(error) if error.status() == Some(404) => {
            let status = client.status()?;
            let is_member = status.nodes.iter().any(|node| node.id.to_string() == number);
            if is_member { Err(error.into()) } else { Ok(status) }
        }
        answer => Ok(answer?),
    }
}

fn number(client: &Client, name: &str) -> anyhow::Result<String> {
    let nodes = client.status()?.nodes;
    let named =
        Vec::from_iter(nodes.iter().filter(|node| node.address == name || node.id.to_string() == name));
    match named[..] {
        [] => Err(bad_input(format!("there is no node {name}; see `tessera status`"))),
        [node] => Ok(node.id.to_string()),
        _ => {
            let each =
                named.iter().map(|node| format!("{} ({})", node.id, if node.live { "up" } else { "down" }));
            Err(bad_input(format!(
                "{name} is the address of nodes {}; name the one that you mean by its number",
                Vec::from_iter(each).join(" and ")
            )))
        }
    }
}
