//! Finds the *firm* pairs of a transitive predicate: those that a path of asserted edges joins once the changeset is in.
//!
//! Such a pair is true whatever else goes, so it needs no birth. Missing one is harmless, and so every limit here only misses some.
//!
//! The owner of a pair's subject answers for it. It fetches the edges above that subject, and keeps them for later questions. The old
//! closure names nearly all the terms up there, so a fetch takes a step for each *new* edge on a path, and not for each edge.

use hashbrown::HashMap;
use tessera_store::{Entry, Flags, Id, Order, Partition, Span};

use crate::{
    algorithms::for_each_under,
    maintain::{Context, Triples},
    state::{DIRECT, Store},
};

/// Each step of a fetch takes two exchanges.
const STEPS_MAX: usize = 8;
/// The pairs of so many subjects are held at a time.
const SUBJECTS_AT_ONCE: usize = 1024;

/// On an answer: the old closure has this pair too.
pub(super) const OLD: Flags = Flags::MARKED;
/// On what is sent about a term: the pair is an edge. The others only say which terms to ask about.
const EDGE: Flags = Flags::ASSERTED;
/// On an edge: the changeset adds it, so nothing has named the terms above it. On a request: it wants them named.
const UNCHARTED: Flags = Flags::MARKED;

/// The edges that one worker has fetched. They do not change during a deletion.
#[derive(Default)]
pub(super) struct Paths {
    /// The terms that have been asked about, each with a predicate, and their positions among the `terms`.
    positions: HashMap<(Id, Id), u32>,
    terms: Vec<Term>,
    edges: usize,
    walks: u64,
}

#[derive(Default)]
struct Term {
    parents: Vec<u32>,
    /// The last walk that came here.
    walk: u64,
}

impl Paths {
    /// Answers the `asked` pairs, whose subjects this worker owns, each for the partition that asked. The answers are the firm ones.
    /// The lost triples must have been retired, and `since` is all that the changeset has stored.
    pub fn answer(
        &mut self,
        mut asked: Vec<(Entry, u64)>,
        (before, since): (&Store, &Triples),
        worker: &mut Context,
    ) -> Vec<(usize, Entry)> {
        asked.sort_unstable_by_key(|&(pair, _)| (pair.key().partition(), pair));
        let is_same = |a: Entry, b: Entry| (a.predicate(), a.key()) == (b.predicate(), b.key());
        let by_subject = asked.chunk_by(|a, b| is_same(a.0, b.0));
        self.fetch(by_subject.clone().map(|same| same[0].0), since, worker);

        let mut firm = Vec::new();
        for same in by_subject {
            let Some(&start) = self.positions.get(&(same[0].0.predicate(), same[0].0.key())) else {
                continue;
            };
            let steps = self.walk(start);
            worker.statistics.work += steps;
            let is_reached = |&&(pair, _): &&(Entry, u64)| {
                let position = self.positions.get(&(pair.predicate(), pair.value()));
                position.is_some_and(|&it| self.terms[it as usize].walk == self.walks)
            };
            firm.extend(same.iter().filter(is_reached).map(|&(pair, asker)| (asker as usize, pair)));
            if worker.allowance.spend(steps) == 0 {
                break;
            }
        }
        for firm in firm.chunk_by_mut(|a, b| a.1.key().partition() == b.1.key().partition()) {
            let stored = before.partition(firm[0].1.key().partition()).expect("pairs come to their owners");
            let mut reader = stored.stored_reader(Order::BySubject);
            for same in firm.chunk_by_mut(|a, b| a.1 == b.1) {
                if reader.get(same[0].1).is_some_and(|it| it.is_live()) {
                    same.iter_mut().for_each(|(_, pair)| *pair = pair.with(OLD));
                }
            }
        }
        firm
    }

    /// Marks the terms that one or more edges lead to from `start`. Returns how many edges it took.
    fn walk(&mut self, start: u32) -> u64 {
        self.walks += 1;
        let (mut waiting, mut steps) = (self.terms[start as usize].parents.clone(), 1);
        while let Some(position) = waiting.pop() {
            let term = &mut self.terms[position as usize];
            if std::mem::replace(&mut term.walk, self.walks) != self.walks {
                waiting.extend(&term.parents);
            }
            steps += 1;
        }
        steps
    }

