//! Finds the entries that match one atom, or says which partitions have them.

use std::{
    cell::{Cell, RefCell},
    sync::atomic::AtomicBool,
};

use hashbrown::HashMap;
use tessera_store::{Births, Entry, Flags, Id, Order, Partition, Reader, Span};

use super::{
    bundles::Pairs,
    functions::Finder,
    prefetch::{self, Prefetched},
    values::Bucket,
};
use crate::{
    dataflow::{Address, Exchange, unwind_if},
    plan::{Probe, Visit},
    state::{Age, Broadcast, Cardinalities, Store},
};

/// What a join reads.
#[derive(Clone, Copy)]
pub(crate) struct JoinInput<'a> {
    pub store: &'a Store<'a>,
    pub broadcast: &'a Broadcast,
    pub cardinalities: &'a Cardinalities,
    /// Triples to start from in place of the delta, for each of the store's partitions. Such a join asks about triples that
    /// are already stored, so it does not drop those from its candidates.
    pub given: Option<&'a [Partition]>,
    /// The join is given up when some worker's [work in the round](crate::Statistics::work) reaches this.
    pub work_max: u64,
}

/// A place where a plan runs: one partition, and all else that can be looked up there without a message.
pub(super) struct Site<'a> {
    pub partition: &'a Partition,
    pub given: Option<&'a Partition>,
    pub store: &'a Store<'a>,
    pub broadcast: &'a Broadcast,
    pub progress: &'a JoinProgress<'a>,
}

/// How far a join has got on this worker. All its sites share this.
pub(super) struct JoinProgress<'a> {
    /// Entries read, look-ups made and rows taken up.
    pub work: Cell<u64>,
    pub bucket: Cell<Bucket>,
    /// How many keys a seek takes at a time. It holds up to twice as many.
    pub seek_keys: usize,
    /// A join that finds nothing may go on for hours without an exchange, so it looks at this too.
    abandoned: &'a AtomicBool,
}

impl<'a> JoinProgress<'a> {
    pub fn new(exchange: &Exchange<'a>, buckets: f64) -> Self {
        Self {
            work: Cell::new(0),
            bucket: Cell::new(Bucket::first_of(buckets)),
            seek_keys: (exchange.budget.sorted_entries / 2).max(SEEK_KEYS_MIN),
            abandoned: exchange.abandoned,
        }
    }
}

impl<'a> Site<'a> {
    pub fn new(
        partition: &'a Partition,
        given: Option<&'a Partition>,
        input: JoinInput<'a>,
        progress: &'a JoinProgress<'a>,
    ) -> Self {
        Self { partition, given, store: input.store, broadcast: input.broadcast, progress }
    }

    #[inline]
    pub fn count(&self, work: usize) {
        self.progress.work.update(|sum| sum + work as u64);
        unwind_if(self.progress.abandoned);
    }

    pub fn reader(&self, order: Order, age: Age) -> Reader<'a> {
        match self.given {
            Some(given) if age == Age::Given => given.stored_reader(order),
            _ => self.store.reader(self.partition, order, age),
        }
    }
}

/// Predicate, key and value, with [`ANY`] for those that are not known.
pub(super) type Pattern = [Id; 3];
const ANY: Id = Id::MAX;

/// A list with this many entries is read only once to be counted.
const LONG_LIST: usize = 64;

/// A look-up that [tries few](Probe::tries_few) of its matches reads no more than about so many.
pub(super) const TRIED_LIST_MAX: usize = 512;

/// A step keeps the readers of at most so many predicates. Each holds a block of every segment.
const READERS_MAX: usize = 256;

/// A seek reads all its range again for each portion, so those must not be tiny.
const SEEK_KEYS_MIN: usize = 1 << 16;

/// `None` if nothing can match.
#[inline(always)]
pub(super) fn wanted(probe: &Probe, registers: &[Id]) -> Option<Pattern> {
    let column = |column: usize| if probe.given[column] { registers[probe.registers[column]] } else { ANY };
    Some([if probe.given[0] { probe.kind.stored(column(0))? } else { ANY }, column(1), column(2)])
}

