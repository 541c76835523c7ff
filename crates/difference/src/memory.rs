//! Gives a corrected structure its labels back when the source delivers it again, so that its corrections still hold.
//!
//! The head cannot do that once a release has lacked the structure, or a purge has erased a row of it. Both first *remember* it: its
//! [form](crate::form), and its labels. Those may spell out a name, so they are encrypted under the rows, which only a delivery has.
//!
//! Invariant: no two living structures share a label. A label is remembered once at most, and whatever the head has under a remembered
//! label is taken to have gone, in each comparison. If the same rows then come, the two cancel out.
//!
//! A structure that has changed matches nothing. If it has a row like one that a purge has *cut* from the remembered one, that is a conflict.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;

use serde::{Deserialize, Serialize};
use tessera_rdf::{Action, Chunk, IdentityHash};

use crate::form::{Form, chunk_of, labels, quads, structures, unlabelled};
use crate::search::label_hash;
use crate::share::with_action;
use crate::{Hasher, Labels, Watch};

#[derive(Serialize, Deserialize)]
pub(crate) struct Remembered {
    shape: [u8; 8],
    /// A hash of the form's.
    pub check: [u8; 16],
    /// The hashes of the labels.
    pub nodes: Vec<[u8; 8]>,
    /// In the order of their ranks: how much each has in common with the one before, and the rest.
    labels: Vec<u8>,
    /// The positions of the rows that have been erased, in the order of the form. No filter would know them.
    pub erased: Vec<u32>,
}

/// A masked row that a purge has erased: the id of its correction, and the hashes of a label and of the row without labels.
pub(crate) type Cut = (String, [u64; 2]);

/// The remembered structures of one source.
#[derive(Default)]
pub struct Memory {
    all: Vec<Remembered>,
    /// The position of each label's structure.
    owners: HashMap<u64, usize>,
    /// So many of them are on record.
    recorded: usize,
    /// Each with whether it is on record.
    cuts: BTreeMap<Cut, bool>,
}

/// A chunk for each structure.
pub struct Settled {
    /// They add.
    pub came: Vec<Chunk>,
    /// They delete.
    pub went: Vec<Chunk>,
    /// The ids of the purged corrections that are found in conflict, and of those whose structures are all there.
    pub conflicts: BTreeMap<String, bool>,
}

impl Form<'_> {
    pub(crate) fn check(&self) -> [u8; 16] {
        IdentityHash::of(&[&self.hash.to_le_bytes()]).to_le_bytes()
    }

    /// Encrypts or decrypts, in counter mode.
    fn cipher(&self, first_node: [u8; 8], mut bytes: Vec<u8>) -> Vec<u8> {
        let first = u128::from(u64::from_le_bytes(first_node)) << 64;
        let mut stream = Vec::from_iter((first..).take(bytes.len().div_ceil(16)));
        Hasher::new(self.hash.to_le_bytes()).scramble(&mut stream);
        bytes
            .iter_mut()
            .zip(stream.iter().flat_map(|it| it.to_le_bytes()))
            .for_each(|(byte, mask)| *byte ^= mask);
        bytes
    }
}

impl Remembered {
    fn of(form: &Form) -> io::Result<Self> {
        let before = [&[][..]].into_iter().chain(form.labels.iter().copied());
        let rests = Vec::from_iter(form.labels.iter().zip(before).map(|(label, before)| {
            let same = label.iter().zip(before).take_while(|(one, other)| one == other).count();
            (same, &label[same..])
        }));
        let nodes = Vec::from_iter(form.labels.iter().map(|it| label_hash(it).to_le_bytes()));
        let labels = form.cipher(nodes[0], postcard::to_stdvec(&rests).map_err(io::Error::other)?);
        Ok(Self { shape: form.shape.to_le_bytes(), check: form.check(), nodes, labels, erased: Vec::new() })
    }

