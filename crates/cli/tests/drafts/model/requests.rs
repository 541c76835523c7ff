//! Random histories of whole requests, which hold one real node against the [specification](super::specification). That has no folds,
//! purges, rebuilds, datasets or drafts, so none of those may change an outcome. `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use serde_json::Value;
use tessera_testkit::cluster::{Cluster, wait_until};

use super::specification::{Effect, GRAPHS, Graph, Operation, Rows, Source, State, Thing, UNNAMED, in_graph};
use crate::histories::seeds;
use crate::{Site, TESSERA, arguments};

const STEPS: usize = 100;
/// So many things are triples. The next two are structures of blank nodes.
const TRIPLES: Thing = 4;
/// Only its releases have structures. No edit changes those, and it is copied nowhere.
const ONTOLOGY: Graph = GRAPHS - 1;
const IN_DATASET: [Graph; 2] = [1, ONTOLOGY];

type Event = fn(&mut History);

/// Each with how often it happens.
const EVENTS: [(usize, Event); 7] = [
    (12, History::release),
    (5, History::patch),
    (14, History::update),
    (4, History::put),
    (5, History::withdraw),
    (1, History::purge),
    (1, History::rebuild),
];

struct Saved {
    id: String,
    effects: Vec<Effect>,
    is_final: bool,
}

struct History {
    site: Site,
    random: Rng,
    /// Those that are in force.
    batches: Vec<Saved>,
    /// A purge forgets a deletion from a graph that has no source, which is a known issue. So no source of quads sends these rows.
    forgotten: Rows,
    /// That may have put a source's rows beneath an edit that names none, which holds up its folds.
    has_withdrawn_end: bool,
}

fn iri(graph: Graph) -> String {
    if graph == UNNAMED { "urn:tessera:unnamed".into() } else { format!("x:g{graph}") }
}

/// As N-Quads, where the `graph` is a term or nothing, or else as Turtle.
fn text(thing: Thing, graph: &str) -> String {
    match thing < TRIPLES {
        true => format!("<x:t{thing}> <x:is> <x:here> {graph} .\n"),
        false => format!("<x:t{thing}> <x:is> _:b{thing} {graph} .\n_:b{thing} <x:of> <x:kind> {graph} .\n"),
    }
}

fn quad(&(graph, thing): &(Graph, Thing)) -> String {
    text(thing, &if graph == UNNAMED { String::new() } else { format!("<{}>", iri(graph)) })
}

fn triples(things: &BTreeSet<Thing>) -> String {
    things.iter().map(|it| text(*it, "")).collect()
}

fn name(source: Source) -> String {
    match source {
        Source::OfGraph(graph) => iri(graph),
        Source::OfQuads(number) => format!("feed{number}"),
    }
}

fn sparql(operation: &Operation, random: &mut Rng) -> String {
    let data = |rows: &Rows| {
        String::from_iter(rows.iter().map(|it| format!("GRAPH <{}> {{ {} }} ", iri(it.0), text(it.1, ""))))
    };
    let target = |graph| if graph == UNNAMED { "DEFAULT".into() } else { format!("GRAPH <{}>", iri(graph)) };
    let verb = if random.bool() { "DROP" } else { "CLEAR" };
    match *operation {
        Operation::Insert(ref rows) => format!("INSERT DATA {{ {} }}", data(rows)),
        Operation::Delete(ref rows) => format!("DELETE DATA {{ {} }}", data(rows)),
        Operation::DeleteEverywhere(thing) => format!("DELETE DATA {{ {} }}", text(thing, "")),
        Operation::Rename(old, new) => {
            let (old, new) = (text(old, ""), text(new, ""));
            format!("DELETE {{ {old} }} INSERT {{ GRAPH ?g {{ {new} }} }} WHERE {{ GRAPH ?g {{ {old} }} }}")
        }
        Operation::DeleteAll(graph) => format!("DELETE WHERE {{ GRAPH <{}> {{ ?s ?p ?o }} }}", iri(graph)),
        Operation::Drop(graph) => format!("{verb} SILENT {}", target(graph)),
        Operation::DropAll { with_unnamed } => {
            format!("{verb} {}", if with_unnamed { "ALL" } else { "NAMED" })
        }
        Operation::Add(from, to) => format!("ADD SILENT {} TO {}", target(from), target(to)),
        Operation::Copy(from, to) => format!("COPY SILENT {} TO {}", target(from), target(to)),
        Operation::Move(from, to) => format!("MOVE SILENT {} TO {}", target(from), target(to)),
        Operation::Put(graph, ref things) => {
            format!(
                "INSERT DATA {{ GRAPH <x:new> {{ {} }} }} ; MOVE <x:new> TO {}",
                triples(things),
                target(graph)
            )
        }
    }
}