    /// Fetches the edges above the subjects of some `pairs`, which this worker owns.
    fn fetch(&mut self, pairs: impl Iterator<Item = Entry>, since: &Triples, worker: &mut Context) {
        let room = worker.exchange.budget.links;
        if self.size() > room / 2 {
            *self = Self::default();
        }
        let (mut own, mut wanted) = (Vec::new(), Vec::new());
        pairs.for_each(|pair| _ = self.position(pair.predicate(), pair.key(), UNCHARTED, room, &mut own));
        for own in own.chunks(SUBJECTS_AT_ONCE) {
            let mut found = Vec::new();
            read(own, since, worker, |_, pairs| found.extend(pairs));
            self.take_in(&found, room, &mut wanted);
        }
        let home = worker.store.stored().next().map_or(0, |it| it.index as u64);
        for _ in 0..STEPS_MAX {
            let requests = wanted.drain(..).map(|it| (it.key().partition(), (it, home)));
            let Some(mut requests) = worker.exchange.shuffle_if_any(requests) else { return };
            requests.sort_unstable_by_key(|&(it, _)| (it.key().partition(), it));
            let by_term = Vec::from_iter(requests.chunk_by(|a, b| a.0.bare() == b.0.bare()));
            let (terms, mut found) =
                (Vec::from_iter(by_term.iter().map(|same| same[same.len() - 1].0)), Vec::new());
            read(&terms, since, worker, |at, pairs| {
                for &(request, asker) in by_term[at] {
                    let is_wanted = |it: &&Entry| it.flags().has(EDGE) || request.flags().has(UNCHARTED);
                    found.extend(pairs.iter().filter(is_wanted).map(|&pair| (asker as usize, pair)));
                }
            });
            self.take_in(&worker.exchange.shuffle(found), room, &mut wanted);
        }
    }

    fn size(&self) -> usize {
        self.terms.len() + self.edges / 8
    }

    /// The position of a `term`. If it is new and there is `room`, a request with these `flags` is `wanted` for it.
    fn position(
        &mut self,
        predicate: Id,
        term: Id,
        flags: Flags,
        room: usize,
        wanted: &mut Vec<Entry>,
    ) -> Option<u32> {
        let known = self.positions.get(&(predicate, term)).copied();
        known.or_else(|| {
            (self.size() < room && term.is_resource()).then_some(())?;
            wanted.push(Entry::new(predicate, term, Id::MIN).with(flags));
            self.positions.insert((predicate, term), self.terms.len() as u32);
            self.terms.push(Term::default());
            Some(self.terms.len() as u32 - 1)
        })
    }

    /// Takes in what was `found` about some terms that were asked about.
    fn take_in(&mut self, found: &[Entry], room: usize, wanted: &mut Vec<Entry>) {
        for &pair in found {
            let (predicate, flags) = (pair.predicate(), pair.flags());
            let parent = self.position(predicate, pair.value(), flags.without(EDGE), room, wanted);
            if let Some(parent) = parent.filter(|_| flags.has(EDGE) && self.size() < room) {
                self.terms[self.positions[&(predicate, pair.key())] as usize].parents.push(parent);
                self.edges += 1;
            }
        }
    }
}

/// Hands over the position of each of the `requests` whose term has an edge, with that term's edges, and its other pairs if it wants those.
/// The requests must be sorted by partition first.
fn read(requests: &[Entry], since: &Triples, worker: &mut Context, mut take: impl FnMut(usize, &[Entry])) {
    let (mut first, place) = (0, |it: &Entry| (it.key().partition(), it.predicate()));
    for requests in requests.chunk_by(|a, b| place(a) == place(b)) {
        let ((index, predicate), terms) =
            (place(&requests[0]), Vec::from_iter(requests.iter().map(|it| it.key())));
        let mut both = worker.store.stored().zip(&since.partitions);
        let (stored, since) = both.find(|it| it.0.index == index).expect("terms come to their owners");
        let mut pairs = Vec::new();
        for (flags, needed) in [(UNCHARTED, Flags::NONE), (Flags::NONE, DIRECT)] {
            let own = Vec::from_iter((0..terms.len()).filter(|&at| requests[at].flags() == flags));
            let keys = Vec::from_iter(own.iter().map(|&at| terms[at]));
            let mut reader = stored.stored_reader(Order::BySubject).requiring(needed);
            for_each_under(&mut reader, Span::predicate(predicate), &keys, |at, it| {
                let flags = if it.flags().has(Flags::ASSERTED) { EDGE } else { Flags::NONE };
                pairs.extend(it.is_live().then(|| (own[at], it.bare().with(flags))));
            });
        }
        // An edge from an alias will be stored in other terms, and not as an asserted one.
        let representatives = stored.representatives(&terms);
        for_each_gained(since, predicate, &terms, |at, it| {
            pairs.extend((representatives[at] == terms[at]).then_some((at, it.with(EDGE | UNCHARTED))));
        });
        worker.statistics.work += (terms.len() + pairs.len()) as u64;
        pairs.sort_by_key(|it| it.0);
        let mut own = Vec::new();
        for same in pairs.chunk_by(|a, b| a.0 == b.0).filter(|it| it.iter().any(|it| it.1.flags().has(EDGE)))
        {
            own.splice(.., same.iter().map(|it| it.1));
            take(first + same[0].0, &own);
        }
        first += requests.len();
    }
}

/// Hands over the triples of the rising `subjects` that some graph has gained `since` the changeset began, each with its subject's position.
pub(super) fn for_each_gained(
    since: &Partition,
    predicate: Id,
    subjects: &[Id],
    mut take: impl FnMut(usize, Entry),
) {
    let (mut quads, mut next) = (since.quads(), Entry::default());
    for (at, span) in subjects.iter().map(|&it| Span::key(predicate, it)).enumerate() {
        if next < span.start {
            next = quads.first_possible(span.start);
        }
        if next < span.end {
            quads.within(span).for_each(|quad| take(at, quad.triple.bare()));
        }
    }
}