/// Where the entries for a look-up lie.
#[derive(Clone, Copy, Default)]
pub(super) enum Route<'a> {
    #[default]
    Here,
    Broadcast(&'a [Entry]),
    Away(Address),
    /// The key is a hub, and the triple may lie with its subject or with its object.
    Ends([usize; 2]),
}

/// A step's latest look-up, which the next row is likely to repeat.
#[derive(Default)]
pub(super) struct Lookup<'a> {
    pub wanted: Option<Pattern>,
    pub route: Route<'a>,

    pub finder: Option<Box<Finder<'a>>>,
    matches: Vec<Entry>,
    /// Where to read on, if not all matches fitted.
    rest: Option<Span>,
    /// The predicate of the last look-up, its reader, and its broadcast tables. Readers are quickest if they only move
    /// forward, so each predicate has its own.
    current: Option<(Id, Option<Reader<'a>>, &'a [usize])>,
    readers: HashMap<Id, Option<Reader<'a>>>,
    /// Flags that entries need beyond the probe's.
    flags: Flags,
    /// If only [older triples](crate::plan::Take::Older) are taken.
    births: RefCell<Option<Births<'a>>>,
    /// If the atom has a key but no predicate: the entries for the shipped rows, and the key and value that `rest` is for.
    pub prefetched: Prefetched,
    ends: (Id, Option<Id>),
    buffer: Vec<Entry>,
    /// The number of matches of each long list that has been counted.
    counts: HashMap<Pattern, usize>,
    /// The version of the set that the matches were made into, if they were.
    pub set_version: Option<u64>,
    pub pairs: Pairs,
    /// The rows of the join's index that were found last.
    pub found: Vec<usize>,
    /// The terms and the rule of the latest comparison, and its outcome.
    pub compared: Option<([Option<Id>; 3], bool)>,
    /// For an intersection, the look-up of each atom whose matches are at hand, and that of each visit.
    parts: Vec<Self>,
    pub visits: Vec<Self>,
}

impl<'a> Lookup<'a> {
    #[inline(always)]
    pub fn is_for(&self, [predicate, key, value]: Pattern) -> bool {
        self.wanted.is_some_and(|own| own[1] == key && own[2] == value && own[0] == predicate)
    }

    /// Whether one of the matches is asserted, or was born before `limit`.
    pub fn is_older(&self, entry: Entry, limit: Id, site: &Site<'a>, order: Order) -> bool {
        let is_older = |birth: u32| u64::from(birth) < limit.bits();
        if let Route::Broadcast(_) = self.route {
            return site.broadcast.birth(entry, order).is_none_or(is_older);
        }
        let new = || Births::new(site.partition, order);
        entry.flags().has(Flags::ASSERTED)
            || self.births.borrow_mut().get_or_insert_with(new).get(entry).is_some_and(is_older)
    }

    /// Works out where the matches lie. A row that `has_arrived` was sent to every partition that may have some, so it gets
    /// only this one's.
    #[inline(always)]
    pub fn aim(&mut self, site: &Site<'a>, probe: &Probe, wanted: Pattern, has_arrived: bool) {
        let [predicate, key, value] = wanted;
        if self.current.as_ref().is_none_or(|current| current.0 != predicate) {
            self.switch_to(predicate, site, probe);
        }
        let tables = self.current.as_ref().map_or(&[][..], |current| current.2);
        let (is_spread, owner) = (key == ANY || site.store.is_spread(probe.order, key), key.partition());
        (self.wanted, self.set_version) = (Some(wanted), None);
        // A look-up without a predicate tries all predicates, which is affordable only for many keys at once. Shipping
        // collects those.
        self.route = if !is_spread && owner == site.partition.index && predicate != ANY {
            Route::Here
        } else if probe.order == Order::BySubject && key != ANY && !predicate.admits_subject(key) {
            Route::Broadcast(&[])
        } else if let Some(entries) = site.broadcast.get(tables, probe.order, key) {
            let place = (value != ANY).then(|| entries.binary_search_by_key(&value, |entry| entry.value()));
            site.count(1);
            Route::Broadcast(
                place.map_or(entries, |place| place.map_or(&[], |place| &entries[place..=place])),
            )
        } else if has_arrived {
            Route::Here
        } else if !is_spread || (value != ANY && value.partition() == owner) {
            Route::Away(Address::Partition(owner))
        } else if value != ANY {
            Route::Ends([owner, value.partition()])
        } else {
            Route::Away(Address::Everyone)
        };
    }

