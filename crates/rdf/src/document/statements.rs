//! Parses a document into canonical text. Nothing here bounds what that costs.

use std::io::{Cursor, Read};

use hashbrown::HashMap;
use oxrdf::{BlankNodeRef, Quad, TermRef};

use super::text::Quads;
use super::{LeftOut, Parse, detect, json, turtle, xml_encoding, xml_plain};
use crate::numbering::Numbering;
use crate::text::write_text;
use crate::{BYTE_ORDER_MARK, Error, Format, Scope, Terms, check_terms};

/// Small enough to be still in the core's cache when it is read.
pub const BATCH_BYTES: usize = 128 << 10;

/// Batches of statements, each as its subject, predicate, object and graph. The unnamed graph is empty.
pub type Statements<'a> = Box<dyn Iterator<Item = Result<Terms, Error>> + Send + 'a>;

pub fn statements<'a>(
    text: impl Read + Send + 'a,
    Parse { format, charset, scope }: Parse,
    left_out: LeftOut,
) -> Statements<'a> {
    // Nothing is read before the first batch is asked for: the caller may not be on a thread that can block.
    let of_file = scope.clone();
    let opened = std::iter::once_with(move || open(text, format, charset.as_deref(), &of_file, left_out));
    let quads = opened.flat_map(|quads| quads.unwrap_or_else(|error| Box::new([Err(error)].into_iter())));
    let mut writer = Writer {
        quads: Box::new(quads),
        numbering: scope.numbering.clone(),
        scope,
        anonymous: HashMap::new(),
    };
    Box::new(std::iter::from_fn(move || writer.next_batch().transpose()))
}

fn open<'a>(
    mut text: impl Read + Send + 'a,
    named: Format,
    mut charset: Option<&str>,
    scope: &Scope,
    left_out: LeftOut,
) -> Result<Quads<'a>, Error> {
    let (mut start, base) = (Vec::new(), scope.base());
    text.by_ref().take(detect::START_BYTES).read_to_end(&mut start)?;
    if start.starts_with(BYTE_ORDER_MARK) {
        start.drain(..BYTE_ORDER_MARK.len());
        charset = Some("UTF-8");
    }
    let format = detect::format_of(&start, named)?;
    let text = match format {
        Format::RdfXml | Format::OwlXml => xml_encoding::in_utf_8(start, text, charset)?,
        _ => Box::new(Cursor::new(start).chain(text)),
    };
    match format {
        Format::RdfXml => Ok(xml_plain::quads(text, base)),
        Format::JsonLd => json::quads(text, base.as_deref(), left_out),
        Format::Functional | Format::OwlXml | Format::Manchester | Format::Obo | Format::Sssom => {
            crate::reader::installed()?(text, format, scope, left_out)
        }
        _ => Ok(turtle::quads(text, format, base.as_deref())),
    }
}

struct Writer<'a> {
    quads: Quads<'a>,
    scope: Scope,
    numbering: Numbering,
    /// The parsers give random labels to blank nodes that have none. Numbering those in order of
    /// appearance makes every reading of a file the same.
    anonymous: HashMap<u128, (u64, usize)>,
}

impl Writer<'_> {
    fn next_batch(&mut self) -> Result<Option<Terms>, Error> {
        let (mut batch, mut text) = (Terms::default(), Vec::new());
        while batch.text_bytes() < BATCH_BYTES
            && let Some(Quad { subject, predicate, object, graph_name }) = self.quads.next().transpose()?
        {
            let graph = self.scope.graph_of(&graph_name, &mut text);
            for term in [subject.as_ref().into(), predicate.as_ref().into(), object.as_ref()] {
                match term {
                    TermRef::BlankNode(node) if let Some(id) = made_up_id(node) => {
                        let next = || self.numbering.take(graph.filter(|_| graph_name.is_named_node()), 1);
                        self.scope
                            .write_anonymous(*self.anonymous.entry(id).or_insert_with(next), &mut batch.text);
                    }
                    TermRef::BlankNode(node) => {
                        self.scope.write_labelled(node.as_str().as_bytes(), &mut batch.text)
                    }
                    _ => write_text(term, &mut batch.text),
                }
                batch.ends.push(batch.text.len());
            }
            batch.push(graph.unwrap_or_default());
            check_terms(&[4, 3, 2, 1].map(|back| batch.get(batch.len() - back))).map_err(Error::unusable)?;
        }
        Ok(Some(batch).filter(|batch| !batch.is_empty()))
    }
}

/// A random label has 100 bits or more. A written one that looks the same is numbered too, harmlessly.
pub fn made_up_id(node: BlankNodeRef) -> Option<u128> {
    node.unique_id().filter(|&id| id > u64::MAX.into())
}
