//! Random changes to several graphs, and what they leave there.

use std::collections::BTreeSet;

use fastrand::Rng;
use tessera_api::GraphPatterns;

use crate::Site;
use crate::histories::{Written, triple};

pub const GRAPHS: [&str; 4] = ["x:open/a", "x:open/b", "x:shared", "x:secret"];

/// Each is a triple and its graph.
pub type Quads = BTreeSet<(String, String)>;

#[derive(Clone, Debug)]
pub enum Row {
    Add(String, &'static str),
    Delete(String, &'static str),
    DeleteEverywhere(String),
    Clear(&'static str),
}

#[derive(Clone, Debug)]
pub enum Change {
    Batch(String, Vec<Row>),
    Withdrawal(String),
}

impl Change {
    /// How it is saved beside a source: a deletion that names no graph is of those that hold the triple after the `earlier` changes.
    pub fn after(self, earlier: &[Change]) -> Self {
        let Self::Batch(id, rows) = self else { return self };
        let mut saved = Vec::new();
        for row in rows {
            let Row::DeleteEverywhere(triple) = row else {
                saved.push(row);
                continue;
            };
            let held = replay(&[earlier, &[Self::Batch(id.clone(), saved.clone())]].concat(), "*");
            let graphs = GRAPHS.into_iter().filter(|it| held.contains(&(triple.clone(), it.to_string())));
            saved.extend(graphs.map(|graph| Row::Delete(triple.clone(), graph)));
        }
        Self::Batch(id, saved)
    }

    pub fn deletes_everywhere(&self) -> bool {
        matches!(self, Self::Batch(_, rows) if rows.iter().any(|it| matches!(it, Row::DeleteEverywhere(_))))
    }
}

/// What some `changes` write. A withdrawal writes what its batch did, which is among `all`.
pub fn written(changes: &[Change], all: &[Change]) -> Vec<Written> {
    let is_meant =
        |id| changes.iter().any(|(Change::Batch(other, _) | Change::Withdrawal(other))| other == id);
    let rows = all.iter().flat_map(|change| match change {
        Change::Batch(id, rows) if is_meant(id) => &rows[..],
        _ => &[],
    });
    let row = |row: &Row| match row.clone() {
        Row::Add(triple, graph) | Row::Delete(triple, graph) => (Some(graph.into()), Some(triple)),
        Row::DeleteEverywhere(triple) => (None, Some(triple)),
        Row::Clear(graph) => (Some(graph.into()), None),
    };
    rows.map(row).collect()
}

/// What some changes leave in the graphs of these patterns, which have spaces between them.
pub fn replay(changes: &[Change], patterns: &str) -> Quads {
    let is_withdrawn = |id| changes.iter().any(|it| matches!(it, Change::Withdrawal(other) if other == id));
    let mut quads = Quads::new();
    for change in changes {
        let Change::Batch(id, rows) = change else { continue };
        for row in rows.iter().filter(|_| !is_withdrawn(id)).cloned() {
            match row {
                Row::Add(triple, graph) => _ = quads.insert((triple, graph.to_owned())),
                Row::Delete(triple, graph) => _ = quads.remove(&(triple, graph.to_owned())),
                Row::DeleteEverywhere(triple) => quads.retain(|quad| quad.0 != triple),
                Row::Clear(graph) => quads.retain(|quad| quad.1 != graph),
            }
        }
    }
    quads.retain(|(_, graph)| patterns.split(' ').any(|pattern| GraphPatterns::matches(pattern, graph)));
    quads
}

/// Whether a batch is a release that a later one has replaced, which cannot be withdrawn.
pub fn is_replaced(changes: &[Change], id: &str) -> bool {
    let is_withdrawn = |id| changes.iter().any(|it| matches!(it, Change::Withdrawal(other) if other == id));
    let releases = changes.iter().filter_map(|change| match change {
        Change::Batch(id, rows) if !is_withdrawn(id) => match &rows[..] {
            [Row::Clear(graph), rest @ ..] => {
                rest.iter().all(|row| matches!(row, Row::Add(_, its) if its == graph)).then_some((id, graph))
            }
            _ => None,
        },
        _ => None,
    });
    let mut from_it = releases.skip_while(|(other, _)| *other != id);
    from_it.next().is_some_and(|(_, graph)| from_it.any(|(_, other)| other == graph))
}

/// An addition, a replacement or a patch of some of these `graphs`, which may delete what is `held`.
pub fn random_rows(random: &mut Rng, step: usize, graphs: &[&'static str], held: &Quads) -> Vec<Row> {
    let (kind, first) = (random.u8(..4), graphs[random.usize(..graphs.len())]);
    let mut rows = Vec::from_iter((kind == 0).then_some(Row::Clear(first)));
    for _ in 0..random.usize(1..7) {
        let graph =
            if kind > 0 && random.u8(..4) == 0 { graphs[random.usize(..graphs.len())] } else { first };
        let old = random.choice(held).filter(|_| random.bool());
        rows.push(match (old, random.u8(..8)) {
            (Some((triple, _)), 0..3) if kind == 1 => Row::DeleteEverywhere(triple.clone()),
            (Some((triple, its)), 3..7) if kind == 1 => {
                Row::Delete(triple.clone(), graphs.iter().find(|it| *it == its).unwrap_or(&graph))
            }
            (None, 0) if kind == 1 => Row::Clear(graph),
            (Some((triple, _)), _) => Row::Add(triple.clone(), graph),
            (None, _) => Row::Add(triple(random, step), graph),
        });
    }
    rows
}

impl Site {
    /// Saves a change in the plainest form that it has, and starts no run.
    pub fn save(&self, change: &Change, options: &str) {
        let (id, rows) = match change {
            Change::Batch(id, rows) => (id, rows),
            Change::Withdrawal(id) => return drop(self.ok(&format!("withdraw {options}"), id)),
        };
        let replaced = if let Some(Row::Clear(graph)) = rows.first() { Some(*graph) } else { None };
        let line = |row: &Row| match row {
            Row::Add(triple, graph) if replaced.is_none_or(|it| it == *graph) => {
                Some(format!("{triple} <{graph}> .\n"))
            }
            _ => None,
        };
        if let Some(text) =
            rows[usize::from(replaced.is_some())..].iter().map(line).collect::<Option<String>>()
        {
            let path = self.path("batch.nq");
            std::fs::write(&path, text).unwrap();
            let target = replaced
                .map_or("--edit".into(), |graph| format!("--replace --again --force --graph {graph}"));
            return drop(self.ok(&format!("ingest --id {id} {target} {options}"), &path));
        }
        let operations = rows.iter().map(|row| match row {
            Row::Add(triple, graph) => format!("INSERT DATA {{ GRAPH <{graph}> {{ {triple} }} }}"),
            Row::Delete(triple, graph) => format!("DELETE DATA {{ GRAPH <{graph}> {{ {triple} }} }}"),
            Row::DeleteEverywhere(triple) => format!("DELETE DATA {{ {triple} }}"),
            Row::Clear(graph) => format!("CLEAR SILENT GRAPH <{graph}>"),
        });
        self.update(&format!("--id {id} --no-wait {options}"), &Vec::from_iter(operations).join(" ; "));
    }
}
