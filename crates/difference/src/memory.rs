//! Gives a corrected structure its labels back when the source delivers it again, so that its corrections still hold.
//!
//! The head cannot do that once a release has lacked the structure, or a purge has erased a row of it. Both first *remember* it: its
//! [form](crate::form), and its labels. Those may spell out a name, so they are encrypted under the rows, which only a delivery has.
//!
//! Invariant: no two living structures share a label. A label is remembered once at most, and whatever the head has under a remembered
//! label is taken to have gone, in each comparison. If the same rows then come, the two cancel out.

use std::collections::{BTreeSet, HashMap};
use std::io;

use serde::{Deserialize, Serialize};
use tessera_rdf::{Action, Chunk, IdentityHash};

use crate::form::{Form, chunk_of, labels, quads, structures};
use crate::search::label_hash;
use crate::share::with_action;
use crate::{Hasher, Labels, Watch};

#[derive(Serialize, Deserialize)]
struct Remembered {
    shape: [u8; 8],
    /// A hash of the form's.
    check: [u8; 16],
    /// The hashes of the labels.
    nodes: Vec<[u8; 8]>,
    /// In the order of their ranks: how much each has in common with the one before, and the rest.
    labels: Vec<u8>,
}

/// The remembered structures of one source.
#[derive(Default)]
pub struct Memory {
    all: Vec<Remembered>,
    /// The position of each label's structure.
    owners: HashMap<u64, usize>,
    /// So many of them are on record.
    recorded: usize,
}

/// A chunk for each structure.
pub struct Settled {
    /// They add.
    pub came: Vec<Chunk>,
    /// They delete.
    pub went: Vec<Chunk>,
}

impl Form<'_> {
    fn check(&self) -> [u8; 16] {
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
        Ok(Self { shape: form.shape.to_le_bytes(), check: form.check(), nodes, labels })
    }

    /// The `structure` under these labels, given that its `form` is the same.
    fn relabel(&self, structure: &Chunk, form: &Form) -> io::Result<Chunk> {
        let plain = form.cipher(self.nodes[0], self.labels.clone());
        let rests: Vec<(usize, &[u8])> = postcard::from_bytes(&plain).map_err(io::Error::other)?;
        let old = rests.into_iter().scan(Vec::new(), |label, (same, rest)| {
            label.truncate(same);
            label.extend(rest);
            Some(label.clone())
        });
        let old = HashMap::<_, _>::from_iter(form.labels.iter().copied().zip(old));
        Ok(chunk_of(
            quads(structure).map(|(graph, triple)| (graph, triple.map(|it| old.get(it).map_or(it, |it| it)))),
        ))
    }
}

impl Memory {
    /// Adds what [`Memory::take_news`] has given for a record.
    pub fn read(&mut self, record: &[u8]) -> io::Result<()> {
        let some: Vec<Remembered> = postcard::from_bytes(record).map_err(io::Error::other)?;
        some.into_iter().for_each(|it| self.insert(it));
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

    /// What is not on record yet, if anything.
    pub fn take_news(&mut self) -> io::Result<Option<Vec<u8>>> {
        let news = &self.all[std::mem::replace(&mut self.recorded, self.all.len())..];
        (!news.is_empty()).then(|| postcard::to_stdvec(news)).transpose().map_err(io::Error::other)
    }

    /// For a comparison with a head of which edits name these labels.
    pub fn watch(&self, edited: Labels) -> Watch {
        let mut shapes = HashMap::new();
        self.all.iter().for_each(|it| *shapes.entry(u64::from_le_bytes(it.shape)).or_default() += 1);
        Watch { held: Labels(self.owners.keys().copied().collect()), edited, shapes }
    }

    fn owner(&self, structure: &Chunk) -> Option<usize> {
        labels(structure).find_map(|it| self.owners.get(&label_hash(it)).copied())
    }

    /// Decides about all watched rows that `came` and `went`, and remembers those that go. `sift` takes out of the relabelled rows what masks hide.
    pub fn settle(
        &mut self,
        [came, went]: [&[Chunk]; 2],
        sift: impl FnOnce(Chunk) -> io::Result<Chunk>,
    ) -> io::Result<Settled> {
        let (mut settled, mut sides) =
            (Settled { came: Vec::new(), went: Vec::new() }, HashMap::<_, [Vec<_>; 2]>::new());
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
