//! Turns keys back into terms. A *key* is the id under which a term's triples are matched, and may stand for a whole
//! clique.
//!
//! This is the one place that knows what a clique looks like in each [`View`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashMap;
use tessera_rdf::{Terms, prefetch_bytes};
use tessera_store::Id;

use super::cache::{Clique, FEW_TERMS_MAX};
use super::cliques::too_large;
use super::places::Places;
use super::sort_by_owner;
use crate::error::Result;
use crate::request::expect_reply;
use crate::{Closure, Error, Reply, Request, Texts, View};

pub(crate) const SAME_AS: &[u8] = b"<http://www.w3.org/2002/07/owl#sameAs>";

/// Bounds the memory that one request takes at the owners, which no sandbox limits.
pub(super) const REPLIES_BYTES_MAX: usize = 4 << 20;
/// Added to each owner's share of the bytes, since its terms may be longer than the average.
const SLACK_BYTES_PER_OWNER: usize = 1 << 15;
/// For more keys than this, it pays to learn first where the cliques are.
const RANGES_KEYS_MIN: usize = 1 << 10;
/// The processor itself fetches the rest of a longer term.
const PREFETCHED_BYTES_MAX: usize = 128;
const KEYS_AHEAD: usize = 16;

/// The terms that some keys stand for.
#[derive(Debug, Default)]
pub struct Names {
    /// Lists of terms, each with its clique if it is one.
    lists: Vec<NameList>,
    places: Places,
}

#[derive(Debug)]
enum NameList {
    Fetched(Terms),
    Clique(Arc<Clique>),
}

impl NameList {
    #[inline]
    fn texts(&self) -> &Terms {
        match self {
            Self::Fetched(texts) => texts,
            Self::Clique(clique) => &clique.texts,
        }
    }
}

impl Names {
    /// The terms that `key` stands for: several only for a clique in [`View::Expanded`].
    #[inline]
    pub fn of(&self, key: Id) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        let (list, positions) = self.place(key);
        positions.map(move |position| self.lists[list].texts().get(position))
    }

    /// Its lists of terms, some of which no key may stand for.
    pub(crate) fn lists(&self) -> impl Iterator<Item = &Terms> {
        self.lists.iter().map(NameList::texts)
    }

    /// Which of those has the terms of `key`, and where.
    #[inline]
    pub(crate) fn place(&self, key: Id) -> (usize, Range<usize>) {
        let (list, start, end) = self.places.get(key).expect("the key has been named");
        (list as usize, start as usize..end as usize)
    }

    /// Hands `take` each of `rows`, with the term of each key that stands for just one, and else an empty one.
    ///
    /// A page's names do not fit the processor's cache. So each step is taken for many rows at once, and their misses overlap.
    #[inline]
    pub(crate) fn for_each_row<const N: usize>(
        &self,
        rows: &[[Id; N]],
        mut take: impl FnMut(&[Id; N], [&[u8]; N]) -> Result<()>,
    ) -> Result<()> {
        const ROWS_AT_ONCE: usize = 64;
        let (mut places, mut terms) = ([(0, 0, 0); ROWS_AT_ONCE], [[&[][..]; N]; ROWS_AT_ONCE]);
        for rows in rows.chunks(ROWS_AT_ONCE) {
            for column in 0..N {
                let is_one_key = rows.iter().all(|row| row[column] == rows[0][column]);
                let distinct = if is_one_key { &rows[..1] } else { rows };
                distinct.iter().for_each(|row| self.places.prefetch(row[column]));
                for (row, place) in distinct.iter().zip(&mut places) {
                    *place = self.places.get(row[column]).unwrap_or_default();
                }
                for (&(list, start, end), terms) in places[..distinct.len()].iter().zip(&mut terms) {
                    let is_alone = end == start + 1;
                    terms[column] =
                        if is_alone { self.lists[list as usize].texts().get(start as usize) } else { &[] };
                    prefetch_bytes(terms[column].as_ptr(), terms[column].len().min(PREFETCHED_BYTES_MAX));
                }
                let first = terms[0][column];
                terms[distinct.len()..rows.len()].iter_mut().for_each(|it| it[column] = first);
            }
            rows.iter().zip(&terms).try_for_each(|(row, terms)| take(row, *terms))?;
        }
        Ok(())
    }

    /// The first term that `key` stands for.
    #[inline]
    pub fn one(&self, key: Id) -> &[u8] {
        self.of(key).next().expect("a key stands for some term")
    }

    /// The same, as a string.
    pub(crate) fn text(&self, key: Id) -> String {
        String::from_utf8_lossy(self.one(key)).into_owned()
    }

    /// The IRI that `key` stands for, without its brackets.
    pub(crate) fn iri(&self, key: Id) -> String {
        self.text(key).trim_matches(['<', '>']).to_owned()
    }

    fn text_bytes(&self) -> usize {
        self.lists().map(Terms::text_bytes).sum()
    }

    fn append(&mut self, other: Self) {
        if self.lists.is_empty() {
            *self = other;
        } else {
            let first = self.lists.len() as u32;
            for (key, (list, start, end)) in other.places.iter() {
                self.places.insert(key, (first + list, start, end));
            }
            self.lists.extend(other.lists);
        }
    }

    fn rename(&mut self, key: Id, clique: &Arc<Clique>, start: usize, end: usize) {
        self.places.insert(key, (self.lists.len() as u32, start as u32, end as u32));
        self.lists.push(NameList::Clique(clique.clone()));
    }
}

