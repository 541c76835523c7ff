//! The formats that are read, and how files and requests name them.

use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Compression, Error, rdf_12};

/// A way to write RDF.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// `.nt`
    NTriples,
    /// `.nq`
    NQuads,
    /// `.ttl`
    Turtle,
    /// `.trig`
    TriG,
    /// `.rdf` and `.owl`. What is said to be in this or another syntax of OWL is read as its first bytes tell.
    RdfXml,
    /// `.jsonld` and `.json`
    JsonLd,
    /// `.ofn`, OWL's functional syntax
    Functional,
    /// `.owx`
    OwlXml,
    /// `.omn`
    Manchester,
    /// `.obo`
    Obo,
    /// `.sssom.tsv`, a table of mappings
    Sssom,
    /// `.rdfp`, the text form of RDF Patch
    Patch,
}

impl Format {
    /// Every format.
    pub const ALL: [Self; 12] = [
        Self::NTriples,
        Self::NQuads,
        Self::Turtle,
        Self::TriG,
        Self::RdfXml,
        Self::JsonLd,
        Self::Functional,
        Self::OwlXml,
        Self::Manchester,
        Self::Obo,
        Self::Sssom,
        Self::Patch,
    ];

    /// What the ending of `path` says. `-`, which is stdin, is N-Triples, and so is a pipe whose name does not say.
    pub fn of_path(path: &Path) -> Result<(Self, Compression), Error> {
        let name = path.to_string_lossy().to_ascii_lowercase();
        let (compression, name) = Compression::of_name(&name);
        let format = match name.rsplit_once('.') {
            None if name == "-" => Self::NTriples,
            Some((_, "nt")) => Self::NTriples,
            Some((_, "nq")) => Self::NQuads,
            Some((_, "ttl")) => Self::Turtle,
            Some((_, "trig")) => Self::TriG,
            Some((_, "rdf" | "owl")) => Self::RdfXml,
            Some((_, "jsonld" | "json")) => Self::JsonLd,
            Some((_, "ofn")) => Self::Functional,
            Some((_, "owx")) => Self::OwlXml,
            Some((_, "obo")) => Self::Obo,
            Some((_, "omn")) => Self::Manchester,
            Some((_, "tsv")) => Self::Sssom,
            Some((_, "rdfp")) => Self::Patch,
            _ if name == "/dev/stdin" || path.metadata().is_ok_and(|it| it.file_type().is_fifo()) => {
                Self::NTriples
            }
            _ => {
                let message = "unknown format. Give the file a name that ends in .nt, .nq, .ttl, .trig, \
                               .rdf, .owl, .jsonld, .ofn, .owx, .omn, .obo, .sssom.tsv or .rdfp, and then in .gz, \
                               .zst, .bz2 or .xz if it is compressed";
                return Err(Error::unusable(message).in_file(&path.to_string_lossy()));
            }
        };
        Ok((format, compression))
    }

    /// The format that a `Content-Type` names.
    pub fn from_media_type(content_type: &str) -> Option<Self> {
        let media_type = content_type.split(';').next()?.trim();
        Self::ALL.into_iter().find(|format| format.media_type().eq_ignore_ascii_case(media_type))
    }

    /// Its `Content-Type`.
    pub fn media_type(self) -> &'static str {
        match self {
            Self::NTriples => "application/n-triples",
            Self::NQuads => "application/n-quads",
            Self::Turtle => "text/turtle",
            Self::TriG => "application/trig",
            Self::RdfXml => "application/rdf+xml",
            Self::JsonLd => "application/ld+json",
            Self::Functional => "text/owl-functional",
            Self::OwlXml => "application/owl+xml",
            Self::Manchester => "text/owl-manchester",
            Self::Obo => "text/obo",
            Self::Sssom => "text/sssom+tsv",
            Self::Patch => "application/rdf-patch",
        }
    }

    /// Whether a text that is said to be in it is read as OBO if its first bytes say so.
    pub fn may_be_obo(self) -> bool {
        matches!(self, Self::RdfXml | Self::Functional | Self::OwlXml | Self::Manchester | Self::Obo)
    }

    /// Whether each line stands alone, so that the text can be cut between any two.
    pub fn is_line_based(self) -> bool {
        matches!(self, Self::NTriples | Self::NQuads | Self::Patch)
    }
}

impl Error {
    /// The same error, with what a user of the command line can do about it if it is one of syntax.
    #[must_use]
    pub fn with_advice(mut self, format: Format) -> Self {
        let advice = if format == Format::Patch {
            "Mend the row"
        } else if format.is_line_based() {
            "Mend the line, or pass --skip-bad-lines to leave out such lines"
        } else if self.to_string().contains("scheme") {
            "Write the IRI in full, or give the file a base"
        } else {
            "Mend the file there"
        };
        if let Self::Syntax { message, .. } = &mut self
            && !rdf_12::is_refusal(message)
            && !crate::objection::is_objection(message)
        {
            *message = format!("{}. {advice}", message.trim_end_matches('.'));
        }
        self
    }
}
