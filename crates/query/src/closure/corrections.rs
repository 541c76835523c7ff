//! How the rows of edits stand to the heads of sources. It takes a few look-ups for each row, whatever the size of the heads.
//!
//! A row's state depends only on its own place: its subject and predicate, or the anchor of its structure. It is in conflict if
//! - it is masked, the head lacks it, and has a [new value](super::rivals) in its place that nobody has edited;
//! - it is of a structure that the head has replaced by a [successor](super::structures) which is not as the edit wants; or
//! - the head had agreed with it, and has *turned*: it has a masked row again, or has dropped an added one.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use tessera_api::{CorrectionState, Hook, Traces};
use tessera_rdf::{Kind, UNNAMED_GRAPH, graph_hash, term_hash};
use tessera_store::Id;

use super::ages::{Age, Ages, Bases, identity};
use super::pages::FETCH_ROWS;
use super::rivals::{Left, Suspect, Value, Values};
use crate::error::Result;
use crate::request::quads::{GraphFilter, StoredStanding, WhichGraphs};
use crate::{Closure, Pattern, View, shortened};

static UNFOLDED: std::sync::LazyLock<Ages> = std::sync::LazyLock::new(Ages::default);

/// What the record of an edit tells.
#[derive(Debug)]
pub struct Edit {
    /// That of its batch.
    pub sequence: u64,
    /// A hash of that batch's id, which no restore changes.
    pub(super) batch: u64,
    hooks: Vec<Hook>,
    /// The position of the hook for each graph and node.
    nodes: HashMap<[u64; 2], usize>,
    pub(super) facts: HashSet<u64>,
    /// Whether a purge has left no slots of its masks. A new value beside one that it adds is then the only sign of a conflict.
    has_lost_masks: bool,
}

impl Edit {
    /// That of the batch with this `id`.
    pub fn new(id: &str, sequence: u64, traces: &Traces, has_lost_masks: bool) -> Self {
        let hooks = Vec::from_iter(traces.hooks().cloned());
        let nodes = hooks
            .iter()
            .enumerate()
            .flat_map(|(at, it)| it.nodes.iter().map(move |node| ([it.graph, *node], at)));
        let (nodes, facts) = (nodes.collect(), traces.facts().copied().collect());
        Self { sequence, batch: term_hash(id.as_bytes()), hooks, nodes, facts, has_lost_masks }
    }

    pub(super) fn knows(&self, fact: impl FnOnce() -> Age) -> bool {
        !self.facts.is_empty() && self.facts.contains(&fact().hash(0))
    }
}

/// What is left of a row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowTerms {
    /// As N-Triples writes them. Rows share the text of a term.
    Text([Arc<str>; 3]),
    /// Of a purged mask: the IRI of its graph, and the hashes of its subject and predicate.
    Hashed(Arc<str>, [u64; 2]),
}

/// One row of an edit.
#[derive(Clone, Debug)]
pub struct EditedRow {
    /// Its batch.
    pub edit: Arc<Edit>,
    /// Its triple.
    pub terms: RowTerms,
    /// Whether it adds that, or else masks it.
    pub adds: bool,
    /// Whether its edit also masks a link to its subject.
    pub is_below_mask: bool,
    /// Its key, if a purged mask keeps it out of the releases.
    pub key: Option<u64>,
    /// Then also whether the head has it, and the sequence at which that last changed.
    pub hidden: Option<(bool, u64)>,
}

/// How a row stands in one graph.
#[derive(Clone, Debug)]
pub struct Judged {
    /// Its position among the edited rows.
    pub at: usize,
    /// The IRI of the graph.
    pub graph: Arc<str>,
    /// Whether the edit leaves it added.
    pub adds: bool,
    /// Its state.
    pub state: CorrectionState,
    /// Whether the head has it.
    pub is_supplied: bool,
    /// Whether the head has gone back on agreeing with it.
    pub has_turned: bool,
    /// Whether it is masked, and the head has dropped it.
    pub has_left: bool,
    /// In a conflict, a triple that the head has instead. Long terms are cut.
    pub rival: Option<Arc<[String; 3]>>,
    /// What a purge must note for the state to stay.
    pub facts: Vec<u64>,
}

/// A row in one graph.
pub(super) struct Placed<'a> {
    at: usize,
    pub row: &'a EditedRow,
    pub graph: Id,
    iri: Arc<str>,
    keys: Pattern,
    pub adds: bool,
    pub standing: StoredStanding,
    pub ages: &'a Ages,
    pub hook: Option<&'a Hook>,
}