impl History {
    fn state(&self) -> State {
        let mut state = State::default();
        self.batches.iter().flat_map(|it| &it.effects).for_each(|it| state.take(it));
        state
    }

    fn listed(&self) -> Vec<Value> {
        self.site.json("GET", "/batches?limit=1000").as_array().unwrap().clone()
    }

    fn succeeds(&self, words: &str, last: &str) -> bool {
        let output = self.site.command(&arguments(words, last)).output().unwrap();
        println!("{words} {last}\n{}", String::from_utf8_lossy(&output.stderr));
        output.status.success()
    }

    /// Now and then it goes through a draft.
    fn write(&mut self, words: &str, last: &str) -> bool {
        if self.random.u8(..6) > 0 {
            return self.succeeds(words, last);
        }
        self.succeeds(&format!("{words} --draft night"), last)
            && self.succeeds("draft publish night --force", "")
    }

    /// For the batch that has just been saved.
    fn note(&mut self, mut effects: Vec<Effect>) {
        let last = self.listed().into_iter().max_by_key(|it| it["sequence"].as_u64()).unwrap();
        if let [release @ Effect::Release(..)] = &effects[..]
            && last["kind"] != "replace"
        {
            let (before, mut after) = (self.state(), self.state());
            after.take(release);
            assert_eq!(
                (&before.owners, before.asserted()),
                (&after.owners, after.asserted()),
                "it is not unchanged"
            );
            effects.clear();
        }
        println!("{}: {effects:?}", last["batch"]);
        self.batches.push(Saved { id: last["batch"].as_str().unwrap().into(), effects, is_final: false });
    }

    fn things(&mut self) -> BTreeSet<Thing> {
        (0..self.random.u8(1..4)).map(|_| self.random.u8(..TRIPLES)).collect()
    }

    fn rows(&mut self) -> Rows {
        (0..self.random.u8(1..4)).map(|_| (self.random.u8(..GRAPHS), self.random.u8(..TRIPLES))).collect()
    }

    fn id(&mut self) -> String {
        format!("--force --id release-{}", self.random.u32(..))
    }

    fn release(&mut self) {
        let source = match self.random.u8(..6) {
            0 | 1 => Source::OfGraph(self.random.u8(..GRAPHS)),
            number => Source::OfQuads(number / 5),
        };
        let (state, mut rows) = (self.state(), Rows::new());
        let is_free = |graph| state.owners.get(&graph).is_none_or(|it| *it == source);
        for graph in 0..GRAPHS {
            let is_wanted = match source {
                Source::OfGraph(own) => graph == own,
                Source::OfQuads(_) => self.random.u8(..12) < if is_free(graph) { 7 } else { 1 },
            };
            let structure = (graph == ONTOLOGY).then(|| TRIPLES + self.random.u8(..2));
            rows.extend(
                self.things().into_iter().chain(structure).filter(|_| is_wanted).map(|it| (graph, it)),
            );
        }
        rows.retain(|it| matches!(source, Source::OfGraph(_)) || !self.forgotten.contains(it));
        let again = self.random.u8(..6) == 0;
        self.send_release(source, rows, again);
    }

    /// A source of quads does not own a graph of which purged masks hide all its rows, which is a known issue. So it sends none such.
    fn without_hidden_graphs(&self, rows: Rows) -> Rows {
        let (mut purged, mut hidden) = (State::default(), Rows::new());
        // The hash of a mask stays even if a later edit adds the row again.
        for effect in self.batches.iter().filter(|it| it.is_final).flat_map(|it| &it.effects) {
            purged.take(effect);
            hidden.extend(rows.iter().filter(|it| purged.masks(it)));
            hidden.retain(|row| !matches!(effect, Effect::End(graph) if *graph == row.0));
        }
        let shown = BTreeSet::from_iter(rows.difference(&hidden).map(|it| it.0));
        rows.into_iter().filter(|it| shown.contains(&it.0)).collect()
    }