    #[cold]
    fn switch_to(&mut self, predicate: Id, site: &Site<'a>, probe: &Probe) {
        // A broadcast table does not say which of its triples are new.
        let is_broadcast = probe.age != Age::Delta && probe.given[1];
        let tables = if is_broadcast { site.broadcast.tables_of(predicate) } else { &[] };
        let reader = self.readers.remove(&predicate).flatten();
        if let Some((predicate, reader @ Some(_), _)) = self.current.replace((predicate, reader, tables)) {
            if self.readers.len() == READERS_MAX {
                self.readers.clear();
            }
            self.readers.insert(predicate, reader);
        }
    }

    /// Reads the first matches, if the route is [`Route::Here`].
    #[inline(always)]
    pub fn fetch(&mut self, site: &Site<'a>, probe: &Probe) {
        self.matches.clear();
        self.rest = None;
        let (Route::Here, Some([predicate, key, value])) = (self.route, self.wanted) else { return };
        self.rest = Some(match probe.given {
            [true, true, true] => {
                let triple = Entry::new(predicate, key, value);
                let found = match self.births.get_mut() {
                    Some(births) => births.stored(triple),
                    None => self.reader(site, probe).get(triple),
                };
                site.count(1);
                return self.matches.extend(found.filter(|entry| entry.is_live()));
            }
            [true, true, false] => Span::key(predicate, key),
            [true, false, _] => Span::predicate(predicate),
            [false, false, _] => probe.kind.span(),
            [false, true, _] => {
                if let Some(mut entries) = self.prefetched.get(key, site, probe) {
                    if value != ANY {
                        entries = &entries[entries.partition_point(|entry| entry.value() < value)..];
                    }
                    return self.matches.extend(entries.iter().take_while(|entry| entry.value() <= value));
                }
                self.ends = (key, (value != ANY).then_some(value));
                probe.kind.span()
            }
        });
        self.read_on(site, probe);
    }

    /// How many matches [`Lookup::fetch`] would give, roughly if they are many. One `Lookup` must not be used for both.
    #[inline]
    pub fn count(&mut self, site: &Site<'a>, probe: &Probe, wanted: Pattern, has_arrived: bool) -> usize {
        if !self.is_for(wanted) {
            self.aim(site, probe, wanted, has_arrived);
            self.matches.clear();
            self.fetch_unless_long(site, probe);
        }
        match self.matches().len() {
            0 => self.counts.get(&wanted).copied().unwrap_or(0),
            count => count,
        }
    }

    /// Intersects the values of the `probes`, and leaves the result as the matches. Returns false if some of them are not at
    /// hand.
    #[inline]
    pub fn intersect(&mut self, site: &Site<'a>, probes: &[Visit], registers: &[Id]) -> bool {
        self.parts.resize_with(probes.len(), Self::default);
        self.matches.clear();
        for (Visit { probe, .. }, part) in probes.iter().zip(&mut self.parts) {
            let Some(wanted) = wanted(probe, registers) else { return true };
            if !part.is_for(wanted) {
                part.aim(site, probe, wanted, false);
                part.matches.clear();
            }
            match part.route {
                Route::Broadcast([]) => return true,
                Route::Broadcast(_) | Route::Here => {}
                Route::Away(_) | Route::Ends(_) => return false,
            }
        }
        let mut shortest = (usize::MAX, 0);
        for (place, (Visit { probe, .. }, part)) in probes.iter().zip(&mut self.parts).enumerate() {
            let is_here = matches!(part.route, Route::Here);
            if is_here && (part.matches.is_empty() && !part.fetch_unless_long(site, probe) || part.has_more())
            {
                return false;
            }
            shortest = shortest.min((part.matches().len(), place));
        }
        site.count(shortest.0);
        let (before, [fewest, after @ ..]) = self.parts.split_at(shortest.1) else { return true };
        let has = |part: &Self, entry: &Entry| {
            part.matches().binary_search_by_key(&entry.value(), |it| it.value()).is_ok()
        };
        let mut others = before.iter().chain(after);
        let first = others.next();
        self.matches
            .extend(fewest.matches().iter().filter(|entry| first.is_none_or(|part| has(part, entry))));
        others.for_each(|part| self.matches.retain(|entry| has(part, entry)));
        true
    }