impl<'a> Placed<'a> {
    fn new(
        (at, row, keys): (usize, &'a EditedRow, Pattern),
        (graph, iri): (Id, Arc<str>),
        (adds, standing): (bool, StoredStanding),
        bases: &'a Bases,
    ) -> Self {
        let hook_of = |node| row.edit.nodes.get(&[graph_hash(&iri), node]).map(|it| &row.edit.hooks[*it]);
        let hook = match &row.terms {
            RowTerms::Text([subject, _, object]) => {
                let mut ends =
                    [subject].into_iter().chain(adds.then_some(object)).filter(|it| it.starts_with('_'));
                ends.find_map(|it| hook_of(term_hash(it.as_bytes())))
            }
            RowTerms::Hashed(_, [subject, _]) => hook_of(*subject),
        };
        Self { at, row, graph, keys, adds, standing, ages: bases.get(&*iri).unwrap_or(&UNFOLDED), hook, iri }
    }

    pub fn identity(&self) -> u128 {
        match &self.row.terms {
            RowTerms::Text(terms) => identity(terms.each_ref().map(|it| it.as_bytes())),
            RowTerms::Hashed(..) => 0,
        }
    }

    fn is_supplied(&self) -> bool {
        self.standing.supplied_since.is_some() || self.row.hidden.is_some_and(|it| it.0)
    }

    fn turn(&self) -> Age {
        Age::Turned { edit: self.row.edit.batch, row: self.identity() }
    }

    fn has_ever_left(&self) -> bool {
        self.standing.last_left > Some(self.ages.base) || self.ages.has(|| Age::Left { row: self.identity() })
    }

    pub fn has_turned(&self) -> bool {
        let (edit, base, StoredStanding { supplied_since, last_left, .. }) =
            (&self.row.edit, self.ages.base, self.standing);
        self.is_supplied() != self.adds
            && match (self.row.hidden, supplied_since.or(last_left).filter(|it| *it > base)) {
                (Some((_, turned_at)), _) if supplied_since.is_none() => turned_at > edit.sequence,
                (_, Some(turned_at)) => turned_at > edit.sequence && self.has_ever_left(),
                (_, None) => self.ages.has(|| self.turn()) || edit.knows(|| self.turn()),
            }
    }

    /// Its own place, unless a hook stands for that.
    pub fn suspect(&self) -> Option<Suspect<'a>> {
        let [subject, predicate, object] = self.keys;
        (self.hook.is_none() && (!self.adds || self.row.edit.has_lost_masks)).then_some(())?;
        let (identity, is_named) = (self.identity(), |it: &Id| it.kind() != Kind::Blank);
        let left = if self.adds { Left::Never } else { self.ages.left(identity, self.standing) };
        let pattern = match subject.filter(is_named) {
            Some(_) => [subject, Some(predicate?), None],
            // Its structure was not recorded, so it can be known only by the row itself.
            None if left == Left::Never || self.row.is_below_mask => return None,
            None => [None, predicate, Some(object.filter(is_named)?)],
        };
        Some(Suspect { edit: &self.row.edit, graph: self.graph, pattern, identity, left, ages: self.ages })
    }

    fn judged(&self) -> Judged {
        let (is_supplied, has_turned) = (self.is_supplied(), self.has_turned());
        let state = match is_supplied == self.adds {
            true => CorrectionState::Agreed,
            false if has_turned => CorrectionState::Conflict,
            false => CorrectionState::Applies,
        };
        let facts = Vec::from_iter((has_turned && self.adds).then(|| self.turn().hash(0)));
        Judged {
            at: self.at,
            graph: self.iri.clone(),
            adds: self.adds,
            state,
            is_supplied,
            has_turned,
            has_left: !self.adds && !is_supplied && self.has_ever_left(),
            rival: None,
            facts,
        }
    }
}

pub(super) fn shown(value: &Value) -> Arc<[String; 3]> {
    Arc::new(value.terms.map(shortened))
}

impl Closure {
    /// One for each graph in which one of the `edited` rows has had no later edit.
    pub fn judge_edits(&self, edited: &[EditedRow], bases: &Bases) -> Result<Vec<Judged>> {
        let placed = self.placed(edited, bases)?;
        let mut rows = Vec::from_iter(placed.iter().map(Placed::judged));
        let lacking = placed.iter().enumerate().filter(|it| !it.1.is_supplied());
        let (positions, suspects): (Vec<_>, Vec<_>) =
            lacking.filter_map(|(at, it)| Some((at, it.suspect()?))).unzip();
        self.for_each_value(&suspects, Values::Present, |position, value| {
            let (suspect, row) = (&suspects[position], &mut rows[positions[position]]);
            if suspect.is_new(value) {
                row.facts.extend((!suspect.came_after_edit(value)).then(|| suspect.fact(value).hash(0)));
                if !value.is_edited {
                    row.state = CorrectionState::Conflict;
                    row.rival.get_or_insert_with(|| shown(value));
                }
            }
        })?;
        self.excuse_gaps(&placed, &mut rows)?;
        self.judge_structures(&placed, &mut rows)?;
        Ok(rows)
    }

