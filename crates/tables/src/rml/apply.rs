//! Applies a mapping. Each table is read once, its batches are mapped on all threads, and their lines are written in the order of the table.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use super::join::{FURTHER, Joined, Side, add_record};
use super::mapping::{Mapping, TriplesMap};
use super::row::{Row, Texts};
use super::table::Batch;
use super::terms::{Expression, Fault, Spare, TermMap, TermType};
use super::{Error, Result};
use crate::xsd::plain_number;

const JOINED_PIECE_BYTES: usize = 1 << 20;

/// How a mapping is applied.
#[derive(Clone, Copy)]
pub struct Settings {
    /// How many threads map rows.
    pub threads: usize,
    /// Only so many of the first records of each table give triples.
    pub limit: Option<u64>,
    /// Whether the lines are written as frames of zstd.
    pub compress: bool,
}

impl Settings {
    fn packed(self, lines: Vec<u8>) -> io::Result<Vec<u8>> {
        if self.compress && !lines.is_empty() { zstd::bulk::compress(&lines, -1) } else { Ok(lines) }
    }
}

/// What may be a mistake in the tables of a mapping.
#[derive(Debug)]
pub struct Findings {
    /// For the user.
    pub notices: Vec<String>,
    /// The names of the tables that have no rows.
    pub empty: Vec<String>,
}

/// What some rows have given.
#[derive(Default)]
struct Mapped {
    lines: Vec<u8>,
    /// The records of children and of parents.
    sides: [Vec<u8>; 2],
    rows: u64,
    /// For each reference, whether it has had a value.
    has_value: Vec<bool>,
}

/// Maps the rows of one table, or the one row of the triples maps that have none.
struct Mapper<'a> {
    mapping: &'a Mapping,
    table: Option<usize>,
    subjects: Texts,
    predicates: Texts,
    objects: Texts,
    graphs: Texts,
    spare: Spare,
    mapped: Mapped,
}

impl<'a> Mapper<'a> {
    fn new(mapping: &'a Mapping, table: Option<usize>) -> Self {
        let (subjects, predicates, objects, graphs, spare, mapped) = Default::default();
        Self { mapping, table, subjects, predicates, objects, graphs, spare, mapped }
    }

    /// A row that `is_past_limit` is only a parent.
    fn map(&mut self, row: &Row, is_past_limit: bool) -> Result<()> {
        let references = self.table.map_or(&[][..], |it| &self.mapping.tables[it].references);
        self.mapped.rows += 1;
        self.mapped.has_value.resize(references.len(), false);
        self.mapped.has_value.iter_mut().zip(0..).for_each(|(has, at)| *has |= !row.of(at).is_empty());
        let (table, maps) = (self.table, self.mapping.maps.iter().enumerate());
        for (number, map) in maps.filter(|it| it.1.table == table) {
            self.map_by(number, map, row, is_past_limit).map_err(
                |Fault(reference, why)| match reference {
                    Some(reference) => Error::BadInput(format!("column {:?}: {why}", references[reference])),
                    None => Error::BadInput(why),
                },
            )?;
        }
        Ok(())
    }