    /// Its labels, by those of a structure with the same `form`.
    pub fn labels_for<'a>(&self, form: &Form<'a>) -> io::Result<HashMap<&'a [u8], Vec<u8>>> {
        let plain = form.cipher(self.nodes[0], self.labels.clone());
        let rests: Vec<(usize, &[u8])> = postcard::from_bytes(&plain).map_err(io::Error::other)?;
        let old = rests.into_iter().scan(Vec::new(), |label, (same, rest)| {
            label.truncate(same);
            label.extend(rest);
            Some(label.clone())
        });
        Ok(form.labels.iter().copied().zip(old).collect())
    }

    /// The `structure` under these labels, given that its `form` is the same.
    fn relabel(&self, structure: &Chunk, form: &Form) -> io::Result<Chunk> {
        let erased = BTreeSet::from_iter(self.erased.iter().map(|at| form.rows[*at as usize]));
        let old = self.labels_for(form)?;
        Ok(chunk_of(
            quads(structure)
                .filter(|it| !erased.contains(it))
                .map(|(graph, triple)| (graph, triple.map(|it| old.get(it).map_or(it, |it| it)))),
        ))
    }
}

impl Memory {
    /// Adds what [`Memory::take_news`] has given for a record. Once the edits `are_ended`, only erasures count.
    pub fn read(&mut self, record: &[u8], are_ended: bool) -> io::Result<()> {
        let (some, cuts): (Vec<Remembered>, Vec<Cut>) =
            postcard::from_bytes(record).map_err(io::Error::other)?;
        some.into_iter().filter(|it| !are_ended || !it.erased.is_empty()).for_each(|it| self.insert(it));
        self.cuts.extend(cuts.into_iter().filter(|_| !are_ended).map(|it| (it, true)));
        self.recorded = self.all.len();
        Ok(())
    }

    fn insert(&mut self, new: Remembered) {
        let nodes = new.nodes.iter().map(|it| u64::from_le_bytes(*it));
        if !nodes.clone().any(|it| self.owners.contains_key(&it)) {
            self.owners.extend(nodes.map(|it| (it, self.all.len())));
            self.all.push(new);
        }
    }

    /// Adds one of the [`structures`], unless it has a label that is remembered.
    pub fn remember(&mut self, structure: &Chunk) -> io::Result<()> {
        Remembered::of(&Form::of(structure)?).map(|it| self.insert(it))
    }

    /// The same for one of which an erasure has `left` only some rows.
    pub fn remember_erased(&mut self, structure: &Chunk, left: &Chunk) -> io::Result<()> {
        let (form, left) = (Form::of(structure)?, BTreeSet::from_iter(quads(left)));
        let erased = (0..).zip(&form.rows).filter(|it| !left.contains(it.1)).map(|it| it.0).collect();
        Remembered::of(&form).map(|it| self.insert(Remembered { erased, ..it }))
    }

    /// Notes those `rows` of remembered structures that a purge takes from the `correction` with this id. Gives their labels.
    /// If the labels that are `present` are given, the rows of any others count too: their structures went before anybody remembered them.
    pub fn note_cut(
        &mut self,
        correction: &str,
        rows: &Chunk,
        present: Option<&Labels>,
    ) -> io::Result<Labels> {
        let mut labels = Labels::default();
        for cut in unlabelled(&chunk_of(quads(rows)))?.filter(|it| {
            self.owners.contains_key(&it[0]) || present.is_some_and(|all| !all.0.contains(&it[0]))
        }) {
            self.cuts.entry((correction.to_owned(), cut)).or_default();
            labels.0.insert(cut[0]);
        }
        Ok(labels)
    }

