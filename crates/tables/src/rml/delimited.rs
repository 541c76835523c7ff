//! Reads CSV and TSV. Nothing is guessed: the header is the first line that has all the columns which the mapping names, and that tells the delimiter.

use std::io::{Cursor, Read};
use std::sync::Arc;

use csv::{ByteRecord, ReaderBuilder};

use super::quotes::{CheckedQuotes, misquoted};
use super::row::Row;
use super::table::{BATCH_BYTES, BATCH_ROWS, Batch, Table, TakeBatch};
use super::{Error, Result, bad};

/// The header must end within so many bytes and records.
const START_BYTES: u64 = 1 << 20;
const RECORDS_ABOVE_MAX: usize = 20;
/// Only a quote that is not closed makes a row longer than this.
const RECORD_BYTES_MAX: u64 = 256 << 20;

struct Header {
    delimiter: u8,
    /// How many records come before it.
    above: usize,
    names: ByteRecord,
    /// The column of each reference.
    columns: Vec<usize>,
}

struct Records<'a> {
    table: &'a Table,
    header: Arc<Header>,
    /// The fields that are referred to, for one record after another.
    fields: ByteRecord,
    lines: Vec<u64>,
}

fn reader<R: Read>(delimiter: u8, text: R) -> csv::Reader<R> {
    ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .buffer_capacity(BATCH_BYTES)
        .from_reader(text)
}

fn is_blank(record: &ByteRecord) -> bool {
    record.as_slice().trim_ascii().is_empty()
}

/// Whether each line of `record` would be a row of that `width`, or blank, if quotes were just text.
fn is_rows_without_quotes(record: &ByteRecord, delimiter: u8, width: usize) -> bool {
    if memchr::memchr2(delimiter, b'\n', record.as_slice()).is_none() {
        return true;
    }
    let text = Vec::from_iter(record).join(&delimiter);
    let lines = Vec::from_iter(text.split(|it| *it == b'\n'));
    // The first and the last have had a quote.
    let is_blank = |at: usize| (1..lines.len() - 1).contains(&at) && lines[at].trim_ascii().is_empty();
    (0..lines.len()).all(|at| is_blank(at) || memchr::memchr_iter(delimiter, lines[at]).count() + 1 == width)
}

/// A tab stays, since it shows that the line has not been split at its delimiter.
fn trimmed_name(name: &[u8]) -> &[u8] {
    if name.contains(&b'\t') {
        name
    } else {
        name.strip_prefix("\u{feff}".as_bytes()).unwrap_or(name).trim_ascii()
    }
}

/// Case counts only if some column is spelt exactly so.
fn columns_called(names: &ByteRecord, name: &str) -> Vec<usize> {
    let all = |is_same: fn(&[u8], &[u8]) -> bool| {
        Vec::from_iter(
            (0..names.len()).filter(|it| is_same(trimmed_name(&names[*it]), name.trim().as_bytes())),
        )
    };
    Some(all(PartialEq::eq)).filter(|it| !it.is_empty()).unwrap_or_else(|| all(<[u8]>::eq_ignore_ascii_case))
}

fn find_header(table: &Table, start: &[u8], has_tabs: bool) -> Result<Header> {
    let mut best: Option<(usize, Header)> = None;
    for delimiter in if has_tabs { *b"\t,;|" } else { *b",;\t|" } {
        let records = reader(delimiter, start).into_byte_records().map_while(|it| it.ok());
        for (above, names) in records.take(RECORDS_ABOVE_MAX).enumerate().filter(|it| !is_blank(&it.1)) {
            let find = |name: &String| columns_called(&names, name).first().copied();
            let columns = Vec::from_iter(table.references.iter().filter_map(find));
            if best.as_ref().is_none_or(|it| columns.len() > it.0) {
                best = Some((columns.len(), Header { delimiter, above, names, columns }));
            }
        }
    }
    let Some((_, header)) = best else { return bad("it is empty, and has not even a header") };
    for name in &table.references {
        match columns_called(&header.names, name).len() {
            1 => {}
            0 => {
                let names = Vec::from_iter(
                    header.names.iter().take(50).map(|it| format!("{:.60?}", String::from_utf8_lossy(it))),
                );
                return bad(format!("it has no column {name:?}, but only {}", names.join(", ")));
            }
            _ => return bad(format!("it has several columns {name:?}")),
        }
    }
    Ok(header)
}

