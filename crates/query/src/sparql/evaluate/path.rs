//! Walks a property path from the ends that a batch of rows gives it.
//!
//! First the part of the graph that any of the rows can reach is fetched, breadth first, so that round trips
//! grow with the length of the longest path alone. Then each row's ends are read off it. A path with edges
//! holds between all members of two cliques; only the empty path needs care.

use hashbrown::{HashMap, HashSet};
use tessera_store::Id;

use super::{Batcher, Evaluator, OrderedSet, Sink};
use crate::closure::search::SearchBounds;
use crate::error::Result;
use crate::sparql::budget::Reservation;
use crate::sparql::plan::{Automaton, Edge, EdgeLabel, Path, Place};
use crate::sparql::row::{Row, Value, Var};

/// Where crossing an edge of the automaton leads from a node.
type Crossings = HashMap<(usize, Id), Vec<Id>>;

impl Evaluator<'_> {
    pub(super) fn walk(&self, path: &Path, mut rows: Vec<Row>, sink: Sink) -> Result<()> {
        self.look_up(&path.ends.iter().filter_map(Place::variable).collect::<Vec<_>>(), &mut rows)?;
        let (forwards, rest): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|row| path.ends[0].value(row).is_bound());
        let (backwards, open): (Vec<_>, Vec<_>) =
            rest.into_iter().partition(|row| path.ends[1].value(row).is_bound());
        self.walk_from(path, 0, forwards, sink)?;
        self.walk_from(path, 1, backwards, sink)?;
        let Some(start) = path.ends[0].variable().filter(|_| !open.is_empty()) else { return Ok(()) };

        let automaton = &path.automata[0];
        let onwards = &mut |rows| self.walk_from(path, 0, rows, sink);
        let decoded = if automaton.nullable { &[start][..] } else { &[] };
        self.batched(&mut |rows| self.decode(decoded, rows, onwards), |out| {
            self.for_each_start(automaton, |node| {
                open.iter().cloned().try_for_each(|mut row| {
                    row.values[start] = Value::Key(node);
                    out.push(row)
                })
            })
        })
    }

    /// Hands `take` each node that a path may start from, once.
    fn for_each_start(&self, automaton: &Automaton, mut take: impl FnMut(Id) -> Result<()>) -> Result<()> {
        let any = [false, true].map(|backwards| Edge { backwards, predicate: EdgeLabel::Except(Vec::new()) });
        let first = automaton.first.iter().map(|&state| &automaton.edges[state]);
        let edges: Vec<&Edge> = if automaton.nullable { any.iter().collect() } else { first.collect() };
        let (mut seen, mut held) = (HashSet::new(), self.budget.hold(0)?);
        edges.into_iter().try_for_each(|edge| {
            self.cross(edge, vec![None], None, |from, _| {
                if seen.insert(from) { held.grow(24).and_then(|()| take(from)) } else { Ok(()) }
            })
        })
    }

    fn walk_from(&self, path: &Path, end: usize, rows: Vec<Row>, sink: Sink) -> Result<()> {
        let (automaton, near, far) = (&path.automata[end], &path.ends[end], &path.ends[1 - end]);
        let starts: OrderedSet<Id> = rows.iter().filter_map(|row| near.value(row).key()).collect();
        let mut held = self.budget.hold(0)?;
        let crossings = self.explore(automaton, &starts, &mut held)?;
        // Between two variables, the empty path is only for terms that occur in the graph.
        let is_open = automaton.nullable && near.variable().is_some() && far.variable().is_some();
        let binds = |row: &Row, ends: &[Var]| ends.iter().any(|&end| row.values[end].is_bound());
        let is_tested = self.tested.as_ref().is_some_and(|tested| binds(tested, &path.perhaps_tested));
        let needs_node = |row: &Row| is_open && !is_tested && !binds(row, &path.tested);
        let nodes = if rows.iter().any(needs_node) {
            self.nodes_among(starts, &crossings)?
        } else {
            OrderedSet::default()
        };
        self.batched(sink, |out| {
            for row in &rows {
                let start = near.value(row);
                let reached = start
                    .key()
                    .map(|key| self.reach(automaton, &crossings, key))
                    .transpose()?
                    .unwrap_or_default();
                let is = |set: &OrderedSet<Id>| start.key().is_some_and(|key| set.contains(&key));
                if automaton.nullable && !is(&reached) && (!needs_node(row) || is(&nodes)) {
                    arrive(row, far, &start, out)?;
                }
                match far.value(row) {
                    Value::Unbound => {
                        reached.iter().try_for_each(|&key| arrive(row, far, &Value::Key(key), out))?
                    }
                    goal if goal.key().is_some_and(|key| reached.contains(&key)) => out.push(row.clone())?,
                    _ => {}
                }
            }
            Ok(())
        })
    }

    fn explore(
        &self,
        automaton: &Automaton,
        starts: &OrderedSet<Id>,
        held: &mut Reservation,
    ) -> Result<Crossings> {
        let mut crossings = Crossings::new();
        let mut frontier = vec![OrderedSet::<Id>::default(); automaton.edges.len()];
        for &state in &automaton.first {
            held.grow(starts.len() * 16)?;
            frontier[state].extend(starts);
        }
        while let Some(state) =
            (0..frontier.len()).max_by_key(|&at| frontier[at].len()).filter(|&at| !frontier[at].is_empty())
        {
            let nodes: Vec<Id> = frontier[state].drain(..).collect();
            held.grow(nodes.len() * 96)?;
            crossings.extend(nodes.iter().map(|&node| ((state, node), Vec::new())));
            self.cross(&automaton.edges[state], nodes.into_iter().map(Some).collect(), None, |from, to| {
                crossings.entry((state, from)).or_default().push(to);
                let unexplored =
                    automaton.follow[state].iter().filter(|&&next| !crossings.contains_key(&(next, to)));
                held.grow(16 * (1 + unexplored.filter(|&&next| frontier[next].insert(to)).count()))
            })?;
        }
        Ok(crossings)
    }

    /// The nodes at the end of a path of at least one edge from `start`.
    fn reach(&self, automaton: &Automaton, crossings: &Crossings, start: Id) -> Result<OrderedSet<Id>> {
        let mut stack: Vec<_> = automaton.first.iter().map(|&state| (state, start)).collect();
        let (mut visited, mut reached) =
            (stack.iter().copied().collect::<HashSet<_>>(), OrderedSet::default());
        while let Some((state, node)) = stack.pop() {
            let targets = &crossings[&(state, node)];
            if automaton.last.contains(&state) {
                reached.extend(targets);
            }
            for &target in targets {
                self.budget.tick()?;
                let next = automaton.follow[state].iter().map(|&next| (next, target));
                stack.extend(next.filter(|&next| visited.insert(next)));
            }
        }
        Ok(reached)
    }

    /// Those of `keys` that are the subject or the object of some triple.
    fn nodes_among(&self, keys: OrderedSet<Id>, crossings: &Crossings) -> Result<OrderedSet<Id>> {
        let crossed = crossings.iter().filter(|(_, targets)| !targets.is_empty());
        let mut nodes: OrderedSet<Id> = crossed.map(|(&(_, from), _)| from).collect();
        for backwards in [false, true] {
            let unsure = keys.difference(&nodes).map(|&key| Some(key)).collect();
            let any = Edge { backwards, predicate: EdgeLabel::Except(Vec::new()) };
            self.cross(&any, unsure, Some(1), |from, _| {
                nodes.insert(from);
                Ok(())
            })?;
        }
        Ok(nodes)
    }

    /// Hands `take` both ends of each triple that `edge` can cross from one of `nodes`; `None` is any node.
    fn cross(
        &self,
        edge: &Edge,
        nodes: Vec<Option<Id>>,
        matches_max: Option<usize>,
        mut take: impl FnMut(Id, Id) -> Result<()>,
    ) -> Result<()> {
        let (predicate, excluded) = match &edge.predicate {
            EdgeLabel::Only(None) => return Ok(()),
            EdgeLabel::Only(predicate) => (*predicate, &[][..]),
            EdgeLabel::Except(excluded) => (None, &excluded[..]),
        };
        let pattern = |node| if edge.backwards { [None, predicate, node] } else { [node, predicate, None] };
        let patterns = Vec::from_iter(nodes.into_iter().map(pattern));
        let mut take_all = |triples: &mut dyn Iterator<Item = [Id; 3]>| {
            for [subject, _, object] in triples.filter(|triple| !excluded.contains(&triple[1])) {
                if edge.backwards { take(object, subject) } else { take(subject, object) }?;
            }
            self.budget.proceed()
        };
        if self.context.dataset.default.is_some() {
            return self.match_in_active_graphs(&patterns, &mut |matches| {
                take_all(&mut matches.into_iter().map(|(_, triple, _)| triple))
            });
        }
        let bounds = SearchBounds { matches_max, ..SearchBounds::NONE };
        self.closure.for_each_match(self.context.view, patterns, bounds, |found| {
            take_all(&mut found.into_iter().map(|(_, triple)| triple))
        })
    }
}

/// Passes on `row` with its far end narrowed to `reached`, if it can be.
fn arrive(row: &Row, far: &Place, reached: &Value, out: &mut Batcher) -> Result<()> {
    let mut end = far.value(row);
    if !end.narrow(reached) {
        return Ok(());
    }
    let mut row = row.clone();
    far.variable().into_iter().for_each(|variable| row.values[variable] = end.clone());
    out.push(row)
}
