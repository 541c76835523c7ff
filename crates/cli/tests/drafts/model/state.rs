//! What writes mean. It knows nothing of clusters, and leaves out blank nodes and rules.
//!
//! A row is asserted if the filter passes it, and either its last edit adds it, or its source's head has it and no edit masks it.

use std::collections::{BTreeMap, BTreeSet};

pub type Graph = u8;
/// Each stands for one triple, of which it is the subject.
pub type Terms = BTreeSet<u8>;
pub type Rows = BTreeSet<(Graph, u8)>;
/// The name of a draft, or none for the live data.
pub type Place = Option<&'static str>;

/// How a request to write is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Release,
    ReleaseAgain,
    /// The publisher's patch, which adds its terms and deletes the others but the first.
    SourcePatch,
    File,
    FileAsEdit,
    FileAgain,
    /// A file that deletes.
    Patch,
    Insert,
    Delete,
    DeleteEverywhere,
    Drop,
    /// `DELETE WHERE` of all of a graph.
    DeleteAll,
    /// From a graph that the same update has filled.
    Move,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    pub kind: Kind,
    pub graph: Graph,
    pub terms: Terms,
}

/// A write that was saved.
#[derive(Clone, Debug)]
pub struct Batch {
    pub id: String,
    sent: Write,
    /// Those that a purge has left.
    terms: Terms,
    is_final: bool,
    /// How many live changes there were when it was sent.
    seen: usize,
    /// Whether it ends the edits of its graph. A release does if it was its source's first when it was saved.
    resets: bool,
    /// All that was asserted when it was saved, if its rows were worked out from that. Otherwise they are whenever it is replayed.
    held: Option<Rows>,
}

#[derive(Clone, Debug)]
enum Change {
    Batch(Batch),
    Withdrawal(String),
}

/// What must come of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Done,
    /// It succeeds, and saves nothing.
    Unchanged,
    Refused,
    /// A cluster may refuse it to be safe.
    DoneOrRefused,
}

#[derive(Default)]
struct State<'a> {
    heads: BTreeMap<Graph, &'a Batch>,
    /// Whether the last edit of a row adds it.
    edits: BTreeMap<(Graph, u8), bool>,
}

#[derive(Clone, Debug, Default)]
struct Draft {
    /// How many live changes there were when it began.
    seen: usize,
    changes: Vec<Change>,
    /// Whether a purge has made a live batch final that it was to withdraw.
    is_overtaken: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    live: Vec<Change>,
    drafts: BTreeMap<&'static str, Draft>,
    pub filter: Terms,
    /// How many live changes the last restore had.
    restored: usize,
}

impl Write {
    fn is_release(&self) -> bool {
        matches!(self.kind, Kind::Release | Kind::ReleaseAgain | Kind::SourcePatch)
    }

    fn is_file(&self) -> bool {
        matches!(self.kind, Kind::File | Kind::FileAsEdit | Kind::FileAgain)
    }

    fn masks(&self) -> bool {
        matches!(self.kind, Kind::Patch | Kind::Delete | Kind::DeleteEverywhere)
    }

    fn reaches(&self, graph: Graph) -> bool {
        self.graph == graph || self.kind == Kind::DeleteEverywhere
    }

    /// Whether `ingest` derives the same id for both.
    fn is_same_file(&self, other: &Self) -> bool {
        (self.graph, &self.terms) == (other.graph, &other.terms)
            && ![self.kind, other.kind].contains(&Kind::SourcePatch)
            && [Self::is_file, Self::is_release, |it: &Self| it.kind == Kind::Patch]
                .iter()
                .any(|is| is(self) && is(other))
    }
}

impl<'a> State<'a> {
    fn apply(&mut self, batch: &'a Batch) {
        let Write { kind, graph, .. } = batch.sent;
        let held = batch.held.clone().unwrap_or_else(|| self.rows());
        self.edits.retain(|row, _| !batch.resets || row.0 != graph);
        match kind {
            Kind::Release | Kind::ReleaseAgain | Kind::SourcePatch => _ = self.heads.insert(graph, batch),
            Kind::Drop => _ = self.heads.remove(&graph),
            Kind::DeleteEverywhere => {
                self.edits.extend(
                    held.into_iter().filter(|row| batch.terms.contains(&row.1)).map(|row| (row, false)),
                );
            }
            Kind::DeleteAll | Kind::Move => {
                let wanted =
                    Rows::from_iter(batch.terms.iter().filter(|_| kind == Kind::Move).map(|&it| (graph, it)));
                self.edits
                    .extend(held.difference(&wanted).filter(|row| row.0 == graph).map(|&row| (row, false)));
                let added = wanted.iter().filter(|row| batch.held.is_none() || !held.contains(row));
                self.edits.extend(added.map(|&row| (row, true)));
            }
            _ => self.edits.extend(batch.terms.iter().map(|&term| ((graph, term), !batch.sent.masks()))),
        }
    }

