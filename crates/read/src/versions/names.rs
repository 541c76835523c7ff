//! The version that a number, a tag or a time stands for.

use std::time::Duration;

use tessera_catalog::{Catalog, RunCommand};
use tessera_node::{Error, Node};
use tokio::time::timeout;

const KEEPING_TIME_MAX: Duration = Duration::from_millis(100);
/// Two clocks that each pass for right may differ by some seconds.
const AHEAD_MS_MAX: u64 = 10_000;

/// How a client names a version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VersionName {
    /// By its number.
    Number(u64),
    /// By a tag.
    Tag(String),
    /// As the last that was published by this Unix time, in milliseconds.
    At(u64),
}

impl VersionName {
    /// The number that it stands for. That version need not exist.
    pub async fn number(&self, node: &Node) -> Result<u64, Error> {
        match self {
            Self::Number(number) => Ok(*number),
            Self::Tag(tag) => Ok(node.catalog().await?.tagged(tag)?),
            Self::At(time_ms) => Box::pin(published_by(node, *time_ms)).await,
        }
    }
}

/// Only a version that is kept can be read, so it is enough to find the last of those, and to look at the date of the one after it.
async fn published_by(node: &Node, time_ms: u64) -> Result<u64, Error> {
    let catalog = node.catalog().await?;
    let date = |catalog: &Catalog, version| catalog.version(version).and_then(|record| record.published_ms);
    let is_earlier = |catalog: &Catalog, version| date(catalog, version).is_some_and(|it| it <= time_ms);
    let mut version =
        catalog.runs.main().closures.keys().copied().rfind(|it| is_earlier(&catalog, *it)).unwrap_or(0);
    // One that has outlived a purge has no closure of its own, and its record may be sealed.
    for &tagged in catalog.settings.tags().values() {
        if tagged > version && is_earlier(&*node.with_version(catalog.clone(), tagged).await?, tagged) {
            version = tagged;
        }
    }
    // Version 0 is the empty start, and was never published.
    let found = match version {
        0 => Err(Error::NotFound("no version had been published by that time".into())),
        _ => Ok(version),
    };
    if version == catalog.latest().version && !catalog.is_restoring() {
        return found;
    }
    let next = version + 1;
    match date(&*node.with_version(catalog, next).await?, next) {
        Some(date) if date > node.last_checked_ms() + AHEAD_MS_MAX => Err(Error::Conflict(format!(
            "version {next} is dated in the future, so a clock is or was wrong; name the version by its number"
        ))),
        Some(date) if date > time_ms => found,
        _ => Err(Error::Gone(
            "the version that was the latest at that time has been dropped, or has no date".into(),
        )),
    }
}

/// Has a version kept for a while, since a request has named it. Each command asks for a tenth more than is due, so that few are needed.
pub(super) async fn keep(node: &Node, catalog: &Catalog, version: u64) {
    let (kept_ms, now_ms) = (node.config.keep_named.as_millis() as u64, node.last_checked_ms());
    if version > 0 && kept_ms > 0 && catalog.named_until(version) < now_ms + kept_ms {
        let command = RunCommand::KeepNamed { version, until_ms: now_ms + kept_ms + kept_ms / 10 }.into();
        let consensus = node.consensus.clone();
        // The read itself does not depend on it, and so does not wait for an election.
        drop(timeout(KEEPING_TIME_MAX, tokio::spawn(async move { consensus.propose(command).await })).await);
    }
}
