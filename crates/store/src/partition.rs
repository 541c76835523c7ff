//! One partition of a closure: a stack of segments.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use tessera_rdf::{Kind, Terms, packing::PackedTerms, prefetch, term_hash};

use crate::{
    Dictionary, DistinctTerms, Entry, Flags, Id, Order, QuadReader, Reader, Segment, Span, Strip, TermList,
    Tuples, WORD_BITS, dictionary::WantedTerm, gallop, id::TERMS_MAX, sort_words, sorted_run::Scan,
};

/// The wanted terms are compared in the order of the stored ones, so each is brought into the core's cache so many terms before its turn.
const TERMS_AHEAD: usize = 8;

/// The terms that hash to one partition, and the entries filed under them. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Partition {
    /// Which partition this is.
    pub index: usize,
    /// Oldest first.
    pub segments: Vec<Arc<Segment>>,
    shows_upper_layer: bool,
}

impl Partition {
    /// The partition with this index and these segments.
    pub fn new(index: usize, segments: Vec<Arc<Segment>>) -> Self {
        Self { index, segments, shows_upper_layer: true }
    }

    /// The same, but that its readers show the lower layer alone.
    #[must_use]
    pub fn lower_layer(&self) -> Self {
        Self { shows_upper_layer: false, ..self.clone() }
    }

