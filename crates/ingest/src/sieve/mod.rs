//! Takes what has been erased out of a release, and finds it in an edit. [`tessera_writes::belonging`] says what that is.
//!
//! A row that the [filter](crate::filter) stops goes as its chunk is parsed, and reaches no disk. Some rows are leads to further nodes,
//! whose rows may be anywhere. So once all have come, the node that got the request [judges](crate::upload) the leads, and whoever has
//! chunks makes the [passes](Pass) that it asks for. A write without leads is read only once.
//!
//! A row also goes if a purge has left a [mask](crate::masks) of it. What is left does not depend on the order of the rows, or on their chunks.

mod beside;
mod corrections;
mod recognising;
mod refusal;
mod rows;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_api::Filtered;
use tessera_difference::{Labels, SealedPart};
use tessera_node::{Error, Node};
use tessera_rdf::{Chunk, ChunkBuilder};
use tessera_writes::Masks;
use tessera_writes::belonging::{Going, Samples, Wants, going_in};

pub use self::beside::FindRows;
pub(crate) use self::beside::{Beside, Identifying, start};
pub(crate) use self::corrections::Corrections;
pub(crate) use self::recognising::Recognition;
pub(crate) use self::refusal::{edit_refusal, unsettled_refusal};
use crate::filter::View;

/// A node that may not be wanted after all gets only a small part of the memory.
const DEEP_NODE_BYTES: usize = 1024;

/// The filter at work on one write.
pub(crate) struct Sieve {
    pub view: View,
    masks: Arc<Masks>,
    /// For the leads, and again for all rows that are judged.
    bytes_max: usize,
    found: Mutex<Found>,
    samples: Mutex<Samples>,
    deletions: Mutex<ChunkBuilder>,
    /// What is left of the corrected structures that have been judged, under their old labels.
    recognised: Mutex<Vec<Chunk>>,
}

/// What a sieve has found. The order in which several are merged does not matter.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Found {
    filtered: Filtered,
    /// The keys of the rows that purged masks hide, and whether each adds.
    hits: std::collections::HashMap<u64, bool>,
    /// The rows that are yet to be judged.
    leads: Vec<Chunk>,
    bytes: usize,
}

/// One look at each chunk of a write that has come whole.
#[derive(Serialize, Deserialize)]
pub(crate) enum Pass {
    /// Finds further rows to judge. If it is deep, whoever knows the structures of blank nodes gives those whole.
    Pick { wants: Wants, is_deep: bool },
    /// Finds the corrected structures among those with leads, and gives them whole. Only a release that is compared has this.
    Recognise(recognising::Sought),
    /// Takes the rows of these nodes out. It is the last.
    Remove(Going),
}

impl Pass {
    /// Whether it may concern a file that has had no leads. Blank nodes are those of one file.
    pub fn is_for_all(&self) -> bool {
        match self {
            Self::Pick { wants, .. } => wants.has_named(),
            Self::Recognise(_) => false,
            Self::Remove(going) => going.has_named(),
        }
    }
}

fn bytes_of(chunk: &Chunk) -> usize {
    chunk.terms.text_bytes() + 4 * chunk.terms.len() + 12 * chunk.triples.len()
}

impl Found {
    /// Whether no row has been left out, and none is a lead.
    pub fn is_empty(&self) -> bool {
        self.filtered.triples == 0 && !self.has_leads()
    }

    pub fn has_leads(&self) -> bool {
        !self.leads.is_empty()
    }

    pub fn merge(&mut self, Self { filtered, hits, leads, bytes }: Self) {
        self.hits.extend(hits);
        self.filtered.masked += filtered.masked;
        self.filtered.triples += filtered.triples;
        self.filtered.hash = self.filtered.hash.wrapping_add(filtered.hash);
        self.leads.extend(leads);
        self.bytes += bytes;
    }
}

impl Sieve {
    pub fn new(view: View, masks: Arc<Masks>, node: &Node) -> Self {
        Self::within(view, masks, node.config.memory().uploads as usize / 2)
    }

    fn within(view: View, masks: Arc<Masks>, bytes_max: usize) -> Self {
        let (found, samples, deletions, recognised) = Default::default();
        Self { view, masks, bytes_max, found, samples, deletions, recognised }
    }

    /// Another one, which has found nothing yet.
    pub fn afresh(&self) -> Self {
        Self::within(self.view.clone(), self.masks.clone(), self.bytes_max)
    }

    pub fn found(&self) -> Found {
        self.found.lock().clone()
    }

    /// Forgets what it has found itself.
    pub fn begin_with(&self, found: Found) {
        (*self.found.lock(), *self.recognised.lock()) = (found, Vec::new());
    }

    pub fn merge(&self, other: Found) -> Result<(), Error> {
        let mut found = self.found.lock();
        found.merge(other);
        self.check_size(found.bytes)
    }

    /// Those that it has found since they were last taken. The next pass takes samples of its own.
    pub fn take_leads(&self) -> Vec<Chunk> {
        let found = &mut *self.found.lock();
        (found.bytes, *self.samples.lock()) = Default::default();
        std::mem::take(&mut found.leads)
    }