    fn map_by(
        &mut self,
        number: usize,
        map: &TriplesMap,
        row: &Row,
        is_past_limit: bool,
    ) -> Result<(), Fault> {
        let Self { mapping, subjects, predicates, objects, graphs, spare, mapped, .. } = self;
        let fill = |maps: &[TermMap], out: &mut Texts, spare: &mut Spare| {
            out.clear();
            maps.iter().try_for_each(|it| it.add_to(out, row, spare))
        };
        fill(std::slice::from_ref(&map.subject), subjects, spare)?;
        for (at, join) in mapping.joins.iter().enumerate().filter(|it| it.1.parent == number) {
            for key in keys((at, Side::Parent), &join.parent_keys, row, spare)? {
                subjects.iter().for_each(|it| {
                    add_record(&mut mapped.sides[Side::Parent as usize], [&[&key], &[it], &[]])
                });
            }
        }
        for property in map.properties.iter().filter(|_| !is_past_limit && subjects.len() > 0) {
            fill(&property.predicates, predicates, spare)?;
            fill(&property.objects, objects, spare)?;
            fill(&property.graphs, graphs, spare)?;
            if property.graphs.is_empty() {
                graphs.end();
            }
            let joins = property
                .joins
                .iter()
                .map(|&at| keys((at, Side::Child), &mapping.joins[at].child_keys, row, spare));
            let keys = joins.collect::<Result<Vec<_>, _>>()?;
            for (subject, predicate) in
                subjects.iter().flat_map(|it| predicates.iter().map(move |other| (it, other)))
            {
                for graph in graphs.iter() {
                    let (before, after) = (
                        [subject, " ", predicate, " "],
                        [" ", graph, if graph.is_empty() { ".\n" } else { " .\n" }],
                    );
                    for object in objects.iter() {
                        before
                            .iter()
                            .chain([&object])
                            .chain(&after)
                            .for_each(|it| mapped.lines.extend_from_slice(it.as_bytes()));
                    }
                    let children = &mut mapped.sides[Side::Child as usize];
                    keys.iter().flatten().for_each(|key| add_record(children, [&[key], &before, &after]));
                }
            }
        }
        Ok(())
    }
}

/// One for each choice of a value for each of the `conditions` of a join.
///
/// Numbers meet by their value, and texts by their spelling. A number meets the text that spells it plainly, or as its own table does.
fn keys(
    (join, side): (usize, Side),
    conditions: &[Expression],
    row: &Row,
    [values, _]: &mut Spare,
) -> Result<Vec<String>, Fault> {
    conditions.iter().try_fold(vec![join.to_string()], |keys, condition| {
        condition.evaluate(row, TermType::Literal, values)?;
        let mut longer = Vec::new();
        for (at, value) in values.iter().enumerate() {
            let is_number = matches!(condition.datatype_of(at, row), "double" | "decimal");
            let may_differ = is_number || (matches!(side, Side::Parent) && value.contains(['.', 'e', 'E']));
            let plain = may_differ.then(|| plain_number(value)).flatten().filter(|it| it != value);
            let mut add = |text: &str, is_further: bool| {
                longer.extend(keys.iter().map(|key| match is_further {
                    true => format!("{FURTHER}{key} {FURTHER}{} {text}", text.len()),
                    false => format!("{key} {} {text}", text.len()),
                }));
            };
            add(plain.as_deref().filter(|_| is_number).unwrap_or(value), false);
            if plain.is_some() {
                add(value, !is_number || matches!(side, Side::Child));
            }
        }
        Ok(longer)
    })
}

/// A batch, its file, the number of its first record, and where its outcome goes.
type Work<'a> = (Box<dyn Batch + 'a>, &'a Path, u64, SyncSender<Result<Mapped>>);

impl Mapping {
    /// Writes N-Quads, given the `files` at each of its [places](Self::places). A line may come twice.
    pub fn apply(
        &self,
        files: &[Vec<PathBuf>],
        settings: Settings,
        out: &mut impl Write,
    ) -> Result<Findings> {
        let (mut joined, mut notices, mut empty) = (Joined::new(), Vec::new(), Vec::new());
        let mut write = |mapped: &Mapped| {
            joined.add(Side::Child, &mapped.sides[0])?;
            joined.add(Side::Parent, &mapped.sides[1])?;
            out.write_all(&mapped.lines)
        };
        let mut constant = Mapper::new(self, None);
        constant.map(&Row::default(), false)?;
        write(&Mapped {
            lines: settings.packed(std::mem::take(&mut constant.mapped.lines))?,
            ..constant.mapped
        })?;
        for (number, (table, files)) in self.tables.iter().zip(files).enumerate() {
            let (mut rows, mut has_value) = (0, vec![false; table.references.len()]);
            notices.extend(self.map_table(number, files, settings, |mapped| {
                rows += mapped.rows;
                has_value.iter_mut().zip(&mapped.has_value).for_each(|(all, some)| *all |= some);
                write(&mapped)
            })?);
            let name = table.name();
            let unused = table
                .references
                .iter()
                .zip(has_value)
                .filter(|it| rows > 0 && !it.1 && settings.limit.is_none());
            notices.extend(unused.map(|it| format!("{name}: no row has a value for {:?}", it.0)));
            empty.extend((rows == 0).then(|| name.to_owned()));
        }
        let mut lines = Vec::new();
        let orphans = joined.for_each_line(|pieces| {
            pieces.iter().for_each(|it| lines.extend_from_slice(it));
            if lines.len() < JOINED_PIECE_BYTES {
                Ok(())
            } else {
                out.write_all(&settings.packed(std::mem::take(&mut lines))?)
            }
        })?;
        out.write_all(&settings.packed(lines)?)?;
        notices.extend(
            (orphans > 0).then(|| format!("{orphans} keys of joins match no parent, and give no triple")),
        );
        Ok(Findings { notices, empty })
    }