    /// Whether no structure is remembered.
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// What is not on record yet, if anything, and whether that has an erased structure.
    pub fn take_news(&mut self) -> io::Result<Option<(Vec<u8>, bool)>> {
        let cuts = self
            .cuts
            .iter_mut()
            .filter_map(|(cut, is_recorded)| (!std::mem::replace(is_recorded, true)).then_some(cut));
        let cuts = Vec::from_iter(cuts);
        let news = &self.all[std::mem::replace(&mut self.recorded, self.all.len())..];
        let record = postcard::to_stdvec(&(news, &cuts)).map_err(io::Error::other)?;
        Ok((news.len() + cuts.len() > 0).then(|| (record, news.iter().any(|it| !it.erased.is_empty()))))
    }

    /// For a comparison with a head of which edits name these labels.
    pub fn watch(&self, edited: Labels) -> Watch {
        let mut shapes = HashMap::new();
        self.all.iter().for_each(|it| *shapes.entry(u64::from_le_bytes(it.shape)).or_default() += 1);
        Watch {
            held: Labels(self.owners.keys().copied().collect()),
            edited,
            shapes,
            cut: self.cuts.keys().map(|it| it.1[1]).collect(),
        }
    }

    fn owner(&self, structure: &Chunk) -> Option<usize> {
        labels(structure).find_map(|it| self.owners.get(&label_hash(it)).copied())
    }

    /// Decides about all watched rows that `came` and `went`, and remembers those that go. `sift` takes out of the relabelled rows what masks hide.
    /// Among the other rows that came, the nodes have [found](Watch::cut_among) some `hashes`.
    pub fn settle(
        &mut self,
        [came, went]: [&[Chunk]; 2],
        mut hashes: BTreeSet<u64>,
        sift: impl FnOnce(Chunk) -> io::Result<Chunk>,
    ) -> io::Result<Settled> {
        let (mut settled, mut sides) = (
            Settled { came: Vec::new(), went: Vec::new(), conflicts: BTreeMap::new() },
            HashMap::<_, [Vec<_>; 2]>::new(),
        );
        for structure in structures(went) {
            match self.owner(&structure) {
                Some(owner) => sides.entry(owner).or_default()[1].push(structure),
                None => settled.went.push(structure),
            }
        }
        // Of equal structures, those that the head has are taken first, from the end.
        let (mut order, mut free) = (Vec::from_iter(0..self.all.len()), HashMap::<_, Vec<_>>::new());
        order.sort_by_key(|it| sides.contains_key(it));
        order.into_iter().for_each(|it| free.entry(self.all[it].check).or_default().push(it));
        let mut back = Vec::new();
        for structure in structures(came) {
            let form = Form::of(&structure)?;
            match free.get_mut(&form.check()).and_then(Vec::pop) {
                Some(owner) => back.push(self.all[owner].relabel(&structure, &form)?),
                None => settled.came.push(structure),
            }
        }
        for structure in &settled.came {
            hashes.extend(unlabelled(structure)?.map(|it| it[1]));
        }
        let (absent, mut unsure) = (BTreeSet::from_iter(free.values().flatten()), BTreeSet::new());
        for (id, [label, row]) in self.cuts.keys() {
            let is_absent = self.owners.get(label).is_none_or(|it| absent.contains(it));
            *settled.conflicts.entry(id.clone()).or_default() |= is_absent && hashes.contains(row);
            unsure.extend(is_absent.then_some(id));
        }
        settled.conflicts.retain(|id, is_found| *is_found || !unsure.contains(id));
        for structure in structures(&[sift(chunk_of(back.iter().flat_map(quads)))?]) {
            let owner = self.owner(&structure).expect("it has remembered labels");
            sides.entry(owner).or_default()[0].push(structure);
        }
        settled.went.iter().try_for_each(|it| self.remember(it))?;
        for [came, went] in sides.into_values() {
            if BTreeSet::from_iter(came.iter().flat_map(quads)) != went.iter().flat_map(quads).collect() {
                settled.came.extend(came);
                settled.went.extend(went);
            }
        }
        let went = settled.went.into_iter().map(|it| with_action(it, Action::Delete)).collect();
        Ok(Settled { went, ..settled })
    }
}
