//! The whole closure: as N-Triples, as a number of lines, and as a fingerprint.
//!
//! Each line comes from exactly one live entry in the by-subject order, so partitions can be read apart and
//! at once, and no line is repeated. Memory is one page for each thread, whatever the size of the closure.

use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tessera_rdf::{Fingerprint, Kind};
use tessera_store::{Id, Span};

use super::names::SAME_AS;
use super::pages::FETCH_ROWS;
use super::totals::CountSpec;
use crate::error::Result;
use crate::request::pattern::visible;
use crate::{Closure, Names, View};

/// Small enough to stay in the cache until it is copied.
const WRITE_BYTES: usize = 1 << 16;

/// How cliques are written out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    /// Every fact under every name.
    #[default]
    Expanded,
    /// Every fact once, between canonical members, and one `owl:sameAs` line for each other member.
    Canonical,
}

impl Form {
    pub(crate) fn view(self) -> View {
        if self == Self::Canonical { View::Canonical } else { View::Expanded }
    }
}

pub(crate) type TakeLine<'a> = &'a mut dyn FnMut([&[u8]; 3]) -> Result<()>;

impl Closure {
    /// The same reader, whose exports hold at most `bytes` of names in each thread, or else those of one triple.
    #[must_use]
    pub fn naming_within(&self, bytes: usize) -> Self {
        Self { names_bytes_max: bytes, ..self.clone() }
    }

    /// Writes the closure as N-Triples, reading `threads` partitions at once. Returns the number of lines.
    pub fn export(&self, form: Form, threads: usize, out: &mut (impl Write + Send)) -> Result<u64> {
        write_rows(&self.all_partitions(), threads, out, |partition, rows| {
            self.for_each_line(form, partition, |triple| rows.push("", &triple, ".\n"))
        })
    }

    /// Writes the triples that `list` gives for each partition, each on a line that begins with `prefix`.
    pub(crate) fn write_lines(
        &self,
        prefix: &str,
        threads: usize,
        out: &mut (impl Write + Send),
        list: impl Fn(usize, TakeLine) -> Result<()> + Sync,
    ) -> Result<u64> {
        write_rows(&self.all_partitions(), threads, out, |partition, rows| {
            list(partition, &mut |triple| rows.push(prefix, &triple, ".\n"))
        })
    }

    /// The number of lines that [`Closure::export`] would write.
    pub fn count(&self, form: Form) -> Result<u64> {
        if form == Form::Canonical {
            return self.stored_counts().map(|(facts, aliases)| facts + aliases.all);
        }
        let everything = CountSpec {
            keys: Id::MIN..Id::MAX,
            view: View::Expanded,
            predicate: None,
            by: None,
            is_exact: true,
            largest: None,
            partition: None,
        };
        let mut lines = 0;
        self.totals(&everything, FETCH_ROWS, &mut |totals| {
            let names = self.names(View::Expanded, totals.iter().map(|total| total.predicate).collect())?;
            lines +=
                totals.iter().map(|it| it.count * iris(&names, it.predicate).count() as u64).sum::<u64>();
            Ok(())
        })?;
        Ok(lines)
    }

    /// The fingerprint of the canonical lines that come from `partitions`. Those of all partitions merge into
    /// the closure's, so each node can take the partitions that it holds.
    pub fn fingerprint(&self, partitions: &[usize], threads: usize) -> Result<Fingerprint> {
        let parts = in_parallel(partitions, threads, |partition| {
            let mut part = Fingerprint::default();
            self.for_each_line(Form::Canonical, partition, |triple| {
                part.add(triple);
                Ok(())
            })?;
            Ok(part)
        })?;
        let mut whole = Fingerprint::default();
        parts.into_iter().for_each(|part| whole.merge(part));
        Ok(whole)
    }

    fn for_each_line(
        &self,
        form: Form,
        partition: usize,
        mut take: impl FnMut([&[u8]; 3]) -> Result<()>,
    ) -> Result<()> {
        let view = form.view();
        self.for_each_named(view, partition, visible(), &[0, 1, 2], |triples, names| {
            let Some(names) = names else { return self.expand_in_portions(triples[0], &mut take) };
            names.for_each_row(triples, |keys, terms| match terms {
                [[_, ..], [b'<', ..], [_, ..]] => take(terms),
                _ => take_product(keys.map(|key| names.of(key)), &mut take),
            })
        })?;
        if form == Form::Expanded {
            return Ok(());
        }
        self.for_each_named(view, partition, Span::predicate(Id::ALIAS_OF), &[0, 2], |aliases, names| {
            let names = names.expect("the canonical form holds no clique whole");
            aliases
                .iter()
                .try_for_each(|&[member, _, head]| take([names.one(member), SAME_AS, names.one(head)]))
        })
    }

