//! Records the changes from each version to the next in the catalog, and adds them up for a client that was away.
//!
//! What is due is read off the catalog, which keeps the closures until then. So a new leader carries on, and no run waits.

use std::collections::HashMap;
use std::io;
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::{Catalog, ChangeStep, PackedRows, RowsKind, RunCommand, StepRows};
use tessera_node::Error;
use tessera_query::{Closure, Error as QueryError, Form, VersionPair};

use crate::admission::Weight;
use crate::versions::{VersionReader, Versions};

/// A step is large if it has more rows or text in one form, or takes more in the catalog.
const ROWS_MAX: u64 = 20_000;
const TEXT_BYTES_MAX: usize = 4 << 20;
const PACKED_BYTES_MAX: usize = 256 << 10;
/// Across a rebuild, even a small step takes reading both closures.
const REBUILT_TRIPLES_MAX: u64 = 50_000;
const NAMES_BYTES_MAX: usize = 2 << 20;
const THREADS: usize = 2;
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(crate) async fn keep_recording(versions: Arc<Versions>) {
    let node = &versions.node;
    let (mut catalogs, mut leadership) = (node.consensus.watch(), node.consensus.leadership());
    loop {
        _ = catalogs.wait_for(|catalog| catalog.next_step().is_some()).await;
        _ = leadership.wait_for(Option::is_some).await;
        if let Err(error) = record(&versions, &node.consensus.local()).await {
            tracing::debug!(%error, "cannot yet record what changed between two versions");
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

/// A step is small only if it is so in each dataset too.
async fn record(versions: &Arc<Versions>, catalog: &Catalog) -> Result<(), Error> {
    let Some((since, version)) = catalog.next_step() else { return Ok(()) };
    let (mut rows, mut datasets) = (small_rows(versions, catalog, since, version).await?, Vec::new());
    // A purge keeps no closures, and the size of other graphs must not decide whether a dataset keeps its rows.
    let is_before_purge =
        catalog.inputs.purge().as_ref().is_some_and(|purge| purge.found.is_some_and(|found| found <= since));
    for (name, dataset) in catalog.runs.datasets() {
        match [since, version].map(|it| catalog.closure_in(it, Some(name))) {
            _ if (rows.is_none() && !is_before_purge) || dataset.since.is_none_or(|first| first > since) => {}
            _ if dataset.has_failed_in(since) || dataset.has_failed_in(version) => {
                datasets.push((dataset.id, PackedRows::gone()))
            }
            [Ok(from), Ok(to)] if from == to => {}
            [Ok(from), Ok(to)] if let Some(its_rows) = small_rows(versions, catalog, from, to).await? => {
                datasets.push((dataset.id, its_rows))
            }
            _ => {
                rows = None;
                datasets.push((dataset.id, PackedRows::gone()));
            }
        }
    }
    datasets.retain(|_| rows.is_some() || is_before_purge);
    let rows = rows.map_or(StepRows::Large, StepRows::Small);
    let mut step = ChangeStep { since, version, at_ms: versions.node.agreed_ms().await?, rows, datasets };
    if !is_before_purge && !catalog.has_room_for_rows_of(&step) {
        (step.rows, step.datasets) = (StepRows::Large, Vec::new());
    }
    versions.node.propose(RunCommand::RecordStep { step: Arc::new(step) }.into()).await.map(drop)
}

/// The rows between two closures, unless they are many.
async fn small_rows(
    versions: &Arc<Versions>,
    catalog: &Catalog,
    since: u64,
    version: u64,
) -> Result<Option<PackedRows>, Error> {
    let [before, after] = [since, version].map(|it| catalog.version(it).map_or(0, |record| record.triples));
    let same_ids = catalog.have_same_ids(since, version);
    let is_large =
        before.abs_diff(after) > ROWS_MAX || (!same_ids && before.max(after) > REBUILT_TRIPLES_MAX);
    let is_lost = |it| catalog.closure(it).is_some_and(|closure| catalog.is_lost(&closure));
    if is_large || is_lost(since) || is_lost(version) {
        return Ok(None);
    }
    let [earlier, later] = [since, version].map(|it| versions.open_in(catalog, Some(it)));
    let [earlier, later] = [earlier?, later?].map(VersionReader::without_hold);
    [&earlier, &later].into_iter().for_each(|reader| reader.replicas.weigh(Weight::Heavy));
    let compare = move |later: &Closure| {
        let [earlier, later] = [&earlier.bounded(), later].map(|it| it.naming_within(NAMES_BYTES_MAX));
        pack(VersionPair { from: (since, &earlier), to: (version, &later), same_ids })
    };
    later.run(compare).await
}

/// The patches in both forms, unless they are large.
fn pack(versions: VersionPair) -> Result<Option<PackedRows>, QueryError> {
    let (mut count, mut patches) = (0, Vec::new());
    for form in [Form::Expanded, Form::Canonical] {
        let mut text = BoundedBuffer(Some(Vec::new()));
        match (versions.patch(form, THREADS, &mut text), text.0) {
            (_, None) | (Err(QueryError::OverLimit(_)), _) => return Ok(None),
            (Ok(rows), _) if rows > ROWS_MAX => return Ok(None),
            (rows, Some(text)) => {
                count += rows?;
                patches.push(text);
            }
        }
    }
    let deletes = patches[0].split_inclusive(|&byte| byte == b'\n').any(|row| sign(row) < 0);
    let kind = if deletes { RowsKind::Any } else { RowsKind::Additions };
    // No row is empty, so an empty line parts them.
    let bytes = zstd::encode_all(&patches.join(&b'\n')[..], 3)?;
    Ok((bytes.len() <= PACKED_BYTES_MAX).then(|| PackedRows { count, bytes: bytes.into(), kind }))
}

/// Fails if the text is longer than two patches and the line between them can be.
fn unpack(packed: &PackedRows) -> io::Result<Vec<u8>> {
    let mut text = Vec::new();
    let mut decoder = zstd::Decoder::new(&packed.bytes[..])?.take(2 * TEXT_BYTES_MAX as u64 + 2);
    decoder.read_to_end(&mut text)?;
    if decoder.limit() == 0 { Err(damaged()) } else { Ok(text) }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the kept changes are damaged")
}

/// Gives up its text, and fails, once that is too long.
struct BoundedBuffer(Option<Vec<u8>>);

impl Write for BoundedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.take_if(|text| text.len() + bytes.len() > TEXT_BYTES_MAX);
        self.0.as_mut().ok_or(io::ErrorKind::FileTooLarge)?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Adds up some small steps and a patch of any size that is written to it, leaving out the rows that cancel.
pub struct NetChanges<'a, W> {
    steps: &'a [Arc<ChangeStep>],
    form: Form,
    seed: u64,
    /// For the hash of each triple of the steps, how often it has been added, less how often deleted.
    net: HashMap<[u64; 2], i8>,
    /// What has been written of the patch's current row.
    row: Vec<u8>,
    out: W,
}

impl<'a, W: Write> NetChanges<'a, W> {
    /// With `is_reversed`, the steps are taken backwards.
    pub fn new(steps: &'a [Arc<ChangeStep>], form: Form, is_reversed: bool, out: W) -> io::Result<Self> {
        let (net, row, seed) = (HashMap::new(), Vec::new(), fastrand::u64(..));
        let mut changes = Self { steps, form, seed, net, row, out };
        changes.for_each_row(|changes, row| {
            let net = changes.net.entry(hash(row, seed)).or_default();
            add(net, if is_reversed { -sign(row) } else { sign(row) })
        })?;
        Ok(changes)
    }

    /// Writes what is left of the steps' rows.
    pub fn finish(mut self) -> io::Result<()> {
        self.for_each_row(|changes, row| match changes.net.remove(&hash(row, changes.seed)) {
            None | Some(0) => Ok(()),
            Some(net) => changes.out.write_all(&[if net > 0 { b"A" } else { b"D" }, &row[1..]].concat()),
        })
    }

    fn for_each_row(&mut self, mut take: impl FnMut(&mut Self, &[u8]) -> io::Result<()>) -> io::Result<()> {
        for packed in self.steps.iter().filter_map(|step| step.packed()).filter(|rows| rows.count > 0) {
            let text = unpack(packed)?;
            let rows = Vec::from_iter(text.split_inclusive(|&byte| byte == b'\n'));
            let patch = rows.split(|row| *row == b"\n").nth(usize::from(self.form == Form::Canonical));
            patch.into_iter().flatten().try_for_each(|row| take(self, row))?;
        }
        Ok(())
    }
}

impl<W: Write> Write for NetChanges<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.net.is_empty() {
            return self.out.write(bytes);
        }
        let mut passed = Vec::new();
        for part in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.row.extend_from_slice(part);
            if part.ends_with(b"\n") {
                match self.net.get_mut(&hash(&self.row, self.seed)) {
                    Some(net) => add(net, sign(&self.row))?,
                    None => passed.extend_from_slice(&self.row),
                }
                self.row.clear();
            }
        }
        self.out.write_all(&passed).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// A triple is added and deleted by turns, so only damage can take its count far from zero.
fn add(net: &mut i8, sign: i8) -> io::Result<()> {
    *net = net.checked_add(sign).ok_or_else(damaged)?;
    Ok(())
}

fn sign(row: &[u8]) -> i8 {
    if row[0] == b'A' { 1 } else { -1 }
}

/// That of the row's triple, in halves so that a map's entries need no padding.
fn hash(row: &[u8], seed: u64) -> [u64; 2] {
    let whole = tessera_rdf::IdentityHash::of(&[&seed.to_le_bytes(), &row[1..]]);
    [whole as u64, (whole >> 64) as u64]
}

#[test]
fn rows_that_no_leader_records_are_refused() {
    let is_refused = |text: &[u8]| {
        let rows = StepRows::Small(PackedRows {
            count: 1,
            bytes: zstd::encode_all(text, 1).unwrap().into(),
            kind: RowsKind::Any,
        });
        let steps = [Arc::new(ChangeStep { since: 0, version: 1, at_ms: 0, rows, datasets: Vec::new() })];
        NetChanges::new(&steps, Form::Expanded, false, io::sink()).is_err()
    };
    let longest = [b"A".repeat(TEXT_BYTES_MAX - 1), b"\n".into()].concat();
    assert!(!is_refused(&[&longest[..], b"\n", &longest].concat()));
    assert!(is_refused(&[&longest[..], b"\nA", &longest].concat()));
    assert!(is_refused(&b"A <e:s> <e:p> <e:o> .\n".repeat(256)));
}