    fn send_release(&mut self, source: Source, rows: Rows, again: bool) {
        let rows = if matches!(source, Source::OfQuads(_)) { self.without_hidden_graphs(rows) } else { rows };
        if rows.is_empty() {
            return;
        }
        let (state, path) = (self.state(), self.site.path("dump.nq"));
        std::fs::write(&path, String::from_iter(rows.iter().map(quad))).unwrap();
        let option = if matches!(source, Source::OfGraph(_)) { "--graph" } else { "--source" };
        let again_option = if again { "--again" } else { "" };
        let words = format!("ingest --replace {option} {} {} {again_option}", name(source), self.id());
        let is_free =
            source.graphs(&rows).iter().all(|it| state.owners.get(it).is_none_or(|it| *it == source));
        let is_saved = match self.random.u8(..4) {
            0 => self.send_passed_on(&format!("{}={}&again={again}", &option[2..], name(source)), &rows),
            _ => self.write(&words, &path),
        };
        assert_eq!(is_saved, is_free, "{rows:?}");
        if is_free {
            self.note(vec![Effect::Release(source, rows, again || !state.sources.contains(&source))]);
        }
    }

    /// Stages a file for each thing, some by way of a helper, and some twice. The one node is its own helper.
    fn send_passed_on(&mut self, options: &str, rows: &Rows) -> bool {
        let path = format!("/batches/passed-{}?replace=true&tenth=false&{options}", self.random.u32(..));
        let (helper, mut list) = (format!("&helper={}", self.site.number_of(0)), String::new());
        for thing in BTreeSet::from_iter(rows.iter().map(|it| it.1)) {
            let text = String::from_iter(rows.iter().filter(|it| it.1 == thing).map(quad));
            for way in &["", &helper, ""][self.random.usize(..2)..self.random.usize(2..4)] {
                let answer =
                    self.site.ask("PUT", &format!("{path}&file={thing}{way}"), "application/n-quads", &text);
                assert_eq!(answer.status, 202, "{answer:?}");
            }
            list += &format!("{thing}\n");
        }
        matches!(self.site.ask("PUT", &path, crate::staged::LIST, &list).status, 200 | 201)
    }

    /// The publisher's own.
    fn patch(&mut self) {
        let state = self.state();
        let Some(&source) = self.random.choice(&state.sources) else { return };
        let (mut head, graphs, mut lines) = (state.head_of(source), state.graphs_of(source), String::new());
        for _ in 0..self.random.u8(..6) {
            let Some(&graph) = self.random.choice(&graphs) else { return };
            let (row, adds) = ((graph, self.random.u8(..2)), self.random.bool());
            // The specification knows a head's graphs by its rows.
            if adds && !self.forgotten.contains(&row) {
                head.insert(row);
                lines += &format!("A {}", quad(&row));
            } else if in_graph(&head, graph).iter().any(|it| *it != row.1) {
                head.remove(&row);
                lines += &format!("D {}", quad(&row));
            }
        }
        let path = self.site.path("night.rdfp");
        std::fs::write(&path, format!("TX .\n{lines}TC .\n")).unwrap();
        let last = self.batches.iter().flat_map(|it| &it.effects).rev().find_map(|it| match it {
            Effect::Release(its, rows, _) if *its == source => Some(source.graphs(rows)),
            _ => None,
        });
        // It needs all that its head was sent with.
        let (has_base, words) =
            (last == Some(graphs), format!("ingest --source {} {}", name(source), self.id()));
        assert_eq!(self.write(&words, &path), has_base, "{lines}");
        if has_base {
            self.note(vec![Effect::Release(source, head, false)]);
        }
    }

    /// What an editor would put there, who leaves the structures as they are.
    fn edited(&mut self, graph: Graph) -> Operation {
        let structures = in_graph(&self.state().asserted(), graph).split_off(&TRIPLES);
        Operation::Put(graph, &self.things() | &structures)
    }

