//! Opens a version for one read.
//!
//! Only [`Versions::open`] says that a version is gone for good, and only if it was asked for by its number. If one is dropped after
//! that, the read may be tried again, since it may have been for the latest.

use std::fmt;
use std::sync::Arc;

use tessera_catalog::{Catalog, Refusal, is_preview};
use tessera_consensus::OpenJob;
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::priority::spawn_in_background;
use tessera_query::Closure;
use tokio_util::sync::DropGuard;

use super::cache::Versions;
use super::holds;
use super::replicas::Replicas;
use super::wanted::Wanted;
use crate::admission::Weight;

/// One version, open for reading. It is not dropped for as long as this or a clone of its closure lives.
pub struct VersionReader {
    /// Its number.
    pub version: u64,
    /// What clients know it as.
    pub name: ClosureName,
    /// Its contents. Every method blocks, so async code must use it within `spawn_blocking`.
    pub(crate) closure: Closure,
    pub(crate) replicas: Arc<Replicas>,
}

/// How an answer names the closure that it came from.
#[derive(Clone, Debug)]
pub struct ClosureName {
    /// The version, or the base of the draft.
    pub version: u64,
    /// The draft, if it is that of a draft.
    pub draft: Option<String>,
    /// The dataset, if it is that of a dataset.
    pub dataset: Option<String>,
    /// Whether erasures have taken something from it.
    pub is_redacted: bool,
    /// Its [tag](Catalog::tag).
    pub etag: String,
}

impl ClosureName {
    /// For a version or preview that `catalog` has on record.
    pub(crate) fn of(catalog: &Catalog, number: u64) -> Self {
        let draft =
            catalog.drafts.previews().get(&number).filter(|it| it.is_of_draft()).map(|it| it.draft.clone());
        Self {
            version: catalog.base_of(number),
            draft,
            dataset: None,
            is_redacted: catalog.is_redacted(number),
            etag: catalog.tag(number).expect("it is on record"),
        }
    }

    /// The same version, as a `dataset` has it. One URL may show two readers different datasets, so the tags differ.
    pub(crate) fn of_dataset(self, dataset: Option<&str>) -> Self {
        let Some(name) = dataset else { return self };
        Self { etag: format!("{}/{name}", self.etag), dataset: Some(name.to_owned()), ..self }
    }
}

impl fmt::Display for ClosureName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.draft {
            Some(draft) => write!(formatter, "draft {draft}"),
            None if let Some(name) = &self.dataset => {
                write!(formatter, "dataset {name} of version {}", self.version)
            }
            None => write!(formatter, "version {}", self.version),
        }
    }
}

impl Versions {
    /// Opens what a client asks for. The latest version is the latest that any client can have seen.
    pub async fn open(self: &Arc<Self>, wanted: impl Into<Wanted>) -> Result<VersionReader, Error> {
        let wanted = wanted.into();
        let (catalog, number) = wanted.find(&self.node).await?;
        self.open_dataset_in(&catalog, number, wanted.dataset.as_deref())
    }

    /// As [`open_in`](Self::open_in), but for the closure of a `dataset` if one is given.
    pub fn open_dataset_in(
        self: &Arc<Self>,
        catalog: &Catalog,
        version: u64,
        dataset: Option<&str>,
    ) -> Result<VersionReader, Error> {
        let mut reader = self.open_in(catalog, Some(catalog.closure_in(version, dataset)?))?;
        if dataset.is_some() {
            reader.name = ClosureName::of(catalog, version).of_dataset(dataset);
        }
        Ok(reader)
    }

    /// Opens `version`, or the latest in `catalog`, without asking the leader. It may be a preview, so it must not be a client's number.
    pub fn open_in(
        self: &Arc<Self>,
        catalog: &Catalog,
        version: Option<u64>,
    ) -> Result<VersionReader, Error> {
        let number = match version {
            Some(preview) if is_preview(preview) => preview,
            _ => find_version(catalog, version)?.version,
        };
        let version = self.get(catalog, number).ok_or_else(|| Error::unavailable(dropped(number)))?;
        let replicas = Arc::new(Replicas::new(self.clone(), version.clone()));
        *replicas.hold.lock() = Some(holds::hold_in_time(self.node.clone(), version.clone()));
        let name = ClosureName::of(catalog, number);
        Ok(VersionReader { version: number, name, closure: version.read_through(replicas.clone()), replicas })
    }
}

pub(crate) fn dropped(version: u64) -> Error {
    Error::Gone(format!("{} has been dropped", in_words(version)))
}

/// A version or preview, for an error.
pub(super) fn in_words(number: u64) -> String {
    if is_preview(number) { "the closure".to_owned() } else { format!("version {number}") }
}

/// The record of the version that a client asks for, by default the latest.
pub fn find_version(catalog: &Catalog, number: Option<u64>) -> Result<&tessera_catalog::Version, Error> {
    let Some(number) = number else {
        return if catalog.is_restoring() { Err(Refusal::Restoring.into()) } else { Ok(catalog.latest()) };
    };
    catalog.version(number).filter(|_| !is_preview(number)).ok_or_else(|| match catalog.inputs.restore() {
        Some(restore) if number <= restore.last_seen => {
            Error::Gone(format!("version {number} is not in the history that this cluster has restored"))
        }
        _ if number <= catalog.inputs.ledger().end().version => dropped(number),
        _ => Error::NotFound(format!("version {number} has not been published")),
    })
}

impl VersionReader {
    /// For work that no client waits for, or whose version another node holds.
    pub(crate) fn without_hold(self) -> Self {
        *self.replicas.hold.lock() = None;
        self
    }

    /// Stops all work on it when the result is dropped.
    pub fn stop_on_drop(&self) -> DropGuard {
        self.replicas.cancelled.clone().drop_guard()
    }

    /// For a read that is known to be long, and had better fail before it begins.
    pub(crate) async fn hold_now(&self) -> Result<Arc<OpenJob>, Error> {
        failpoint("read-before-hold");
        let held = holds::hold_now(&self.replicas.versions.node, &self.replicas.version).await;
        held.map_err(|error| match error {
            Error::Refused(Refusal::VersionDropped(_)) => Error::unavailable(error),
            other => other,
        })
    }

    /// From now on its requests yield to those of look-ups, and wait longer for a partition to come back.
    pub(crate) fn mark_heavy(&self) {
        self.replicas.weigh(Weight::Heavy);
    }

    /// Its contents, for work in the node's own process.
    pub(crate) fn bounded(&self) -> Closure {
        self.closure.holding_at_most(self.replicas.versions.node.config.memory().cliques() as usize)
    }

    /// Runs blocking `work` on the contents, yielding to look-ups. Dropping the future stops it at its next look-up.
    pub(crate) async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce(&Closure) -> Result<T, tessera_query::Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.run_as(Weight::Wide, work).await
    }

    /// The same, but [light](Weight::Light) work yields to nobody.
    pub(crate) async fn run_as<T: Send + 'static>(
        self,
        weight: Weight,
        work: impl FnOnce(&Closure) -> Result<T, tessera_query::Error> + Send + 'static,
    ) -> Result<T, Error> {
        let _stop = self.stop_on_drop();
        self.replicas.weigh(weight);
        let permit = self.replicas.versions.admission.own_read().await?;
        let work = move || {
            let _permit = permit;
            work(&self.bounded())
        };
        let done = if weight == Weight::Light {
            tokio::task::spawn_blocking(work)
        } else {
            spawn_in_background(work)
        };
        Ok(done.await.map_err(Error::internal)??)
    }
}
