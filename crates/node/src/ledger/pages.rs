//! Goes through the records of all batches, open or sealed, in the order in which they take effect.

use std::sync::Arc;

use tessera_catalog::{Batch, Catalog, Volume};

use crate::{Error, Node};

/// The batches in the range of one volume after another, and then the later ones.
pub struct Pages<'a> {
    node: &'a Node,
    /// That of the last page.
    pub catalog: Arc<Catalog>,
    is_wanted: Box<dyn Fn(&Volume) -> bool + Send + Sync + 'a>,
    version: Option<u64>,
    /// The sequence numbers after which the last page began, and the next begins.
    last: u64,
    next: u64,
}

impl Node {
    /// The batches of `catalog` whose sequence numbers are above `after`.
    pub fn pages(&self, catalog: Arc<Catalog>, after: u64) -> Pages<'_> {
        Pages { node: self, catalog, is_wanted: Box::new(|_| true), version: None, last: after, next: after }
    }
}

impl<'a> Pages<'a> {
    /// Leaves out the sealed records of the other volumes.
    #[must_use]
    pub fn only_from(self, is_wanted: impl Fn(&Volume) -> bool + Send + Sync + 'a) -> Self {
        Self { is_wanted: Box::new(is_wanted), ..self }
    }

    /// Leaves out the batches that a version does not hold. For a preview it also adds those of its draft.
    #[must_use]
    pub fn held_by(self, version: u64) -> Self {
        Self { version: Some(version), ..self }
    }

    /// The next page, which may be empty.
    pub async fn next(&mut self) -> Result<Option<Vec<(String, Arc<Batch>)>>, Error> {
        let Some(first) = self.next.checked_add(1) else { return Ok(None) };
        let volumes = &self.catalog.inputs.ledger().volumes;
        let volume = volumes.iter().find(|volume| {
            volume.through.sequence > self.next.max(volume.after.sequence) && (self.is_wanted)(volume)
        });
        let (last, sealed) = match volume {
            Some(volume) => (volume.through.sequence, self.node.read_volume(&self.catalog, volume).await?),
            None => (u64::MAX, Arc::default()),
        };
        (self.last, self.next) = (self.next, last);
        let mut page = self.catalog.page(first..=last, &sealed);
        let preview = self.version.and_then(|number| self.catalog.drafts.previews().get(&number));
        if let Some(version) = preview.map(|it| it.base + u64::from(it.has_stranded)).or(self.version) {
            page.retain(|(_, batch)| batch.is_held_by(version));
        }
        if let Some(preview) = preview {
            let all = self
                .catalog
                .batches_of_preview(preview, page.iter().map(|(id, it)| (id, it.clone())).collect());
            let due = all.into_iter().filter(|(_, batch)| last == u64::MAX || !batch.is_in_draft());
            page = due.map(|(id, batch)| (id.clone(), batch)).collect();
        }
        Ok(Some(page))
    }

    /// For a reader that could not read a chunk of the last page. If the chunks may have been packed meanwhile, that page comes
    /// again, from a later catalog. Otherwise this gives the `error` back.
    pub fn again_after<E>(&mut self, error: E) -> Result<(), E> {
        let now = self.node.consensus.local();
        if now.inputs.ledger().revision == self.catalog.inputs.ledger().revision
            || now.revision < self.catalog.revision
        {
            return Err(error);
        }
        (self.catalog, self.next) = (now, self.last);
        Ok(())
    }
}