impl Closure {
    /// The terms that `keys` stand for in `view`. Unless they are long, it takes one round trip, and two more if there are
    /// new cliques.
    pub fn names(&self, view: View, mut keys: Vec<Id>) -> Result<Names> {
        sort_by_owner(&mut keys);
        let (mut all, keys_of) = (Names::default(), |range: Range<usize>| keys[range].to_vec());
        let mut bytes = 0;
        self.for_each_names(view, keys.len(), REPLIES_BYTES_MAX, keys_of, |_, names| {
            // The last portion may pass the limit, so that no term is too long by itself.
            self.check_held(bytes)?;
            bytes += names.text_bytes();
            all.append(names);
            Ok(())
        })?;
        Ok(all)
    }

    /// Hands `take` ranges of `keys` in order, each with one term for each key, however many and long those are.
    pub(crate) fn for_each_texts(
        &self,
        view: View,
        keys: &[Id],
        mut take: impl FnMut(Range<usize>, &[&[u8]]) -> Result<()>,
    ) -> Result<()> {
        let (bytes_max, keys_of) =
            (self.clique_bytes_max.min(REPLIES_BYTES_MAX), |range: Range<usize>| keys[range].to_vec());
        self.for_each_names(view, keys.len(), bytes_max, keys_of, |range, names| {
            take(range.clone(), &Vec::from_iter(keys[range].iter().map(|&key| names.one(key))))
        })
    }

    /// Hands `take` ranges of `0..items` in order, each with the names of its keys, which `keys` lists. The
    /// ranges are as long as `bytes_max` allows, because terms and cliques may be of any size.
    pub(crate) fn for_each_names(
        &self,
        view: View,
        items: usize,
        bytes_max: usize,
        keys: impl Fn(Range<usize>) -> Vec<Id>,
        mut take: impl FnMut(Range<usize>, Names) -> Result<()>,
    ) -> Result<()> {
        self.for_each_names_that_fit(view, items, bytes_max, keys, |range, names| {
            take(range, names.ok_or_else(too_large)?)
        })
    }

    /// The same, but an item whose cliques are too large to hold comes alone and without names. That happens only in
    /// [`View::Expanded`], and [`Closure::for_each_portion`] has those.
    pub(crate) fn for_each_names_that_fit(
        &self,
        view: View,
        items: usize,
        bytes_max: usize,
        keys: impl Fn(Range<usize>) -> Vec<Id>,
        mut take: impl FnMut(Range<usize>, Option<Names>) -> Result<()>,
    ) -> Result<()> {
        let (mut start, mut length) = (0, items);
        while start < items {
            let range = start..items.min(start + length);
            let alone = range.len() == 1;
            let within = |bytes_max| self.names_within(view, keys(range.clone()), bytes_max);
            // A request without a bound makes its query a heavy one, so it is the last resort.
            let found = match within(bytes_max) {
                Ok(None) if alone => within(usize::MAX),
                Err(Error::OverLimit(_)) if alone && bytes_max < self.clique_bytes_max => within(usize::MAX),
                found => found,
            };
            match found {
                Ok(Some(names)) => {
                    (start, length) = (range.end, length + length.div_ceil(4));
                    take(range, Some(names))?;
                }
                Ok(None) | Err(Error::OverLimit(_)) if !alone => length = range.len().div_ceil(4),
                Err(Error::OverLimit(_)) if view == View::Expanded => {
                    start = range.end;
                    take(range, None)?;
                }
                failed => return failed.map(drop),
            }
        }
        Ok(())
    }

