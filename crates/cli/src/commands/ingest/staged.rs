//! Sends the files of a release as they are, spread over the nodes, and then their names. That saves all of them or none.
//!
//! The names are sent first too, and the answer says which files no node has. So a command that is repeated goes on from what is there.

use std::collections::HashMap;

use tessera_api::{Awaited, Part, WORKERS_FOR_A_FILE};
use tessera_client::{Saved, Target};

use super::inputs::{Input, file_bytes};
use super::send::{LARGE_BYTES, prefixes_of};
use super::sharing::Sharing;
use super::{Ingest, Upload};
use crate::exit::bad_input;
use crate::output::print;

/// A node keeps each file open. More are parsed here.
const FILES_MAX: usize = 1000;
/// How often the files that nodes have lost are sent again.
const ROUNDS_MAX: usize = 10;

impl Ingest {
    pub(super) fn is_staged(&self, upload: &Upload) -> bool {
        let files_min = if self.args.part.is_some() { 1 } else { 2 };
        (files_min..=FILES_MAX).contains(&upload.files.len())
            && !upload.is_one_scope
            && upload.bytes().is_some()
    }

    /// A name stands for a file's content, whatever it is called and wherever it is in the list.
    fn names(&self, upload: &Upload) -> anyhow::Result<Vec<String>> {
        let (mut counts, part) = (HashMap::<_, u32>::new(), self.args.part.map_or(0, |it| it.number));
        let name = |file: &Input| {
            let mut hash = blake3::Hasher::new();
            file.hashes()?[0].iter().for_each(|part| _ = hash.update(part.as_bytes()));
            let count = counts.entry(hash.finalize()).or_default();
            *count += 1;
            Ok(format!("{part}-{}-{count}", &hash.finalize().to_hex()[..32]))
        };
        upload.files.iter().map(name).collect()
    }

    /// Further large files would only wait for a node's cores and memory, until they time out. Small ones are not worth a helper.
    fn sharing(&self, has_large: bool) -> Sharing<'_> {
        let (client, named) = (&self.client, self.client.node_count());
        let (own_max, parts) = (self.args.jobs.max(named), self.args.part.map_or(1, |it| it.count));
        if !has_large {
            return Sharing { client, own_max, helped_max: 0, parts };
        }
        let nodes = client.status().map(|it| it.nodes).unwrap_or_default();
        let each = nodes.iter().map(|it| it.workers).min().unwrap_or(1).div_ceil(WORKERS_FOR_A_FILE).max(1);
        // A token that is confined to datasets is told of no nodes, and so of no helpers.
        let helped_max = if nodes.is_empty() { 0 } else { own_max.max(nodes.len()) };
        Sharing { client, own_max: own_max.min(named * each), helped_max, parts }
    }

    /// Gives the acknowledgement, or else the other senders that the release waits for.
    pub(super) fn send_staged(
        &self,
        target: Target<'_>,
        upload: &Upload,
    ) -> anyhow::Result<Result<Saved, Vec<u32>>> {
        let (names, prefixes) = (self.names(upload)?, prefixes_of(upload)?);
        let list =
            Target { prefixes: Some(&*prefixes).filter(|it| !it.is_empty()), is_large: false, ..target };
        for _ in 0..ROUNDS_MAX {
            upload.check_unchanged().map_err(|it| anyhow::Error::from(it).context(upload.title()))?;
            let answer = self.client.save_staged(list, &names, self.args.part);
            let missing = match answer.map_err(|it| anyhow::Error::from(it).context(upload.title()))? {
                Ok(saved) => return Ok(Ok(saved)),
                Err(Awaited { files, parts }) if files.is_empty() => return Ok(Err(parts)),
                Err(Awaited { files, .. }) => files,
            };
            let mut due = Vec::from_iter(upload.files.iter().zip(&names).filter(|it| missing.contains(it.1)));
            due.sort_by_cached_key(|(file, _)| std::cmp::Reverse(file_bytes(&file.path)));
            if due.len() < names.len() {
                self.progress.line(format!(
                    "the nodes have {} of the {} files already",
                    names.len() - due.len(),
                    names.len()
                ));
            }
            let bytes = Vec::from_iter(due.iter().map(|(file, _)| file_bytes(&file.path).unwrap_or(0)));
            self.sharing(bytes.iter().any(|it| *it >= LARGE_BYTES)).send_all(&bytes, |at, flight| {
                let ((file, name), is_large, flight) = (due[at], bytes[at] >= LARGE_BYTES, Some(flight));
                let target =
                    Target { file: Some(name), with: None, imports: &[], is_large, flight, ..target };
                let left_out = self.send_one(target, upload, file, false)?.batch.left_out;
                left_out.iter().for_each(|what| {
                    self.progress.line(format!("left out of {}: {what}", file.path.display()))
                });
                Ok(())
            })?;
        }
        anyhow::bail!(
            "the nodes keep losing files of {}. Run the command again once they stay up",
            upload.title()
        )
    }

    /// For `--release`.
    pub(super) fn send_part(&self, id: &str) -> anyhow::Result<()> {
        let [upload] = &self.uploads[..] else {
            return Err(bad_input("a release of several parts cannot have imports: pass --no-imports"));
        };
        if !self.is_staged(upload) {
            return Err(bad_input(format!("a part of a release is up to {FILES_MAX} files, and no pipe")));
        }
        self.choose(upload)?;
        if !self.args.force {
            self.check_tenths(upload, &[upload], &[])?;
        }
        let delivery = self.delivery(Part::Own, None);
        match self.send_staged(Target { delivery: Some(&delivery), ..self.target(upload, id) }, upload)? {
            Ok(saved) => {
                saved
                    .batch
                    .left_out
                    .iter()
                    .for_each(|what| self.progress.line(format!("left out of {id}: {what}")));
                self.report(upload, &saved)
            }
            Err(parts) if self.args.json => {
                print(serde_json::to_string(&Awaited { parts, ..Awaited::default() })?)
            }
            Err(parts) => {
                let parts = Vec::from_iter(parts.iter().map(u32::to_string)).join(", ");
                print(format!(
                    "{}: staged. Release {id} is not saved yet, and waits for these parts: {parts}",
                    upload.title()
                ))
            }
        }
    }
}