    /// A source that has merely lacked a masked row for a while has not agreed to the value that the edit puts in its place.
    fn excuse_gaps(&self, placed: &[Placed], rows: &mut [Judged]) -> Result<()> {
        let mut by_graph = BTreeMap::<_, Vec<_>>::new();
        for (position, row) in placed.iter().enumerate().filter(|(at, it)| rows[*at].has_turned && !it.adds) {
            if let [subject @ Some(_), predicate @ Some(_), _] = row.keys {
                by_graph.entry(row.graph).or_default().push((position, [subject, predicate, None]));
            }
        }
        for (graph, turned) in by_graph {
            let patterns = Vec::from_iter(turned.iter().map(|it| it.1));
            self.quads(&patterns, &GraphFilter::among([graph]), None, FETCH_ROWS, &mut |found| {
                for (at, _, standing) in
                    self.standings(found.iter().map(|it| (it.1, WhichGraphs::One(graph))))?
                {
                    let position = turned[found[at].0].0;
                    let is_own = standing.edit == Some((placed[position].row.edit.sequence, true));
                    if is_own && standing.supplied_since.is_none() {
                        rows[position].state = CorrectionState::Applies;
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Each of the `edited` rows, in each graph in which it has had no later edit.
    fn placed<'a>(&self, edited: &'a [EditedRow], bases: &'a Bases) -> Result<Vec<Placed<'a>>> {
        let known = self.known_terms(edited)?;
        let whole = whole_triples(&known);
        let standings = self
            .standings(whole.iter().map(|&(at, it)| (it, WhichGraphs::EditedBy(edited[at].edit.sequence))))?;
        let named = standings.iter().map(|it| it.1).filter(|&graph| graph != Id::UNNAMED_GRAPH);
        let (names, mut iris) =
            (self.names(View::Asserted, named.collect())?, HashMap::<Id, Arc<str>>::new());
        let mut placed = Vec::from_iter(standings.into_iter().map(|(position, graph, standing)| {
            let name =
                || if graph == Id::UNNAMED_GRAPH { UNNAMED_GRAPH.into() } else { names.iri(graph).into() };
            let (at, iri) = (whole[position].0, iris.entry(graph).or_insert_with(name).clone());
            Placed::new(
                (at, &edited[at], known[at]),
                (graph, iri),
                (standing.edit.is_some_and(|it| it.1), standing),
                bases,
            )
        }));
        let mut graphs = HashMap::new();
        for (at, row) in edited.iter().enumerate() {
            let RowTerms::Hashed(iri, _) = &row.terms else { continue };
            if !graphs.contains_key(iri) {
                graphs.insert(iri, self.key_of_iri(iri)?);
            }
            let own = Placed::new(
                (at, row, known[at]),
                (graphs[iri].unwrap_or(Id::MIN), iri.clone()),
                Default::default(),
                bases,
            );
            // A graph without a key has no rows, so nothing is to be looked for.
            placed.push(if graphs[iri].is_some() {
                own
            } else {
                Placed { keys: [None; 3], hook: None, ..own }
            });
        }
        Ok(placed)
    }

    /// Each of them in the graph with this `iri`, as it stood after a `sequence`, whatever later edits say.
    pub(super) fn placed_in<'a>(
        &self,
        iri: &str,
        sequence: u64,
        (edited, known): (&'a [EditedRow], &[Pattern]),
        bases: &'a Bases,
    ) -> Result<Vec<Placed<'a>>> {
        let Some(graph) = self.key_of_iri(iri)? else { return Ok(Vec::new()) };
        let (whole, mut standings) = (whole_triples(known), vec![StoredStanding::default(); known.len()]);
        for (at, _, standing) in
            self.standings_at(sequence, whole.iter().map(|it| (it.1, WhichGraphs::One(graph))))?
        {
            standings[whole[at].0] = standing;
        }
        let own = edited
            .iter()
            .enumerate()
            .filter(|it| !matches!(&it.1.terms, RowTerms::Hashed(other, _) if **other != *iri));
        let iri = Arc::<str>::from(iri);
        let place = |(at, row): (usize, &'a EditedRow)| {
            Placed::new((at, row, known[at]), (graph, iri.clone()), (row.adds, standings[at]), bases)
        };
        Ok(own.map(place).collect())
    }

    /// The keys of the terms of each of the `edited` rows, as far as they are known. A term that rows share is looked up once.
    pub(super) fn known_terms(&self, edited: &[EditedRow]) -> Result<Vec<Pattern>> {
        let (mut texts, mut hashes) = (indexmap::IndexMap::new(), Vec::new());
        for row in edited {
            match &row.terms {
                RowTerms::Text(terms) => texts.extend(terms.iter().map(|it| (it.as_ptr(), it.as_bytes()))),
                RowTerms::Hashed(_, terms) => hashes.extend(terms),
            }
        }
        let keys = self.keys(View::Asserted, &Vec::from_iter(texts.values().copied()))?;
        let mut hashed = self.keys_by_hash(&hashes)?.into_iter();
        let known = edited.iter().map(|row| match &row.terms {
            RowTerms::Text(terms) => terms.each_ref().map(|it| keys[texts.get_index_of(&it.as_ptr())?]),
            RowTerms::Hashed(..) => [hashed.next().flatten(), hashed.next().flatten(), None],
        });
        Ok(known.collect())
    }
}

/// Those of which all terms are `known`, each after its position.
fn whole_triples(known: &[Pattern]) -> Vec<(usize, [Id; 3])> {
    known.iter().enumerate().filter_map(|(at, &[s, p, o])| Some((at, [s?, p?, o?]))).collect()
}