    fn operation(&mut self) -> Operation {
        let (graph, thing) = (self.random.u8(..ONTOLOGY), self.random.u8(..TRIPLES));
        let other = (graph + self.random.u8(1..ONTOLOGY)) % ONTOLOGY;
        match self.random.u8(..24) {
            0..5 => Operation::Insert(self.rows()),
            5..9 => Operation::Delete(self.rows()),
            9..12 => Operation::DeleteEverywhere(thing),
            12 => Operation::Rename(thing, (thing + 1) % TRIPLES),
            13 => Operation::DeleteAll(graph),
            14..17 => Operation::Drop(self.random.u8(..GRAPHS)),
            17 if self.random.bool() => Operation::DropAll { with_unnamed: self.random.bool() },
            17 | 18 => Operation::Add(graph, other),
            19..22 => Operation::Copy(graph, other),
            _ => Operation::Move(graph, other),
        }
    }

    fn update(&mut self) {
        let operations = Vec::from_iter((0..self.random.u8(1..4)).map(|_| self.operation()));
        self.send_update(&operations);
    }

    fn send_update(&mut self, operations: &[Operation]) {
        let text = Vec::from_iter(operations.iter().map(|it| sparql(it, &mut self.random))).join(" ; ");
        assert!(self.write("update", &text));
        self.note(self.state().effects_of(operations));
    }

    fn put(&mut self) {
        let graph = self.random.u8(..=GRAPHS).min(ONTOLOGY);
        let operation = self.edited(graph);
        let Operation::Put(_, things) = &operation else { unreachable!() };
        if self.random.u8(..3) == 0 {
            return self.send_update(&[operation]);
        }
        let start = if IN_DATASET.contains(&graph) && self.random.bool() { "/datasets/some" } else { "" };
        let answer = self.site.ask(
            "PUT",
            &format!("{start}/store?graph={}", iri(graph)),
            "text/turtle",
            &triples(things),
        );
        assert!(answer.status < 300, "{start} {operation:?}: {answer:?}");
        self.note(self.state().effects_of(&[operation]));
    }

    /// What a node allows must give the state without that batch.
    fn withdraw(&mut self) {
        let Some(at) = self.random.choice((0..self.batches.len()).rev().take(4)) else { return };
        let (Saved { id, effects, is_final }, later) = (&self.batches[at], &self.batches[at + 1..]);
        let released = |effects: &[Effect]| match effects {
            [Effect::Release(source, ..)] => Some(*source),
            _ => None,
        };
        let ends = effects.iter().any(|it| matches!(it, Effect::End(_)));
        let is_replaced =
            released(effects).is_some_and(|own| later.iter().any(|it| released(&it.effects) == Some(own)));
        let is_base = self.listed().iter().any(|it| it["batch"] == **id && !it["folded"].is_null());
        let is_done = self.succeeds("withdraw", id);
        match () {
            () if *is_final || is_replaced || is_base => assert!(!is_done),
            () if !ends && released(effects).is_none() => assert!(is_done),
            // A fold may have come just now.
            () if later.is_empty() && released(effects).is_none() => assert!(is_done),
            () => {}
        }
        if is_done {
            self.has_withdrawn_end |= ends && !later.is_empty();
            self.batches.remove(at);
        }
    }

    fn purge(&mut self) {
        assert!(self.succeeds("admin purge", ""));
        self.batches.iter_mut().for_each(|it| it.is_final = true);
        self.forgotten.extend(self.state().deleted_elsewhere());
        self.has_withdrawn_end = false;
    }

    fn rebuild(&mut self) {
        assert!(self.succeeds("run --rebuild", ""));
    }