    pub(crate) fn names_within(
        &self,
        view: View,
        mut keys: Vec<Id>,
        bytes_max: usize,
    ) -> Result<Option<Names>> {
        sort_by_owner(&mut keys);
        let bytes_per_key = bytes_max / keys.len().max(1);
        let request = |ids: Vec<Id>| {
            let share = bytes_per_key.saturating_mul(ids.len()).saturating_add(SLACK_BYTES_PER_OWNER);
            Request::Texts(view, ids, share)
        };
        let (wanted, mut known) = (keys.len(), Texts::default());
        if wanted <= FEW_TERMS_MAX {
            keys.retain(|&key| {
                let Some(text) = self.cache.text(view, key) else { return true };
                known.0.push(&text);
                known.1.push((key, None));
                false
            });
        }
        let (_, replies) = self.ask_owners(keys, request)?;
        let fetched = replies.map(|reply| expect_reply!(reply, Reply::Texts(texts) => texts));
        let fetched = fetched.inspect(|texts| {
            if wanted <= FEW_TERMS_MAX {
                self.note_texts(view, texts);
            }
        });
        let mut names = Names { lists: Vec::new(), places: Places::with_capacity(wanted) };
        let mut shared = Vec::new();
        for (list, (texts, terms)) in (0..).zip(fetched.chain([known])) {
            for (position, &(id, clique)) in (0..).zip(&terms) {
                terms.get(position as usize + KEYS_AHEAD).inspect(|it| names.places.prefetch(it.0));
                names.places.insert(id, (list, position, position + 1));
                shared.extend(self.unless_alone(clique).map(|representative| (id, representative)));
            }
            names.lists.push(NameList::Fetched(texts));
        }
        if names.places.len() < wanted {
            return Ok(None);
        }
        let cliques = self.cliques(view, shared.iter().map(|&(_, head)| head).collect(), bytes_max)?;
        for (key, representative) in shared {
            let clique = &cliques[&representative];
            if view == View::Expanded {
                names.rename(key, clique, 0, clique.texts.len());
            } else if let Some(position) = clique.swapped_position(key) {
                names.rename(key, clique, position, position + 1);
            }
        }
        Ok(Some(names))
    }

    pub(crate) fn note_texts(&self, view: View, (texts, terms): &Texts) {
        for (text, &(key, clique)) in texts.iter().zip(terms) {
            if self.unless_alone(clique).is_none() {
                self.cache.note_text(view, key, text);
            }
        }
    }

    /// An owner cannot tell whether a hub has aliases, but the reader may know that it has none.
    fn unless_alone(&self, representative: Option<Id>) -> Option<Id> {
        representative.filter(|&id| self.hub_size(id) != Some(1))
    }

    /// How many terms each of `keys` stands for in `view`, without listing them.
    pub(crate) fn sizes(&self, view: View, keys: impl Iterator<Item = Id>) -> Result<CliqueSizes> {
        if view != View::Expanded {
            return Ok(CliqueSizes(HashMap::new()));
        }
        let mut keys = Vec::from_iter(keys.filter(|key| key.is_resource()));
        if keys.len() > RANGES_KEYS_MIN || self.cache.aliases.get().is_some() {
            let (_, ranges) = self.aliases_and_ranges()?;
            keys.retain(|&key| ranges.may_have(key));
        }
        let (hubs, mut others): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|&key| self.layout().is_hub(key));
        if others.len() <= FEW_TERMS_MAX {
            others.retain(|&key| self.cache.text(view, key).is_none());
        }
        let (asked, replies) = self.ask_owners(others, Request::Sizes)?;
        let sizes = replies.flat_map(|reply| expect_reply!(reply, Reply::Sizes(sizes) => sizes));
        if !hubs.is_empty() {
            self.hub_sizes()?;
        }
        let hubs = hubs.into_iter().filter_map(|hub| Some((hub, self.hub_size(hub)?)));
        Ok(CliqueSizes(asked.into_iter().zip(sizes).chain(hubs).filter(|&(_, size)| size > 1).collect()))
    }

    /// The size of the clique of `id`, if that is a hub and the sizes have been learnt.
    pub(crate) fn hub_size(&self, id: Id) -> Option<u64> {
        self.cache.hub_sizes.get()?.get(&id).copied()
    }

    /// The sizes of the hubs' cliques. They are cached, so that no query has to ask every partition merely to name a hub.
    pub fn hub_sizes(&self) -> Result<&BTreeMap<Id, u64>> {
        if let Some(known) = self.cache.hub_sizes.get() {
            return Ok(known);
        }
        if let Some(upstream) = self.shards.upstream() {
            return Ok(self.cache.hub_sizes.get_or_init(|| upstream.hub_sizes()));
        }
        let mut sizes: BTreeMap<Id, u64> = self.layout().hubs.keys().map(|&hub| (hub, 1)).collect();
        for reply in self.ask_each(self.all_partitions(), &Request::HubAliases)? {
            for (hub, aliases) in expect_reply!(reply, Reply::HubAliases(counts) => counts) {
                *sizes.entry(hub).or_default() += aliases;
            }
        }
        Ok(self.cache.hub_sizes.get_or_init(|| sizes))
    }
}

/// The keys that stand for more than one term.
pub(crate) struct CliqueSizes(HashMap<Id, u64>);

impl CliqueSizes {
    pub fn of(&self, key: Id) -> u64 {
        self.0.get(&key).copied().unwrap_or(1)
    }

    /// How many solutions there are with a term for each of `keys`, if each such choice comes `count` times.
    pub fn solutions(&self, count: u64, keys: impl Iterator<Item = Id>) -> u64 {
        keys.fold(count, |count, key| count.saturating_mul(self.of(key)))
    }
}
