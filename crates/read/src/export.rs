//! A whole version, or its asserted or inferred part, and the difference between two as an RDF Patch.

use std::io::Write;
use std::sync::Arc;
use std::{io, thread};

use tessera_api::PatchForm;
use tessera_catalog::{Catalog, ChangeRoute};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::priority::in_background;
use tessera_peer::Throttle;
use tessera_query::{Closure, Error as QueryError, Exported, Form, VersionPair};

use crate::admission::QUEUE_TIME_MAX;
use crate::change_log::NetChanges;
use crate::gate::SenderId;
use crate::stream::{Output, output};
use crate::versions::{ClosureName, VersionReader, Versions, Wanted, find_version};

/// Each mostly waits for the owners.
const EXPORT_THREADS: usize = 4;

/// Small, so that a run gets most of the link: all nodes wait for the slowest.
const TURN_BYTES_MAX: usize = 32 << 10;

impl Versions {
    /// The lines of a closure, or of some part.
    pub async fn export(&self, reader: VersionReader, what: Exported) -> Result<Output, Error> {
        let write = move |closures: &[Closure], threads, mut out: &mut (dyn Write + Send)| {
            closures[0].dump(&what, threads, &mut out).map(drop)
        };
        self.stream(vec![reader], write).await
    }

    /// The patch that leads to a closure, and its name. By default it starts from the version before, or from a draft's base.
    pub async fn changes(
        self: &Arc<Self>,
        since: Option<u64>,
        wanted: Wanted,
        form: PatchForm,
    ) -> Result<(ClosureName, Output), Error> {
        let dataset = wanted.dataset.clone();
        let (catalog, since, version, ChangeRoute { steps, compared }) = self.route(since, wanted).await?;
        // Neither the rows of a step nor the closure that stands in for a purged version say what was asserted.
        let has_both =
            steps.is_empty() && !(1..catalog.inputs.last_purge().version).contains(&since.min(version));
        if !has_both && matches!(form, PatchForm::Asserted | PatchForm::Inferred) {
            return Err(Error::Gone(format!(
                "versions {since} and {version} are no longer both kept, so what was asserted cannot be told from what was inferred. \
                 Ask for all the changes together, or look at the batches"
            )));
        }
        failpoint("changes-before-hold");
        let is_reversed = since > version;
        let ends =
            compared.map(|(earlier, later)| if is_reversed { [later, earlier] } else { [earlier, later] });
        let readers = ends.into_iter().flatten().map(|end| self.open_in(&catalog, Some(end)));
        let readers = readers.collect::<Result<_, _>>()?;
        let same_ids = ends.is_some_and(|[from, to]| catalog.have_same_ids(from, to));
        // Adding up many steps takes as much memory as a heavy query.
        let place = self.admission.heavy_query(SenderId::current(), QUEUE_TIME_MAX);
        let permit = if steps.is_empty() { None } else { Some(place.await?) };
        let output = self.stream(readers, move |closures, threads, out| {
            let lines = if form == PatchForm::Canonical { Form::Canonical } else { Form::Expanded };
            let (mut changes, _until_done) = (NetChanges::new(&steps, lines, is_reversed, out)?, permit);
            if let Some([from, to]) = ends {
                let pair = VersionPair { from: (from, &closures[0]), to: (to, &closures[1]), same_ids };
                match form {
                    PatchForm::Asserted => pair.asserted_patch(threads, &mut changes),
                    PatchForm::Inferred => pair.inferred_patch(threads, &mut changes),
                    PatchForm::Expanded | PatchForm::Canonical => pair.patch(lines, threads, &mut changes),
                }?;
            }
            Ok(changes.finish()?)
        });
        Ok((ClosureName::of(&catalog, version).of_dataset(dataset.as_deref()), output.await?))
    }

    /// The two ends of a patch, and the way from the earlier to the later.
    async fn route(
        &self,
        since: Option<u64>,
        wanted: Wanted,
    ) -> Result<(Arc<Catalog>, u64, u64, ChangeRoute), Error> {
        if wanted.draft.is_some() {
            let (catalog, preview) = wanted.find(&self.node).await?;
            let base = catalog.base_of(preview);
            if since.is_some_and(|since| since != base) {
                return Err(Error::Conflict(format!(
                    "a draft is compared only with its base, which is version {base}"
                )));
            }
            return Ok((
                catalog,
                base,
                preview,
                ChangeRoute { steps: Vec::new(), compared: Some((base, preview)) },
            ));
        }
        let number = wanted.number(&self.node).await?;
        let catalog = self.node.catalog().await?;
        let number = number.unwrap_or(catalog.latest().version);
        let catalog = self.node.with_version(catalog, number).await?;
        let version = find_version(&catalog, Some(number))?.version;
        let before = || catalog.runs.main().versions.range(..version).next_back().map_or(0, |(it, _)| *it);
        let dataset = wanted.dataset.map(|name| catalog.dataset_since(&name, version)).transpose()?;
        let since =
            since.or(dataset.filter(|it| it.since == Some(version)).map(|_| 0)).unwrap_or_else(before);
        find_version(&*self.node.with_version(catalog.clone(), since).await?, Some(since))?;
        let gone =
            || Error::Gone(format!("the changes between versions {since} and {version} are no longer kept"));
        let route_at = |now_ms| match dataset {
            Some(dataset) => catalog.change_route_of(dataset, since.min(version), since.max(version), now_ms),
            None => catalog.change_route(since.min(version), since.max(version), now_ms),
        };
        let route = match route_at(u64::MAX) {
            None => route_at(self.node.agreed_ms().await?),
            at_any_time => at_any_time,
        };
        Ok((catalog, since, version, route.ok_or_else(gone)?))
    }

    /// What `write` makes of `readers` on so many threads.
    async fn stream(
        &self,
        readers: Vec<VersionReader>,
        write: impl FnOnce(&[Closure], usize, &mut (dyn Write + Send)) -> Result<(), QueryError> + Send + 'static,
    ) -> Result<Output, Error> {
        let node = self.node.clone();
        let permit = self.admission.export().await?;
        let threads = self.admission.export_threads(&permit, EXPORT_THREADS).await?;
        let mut keep_versions = Vec::new();
        for reader in &readers {
            keep_versions.push(reader.hold_now().await?);
            reader.mark_heavy();
        }
        let cancelled =
            readers.last().map_or_else(|| node.stopped.child_token(), |it| it.replicas.cancelled.clone());
        output(cancelled, move |out| {
            let _until_done = (permit, keep_versions);
            let names_bytes = node.config.memory().export_names() as usize;
            let closures = Vec::from_iter(readers.iter().map(|it| it.bounded().naming_within(names_bytes)));
            Ok(in_background(|| {
                write(&closures, threads.num_permits(), &mut Throttled(&node.network.throttle, out))
            })?)
        })
        .await
    }
}

struct Throttled<'a, W>(&'a Throttle, W);

impl<W: Write> Write for Throttled<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (allowed, pause) = self.0.take_turn(bytes.len().min(TURN_BYTES_MAX));
        thread::sleep(pause);
        self.1.write(&bytes[..allowed])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}
