//! Keeps the blank nodes of different files apart, by their labels alone.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use oxrdf::{GraphName, NamedNodeRef};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use serde::{Deserialize, Serialize};

use crate::numbering::Numbering;
use crate::{Error, Terms};

/// How the label of every blank node in a cluster begins.
const STORED: &str = "tsr";

/// What one file's blank node labels and its default graph stand for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// What is put before each label. Made of letters and digits only, so that the mark after it keeps
    /// different scopes, and the kinds of label within one, from ever meeting.
    prefix: String,
    /// What is put before a label that the file has given, if other files share those.
    shared_prefix: Option<String>,
    graph: Option<Arc<[u8]>>,
    /// The blank nodes without a label that the file has before the part that is read.
    pub(crate) numbering: Numbering,
    /// What a client puts before the labels in its chunks, if that is not `prefix`. It is just as long.
    sent_prefix: Option<String>,
    /// What a relative IRI is resolved against, until the file gives its own base.
    base: Option<Arc<str>>,
    /// Whether release 0.4 has saved the file, which must give the same triples as then wherever those were right.
    pub is_of_0_4: bool,
    /// What the ids stand for, if the file is in OBO.
    pub obo_iris: OboIris,
}

/// Releases up to 0.5 gave some ids of OBO other IRIs than the OWL API does. See `journal/obo-iris.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OboIris {
    /// Those of the OWL API.
    Current,
    /// Those of 0.5, each with an `owl:sameAs` to the current one.
    Former,
    /// A file with such an id is refused.
    Undecided,
}

/// The terms of a chunk that 0.1 saved, whose labels lack the [`STORED`] prefix.
pub(crate) fn with_current_labels(old: &Terms) -> Terms {
    let mut terms = Terms::default();
    for term in old.iter() {
        match term.strip_prefix(b"_:") {
            Some(label) => terms.push(&[b"_:", STORED.as_bytes(), label].concat()),
            None => terms.push(term),
        }
    }
    terms
}

/// The `file:` IRI of a file, unless it is stdin.
pub fn file_iri(file: &Path) -> Option<String> {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');
    let path = std::path::absolute(file).ok().filter(|_| file != Path::new("-"))?;
    let path = percent_encode(path.as_os_str().as_encoded_bytes(), ESCAPED).to_string();
    // This takes out each `..`, as a reference to the file from another would.
    Some(oxiri::Iri::parse("file:///").ok()?.resolve(&path).ok()?.into_inner())
}

impl Scope {
    /// The scope of the file at `index` among the inputs of one command.
    pub fn of_file(index: usize) -> Self {
        Self {
            prefix: format!("f{index}"),
            shared_prefix: None,
            graph: None,
            numbering: Numbering::default(),
            sent_prefix: None,
            base: None,
            is_of_0_4: false,
            obo_iris: OboIris::Current,
        }
        .numbered_as_a_whole()
    }

