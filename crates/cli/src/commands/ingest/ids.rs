//! Chooses the id of a file's batch, and so whether the file is sent.
//!
//! An id takes effect only once. It is derived from the file's name, its content and its graph, so a file that has been
//! saved is passed over. If it is to be [applied anew](super::repeat), it gets `-2`, `-3` and so on after that id, and keeps its blank nodes.

use anyhow::Context;
use tessera_api::{Batch, BatchKind, ERASURE_PREFIX, ListedBatch, Part, first_derived_id};
use tessera_client::Target;
use tessera_rdf::{BadLines, Compression, Source, means_unnamed_graph};

use super::digest::Digests;
use super::repeat::has_lost_triples;
use super::{Ingest, Upload};
use crate::exit::bad_input;

pub enum Choice {
    /// Under this id. A file that has been found due again says on what grounds.
    Send(String, Option<Grounds>),
    /// The file has been saved as this batch, and is not to be applied anew.
    InForce(Batch),
}

/// A file's last batch, and the cluster's last sequence before the file was judged.
pub struct Grounds(pub String, pub u64);

impl Choice {
    /// What the cluster is to check when the batch takes effect.
    pub fn repeats(&self) -> Option<(&str, u64)> {
        match self {
            Self::Send(_, Some(Grounds(last, sequence))) => Some((last, *sequence)),
            _ => None,
        }
    }

    pub fn id(&self) -> &str {
        let (Self::Send(id, _) | Self::InForce(Batch { batch: id, .. })) = self;
        id
    }
}

impl Ingest {
    pub(super) fn choose_id(&self, upload: &Upload) -> anyhow::Result<Choice> {
        if let Some(id) = &upload.id {
            return self.choose_named(upload, id);
        }
        let (mut ids, mut saved) = (self.possible_ids(upload)?, Vec::new());
        let listed = self.client.batches_beginning(self.derived_id(upload)?)?;
        let number = |id: &str| id.rsplit_once('-').and_then(|it| it.1.parse::<u32>().ok()).unwrap_or(1);
        let last_number = listed.iter().map(|it| number(&it.batch.batch)).max().unwrap_or(0);
        let unused = loop {
            let id = ids.next().expect("derived ids have no end");
            match self.client.batch(&id) {
                // Another draft has it.
                Err(error) if error.status() == Some(409) => {}
                Ok(None) if number(&id) > last_number => break id,
                found => saved.extend(found?),
            }
        };
        if saved.is_empty() {
            self.check_new_is_not_erased(upload, &unused)?;
            return Ok(Choice::Send(unused, None));
        }
        let sequence = self.client.last_sequence()?;
        // Without a repeat that has been withdrawn, the file stands as it did before.
        let (mut last, mut taken_back) = (saved.pop().expect("there are some"), None);
        while !upload.is_import
            && let Some(before) = saved.pop()
            && self.client.withdrawal(&last.batch)?.is_some()
        {
            taken_back = taken_back.or(Some(std::mem::replace(&mut last, before)));
        }
        if !self.is_due_again(upload, (&last, sequence), taken_back.as_ref())? {
            return Ok(Choice::InForce(last));
        }
        tessera_failpoints::failpoint("ingest-after-judging");
        Ok(Choice::Send(unused, (!self.args.again).then_some(Grounds(last.batch, sequence))))
    }

    /// The ids that a file's batches have, or would get, in order.
    pub(super) fn possible_ids(&self, upload: &Upload) -> anyhow::Result<impl Iterator<Item = String>> {
        let (first, last) = match &upload.id {
            Some(id) => (id.clone(), 1),
            None => (self.derived_id(upload)?.to_owned(), u64::MAX),
        };
        Ok((1..=last).map(move |count| if count == 1 { first.clone() } else { format!("{first}-{count}") }))
    }

