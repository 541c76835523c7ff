//! `tessera tag`

use std::collections::BTreeMap;

use serde::de::IgnoredAny;
use tessera_client::Method;

use crate::connection::Connection;
use crate::output::{print, tell};
use crate::table::table;

#[derive(clap::Args)]
pub struct Args {
    /// The tag. Without one, all tags are listed
    name: Option<String>,
    /// The version to keep [default: the latest]
    #[arg(long, value_name = "N", requires = "name")]
    version: Option<u64>,
    /// Delete the tag, so that its version can be dropped
    #[arg(long, requires = "name", conflicts_with = "version")]
    delete: bool,
    /// List the tags as JSON
    #[arg(long, conflicts_with = "name")]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    if args.name.is_none() {
        lost_tags(&client)?.for_each(tell);
    }
    match &args.name {
        None if args.json => {
            redacted(&client)?.keys().for_each(|tag| tell(format!("{tag} is redacted")));
            print(serde_json::to_string(&client.tags()?)?)
        }
        None => {
            let redacted = redacted(&client)?;
            let row = |(tag, version): (String, u64)| {
                let note = if redacted.contains_key(&tag) { " (redacted)" } else { "" };
                vec![tag, format!("{version}{note}")]
            };
            print(table(&["tag", "version"], client.tags()?.into_iter().map(row)))
        }
        Some(name) if args.delete => {
            let was_there =
                client.tags()?.contains_key(name) || versions_of_lost_tags(&client)?.contains_key(name);
            client.delete(&["tags", name], was_there)?;
            print(format!("deleted tag {name}"))
        }
        Some(name) => {
            // So that a retry means the same version.
            let version = client.version(args.version)?.version;
            client
                .call::<IgnoredAny>(Method::PUT, &["tags", name], |it| it.query(&[("version", version)]))?;
            print(format!("version {version} is kept as {name}"))
        }
    }
}

fn redacted(client: &tessera_client::Client) -> anyhow::Result<BTreeMap<String, u64>> {
    Ok(client.get(&["redacted-tags"])?)
}

/// Tells the user if an `answer` is from a redacted version.
pub fn noting_redaction(answer: tessera_client::Stream) -> tessera_client::Stream {
    if let Some(version) = answer.version().filter(|_| answer.is_redacted()) {
        tell(format!("version {version} is redacted: it lacks what has been erased since"));
    }
    answer
}

/// What a purge has left, for the end of a sentence.
pub fn kept_by_purge(client: &tessera_client::Client) -> anyhow::Result<String> {
    let tags = Vec::from_iter(client.tags()?.into_keys()).join(", ");
    let note = format!(
        ". These tags keep all that their versions had, but for what `tessera erase` has taken: {tags}"
    );
    Ok(if tags.is_empty() { tags } else { note })
}

fn versions_of_lost_tags(client: &tessera_client::Client) -> anyhow::Result<BTreeMap<String, u64>> {
    Ok(client.get(&["lost-tags"])?)
}

/// A line for each tag that reads no version any more.
pub fn lost_tags(client: &tessera_client::Client) -> anyhow::Result<impl Iterator<Item = String>> {
    let kept = client.tags()?;
    Ok(versions_of_lost_tags(client)?.into_iter().map(move |(tag, version)| {
        if kept.contains_key(&tag) {
            return format!("{tag}: {}", tessera_catalog::Refusal::VersionUnreadable(version));
        }
        let advice = format!("`tessera tag {tag} --delete` frees the name");
        format!("{}; {advice}", tessera_catalog::Refusal::TagLost { tag, version })
    }))
}
