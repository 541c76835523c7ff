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
        None if args.json => print(serde_json::to_string(&client.tags()?)?),
        None => print(table(
            &["tag", "version"],
            client.tags()?.into_iter().map(|(tag, it)| vec![tag, it.to_string()]),
        )),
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