    /// Further nights must make every source lose the rows of its releases so far, whatever edits lie between.
    fn fold(&mut self) {
        if self.has_withdrawn_end {
            self.purge();
        }
        let mut old = BTreeSet::new();
        for source in self.state().sources {
            let (state, own) = (
                self.state(),
                |it: &&Saved| matches!(it.effects[..], [Effect::Release(its, ..)] if its == source),
            );
            let Some(&graph) = state.graphs_of(source).first() else { continue };
            old.extend(self.batches.iter().filter(own).map(|it| it.id.clone()));
            for night in 0..6 {
                // No other release has that thing.
                let rows = state.head_of(source).into_iter().chain([(graph, 9 - night % 2)]);
                self.send_release(source, rows.collect(), false);
                self.check();
            }
        }
        (0..3).for_each(|_| self.send_update(&[Operation::Insert([(1, 0)].into())]));
        wait_until("the old releases are folded", || {
            let is_covered =
                |it: &Value| !it["folded"]["covered_in"].is_null() && it["folded"]["triples_left"] == 0;
            self.listed().iter().filter(|it| old.contains(it["batch"].as_str().unwrap())).all(is_covered)
        });
    }

    /// In order, and with any structure that is there twice.
    fn held(&self, start: &str, graphs: &[Graph]) -> Vec<(Graph, Thing)> {
        let parts = graphs
            .iter()
            .map(|it| format!("{{ GRAPH <{}> {{ ?s <x:is> ?o }} BIND ({it} AS ?g) }}", iri(*it)));
        let query = format!("SELECT ?g ?s {{ {} }} ORDER BY ?g ?s", Vec::from_iter(parts).join(" UNION "));
        let answer =
            self.site.ask("POST", &format!("{start}/sparql"), "application/sparql-query", &query).json();
        let digit = |it: &Value| it["value"].as_str().unwrap().bytes().last().unwrap() - b'0';
        answer["results"]["bindings"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| (digit(&it["g"]), digit(&it["s"])))
            .collect()
    }

    fn check(&self) {
        self.site.ok("run", "");
        let (state, asserted) = (self.state(), self.state().asserted());
        assert_eq!(self.held("", &Vec::from_iter(0..GRAPHS)), Vec::from_iter(asserted.iter().copied()));
        let in_dataset = asserted.iter().copied().filter(|it| IN_DATASET.contains(&it.0));
        assert_eq!(self.held("/datasets/some", &IN_DATASET), Vec::from_iter(in_dataset), "the dataset");

        let names = |list: &Value| {
            BTreeSet::from_iter(list.as_array().unwrap().iter().map(|it| it.as_str().unwrap().to_owned()))
        };
        let listed = self.site.json("GET", "/sources");
        let listed = listed
            .as_array()
            .unwrap()
            .iter()
            .map(|it| (it["source"].as_str().unwrap().to_owned(), names(&it["graphs"])));
        let sources =
            state.sources.iter().map(|it| (name(*it), state.graphs_of(*it).into_iter().map(iri).collect()));
        assert_eq!(BTreeMap::from_iter(listed), BTreeMap::from_iter(sources));

        let corrections = self.site.json("GET", "/corrections");
        let corrected = BTreeSet::from_iter(
            corrections["corrections"].as_array().unwrap().iter().flat_map(|it| names(&it["graphs"])),
        );
        for row in asserted.difference(&state.supplied).filter(|it| state.owners.contains_key(&it.0)) {
            assert!(corrected.contains(&iri(row.0)), "no correction is listed for {row:?}");
        }
    }
}

#[test]
fn whole_requests_mean_what_the_specification_says() {
    let events = Vec::from_iter(EVENTS.iter().flat_map(|&(count, event)| std::iter::repeat_n(event, count)));
    for seed in seeds() {
        println!("seed {seed}");
        let mut site = Site(Cluster::stopped(TESSERA, 1));
        site.environment.extend([
            ("TESSERA_VOLUME_RECORDS".into(), "6".into()),
            ("TESSERA_CHAIN_RELEASES".into(), "2".into()),
            ("TESSERA_KEEP_NAMED".into(), "0s".into()),
        ]);
        site.start_all();
        site.init();
        site.ok(&format!("dataset create some --graphs {}", IN_DATASET.map(iri).join(" ")), "");
        let random = Rng::with_seed(seed);
        let mut history =
            History { site, random, batches: Vec::new(), forgotten: Rows::new(), has_withdrawn_end: false };
        history.send_update(&[Operation::Insert([(1, 0)].into())]);
        for _ in 0..STEPS {
            history.random.choice(&events).unwrap()(&mut history);
            history.check();
        }
        history.fold();
        history.site.ok("verify", "");
        history.rebuild();
        history.check();
    }
}