    fn rows(&self) -> Rows {
        let supplied =
            self.heads.iter().flat_map(|(&graph, head)| head.terms.iter().map(move |&it| (graph, it)));
        supplied.chain(self.edits.keys().copied()).filter(|row| self.edits.get(row) != Some(&false)).collect()
    }
}

fn batches<'a>(changes: impl IntoIterator<Item = &'a Change>) -> impl Iterator<Item = &'a Batch> {
    changes.into_iter().filter_map(|it| if let Change::Batch(batch) = it { Some(batch) } else { None })
}

impl Model {
    /// A draft's come after all the live ones.
    fn changes(&self, place: Place) -> impl Iterator<Item = &Change> {
        self.live
            .iter()
            .chain(place.and_then(|it| self.drafts.get(it)).into_iter().flat_map(|it| &it.changes))
    }

    fn is_withdrawn(&self, place: Place, id: &str) -> bool {
        self.changes(place).any(|it| matches!(it, Change::Withdrawal(other) if other == id))
    }

    pub fn in_force(&self, place: Place) -> impl Iterator<Item = &Batch> {
        batches(self.changes(place)).filter(move |it| !self.is_withdrawn(place, &it.id))
    }

    fn state(&self, place: Place) -> State<'_> {
        let mut state = State::default();
        self.in_force(place).for_each(|batch| state.apply(batch));
        state
    }

    pub fn asserted(&self, place: Place) -> Rows {
        self.state(place).rows().into_iter().filter(|row| !self.filter.contains(&row.1)).collect()
    }

    /// The graphs that have a source.
    pub fn sources(&self) -> Vec<Graph> {
        self.state(None).heads.into_keys().collect()
    }

    pub fn drafts(&self) -> Vec<&'static str> {
        self.drafts.keys().copied().collect()
    }

    pub fn judge(&self, place: Place, write: &Write) -> Verdict {
        let (state, asserted) = (self.state(place), self.asserted(place));
        let head = state.heads.get(&write.graph);
        let is_same = |it: &Batch| it.sent.is_same_file(write);
        let is_saved = batches(self.changes(place)).any(is_same);
        let holds = write.terms.iter().all(|&term| asserted.contains(&(write.graph, term)) != write.masks());
        let is_in_draft = self.drafts.values().any(|draft| batches(&draft.changes).any(is_same));
        let adds_erased = (write.is_file() || matches!(write.kind, Kind::Insert | Kind::Move))
            && !write.terms.is_disjoint(&self.filter);
        match write.kind {
            Kind::Release if head.is_some_and(|it| it.sent.terms == write.terms) => Verdict::Unchanged,
            Kind::File | Kind::FileAsEdit | Kind::Patch if is_saved && holds => Verdict::Unchanged,
            Kind::File | Kind::FileAsEdit | Kind::Patch if is_saved => Verdict::Refused,
            Kind::File if head.is_some() => Verdict::Refused,
            Kind::SourcePatch if head.is_none() => Verdict::Refused,
            _ if adds_erased => Verdict::Refused,
            // That depends on whether the draft has the very id that is next.
            _ if place.is_none() && is_in_draft => Verdict::DoneOrRefused,
            _ => Verdict::Done,
        }
    }

    pub fn restore(&mut self) {
        self.restored = self.live.len();
    }

    /// Whether a `write` asks to apply anew a file that the last restore had.
    pub fn may_be_replay(&self, write: &Write) -> bool {
        matches!(write.kind, Kind::Release | Kind::ReleaseAgain | Kind::FileAgain)
            && batches(&self.live[..self.restored]).any(|it| it.sent.is_same_file(write))
    }

    pub fn save(&mut self, place: Place, id: String, sent: Write) {
        let is_first = sent.is_release() && !self.state(place).heads.contains_key(&sent.graph);
        let resets = is_first || matches!(sent.kind, Kind::ReleaseAgain | Kind::Drop);
        let heads = self.state(place).heads;
        let has_read = match sent.kind {
            Kind::DeleteEverywhere => !heads.is_empty(),
            Kind::Move => heads.contains_key(&sent.graph),
            kind => kind == Kind::DeleteAll,
        };
        let held = has_read.then(|| self.asserted(place));
        self.push(
            place,
            Change::Batch(Batch {
                id,
                terms: sent.terms.clone(),
                sent,
                is_final: false,
                resets,
                held,
                seen: self.live.len(),
            }),
        );
    }

    pub fn judge_withdrawal(&self, place: Place, batch: &Batch) -> Verdict {
        let is_head = self.state(place).heads.values().any(|it| it.id == batch.id);
        match () {
            () if batch.is_final => Verdict::Refused,
            () if batch.sent.is_release() && !is_head => Verdict::Refused,
            () if batch.sent.masks() && !batch.terms.is_disjoint(&self.filter) => Verdict::DoneOrRefused,
            () => Verdict::Done,
        }
    }

    pub fn withdraw(&mut self, place: Place, id: String) {
        self.push(place, Change::Withdrawal(id));
    }

    /// A draft is begun by its first request that succeeds, even if that saves nothing.
    pub fn open(&mut self, name: &'static str) {
        self.drafts.entry(name).or_insert(Draft { seen: self.live.len(), ..Draft::default() });
    }

    fn push(&mut self, place: Place, change: Change) {
        place.into_iter().for_each(|name| self.open(name));
        place.map_or(&mut self.live, |name| &mut self.drafts.get_mut(name).unwrap().changes).push(change);
    }

    /// Whether a draft withdraws a release on which a later one rests. What it shows then means nothing.
    pub fn is_torn(&self, name: &'static str) -> bool {
        let (place, live) = (Some(name), Vec::from_iter(self.in_force(None)));
        let rests_on = |base: &Batch, it: &Batch| {
            it.sent.is_release()
                && !it.resets
                && it.sent.graph == base.sent.graph
                && !self.is_withdrawn(place, &it.id)
        };
        let mut withdrawn = live
            .iter()
            .enumerate()
            .filter(|(_, it)| it.sent.is_release() && self.is_withdrawn(place, &it.id));
        withdrawn.any(|(at, base)| live[at + 1..].iter().any(|it| rests_on(base, it)))
    }

    /// The state after the first so many live changes, without the batches that the draft in some `place` withdraws.
    fn live_after(&self, count: usize, place: Place) -> State<'_> {
        let (live, mut state) = (&self.live[..count], State::default());
        let changes = || live.iter().chain(self.changes(place).skip(self.live.len()));
        let is_withdrawn = |id| changes().any(|it| matches!(it, Change::Withdrawal(other) if other == id));
        batches(live).filter(|it| !is_withdrawn(&it.id)).for_each(|batch| state.apply(batch));
        state
    }

    /// Whether a draft has the difference of a release from a head that is no longer the live one.
    pub fn is_off_head(&self, name: &'static str) -> bool {
        let own = || batches(&self.drafts[name].changes).filter(|it| !self.is_withdrawn(Some(name), &it.id));
        (0..super::GRAPHS).any(|graph| {
            let head = |count| self.live_after(count, Some(name)).heads.get(&graph).map(|it| it.id.clone());
            let first = own().find(|it| it.sent.graph == graph && (it.sent.is_release() || it.resets));
            first.is_some_and(|it| !it.resets && head(it.seen) != head(self.live.len()))
        })
    }

    /// What must come of comparing each head and each row that a draft writes three ways.
    fn compare_three_ways(&self, name: &'static str) -> Verdict {
        let (place, now) = (Some(name), self.live.len());
        let own = Vec::from_iter(
            batches(&self.drafts[name].changes).filter(|it| !self.is_withdrawn(place, &it.id)),
        );
        let (ours, theirs, mut verdicts) = (self.state(place), self.state(None), BTreeSet::new());
        for graph in BTreeSet::from_iter(own.iter().map(|it| it.sent.graph)) {
            let in_graph = || own.iter().filter(move |it| it.sent.graph == graph);
            let [our_head, their_head] = [&ours, &theirs].map(|it| it.heads.get(&graph));
            if let Some(first) = in_graph().find(|it| it.sent.is_release() || it.sent.kind == Kind::Drop)
                && self.live_after(first.seen, None).heads.get(&graph).map(|it| &it.id)
                    != their_head.map(|it| &it.id)
            {
                let is_same = our_head.map(|it| &it.sent.terms) == their_head.map(|it| &it.sent.terms);
                verdicts.insert(if is_same { Verdict::DoneOrRefused } else { Verdict::Refused });
            }
            let effect = |edit: Option<bool>| edit.filter(|adds| *adds || our_head.or(their_head).is_some());
            for term in (0..super::TERMS).filter(|it| !self.filter.contains(it)) {
                let edits = |it: &Batch| !it.sent.is_release() && it.sent.terms.contains(&term);
                let writes = |it: &&&Batch| it.sent.reaches(graph) && (it.resets || edits(it));
                let Some(last) = own.iter().rfind(writes).filter(|it| it.sent.kind != Kind::DeleteEverywhere)
                else {
                    continue;
                };
                let wanted = (!last.resets).then_some(!last.sent.masks());
                let [seen, live] =
                    [last.seen, now].map(|it| self.live_after(it, place).edits.get(&(graph, term)).copied());
                // A purge has left only the hash of that deletion.
                let is_void = wanted == Some(false) && self.asserted(place).contains(&(graph, term));
                if is_void || (live != seen && effect(live) != effect(wanted)) {
                    // After a purge nothing shows that a mask has ended.
                    let may_pass = !is_void
                        && (seen, live) == (Some(false), None)
                        && batches(&self.live).any(|it| it.is_final);
                    verdicts.insert(if may_pass { Verdict::DoneOrRefused } else { Verdict::Refused });
                }
            }
        }
        verdicts.first().copied().unwrap_or(Verdict::Done)
    }

    pub fn judge_publication(&self, name: &'static str) -> Verdict {
        let draft = &self.drafts[name];
        let batch_of = |change: &Change| match change {
            Change::Batch(batch) => batch.clone(),
            Change::Withdrawal(id) => {
                batches(self.changes(Some(name))).find(|it| it.id == *id).unwrap().clone()
            }
        };
        let unseen = Vec::from_iter(self.live[draft.seen..].iter().map(batch_of));
        let meets = |own: &Batch| {
            unseen.iter().any(|it| it.sent.reaches(own.sent.graph) || own.sent.reaches(it.sent.graph))
        };
        // A cluster may be stricter about these, or refuse them for another cause.
        let is_vague = |it: &Change| {
            matches!(it, Change::Withdrawal(_))
                || matches!(
                    batch_of(it).sent.kind,
                    Kind::DeleteEverywhere | Kind::File | Kind::DeleteAll | Kind::Move
                )
        };
        let has_vague = draft.changes.iter().chain(&self.live[draft.seen..]).any(is_vague)
            || batches(&self.live).any(|it| it.is_final);
        match self.compare_three_ways(name) {
            _ if draft.is_overtaken => Verdict::Refused,
            Verdict::Done if has_vague && draft.changes.iter().map(batch_of).any(|it| meets(&it)) => {
                Verdict::DoneOrRefused
            }
            verdict => verdict,
        }
    }

    pub fn end_draft(&mut self, name: &str, is_published: bool) {
        let draft = self.drafts.remove(name).unwrap();
        self.live.extend(draft.changes.into_iter().filter(|_| is_published));
    }

    /// No batch can be withdrawn any more. A draft keeps only the hashes of its deletions of triples that no live graph has.
    pub fn purge(&mut self) {
        let held = Terms::from_iter(self.asserted(None).iter().map(|row| row.1));
        let made_final = BTreeSet::from_iter(self.in_force(None).map(|it| it.id.clone()));
        for draft in self.drafts.values_mut() {
            let is_void = |it: &mut Change| matches!(it, Change::Withdrawal(id) if made_final.contains(id));
            draft.is_overtaken |= draft.changes.extract_if(.., is_void).count() > 0;
        }
        for name in self.drafts() {
            let in_force = BTreeSet::from_iter(self.in_force(Some(name)).map(|it| it.id.clone()));
            let mut later_masks = Vec::<Write>::new();
            for change in self.drafts.get_mut(name).unwrap().changes.iter_mut().rev() {
                let Change::Batch(batch) = change else { continue };
                if batch.sent.masks() && in_force.contains(&batch.id) {
                    later_masks.push(Write { terms: batch.terms.clone(), ..batch.sent.clone() });
                    batch.terms.retain(|term| held.contains(term));
                } else {
                    let graph = batch.sent.graph;
                    batch.terms.retain(|term| {
                        !later_masks.iter().any(|it| it.reaches(graph) && it.terms.contains(term))
                    });
                }
            }
        }
        for change in self.live.iter_mut().chain(self.drafts.values_mut().flat_map(|it| &mut it.changes)) {
            if let Change::Batch(batch) = change {
                batch.is_final = true;
            }
        }
    }
}