    /// Hands `take` the expanded lines of a triple whose cliques are too large to hold.
    pub(super) fn expand_in_portions(
        &self,
        [subject, predicate, object]: [Id; 3],
        take: TakeLine,
    ) -> Result<()> {
        self.for_each_portion(predicate, |predicates| {
            self.for_each_portion(subject, |subjects| {
                self.for_each_portion(object, |objects| {
                    take_product([subjects, predicates, objects].map(|it| it.iter().copied()), take)
                })
            })
        })
    }

    /// Hands `take` the triples of `span`, some at a time, with the names of the terms at `positions` if those fit.
    fn for_each_named(
        &self,
        view: View,
        partition: usize,
        span: Span,
        positions: &[usize],
        mut take: impl FnMut(&[[Id; 3]], Option<&Names>) -> Result<()>,
    ) -> Result<()> {
        self.for_each_page(partition, span, |triples| {
            let keys = |range| terms_of(&triples[range], positions);
            self.for_each_names_that_fit(view, triples.len(), self.names_bytes_max, keys, |range, names| {
                take(&triples[range], names.as_ref())
            })
        })
    }
}

/// The rows of one partition, on their way to an output that it shares with others.
pub(crate) struct Rows<'a> {
    buffer: Vec<u8>,
    count: u64,
    write: &'a dyn Fn(&[u8]) -> io::Result<()>,
}

impl Rows<'_> {
    /// Adds a row in which a space follows each of the `terms`.
    #[inline(always)]
    pub fn push(&mut self, start: &str, terms: &[&[u8]], end: &str) -> Result<()> {
        if !start.is_empty() {
            self.buffer.extend_from_slice(start.as_bytes());
        }
        for term in terms {
            self.buffer.extend_from_slice(term);
            self.buffer.push(b' ');
        }
        self.buffer.extend_from_slice(end.as_bytes());
        self.count += 1;
        if self.buffer.len() >= WRITE_BYTES {
            (self.write)(&self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }
}

/// Writes the rows that `list` gives for each of `partitions`, and returns their number.
pub(crate) fn write_rows(
    partitions: &[usize],
    threads: usize,
    out: &mut (impl Write + Send),
    list: impl Fn(usize, &mut Rows) -> Result<()> + Sync,
) -> Result<u64> {
    let out = Mutex::new(out);
    let write = |bytes: &[u8]| out.lock().write_all(bytes);
    let counts = in_parallel(partitions, threads, |partition| {
        let mut rows = Rows { buffer: Vec::with_capacity(2 * WRITE_BYTES), count: 0, write: &write };
        list(partition, &mut rows)?;
        write(&rows.buffer)?;
        Ok(rows.count)
    })?;
    Ok(counts.into_iter().sum())
}

/// Hands `take` each line that users see with one of the subjects, one of the predicates and one of the objects.
pub(crate) fn take_product<'a>(
    [subjects, predicates, objects]: [impl Iterator<Item = &'a [u8]> + Clone; 3],
    take: TakeLine,
) -> Result<()> {
    for predicate in predicates.filter(|name| Kind::of(name) == Kind::Iri) {
        for subject in subjects.clone() {
            objects.clone().try_for_each(|object| take([subject, predicate, object]))?;
        }
    }
    Ok(())
}

/// The names of `predicate` that users see.
fn iris(names: &Names, predicate: Id) -> impl Iterator<Item = &[u8]> {
    names.of(predicate).filter(|name| Kind::of(name) == Kind::Iri)
}

/// The terms at `positions` of `triples`, with some of the repeats left out.
pub(crate) fn terms_of(triples: &[[Id; 3]], positions: &[usize]) -> Vec<Id> {
    let column = |&position: &usize| triples.iter().map(move |triple| triple[position]);
    without_most_repeats(positions.iter().flat_map(column))
}

/// Leaves out each of `ids` that a small table still remembers.
pub(crate) fn without_most_repeats(ids: impl Iterator<Item = Id>) -> Vec<Id> {
    const RECENT_BITS: u32 = 10;
    let (mut recent, mut kept) = ([u64::MAX; 1 << RECENT_BITS], Vec::new());
    ids.for_each(|id| {
        let slot = id.bits().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - RECENT_BITS);
        if std::mem::replace(&mut recent[slot as usize], id.bits()) != id.bits() {
            kept.push(id);
        }
    });
    kept
}

/// Does `work` for each of `partitions`, and starts no more once one has failed.
pub fn in_parallel<T: Send>(
    partitions: &[usize],
    threads: usize,
    work: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (next, results) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    let take_turns = || {
        while let Some(&partition) = partitions.get(next.fetch_add(1, Ordering::Relaxed)) {
            let result = work(partition).inspect_err(|_| next.store(partitions.len(), Ordering::Relaxed));
            results.lock().push(result);
        }
    };
    std::thread::scope(|scope| {
        (1..threads.min(partitions.len())).for_each(|_| _ = scope.spawn(take_turns));
        take_turns();
    });
    results.into_inner().into_iter().collect()
}