    pub fn note_leads(&self, leads: Vec<Chunk>) -> Result<(), Error> {
        let leads = Vec::from_iter(leads.into_iter().filter(|it| !it.is_empty()));
        let bytes = leads.iter().map(bytes_of).sum();
        self.merge(Found { leads, bytes, ..Found::default() })
    }

    /// Notes how many records are new, and how many nodes stay although they are unsettled.
    pub fn note_verdict(&self, new_records: u64, unclear: u64) {
        let filtered = &mut self.found.lock().filtered;
        (filtered.new_records, filtered.unclear) = (new_records, unclear);
    }

    /// What has been left out so far, if anything.
    pub fn filtered(&self) -> Option<Filtered> {
        Some(self.found.lock().filtered).filter(|it| *it != Filtered::default())
    }

    /// The keys of the rows that purged masks have kept out so far, and whether each adds.
    pub fn hits(&self) -> std::collections::HashMap<u64, bool> {
        self.found.lock().hits.clone()
    }

    /// The rows of a chunk that the filter and the masks pass.
    pub fn sift(&self, chunk: Chunk) -> Result<Chunk, Error> {
        Ok(self.sifted(&chunk)?.unwrap_or(chunk))
    }

    /// The same, if that is less.
    pub fn sifted(&self, chunk: &Chunk) -> Result<Option<Chunk>, Error> {
        // A link that a curator has taken away leads to no record.
        let unmasked = self.without_masked(chunk);
        let left = unmasked.as_ref().unwrap_or(chunk);
        let (stopped, leads) = self.view.sight(left);
        self.note_leads(leads)?;
        Ok(self.without(left, stopped.into_iter().map(|it| it.0)).or(unmasked))
    }

    /// What is left of some whole structures, under their old labels. Those that have not been judged under these are now.
    ///
    /// An erased label that is still `in_head` stays there beneath its masks, since a purge must remember that structure whole.
    pub fn sift_relabelled(&self, rows: Chunk, in_head: &Labels) -> Result<Chunk, Error> {
        let graphs = Vec::from_iter(rows.changes().map(|it| rows.graph_iri(it.1).into_owned()));
        let rows = self.without_masked(&rows).unwrap_or(rows);
        let mut judged = Labels::default();
        self.recognised.lock().iter().for_each(|it| judged.merge(Labels::of(it)));
        let terms = |at: usize| rows.triples[at].into_iter().map(|it| rows.terms.get(it as usize));
        let is_judged = |at| terms(at).any(|it| judged.has(it));
        let is_spared = |at| !is_judged(at) && terms(at).all(|it| !it.starts_with(b"_:") || in_head.has(it));
        let (plain, mut stopped) = (View { has_labels: false, ..self.view.clone() }, BTreeSet::new());
        let goings = [(&plain, true), (&self.view, false)].map(|(view, spares)| {
            stopped
                .extend(view.sight(&rows).0.into_iter().map(|it| it.0).filter(|it| is_spared(*it) == spares));
            let mut others = ChunkBuilder::default();
            others.append(&rows, |at, _| !is_judged(at) && (spares || !is_spared(at)));
            going_in(&others.finish(), &view.within(graphs.iter().map(String::as_str)))
        });
        let left = self.without(&rows, stopped.into_iter()).unwrap_or(rows);
        goings.into_iter().try_fold(left, |left, it| Ok(self.pass(&Pass::Remove(it), &left)?.unwrap_or(left)))
    }

    /// What to make of a deep `pass` over a `part`.
    pub fn deepened(&self, pass: &Pass, part: &SealedPart) -> io::Result<Option<Pass>> {
        let Pass::Pick { wants, is_deep: true } = pass else { return Ok(None) };
        let nodes =
            part.nodes_joined_with(|it| wants.goes_down_from(it), self.bytes_max / DEEP_NODE_BYTES)?;
        Ok(Some(Pass::Pick { wants: wants.with_links_of(&nodes), is_deep: false }))
    }

    /// Gives what is left of the `chunk`, if that is less.
    pub fn pass(&self, pass: &Pass, chunk: &Chunk) -> Result<Option<Chunk>, Error> {
        match pass {
            Pass::Pick { wants, .. } => {
                self.note_leads(vec![wants.pick(chunk, || self.samples.lock())]).map(|()| None)
            }
            Pass::Recognise(_) => Ok(None),
            Pass::Remove(going) => {
                let stops = going.stops_in(chunk);
                Ok(self.without(
                    chunk,
                    (0..chunk.triples.len()).filter(|at| stops(chunk.triples[*at]).is_some()),
                ))
            }
        }
    }

    pub fn check_size(&self, bytes: usize) -> Result<(), Error> {
        if bytes <= self.bytes_max {
            return Ok(());
        }
        Err(Error::bad_input(format!(
            "nothing was saved, as the new records and the blank nodes of erased terms take over {} MiB to follow, which is more than this \
             node has memory for. Take them out at the source",
            self.bytes_max >> 20
        )))
    }
}
