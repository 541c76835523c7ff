//! `tessera draft`

use std::time::Duration;

use tessera_api::{Draft, DraftChange, Version};
use tessera_client::{Client, Error};

use crate::connection::Connection;
use crate::output::print;
use crate::table::table;
use crate::units::count;

#[derive(clap::Subcommand)]
pub enum Args {
    /// List the drafts with their owners, ages, bases and changes; or the changes of one
    List {
        /// Show each change of this draft
        name: Option<String>,
        /// Print each draft as a line of JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Publish all the changes of a draft in one version, unless that would bring a contradiction, a violation or a conflict
    Publish {
        /// The draft
        name: String,
        /// Refuse if anything has been saved or withdrawn that this version lacks
        #[arg(long, value_name = "N")]
        if_match: Option<u64>,
        /// Refuse unless the draft has just so many changes, as `draft list` counts them
        #[arg(long, value_name = "N")]
        if_changes: Option<usize>,
        /// Skip the checks. It needs the role admin, and the version's record says so
        #[arg(long)]
        force: bool,
        /// Print the version's record as JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Drop a draft with all its changes
    Discard {
        /// The draft
        name: String,
        /// Refuse unless the draft has just so many changes, as `draft list` counts them
        #[arg(long, value_name = "N")]
        if_changes: Option<usize>,
        #[command(flatten)]
        connection: Connection,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args {
        Args::List { name, json, connection } => {
            let client = connection.client()?;
            let drafts =
                name.as_ref().map_or_else(|| client.drafts(), |it| Ok(vec![client.find_draft(it)?]))?;
            if json {
                drafts.iter().try_for_each(|draft| print(serde_json::to_string(draft)?))
            } else if name.is_some() {
                print(table(
                    &["change", "batch or rules", "graph", "triples", "by"],
                    drafts[0].changes.iter().map(change_row),
                ))
            } else {
                print(table(&["draft", "owner", "age", "base", "changes", "refused"], drafts.iter().map(row)))
            }
        }
        Args::Publish { name, if_match, if_changes, force, json, connection } => {
            let client = connection.client()?;
            let draft = client.find_draft(&name)?;
            let record = publish(&client, &draft, (if_match, if_changes), force)?;
            let (version, triples) = (record.version, count(record.triples));
            print(match json {
                true => serde_json::to_string(&record)?,
                false if draft.changes.is_empty() => format!(
                    "draft {name} had no changes: version {version} stays, with {triples} triples in canonical form"
                ),
                false => format!(
                    "published draft {name} as version {version}: {triples} triples in canonical form"
                ),
            })
        }
        Args::Discard { name, if_changes, connection } => {
            let client = connection.client()?;
            match client.discard_draft(&client.find_draft(&name)?, if_changes) {
                Err(error) if error.status() == Some(404) => print(format!("draft {name} is gone already")),
                outcome => print(outcome.map(|_| format!("discarded draft {name}"))?),
            }
        }
    }
}

fn publish(
    client: &Client,
    draft: &Draft,
    conditions: (Option<u64>, Option<usize>),
    force: bool,
) -> Result<Version, Error> {
    // A run or its checks may outlast both the time limit of a proxy and the command's patience.
    let is_under_way = |cause: &str| match client.find_draft(&draft.draft) {
        Ok(now) => !now.running.is_empty() || cause.ends_with("504 Gateway Timeout"),
        Err(error) => error.status() == Some(404) && cause.ends_with("504 Gateway Timeout"),
    };
    let seen = client.last_cancellation()?;
    loop {
        match client.publish_draft(draft, conditions, force, seen) {
            Err(Error::Unavailable { cause, .. }) if is_under_way(&cause) => {}
            outcome => return outcome,
        }
    }
}

fn row(draft: &Draft) -> Vec<String> {
    let rounded = draft.age_seconds - if draft.age_seconds > 60 { draft.age_seconds % 60 } else { 0 };
    let age = humantime::format_duration(Duration::from_secs(rounded)).to_string();
    vec![
        draft.draft.clone(),
        draft.owner.clone(),
        age,
        draft.base.to_string(),
        count(draft.changes.len() as u64),
        if draft.is_refused { "yes" } else { "-" }.into(),
    ]
}

fn change_row(change: &DraftChange) -> Vec<String> {
    let other = |kind: &str, what: String| vec![kind.to_owned(), what, "-".into(), "-".into(), "-".into()];
    match change {
        DraftChange::Batch { batch, kind, graph, triples, sender, .. } => {
            let (kind, graph) = (format!("{kind:?}").to_lowercase(), graph.as_deref().unwrap_or("-"));
            vec![kind, batch.clone(), graph.to_owned(), count(*triples), sender.clone()]
        }
        DraftChange::Withdrawal { batch } => other("withdrawal", batch.clone()),
        DraftChange::Rules { rules } => other("rules", rules.join(" + ")),
    }
}
