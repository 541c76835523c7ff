//! One thread reads a table's files into batches of rows, and any thread then takes a batch apart.

use std::fs::File;
use std::io::{BufReader, Cursor, Read};
use std::path::{Path, PathBuf};

use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use tessera_rdf::Compression;

use super::row::Row;
use super::{Result, delimited, json, parquet_in};

/// A batch ends at whichever comes first.
pub const BATCH_ROWS: usize = 2048;
pub const BATCH_BYTES: usize = 256 << 10;

/// What RML calls a logical source.
#[derive(PartialEq)]
pub struct Table {
    pub path: String,
    pub root: PathBuf,
    pub kind: Kind,
    pub encoding: Option<&'static Encoding>,
    pub nulls: Vec<String>,
    /// Whether its source is a string, as in the older vocabulary.
    pub is_older: bool,
    pub references: Vec<String>,
}

#[derive(PartialEq)]
pub enum Kind {
    Columns,
    Json { iterator: String },
}

/// Some rows of one file.
pub trait Batch: Send {
    /// How many records it has. One record of JSON may have many rows.
    fn records(&self) -> usize;

    /// Hands `take` each row of one record. The record is the one with this `number` in its table.
    fn rows(
        &self,
        record: usize,
        number: u64,
        row: &mut Row,
        take: &mut dyn FnMut(&Row) -> Result<()>,
    ) -> Result<()>;

    /// Where a record is, for its user.
    fn place(&self, record: usize) -> String;
}

/// Takes a batch, and says whether more are wanted.
pub type TakeBatch<'t, 'a> = &'t mut dyn FnMut(Box<dyn Batch + 'a>) -> bool;

impl Table {
    /// The last part of its path, without the query of an address, which may have credentials.
    pub fn name(&self) -> &str {
        let path = self.path.split_once('?').filter(|it| it.0.contains("://")).map_or(&*self.path, |it| it.0);
        path.trim_end_matches('/').rsplit(['/', '@']).next().unwrap_or_default()
    }

    /// Hands `take` the batches of one file, for as long as that wants more. Gives what the user should be told.
    pub fn read<'a>(&'a self, path: &Path, take: TakeBatch<'_, 'a>) -> Result<Option<String>> {
        let name = path.to_string_lossy().to_ascii_lowercase();
        let (compression, name) = Compression::of_name(&name);
        let (ending, file) = (name.rsplit('.').next().unwrap_or_default(), File::open(path)?);
        let text = |file| -> Result<Box<dyn Read>> {
            let (mut text, mut start) = (compression.unpack(file), Vec::new());
            text.by_ref().take(3).read_to_end(&mut start)?;
            let encoding = Encoding::for_bom(&start).map(|it| it.0).or(self.encoding);
            let mut decoder = DecodeReaderBytesBuilder::new();
            // So that what is not UTF-8 is an error, and no U+FFFD.
            decoder
                .encoding(encoding.filter(|it| *it != encoding_rs::UTF_8))
                .utf8_passthru(true)
                .strip_bom(true);
            Ok(Box::new(decoder.bom_override(true).build(Cursor::new(start).chain(text))))
        };
        match &self.kind {
            Kind::Columns if ["parquet", "pq"].contains(&ending) => {
                parquet_in::read(self, file, take).map(|()| None)
            }
            Kind::Columns => delimited::read(self, text(file)?, ["tsv", "tab"].contains(&ending), take),
            Kind::Json { iterator } => {
                let has_lines = ["jsonl", "ndjson"].contains(&ending);
                json::read(
                    self,
                    iterator,
                    BufReader::with_capacity(BATCH_BYTES, text(file)?),
                    has_lines,
                    take,
                )
                .map(|()| None)
            }
        }
    }
}