    /// A reader of the entries in `order`, which shows [both layers as one](Reader::with_upper_facts).
    pub fn reader(&self, order: Order) -> Reader<'_> {
        let reader = self.stored_reader(order);
        if self.shows_upper_layer { reader.with_upper_facts() } else { reader }
    }

    /// A reader of the entries in `order` as they are stored.
    pub fn stored_reader(&self, order: Order) -> Reader<'_> {
        Reader::new(self.segments.iter().map(|segment| segment.run(order)))
    }

    /// A reader of the quads that [lie here](crate::Layout::graphs_partition).
    pub fn quads(&self) -> QuadReader<'_> {
        QuadReader::of(&self.segments)
    }

    /// The same for only some `graphs`, which must be sorted.
    pub fn quads_of<'a>(&'a self, graphs: &'a [Id]) -> QuadReader<'a> {
        self.quads().only(graphs)
    }

    /// The subjects that [`Quad::of_input_hub`](crate::Quad::of_input_hub) has recorded here.
    pub fn input_hubs(&self) -> Vec<Id> {
        let records = Span { start: Span::ALL.end, end: Entry::END };
        self.quads().within(records).map(|record| record.triple.key()).collect()
    }

    /// What is stored for each of the sorted by-subject `entries`, of which this is the [decider](crate::Layout::decider):
    /// its flags, or `None`.
    pub fn find(&self, entries: &[Entry]) -> Vec<Option<Flags>> {
        self.find_with(entries, Self::reader)
    }

    /// The same for entries as they are stored.
    pub fn find_stored(&self, entries: &[Entry]) -> Vec<Option<Flags>> {
        self.find_with(entries, Self::stored_reader)
    }

    /// The same for sorted `tuples`, in the order of their words. Those that are too few to scan their blocks for are left to
    /// `search`, which does what [`Partition::find_stored`] does.
    pub fn find_tuples(
        &self,
        tuples: &Tuples,
        search: impl FnOnce(&[Entry]) -> Vec<Option<Flags>>,
    ) -> Vec<Option<Flags>> {
        let mut scan = Scan::new(self.segments.iter().map(|segment| &segment.by_subject));
        let (mut found, mut left) = (Vec::with_capacity(tuples.len()), Tuples::default());
        // Where each strip that is left begins among those, and among all.
        let mut starts = Vec::new();
        for Strip { base, words } in tuples.strips() {
            for words in words.chunks(Scan::WANTED_MAX) {
                if base.key().partition() != self.index || !scan.find(Strip { base, words }, &mut found) {
                    starts.push((left.len(), found.len()));
                    left.extend(base, words.iter().copied());
                    found.resize(found.len() + words.len(), None);
                }
            }
        }
        if !left.is_empty() {
            let searched = left.in_own_order(search(&left.to_entries()));
            starts.into_iter().rfold(left.len(), |end, (start, position)| {
                found[position..][..end - start].copy_from_slice(&searched[start..end]);
                start
            });
        }
        found
    }

    fn find_with(&self, entries: &[Entry], reader: fn(&Self, Order) -> Reader<'_>) -> Vec<Option<Flags>> {
        self.find_in_both_orders(entries, |order, entries, found| {
            reader(self, order).get_each(entries, |position, stored| found[position] = Some(stored.flags()));
        })
    }

    /// Has `find` fill in what it finds for sorted entries of one order. The triples of hub subjects are found by object.
    pub(crate) fn find_in_both_orders<T: Copy>(
        &self,
        entries: &[Entry],
        find: impl Fn(Order, &[Entry], &mut [Option<T>]),
    ) -> Vec<Option<T>> {
        let mut found = vec![None; entries.len()];
        find(Order::BySubject, entries, &mut found);
        let of_hubs = entries.iter().zip(0..).filter(|(entry, _)| entry.key().partition() != self.index);
        let mut of_hubs = Vec::from_iter(of_hubs.map(|(entry, position)| (entry.flipped(), position)));
        if !of_hubs.is_empty() {
            of_hubs.sort_unstable();
            let (flipped, positions): (Vec<Entry>, Vec<usize>) = of_hubs.into_iter().unzip();
            let mut by_object = vec![None; flipped.len()];
            find(Order::ByObject, &flipped, &mut by_object);
            positions.into_iter().zip(by_object).for_each(|(position, it)| found[position] = it);
        }
        found
    }

    /// The number of terms, which is also the next sequence number.
    pub fn term_count(&self) -> u32 {
        self.segments.iter().map(|segment| segment.dictionary.sequences().end).max().unwrap_or(0)
    }

    /// A reader of the index that lists the terms by their hashes.
    pub fn term_index(&self) -> Reader<'_> {
        Reader::new(self.segments.iter().map(|segment| &segment.dictionary.index))
    }

    /// A reader of the same index, for the literals that it lists by their [values](Span::values).
    pub fn value_index(&self) -> Reader<'_> {
        Reader::new(self.segments.iter().flat_map(|segment| segment.dictionary.whole_index()))
    }

    /// The literal that `entry` of that index lists.
    pub fn literal(&self, entry: Entry) -> Id {
        let sequence = entry.value().bits() as u32;
        if sequence >= TERMS_MAX {
            self.segments.iter().for_each(|segment| segment.dictionary.check_index());
        }
        Id::new(Kind::Literal, self.index, sequence)
    }

    /// The id of each of `terms`, if this partition has it.
    pub fn ids(&self, terms: &Terms) -> Vec<Option<Id>> {
        let (list, positions) = TermList::from(&PackedTerms::new(terms.iter(), false)).into_distinct();
        let ids = self.ids_of_listed(&list);
        positions.into_iter().map(|position| ids[position as usize]).collect()
    }

    /// The same for the terms of a `list`.
    pub fn ids_of_listed(&self, list: &DistinctTerms) -> Vec<Option<Id>> {
        let mut ids = vec![None; list.terms.len()];
        if self.term_count() == 0 {
            return ids;
        }
        // Any number of terms may have one hash. So each stored one is listed once, and is then searched for among the wanted.
        let groups = Vec::from_iter(list.keys.chunk_by(|a, b| a.hash() == b.hash()));
        let hashes = Vec::from_iter(groups.iter().map(|group| Id::from_bits(group[0].hash().into())));
        let mut candidates = Vec::new();
        for index in self.segments.iter().map(|it| &it.dictionary.index).filter(|index| !index.is_empty()) {
            let mut number = 0;
            Reader::new([index]).for_each_under(Span::predicate(Id::MIN), &hashes, |entry| {
                number = gallop(number, hashes.len(), |it| hashes[it] < entry.key());
                // The position of the only term with this hash, or else the number of the group, after all positions.
                let wanted = if let [only] = groups[number] { only.position() } else { ids.len() + number };
                candidates.push((entry.value().bits() as u32, wanted));
            });
        }
        sort_by_sequence(&mut candidates);
        let (mut buffer, mut visited) = (Vec::new(), 0);
        self.visit_terms(&candidates, usize::MAX, |(sequence, wanted), text| {
            visited += 1;
            let ahead = |steps: usize| candidates.get(visited + steps * TERMS_AHEAD).map_or(0, |it| it.1);
            prefetch(&list.terms, ahead(2));
            list.terms.get(ahead(1)).inspect(|term| prefetch(list.bodies_from(term), 0));
            let mut compare = |position| list.compare_with(position, text, &mut buffer);
            let found = match wanted.checked_sub(ids.len()).map(|number| groups[number]) {
                None => compare(wanted).is_eq().then_some(wanted),
                Some(group) => {
                    group.binary_search_by(|key| compare(key.position())).ok().map(|it| group[it].position())
                }
            };
            if let Some(position) = found {
                ids[position] = Some(Id::new(Kind::of(text), self.index, sequence));
            }
        });
        ids
    }

    /// The terms that have one of these [`hashes`](term_hash), and perhaps a few others, each after its hash.
    pub fn ids_by_hash(&self, hashes: &[u64]) -> Vec<(u64, Id)> {
        let indexed = BTreeSet::from_iter(hashes.iter().map(|it| Id::from_bits(*it as u32 as u64)));
        let (indexed, mut candidates, mut found) = (Vec::from_iter(indexed), Vec::new(), Vec::new());
        for index in self.segments.iter().map(|it| &it.dictionary.index).filter(|index| !index.is_empty()) {
            Reader::new([index]).for_each_under(Span::predicate(Id::MIN), &indexed, |entry| {
                candidates.push((entry.value().bits() as u32, 0));
            });
        }
        sort_by_sequence(&mut candidates);
        self.visit_terms(&candidates, usize::MAX, |(sequence, _), text| {
            found.push((term_hash(text), Id::new(Kind::of(text), self.index, sequence)));
        });
        found
    }

    /// Has the page cache give up the terms and their index.
    pub fn forget_cached_terms(&self) {
        for dictionary in self.segments.iter().map(|segment| &segment.dictionary) {
            dictionary.text.leave_page_cache();
            dictionary.index.blocks.leave_page_cache();
        }
    }

    /// Calls `take` with the position and the text of each of `ids`, in the order that is cheapest to read.
    /// All of them must belong to this partition.
    pub fn texts(&self, ids: &[Id], take: impl FnMut(usize, &[u8])) {
        self.texts_within(ids, usize::MAX, take);
    }

    /// The same, but a term of more than `bytes_max` may be left out, to save the memory that unpacking it takes.
    pub fn texts_within(&self, ids: &[Id], bytes_max: usize, mut take: impl FnMut(usize, &[u8])) {
        assert!(ids.iter().all(|id| id.partition() == self.index), "a term of another partition");
        let mut wanted = Vec::from_iter(ids.iter().map(|id| id.sequence()).zip(0..));
        sort_by_sequence(&mut wanted);
        self.visit_terms(&wanted, bytes_max, |(_, position), text| take(position, text));
    }

    /// The representative of each of `ids`, which must belong to this partition. Most terms are their own.
    pub fn representatives(&self, ids: &[Id]) -> Vec<Id> {
        let mut representatives = ids.to_vec();
        let runs = self
            .segments
            .iter()
            .map(|it| &it.by_subject)
            .filter(|it| it.last_predicate() >= Some(Id::ALIAS_OF));
        if ids.is_empty() || runs.clone().next().is_none() {
            return representatives;
        }
        const POSITION_BITS: u32 = WORD_BITS - Id::BITS;
        let (mut reader, id_of) = (Reader::new(runs), |word: u64| Id::from_bits(word >> POSITION_BITS));
        for some in representatives.chunks_mut(1 << POSITION_BITS) {
            // No literal is an alias.
            let resources = some.iter().zip(0..).filter(|(id, _)| id.is_resource());
            let mut rising = Vec::from_iter(resources.map(|(id, at)| id.bits() << POSITION_BITS | at));
            sort_words(&mut rising, &mut vec![0; some.len()]);
            let (mut keys, mut rest) = (Vec::from_iter(rising.iter().copied().map(id_of)), &rising[..]);
            keys.dedup();
            reader.for_each_under(Span::predicate(Id::ALIAS_OF), &keys, |alias| {
                rest = &rest[gallop(0, rest.len(), |it| id_of(rest[it]) < alias.key())..];
                for word in rest.iter().take_while(|&&word| alias.is_live() && id_of(word) == alias.key()) {
                    some[(word % (1 << POSITION_BITS)) as usize] = alias.value();
                }
            });
        }
        representatives
    }

    /// Reads each block of text once, however many of the sorted `wanted` lie in it.
    fn visit_terms(
        &self,
        mut wanted: &[WantedTerm],
        bytes_max: usize,
        mut take: impl FnMut(WantedTerm, &[u8]),
    ) {
        let dictionaries = self.segments.iter().map(|segment| &segment.dictionary);
        while let Some((sequence, _)) = wanted.first() {
            let Some(holder) = dictionaries.clone().find(|it| it.sequences().contains(sequence)) else {
                dictionaries.for_each(Dictionary::check_index);
                panic!("an id from another closure");
            };
            let own;
            (own, wanted) = wanted.split_at(wanted.partition_point(|it| it.0 < holder.sequences().end));
            holder.visit(own, bytes_max, &mut take);
        }
    }
}

