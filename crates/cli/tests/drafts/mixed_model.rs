//! A model of batches, withdrawals and updates with blank nodes.

use std::collections::BTreeSet;

use fastrand::Rng;

use crate::histories::{Written, triple};

const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
/// Begins the label of a new blank node, until the cluster has said what it calls that.
pub const NEW: &str = "_:?";
const EVERY_GRAPH: &str = "*";

/// A subject, a predicate, an object and the IRI of a graph.
pub type Quad = [String; 4];
pub type Quads = BTreeSet<Quad>;

/// What a batch does, in this order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rows {
    pub cleared: Option<String>,
    pub deleted: Quads,
    pub added: Quads,
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "a history has a few dozen")]
pub enum Change {
    /// An update comes with its rows as they were before their new nodes had labels.
    Batch(String, Rows, Option<(Update, Rows)>),
    Withdrawal(String),
}

#[derive(Clone, Debug)]
pub struct Update {
    kind: Kind,
    class: String,
    graph: String,
    /// A predicate that no other batch has.
    mark: String,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Note,
    Attach,
    Untype,
    Gather,
    UntypeAndGather,
}

pub fn quad(triple: &str, graph: &str) -> Quad {
    let mut terms = triple.split(' ').take(3).chain([graph]).map(str::to_owned);
    [(); 4].map(|()| terms.next().unwrap())
}

/// A new node, which its `owner` and `predicate` tell from all others of the graph.
fn new_node(owner: &str, predicate: &str, class: &str, graph: &str) -> [Quad; 2] {
    [format!("{owner} {predicate} {NEW}{owner}"), format!("{NEW}{owner} {TYPE} {class}")]
        .map(|it| quad(&it, graph))
}

fn random_graph(random: &mut Rng) -> String {
    format!("x:g{}", [0, 1, 1, 1, 2][random.usize(..5)])
}

impl Rows {
    /// Additions to one graph, without blank nodes.
    pub fn plain(random: &mut Rng, step: usize) -> Self {
        let graph = random_graph(random);
        Self {
            added: (0..random.u8(1..4)).map(|_| quad(&triple(random, step), &graph)).collect(),
            ..Self::default()
        }
    }

    /// A file with blank nodes. Those of two releases are often alike.
    pub fn file(random: &mut Rng, step: usize, is_release: bool) -> Self {
        let mut rows = Self::plain(random, step);
        let graph = rows.added.first().unwrap()[3].clone();
        let predicate = if is_release { "<x:has>".to_owned() } else { format!("<x:has-{step}>") };
        for n in (0..3).filter(|_| random.u8(..4) > 0) {
            rows.added.extend(new_node(&format!("<x:t{n}>"), &predicate, &format!("<x:C{n}>"), &graph));
        }
        Self { cleared: is_release.then_some(graph), ..rows }
    }
}

impl Update {
    pub fn random(random: &mut Rng, step: usize) -> Self {
        let kinds = [Kind::Note, Kind::Attach, Kind::Untype, Kind::Gather, Kind::UntypeAndGather];
        let (kind, class) = (random.choice(kinds).unwrap(), format!("<x:C{}>", random.u8(..4)));
        Self { kind, class, graph: random_graph(random), mark: format!("<x:has-{step}>") }
    }

    fn with(&self, kind: Kind) -> Self {
        Self { kind, ..self.clone() }
    }

    pub fn text(&self) -> String {
        let Self { class, graph, mark, .. } = self;
        let insert = |what: &str, pattern: &str| {
            format!("INSERT {{ GRAPH <{graph}> {{ ?s {mark} {what} }} }} WHERE {{ {pattern} }}")
        };
        match self.kind {
            Kind::Note => insert(class, &format!("?s a {class}")),
            Kind::Attach => insert("[ a <x:Part> ]", &format!("?s a {class}")),
            Kind::Untype => format!("DELETE WHERE {{ ?s a {class} }}"),
            Kind::Gather => insert("?c", "GRAPH <x:g2> { ?s a ?c }"),
            Kind::UntypeAndGather => self.with(Kind::Untype).text() + "; " + &self.with(Kind::Gather).text(),
        }
    }

    /// What it does to some `quads` with this `closure`.
    pub fn rows(&self, quads: &Quads, closure: &BTreeSet<String>) -> Rows {
        let Self { class, graph, mark, .. } = self;
        let facts = closure.iter().map(|line| quad(line, EVERY_GRAPH));
        let members = facts.filter(|it| it[1] == TYPE && it[2] == *class);
        let note = |it: &Quad| quad(&format!("{} {mark} {}", it[0], it[2]), graph);
        let typed = quads.iter().filter(|it| it[1] == TYPE && it[3] == "x:g2");
        let (deleted, added) = match self.kind {
            Kind::Note => (Quads::new(), members.map(|it| note(&it)).collect()),
            Kind::Attach => {
                (Quads::new(), members.flat_map(|it| new_node(&it[0], mark, "<x:Part>", graph)).collect())
            }
            Kind::Untype => (members.collect(), Quads::new()),
            Kind::Gather => (Quads::new(), typed.map(note).collect()),
            Kind::UntypeAndGather => {
                (members.collect(), typed.filter(|it| it[2] != *class).map(note).collect())
            }
        };
        Rows { cleared: None, deleted, added }
    }
}

pub fn is_withdrawn(changes: &[Change], id: &str) -> bool {
    changes.iter().any(|it| matches!(it, Change::Withdrawal(other) if other == id))
}

pub fn blank_nodes(quads: &Quads) -> BTreeSet<&String> {
    quads.iter().flatten().filter(|term| term.starts_with("_:")).collect()
}

/// The quads that some changes leave.
pub fn replay(changes: &[Change]) -> Quads {
    let mut quads = Quads::new();
    for change in changes {
        if let Change::Batch(id, Rows { cleared, deleted, added }, _) = change
            && !is_withdrawn(changes, id)
        {
            quads.retain(|it| {
                Some(&it[3]) != cleared.as_ref() && deleted.iter().all(|gone| gone[..3] != it[..3])
            });
            quads.extend(added.iter().cloned());
        }
    }
    quads
}

/// What some `changes` write. A withdrawal writes what its batch did, which is among `all`.
pub fn written(changes: &[Change], all: &[Change]) -> Vec<Written> {
    let is_meant = |id: &String| {
        changes.iter().any(|(Change::Batch(other, ..) | Change::Withdrawal(other))| other == id)
    };
    let mut found = Vec::new();
    for change in all {
        let Change::Batch(id, Rows { cleared, deleted, added }, _) = change else { continue };
        if is_meant(id) {
            let row = |it: &Quad| ((it[3] != EVERY_GRAPH).then(|| it[3].clone()), Some(it[..3].join(" ")));
            found.extend(
                deleted.iter().chain(added).map(row).chain(cleared.clone().map(|it| (Some(it), None))),
            );
        }
    }
    found
}