    pub(super) fn derived_id<'a>(&self, upload: &'a Upload) -> anyhow::Result<&'a str> {
        if let Some(known) = upload.derived_id.get() {
            return Ok(known);
        }
        let digests = Digests::new(upload, self.args.replace);
        let unreadable = || format!("cannot read {}", upload.path.display());
        let listed = self.client.batches_beginning(&digests.prefix)?;
        let contents = digests.contents().with_context(unreadable)?;
        let used = Vec::from_iter(listed.iter().map(|it| it.batch.batch.clone()));
        // It is the same file, whichever of its imports were found. A record lists those first.
        let first_id_if_same = |ListedBatch { batch, source, .. }: &ListedBatch| {
            let found =
                (0..=source.imports.len()).map(|count| &source.imports[..count]).chain([&*upload.imports]);
            found.flat_map(|imports| contents.iter().map(|content| digests.id(content, imports))).find_map(
                |id| {
                    let hash = &id[digests.prefix.len()..];
                    Some(format!("{}{hash}", batch.batch.split_once(hash)?.0))
                },
            )
        };
        let mut id = digests.id(&contents[0], &upload.imports);
        let releases = self.releases_of_graph(upload)?;
        if let Some(same) = releases.iter().chain(&listed).find_map(first_id_if_same) {
            id = same;
        } else if let Some(same) = self.id_if_repacked(upload, releases.iter().chain(&listed))? {
            id = same;
        } else if !used.contains(&id) && used.iter().any(|id| digests.may_be_earlier_id(id)) {
            let [id_of_0_3, id_of_0_2] = digests.earlier_ids().with_context(unreadable)?;
            if used.contains(&id_of_0_3) {
                id = id_of_0_3;
            } else if used.contains(&id_of_0_2) && self.was_saved_by_0_2(upload, &id_of_0_2, &used)? {
                id = id_of_0_2;
            }
        }
        Ok(upload.derived_id.get_or_init(|| id))
    }

    /// A source may put the date into the name of a file that has not changed. So a replacement is compared with these, the latest first.
    fn releases_of_graph(&self, upload: &Upload) -> anyhow::Result<Vec<ListedBatch>> {
        let mut files =
            if self.args.replace && !upload.is_import { self.client.replacements()? } else { Vec::new() };
        files.retain(|it| {
            it.source.graph.as_deref() == upload.named_graph()
                && it.withdrawn.is_none()
                && it.source.is_replacing_file(&it.batch.batch)
                && it.source.part(&it.batch.batch) == Part::Own
        });
        files.sort_by_key(|it| std::cmp::Reverse(it.batch.sequence));
        Ok(files)
    }

    /// Up to release 0.4 an id depended on the time in a gzip header. So the cluster compares such a file with the last of the
    /// `earlier` batches that it may be, if anything has changed that batch's triples, and with any that an erasure may have cut.
    fn id_if_repacked<'a>(
        &self,
        upload: &Upload,
        earlier: impl Iterator<Item = &'a ListedBatch>,
    ) -> anyhow::Result<Option<String>> {
        if self.format_of(upload)?.1 != Compression::Gzip {
            return Ok(None);
        }
        let mut alike = Vec::from_iter(earlier.filter(|it| {
            it.source.graph.as_deref() == upload.named_graph()
                && (it.source.kind == BatchKind::Replace) == self.args.replace
                && it.withdrawn.is_none()
        }));
        alike.sort_by_key(|it| std::cmp::Reverse(it.batch.sequence));
        alike.dedup_by_key(|it| it.batch.sequence);
        let (mut last_erasure, mut triples) = (None, None);
        for (age, it) in alike.iter().enumerate().filter(|it| it.1.source.delivery.is_none()) {
            let id = &*it.batch.batch;
            let Some(first) = first_derived_id(id) else { continue };
            let is_suspect = if age == 0 {
                !self.client.undone_by(id, 1)?.is_empty()
            } else {
                // To count them here is cheaper than to send the file once for each.
                (it.purged.is_none() || has_lost_triples(it))
                    && it.batch.sequence < once(&mut last_erasure, || self.last_erasure())?
                    && it.batch.triples == once(&mut triples, || triples_in(upload))?
            };
            let again = Some(first).filter(|first| *first != id && !self.args.replace);
            if is_suspect && self.filtering_of(upload, Target { again, ..self.target(upload, id) })?.is_some()
            {
                return Ok(Some(first.to_owned()));
            }
        }
        Ok(None)
    }

    /// Its sequence. A token that is confined to datasets must reckon with any.
    fn last_erasure(&self) -> anyhow::Result<u64> {
        if self.client.own_datasets()?.is_some() {
            return Ok(u64::MAX);
        }
        Ok(self
            .client
            .batches_beginning(ERASURE_PREFIX)?
            .iter()
            .map(|it| it.batch.sequence)
            .max()
            .unwrap_or(0))
    }

    /// Only the cluster can tell, by comparing the file with a batch. It can do that best for a repeat, which a later release may have saved.
    fn was_saved_by_0_2(&self, upload: &Upload, id: &str, used: &[String]) -> anyhow::Result<bool> {
        let repeat =
            (2..u64::MAX).map(|count| format!("{id}-{count}")).take_while(|it| used.contains(it)).last();
        let again = Some(id).filter(|_| repeat.is_some() && !self.args.replace);
        let last = repeat.as_deref().unwrap_or(id);
        if self.filtering_of(upload, Target { again, ..self.target(upload, last) })?.is_some() {
            return Ok(true);
        }
        // It may be the same file. As a new batch it would then double its blank nodes, or undo edits and erasures.
        let advice = match self.args.replace {
            true if self.args.again || self.client.undone_by(last, 1)?.is_empty() => return Ok(false),
            true => "To apply it over the edits and erasures since, pass --again",
            false => "Give it an --id, and withdraw that batch if it is of this file",
        };
        Err(bad_input(format!(
            "{} has the name and hash of batch {id}, but other triples, or release 0.2 has kept too little to tell. {advice}",
            upload.path.display()
        )))
    }
}

fn once(known: &mut Option<u64>, find: impl FnOnce() -> anyhow::Result<u64>) -> anyhow::Result<u64> {
    Ok(*known.insert(known.map_or_else(find, Ok)?))
}

/// As the acknowledgement of its batch would count them.
fn triples_in(upload: &Upload) -> anyhow::Result<u64> {
    let (source, mut triples) = (Source::open(std::slice::from_ref(&upload.path), BadLines::Skip)?, 0);
    while let Some(chunk) = source.next_chunk()? {
        triples += chunk.triples.len() as u64;
    }
    Ok(triples)
}

impl Upload {
    /// Its graph as the record of its batch has it.
    pub(super) fn named_graph(&self) -> Option<&str> {
        self.graph.as_deref().filter(|iri| !means_unnamed_graph(iri))
    }
}