    fn map_table(
        &self,
        table: usize,
        files: &[PathBuf],
        settings: Settings,
        mut take: impl FnMut(Mapped) -> io::Result<()>,
    ) -> Result<Vec<String>> {
        let threads = settings.threads.max(1);
        // The reader waits for room in the second, so the first never fills.
        let ((work, to_do), (outcomes, in_order)) =
            (sync_channel::<Work>(threads + 2), sync_channel(threads));
        let to_do = Mutex::new(to_do);
        let is_parent = self.joins.iter().any(|it| self.maps[it.parent].table == Some(table));
        let records_max = settings.limit.filter(|_| !is_parent).unwrap_or(u64::MAX);
        std::thread::scope(|scope| {
            (0..threads).for_each(|_| _ = scope.spawn(|| self.work(table, &to_do, settings, records_max)));
            let reader = scope.spawn(move || {
                let (mut first, mut is_wanted, mut notices) = (0, true, Vec::new());
                for file in files {
                    let read = self.tables[table].read(file, &mut |batch| {
                        let ((outcome, awaited), records) = (sync_channel(1), batch.records() as u64);
                        is_wanted = is_wanted
                            && outcomes.send(awaited).is_ok()
                            && work.send((batch, file, first, outcome)).is_ok();
                        first += records;
                        is_wanted &= first < records_max;
                        is_wanted
                    });
                    notices.extend(
                        read.map_err(|it| it.at(file.display()))?
                            .map(|it| format!("{}: {it}", file.display())),
                    );
                    if !is_wanted {
                        break;
                    }
                }
                Ok(notices)
            });
            for outcome in in_order {
                take(outcome.recv().map_err(|_| io::Error::other("a thread has failed"))??)?;
            }
            reader
                .join()
                .unwrap_or_else(|_| Err(Error::BadInput(format!("{} is damaged", files[0].display()))))
        })
    }

    fn work(&self, table: usize, to_do: &Mutex<Receiver<Work>>, settings: Settings, records_max: u64) {
        let (mut mapper, mut row, mut bytes) = (Mapper::new(self, Some(table)), Row::default(), 0);
        let next = || to_do.lock().ok()?.recv().ok();
        while let Some((batch, file, first, outcome)) = next() {
            mapper.mapped.lines.reserve(bytes);
            let done = (0..batch.records()).zip(first..records_max).try_for_each(|(record, number)| {
                let is_past_limit = settings.limit.is_some_and(|limit| number >= limit);
                let done = batch.rows(record, number, &mut row, &mut |row| mapper.map(row, is_past_limit));
                done.map_err(|error| error.at(format_args!("{}: {}", file.display(), batch.place(record))))
            });
            let mapped = std::mem::take(&mut mapper.mapped);
            bytes = mapped.lines.len() + mapped.lines.len() / 8;
            _ = outcome
                .send(done.and_then(|()| Ok(Mapped { lines: settings.packed(mapped.lines)?, ..mapped })));
        }
    }
}