    /// The scope of the batch `id`. Its 96 bits keep a billion batches apart.
    pub fn of_batch(id: &str) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_128(id.as_bytes()) >> 32;
        Self {
            prefix: format!("{STORED}b{hash:024x}"),
            shared_prefix: None,
            graph: None,
            numbering: Numbering::default(),
            sent_prefix: None,
            base: None,
            is_of_0_4: false,
            obo_iris: OboIris::Current,
        }
    }

    /// For a batch that its sender may know by another `id`.
    #[must_use]
    pub fn sent_as(self, id: Option<&str>) -> Self {
        let sent_prefix = id.map(|id| Self::of_batch(id).prefix).filter(|it| *it != self.prefix);
        Self { sent_prefix, ..self }
    }

    /// The scope in which a client makes chunks, unless it is this one.
    pub(crate) fn of_sender(&self) -> Option<Self> {
        Some(Self { prefix: self.sent_prefix.clone()?, sent_prefix: None, ..self.clone() })
    }

    /// Makes a term of that scope one of this.
    pub(crate) fn adopt(&self, term: &mut [u8]) {
        if let [b'_', b':', label @ ..] = term {
            label[..self.prefix.len()].copy_from_slice(self.prefix.as_bytes());
        }
    }

    /// For a file that is sent as a part of the batch with that scope. Its labels stay apart from those of the other files.
    pub(crate) fn within(self, batch: &Self) -> Self {
        let within = |prefix| format!("{}_{prefix}", batch.prefix);
        Self { prefix: within(self.prefix), shared_prefix: self.shared_prefix.map(within), ..self }
    }

    /// A label then means the same node in all the files that have such a scope.
    pub(crate) fn sharing_labels(self) -> Self {
        Self { shared_prefix: Some("s".into()), ..self }
    }

    /// Whether a batch gave the blank node `term` its label, and not a rule. Those with a `g` are from replacements of 0.2 and 0.3.
    pub(crate) fn is_from_input(term: &[u8]) -> bool {
        matches!(term[2..].strip_prefix(STORED.as_bytes()), Some([b'b' | b'g', ..]))
    }

    /// Puts the triples that name no graph in this one, and not in the unnamed graph.
    pub fn in_graph(self, iri: Option<&str>) -> Result<Self, Error> {
        let text = |iri| match NamedNodeRef::new(iri) {
            Ok(iri) => Ok(crate::to_text(iri).into()),
            Err(error) => Err(Error::unusable(format!("the graph's name must be an absolute IRI: {error}"))),
        };
        Ok(Self { graph: iri.map(text).transpose()?, ..self })
    }

    /// Takes the file's own address as its base.
    pub(crate) fn at(self, file: &Path) -> Self {
        Self { base: file_iri(file).map(Arc::from), ..self }
    }

    pub(crate) fn base(&self) -> Option<oxiri::Iri<String>> {
        oxiri::Iri::parse(self.base.as_deref()?.to_owned()).ok()
    }

    /// Numbers the blank nodes without a label through all graphs: where none is hidden, or for a file that release 0.4 has saved.
    #[must_use]
    pub fn numbered_as_a_whole(mut self) -> Self {
        self.numbering.has_one_series = true;
        self
    }

    /// For a file that release 0.4 has saved.
    #[must_use]
    pub fn as_in_0_4(self) -> Self {
        Self { is_of_0_4: true, ..self.numbered_as_a_whole() }
    }

    /// The graph of the triples that name none, as canonical text.
    pub fn default_graph(&self) -> Option<&[u8]> {
        self.graph.as_deref()
    }

    /// The graph that the file calls `name`, perhaps written in `text`. A blank node is no name that a user
    /// could ask for or drop, so it means the same as none.
    pub(crate) fn graph_of<'a>(&'a self, name: &GraphName, text: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        match name {
            GraphName::DefaultGraph | GraphName::BlankNode(_) => self.default_graph(),
            GraphName::NamedNode(iri) => {
                text.clear();
                crate::text::write_text(iri.as_ref().into(), text);
                Some(text)
            }
        }
    }

    /// Whether `label`, which is without its `_:`, is of the kind that a cluster gives. In a patch, such a label
    /// means the stored node.
    pub fn is_stored_label(label: &[u8]) -> bool {
        label.starts_with(STORED.as_bytes())
    }

    /// `term` as 0.1 wrote it, for hashes that must not change.
    pub fn without_stored_prefix(term: &[u8]) -> Option<Vec<u8>> {
        Some([b"_:", term.strip_prefix(b"_:")?.strip_prefix(STORED.as_bytes())?].concat())
    }

    /// Whether `term` is one of its blank nodes.
    pub fn has(&self, term: &[u8]) -> bool {
        let rest = term.strip_prefix(b"_:").and_then(|label| label.strip_prefix(self.prefix.as_bytes()));
        rest.and_then(<[u8]>::first).is_some_and(|mark| !mark.is_ascii_alphanumeric())
    }

    /// What a file of lines calls `term`, if that is one of its blank nodes.
    pub(crate) fn label_of<'a>(&self, term: &'a [u8]) -> Option<&'a [u8]> {
        term.strip_prefix(b"_:")?.strip_prefix(self.prefix.as_bytes())?.strip_prefix(b"_")
    }

    /// The term for the blank node that the file calls `label`.
    pub fn label(&self, label: &[u8]) -> Vec<u8> {
        let mut term = Vec::new();
        self.write_labelled(label, &mut term);
        term
    }

    /// Appends the term for the blank node that the file calls `label`.
    pub(crate) fn write_labelled(&self, label: &[u8], text: &mut Vec<u8>) {
        // RDF/XML lets a label end in a dot, which N-Triples does not.
        let (mark, end): (&[u8], &[u8]) = if label.ends_with(b".") { (b".", b"_") } else { (b"_", b"") };
        for part in [b"_:", self.shared_prefix.as_ref().unwrap_or(&self.prefix).as_bytes(), mark, label, end]
        {
            text.extend_from_slice(part);
        }
    }

    /// Appends the term for a blank node without a label.
    pub(crate) fn write_anonymous(&self, (series, number): (u64, usize), text: &mut Vec<u8>) {
        match series {
            0 => write!(text, "_:{}-{number}", self.prefix),
            _ => write!(text, "_:{}-{series:x}-{number}", self.prefix),
        }
        .expect("writing to memory cannot fail");
    }
}
