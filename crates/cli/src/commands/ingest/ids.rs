//! Chooses the id of a file's batch, and so whether the file is sent.
//!
//! An id takes effect only once. It is derived from the file's name, its content and its graph, so a file that has been
//! saved is passed over. If it is to be [applied anew](super::repeat), it gets `-2`, `-3` and so on after that id, and keeps its blank nodes.

use anyhow::Context;
use tessera_api::{Batch, BatchKind, ListedBatch, Part, first_derived_id};
use tessera_client::Target;
use tessera_rdf::{Compression, means_unnamed_graph};

use super::digest::Digests;
use super::{Ingest, Upload};
use crate::exit::bad_input;

pub enum Choice {
    Send(String),
    /// The file has been saved as this batch, and is not to be applied anew.
    InForce(Batch),
}

impl Choice {
    pub fn id(&self) -> &str {
        let (Self::Send(id) | Self::InForce(Batch { batch: id, .. })) = self;
        id
    }
}

impl Ingest {
    pub(super) fn choose_id(&self, upload: &Upload) -> anyhow::Result<Choice> {
        if let Some(id) = &upload.id {
            return self.choose_named(upload, id).map(Choice::Send);
        }
        let (mut ids, mut saved) = (self.possible_ids(upload)?, Vec::new());
        let unused = loop {
            let id = ids.next().expect("derived ids have no end");
            let Some(batch) = self.client.batch(&id)? else { break id };
            saved.push(batch);
        };
        if saved.is_empty() {
            self.check_not_erased_in_drafts(upload, &unused)?;
        }
        // Without a repeat that has been withdrawn, the file stands as it did before.
        let (mut last, mut taken_back) = (saved.pop(), None);
        while let Some(batch) = last.as_ref().filter(|_| !upload.is_import && !saved.is_empty())
            && self.client.withdrawal(&batch.batch)?.is_some()
        {
            taken_back = taken_back.or(std::mem::replace(&mut last, saved.pop()));
        }
        Ok(match last {
            Some(batch) if !self.is_due_again(upload, &batch, taken_back.as_ref())? => Choice::InForce(batch),
            _ => Choice::Send(unused),
        })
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
    /// `earlier` batches that it may be, if anything has changed that batch's triples.
    fn id_if_repacked<'a>(
        &self,
        upload: &Upload,
        earlier: impl Iterator<Item = &'a ListedBatch>,
    ) -> anyhow::Result<Option<String>> {
        let is_alike = |it: &&ListedBatch| {
            it.source.graph.as_deref() == upload.named_graph()
                && (it.source.kind == BatchKind::Replace) == self.args.replace
                && it.withdrawn.is_none()
        };
        let last = earlier.filter(is_alike).max_by_key(|it| it.batch.sequence);
        let Some(id) = last.filter(|it| it.source.delivery.is_none()).map(|it| &*it.batch.batch) else {
            return Ok(None);
        };
        let Some(first) = first_derived_id(id) else { return Ok(None) };
        if self.format_of(upload)?.1 != Compression::Gzip || self.client.undone_by(id, 1)?.is_empty() {
            return Ok(None);
        }
        let again = Some(first).filter(|first| *first != id && !self.args.replace);
        Ok(self.filtering_of(upload, Target { again, ..self.target(upload, id) })?.map(|_| first.to_owned()))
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

impl Upload {
    /// Its graph as the record of its batch has it.
    pub(super) fn named_graph(&self) -> Option<&str> {
        self.graph.as_deref().filter(|iri| !means_unnamed_graph(iri))
    }
}
