//! Writes lines of quads, or of an answer, as Parquet. Memory is one row group, however many lines there are.
//!
//! A column of an answer gets a type only if each of its values has that exactly, so the answer waits in a scratch file until all is seen.

mod columns;
mod values;

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};

use self::columns::{Columns, Type};
use self::values::{Cell, Seen, Value};

/// What the lines are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rows {
    /// N-Triples or N-Quads, as tessera writes them.
    Quads,
    /// SPARQL's tab-separated values.
    Solutions,
}

/// The object is there as text, and in the one later column that can hold its value.
const OF_QUADS: [(&str, Type); 12] = [
    ("subject", Type::Text),
    ("predicate", Type::Text),
    ("object", Type::Text),
    ("datatype", Type::Text),
    ("language", Type::Text),
    ("graph", Type::Text),
    ("integer", Type::Integer),
    ("number", Type::Double),
    ("boolean", Type::Boolean),
    ("date", Type::Date),
    ("timestamp", Type::Timestamp { is_utc: true }),
    ("local_timestamp", Type::Timestamp { is_utc: false }),
];

/// Takes text, and writes Parquet, which is whole only after [`ParquetWriter::finish`].
pub struct ParquetWriter<W: Write + Send> {
    /// The start of a line.
    rest: Vec<u8>,
    table: Table<W>,
}

enum Table<W: Write + Send> {
    Quads(Box<Columns<W>>),
    Solutions {
        out: W,
        names: Option<String>,
        seen: Vec<Seen>,
        spool: BufWriter<zstd::Encoder<'static, File>>,
    },
}

impl<W: Write + Send> ParquetWriter<W> {
    /// For lines of such `rows`.
    pub fn new(rows: Rows, out: W) -> io::Result<Self> {
        let table = match rows {
            Rows::Quads => Table::Quads(Box::new(Columns::new(OF_QUADS, out)?)),
            Rows::Solutions => {
                let mut spool = zstd::Encoder::new(tessera_spill::nameless_file(&std::env::temp_dir())?, 1)?;
                spool.include_checksum(true)?;
                Table::Solutions { out, names: None, seen: Vec::new(), spool: BufWriter::new(spool) }
            }
        };
        Ok(Self { rest: Vec::new(), table })
    }

    /// Writes the last rows and the footer.
    pub fn finish(mut self) -> io::Result<W> {
        if !self.rest.is_empty() {
            self.write_all(b"\n")?;
        }
        let (out, names, seen, spool) = match self.table {
            Table::Quads(columns) => return columns.finish(),
            Table::Solutions { out, names, seen, spool } => (out, names.unwrap_or_default(), seen, spool),
        };
        if names.is_empty() {
            return Err(io::Error::other("a table needs a column, and the query selects no variable"));
        }
        let mut file = spool.into_inner().map_err(io::IntoInnerError::into_error)?.finish()?;
        file.rewind()?;
        let names = names.split('\t').map(|name| name.trim_start_matches('?'));
        let mut columns = Columns::new(names.zip(seen.iter().map(Seen::narrowest)), out)?;
        for line in BufReader::new(zstd::Decoder::new(file)?).split(b'\n') {
            for (column, term) in columns.iter_mut().zip(text(&line?)?.split('\t')) {
                match Cell::of(term) {
                    None => column.push_null(),
                    Some(cell) if column.kind == Type::Text => column.push_text(Some(&cell.text)),
                    Some(cell) => column.push(cell.value()),
                }
            }
            columns.end_row()?;
        }
        columns.finish()
    }
}

fn text(line: &[u8]) -> io::Result<&str> {
    str::from_utf8(line).map_err(io::Error::other)
}

impl<W: Write + Send> Table<W> {
    fn take(&mut self, line: &str) -> io::Result<()> {
        match self {
            Self::Quads(columns) => push_quad(columns, line),
            Self::Solutions { names: names @ None, seen, .. } => {
                let is_truth = ["true", "false"].contains(&line);
                *names = Some(if is_truth { "ask" } else { line }.to_owned());
                seen.resize_with(line.split('\t').count(), Seen::default);
                if is_truth { self.take(line) } else { Ok(()) }
            }
            Self::Solutions { seen, spool, .. } => {
                seen.iter_mut().zip(line.split('\t')).for_each(|(seen, term)| seen.note(term));
                spool.write_all(line.as_bytes()).and_then(|()| spool.write_all(b"\n"))
            }
        }
    }
}

fn push_quad(columns: &mut Columns<impl Write + Send>, line: &str) -> io::Result<()> {
    let split = || {
        let (subject, rest) = line.strip_suffix(" .")?.split_once(' ')?;
        let (predicate, rest) = rest.split_once(' ')?;
        // No space follows the last quote, but the one before a graph.
        let after_text = rest.rfind('"').unwrap_or(0);
        let end = rest[after_text..].find(' ').map_or(rest.len(), |at| after_text + at);
        Some((
            Cell::of(subject)?,
            Cell::of(predicate)?,
            Cell::of(&rest[..end])?,
            Cell::of(rest[end..].trim_start()),
        ))
    };
    let (subject, predicate, object, graph) = split().ok_or_else(|| io::Error::other("a line is no quad"))?;
    let texts = [&subject, &predicate, &object].map(|it| Some(&*it.text));
    let texts =
        texts.into_iter().chain([object.datatype, object.language, graph.as_ref().map(|it| &*it.text)]);
    let mut all = columns.iter_mut();
    texts.zip(&mut all).for_each(|(text, column)| column.push_text(text));
    let value = object.value();
    for column in all {
        // This column is for arithmetic, so it takes the nearest value of any number.
        let nearest = (column.kind == Type::Double).then(|| object.rounded()).flatten();
        column.push(nearest.map_or(value, Value::Double));
    }
    columns.end_row()
}

impl<W: Write + Send> Write for ParquetWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', bytes) {
            if self.rest.is_empty() {
                self.table.take(text(&bytes[start..end])?)?;
            } else {
                self.rest.extend(&bytes[start..end]);
                self.table.take(text(&std::mem::take(&mut self.rest))?)?;
            }
            start = end + 1;
        }
        self.rest.extend(&bytes[start..]);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