    /// Fetches the matches and returns true. But of a long list it only notes the length among the `counts`, if that can be
    /// told without reading it.
    #[inline]
    fn fetch_unless_long(&mut self, site: &Site<'a>, probe: &Probe) -> bool {
        let Some(wanted) = self.wanted.filter(|wanted| !self.counts.contains_key(wanted)) else {
            return false;
        };
        // Block headers count all entries, and not those with a flag. A probe that needs a flag has to read them.
        if let (Route::Here, [predicate, key, _], Flags::NONE) = (self.route, wanted, probe.flags) {
            let at_least = self.reader(site, probe).entries_at_least(Span::key(predicate, key));
            if at_least > 0 {
                self.counts.insert(wanted, at_least);
                return false;
            }
        }
        self.fetch(site, probe);
        self.counts.extend((self.matches.len() >= LONG_LIST).then_some((wanted, self.matches.len())));
        true
    }

    #[inline]
    pub fn matches(&self) -> &[Entry] {
        if let Route::Broadcast(entries) = self.route { entries } else { &self.matches }
    }

    #[inline]
    pub fn values(&self) -> impl Iterator<Item = Id> {
        self.matches().iter().map(|entry| entry.value())
    }

    pub fn has_more(&self) -> bool {
        self.rest.is_some()
    }

    /// Replaces the matches with the next ones. The first are then gone, so the look-up has to be made anew for the next row.
    pub fn fetch_more(&mut self, site: &Site<'a>, probe: &Probe) {
        self.matches.clear();
        (self.wanted, self.set_version) = (None, None);
        self.read_on(site, probe);
    }

    #[inline]
    fn read_on(&mut self, site: &Site<'a>, probe: &Probe) {
        let Some(mut span) = self.rest.take() else { return };
        if let [false, true, _] = probe.given {
            prefetch::read_some(self.ends, &mut span, site, probe, &mut self.matches);
            self.rest = (!span.is_empty()).then_some(span);
            return;
        }
        let (mut matches, mut buffer) = (std::mem::take(&mut self.matches), std::mem::take(&mut self.buffer));
        let (reader, matches_max) = (self.reader(site, probe), site.store.execution.tuning.matches_max);
        let matches_max = if probe.one_is_enough.is_some() { 1 } else { matches_max };
        let matches_max = if probe.tries_few { matches_max.min(TRIED_LIST_MAX) } else { matches_max };
        if reader.read(&mut span, &mut matches) {
            matches.retain(|entry| entry.is_live());
            while matches.len() < matches_max && reader.read(&mut span, &mut buffer) {
                matches.extend(buffer.iter().filter(|entry| entry.is_live()));
            }
        }
        site.count(1 + matches.len());
        (self.matches, self.buffer, self.rest) = (matches, buffer, (!span.is_empty()).then_some(span));
    }

    #[inline]
    fn reader(&mut self, site: &Site<'a>, probe: &Probe) -> &mut Reader<'a> {
        let (_, reader, _) = self.current.as_mut().expect("a look-up is aimed first");
        reader.get_or_insert_with(|| {
            let reader = site.reader(probe.order, probe.age).requiring(probe.flags | self.flags);
            if probe.one_is_enough.is_some() || probe.tries_few { reader.in_small_portions() } else { reader }
        })
    }

    /// From now on, finds only the stored entries that have `flags`.
    pub fn require(&mut self, flags: Flags) {
        if !self.requires(flags) {
            (self.flags, self.current, self.wanted) = (flags, None, None);
            self.readers.clear();
        }
    }

    pub fn requires(&self, flags: Flags) -> bool {
        self.flags.has(flags)
    }
}