pub fn read<'a>(
    table: &'a Table,
    mut text: impl Read,
    has_tabs: bool,
    take: TakeBatch<'_, 'a>,
) -> Result<Option<String>> {
    let mut start = Vec::new();
    text.by_ref().take(START_BYTES).read_to_end(&mut start)?;
    let header = Arc::new(find_header(table, &start, has_tabs)?);
    let is_padded = header.names.len() > 1 && header.names.iter().skip(1).all(|it| it.starts_with(b" "));
    let has_returns = start.iter().find(|it| b"\r\n".contains(it)) == Some(&b'\r');
    let header_at = header.names.position().map_or(0, |it| it.byte() as usize);
    // A table that does not quote looks like one that does, if a value begins with a quote and a later one ends with one.
    let (mut may_not_quote, mut joined_line) =
        (!start[header_at..].trim_ascii_start().starts_with(b"\""), None);
    let end: &[u8] = if has_returns { b"\r\n" } else { b"\n" };
    let text = Cursor::new(start).chain(text).chain(end);
    let text = CheckedQuotes::new(text, header.delimiter, header_at).take(RECORD_BYTES_MAX);
    let (mut reader, mut record) = (reader(header.delimiter, text), ByteRecord::new());
    let new = || Records { table, header: header.clone(), fields: ByteRecord::new(), lines: Vec::new() };
    let (mut batch, mut passed_over) = (new(), 0);
    for number in 0.. {
        reader.get_mut().set_limit(RECORD_BYTES_MAX);
        let has_record = reader.read_byte_record(&mut record).map_err(|error| match error.into_kind() {
            csv::ErrorKind::Io(error) => error.downcast().unwrap_or_else(Error::Io),
            other => Error::BadInput(format!("{other:?}")),
        })?;
        // The library's count is before the second half of a CRLF, but after a lone LF.
        let (breaks, width) =
            (memchr::memchr_iter(b'\n', record.as_slice()).count() as u64, header.names.len());
        let line = reader.position().line().saturating_sub(breaks + u64::from(!has_returns)).max(1);
        if reader.get_ref().limit() == 0 {
            return misquoted(line, "that is not closed");
        } else if !has_record {
            if let Some(line) = joined_line.filter(|_| may_not_quote) {
                return misquoted(line, "and has several lines, but each of those would be a row too");
            }
            break;
        } else if is_blank(&record) || number == header.above {
            continue;
        } else if number < header.above {
            passed_over += 1;
            continue;
        } else if record.len() != width {
            return bad(format!("line {line}: it has {} fields, and the header has {width}", record.len()));
        }
        if record.iter().map(trimmed_name).eq(header.names.iter().map(trimmed_name)) {
            return bad(format!(
                "line {line}: it repeats the header. Give the parts of the table in a folder, each with its own"
            ));
        }
        may_not_quote = may_not_quote && is_rows_without_quotes(&record, header.delimiter, width);
        joined_line = joined_line.or((breaks > 0).then_some(line));
        for field in header.columns.iter().map(|column| &record[*column]) {
            if is_padded && field.starts_with(b" ") && field.trim_ascii().starts_with(b"\"") {
                return misquoted(line, "after a space");
            }
            batch.fields.push_field(if is_padded { field.trim_ascii() } else { field });
        }
        batch.lines.push(line);
        let is_full = batch.lines.len() >= BATCH_ROWS || batch.fields.as_slice().len() >= BATCH_BYTES;
        if is_full && !take(Box::new(std::mem::replace(&mut batch, new()))) {
            break;
        }
    }
    take(Box::new(batch));
    Ok((passed_over > 0).then(|| format!("{passed_over} lines above its header are left out")))
}

impl Batch for Records<'_> {
    fn records(&self) -> usize {
        self.lines.len()
    }

    fn rows(
        &self,
        record: usize,
        number: u64,
        row: &mut Row,
        take: &mut dyn FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        row.begin(number);
        let width = self.header.columns.len();
        for (at, name) in (record * width..).zip(&self.table.references) {
            let Ok(value) = str::from_utf8(&self.fields[at]) else {
                return bad(format!(
                    "column {name:?}: it is not UTF-8. Save the table as that, or give its source an rml:encoding such as \"windows-1252\""
                ));
            };
            row.push(value, "", &self.table.nulls);
            row.end_reference();
        }
        take(row)
    }

    fn place(&self, record: usize) -> String {
        format!("line {}", self.lines[record])
    }
}