fn sort_by_sequence(wanted: &mut [WantedTerm]) {
    const POSITION_BITS: u32 = WORD_BITS - u32::BITS;
    if wanted.iter().any(|&(_, position)| position >> POSITION_BITS > 0) {
        return wanted.sort_unstable();
    }
    let mut words =
        Vec::from_iter(wanted.iter().map(|&(sequence, at)| u64::from(sequence) << POSITION_BITS | at as u64));
    sort_words(&mut words, &mut vec![0; wanted.len()]);
    for (term, word) in wanted.iter_mut().zip(words) {
        *term = ((word >> POSITION_BITS) as u32, (word % (1 << POSITION_BITS)) as usize);
    }
}

/// Which of the segments with these sizes, oldest first, are worth merging now: the newest few, once
/// at least `fan_in` of them are of like size.
///
/// A segment takes part only if the newer ones together are as large, so a byte's segment at least doubles
/// when it is rewritten, and the stack stays logarithmic.
pub fn segments_to_merge(bytes: &[u64], fan_in: usize) -> Option<Range<usize>> {
    let newer = |index: usize| bytes[index + 1..].iter().sum::<u64>();
    let start = (0..bytes.len()).find(|&index| bytes[index] <= newer(index))?;
    (bytes.len() - start >= fan_in).then_some(start..bytes.len())
}
