//! Finds the [keys](Key) of the blank nodes that rules equate with something that is to be erased.
//!
//! A key is the rows of that node in a proof of the equality. Under the same rules any node with those rows would be equated too,
//! so nothing is guessed about what the rules mean.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_catalog::Rules;
use tessera_node::Error;
use tessera_proof::{Fact, Prover, Verdict};
use tessera_query::{Closure, Error as QueryError, View};
use tessera_rdf::erasure::Key;
use tessera_sandbox::{Parent, Task};
use tokio::task::spawn_blocking;

use super::origins::TIME_MAX;
use crate::explain::parse_stored;
use crate::gate::SenderId;
use crate::queries::{Queries, ReadGrant, SandboxCall, Supervisor};
use crate::versions::VersionReader;

const SAME_AS: &str = "<http://www.w3.org/2002/07/owl#sameAs>";
/// A key begins with its rarest row, so that few other nodes begin it too. Rows are counted up to this number.
const COUNTED_MAX: usize = 1000;
const DEPTH_MAX: usize = 64;

/// The task of finding them, which may be of any size.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeySearch {
    grant: ReadGrant,
    rules: Rules,
    /// Each blank node, and whether it is a person.
    nodes: Vec<(String, bool)>,
}

impl Task for KeySearch {
    const NAME: &'static str = "keys";
    type Call = SandboxCall;
    /// For each node, what the filter needs for its keys, which is nothing if it has none.
    type Outcome = Result<Vec<BTreeSet<Key>>, QueryError>;

    fn run(self, parent: Parent) -> Self::Outcome {
        let rules = parse_stored(&self.rules)?;
        self.grant.read(parent, |closure, _| {
            let lower = closure.lower_layer();
            let mut prover = Prover::new(&lower, &rules)?;
            self.nodes
                .iter()
                .map(|(node, is_person)| keys_of(&lower, &mut prover, node, *is_person))
                .collect()
        })
    }
}

impl Queries {
    /// What [`KeySearch`] finds in the closure of a `reader`.
    pub(super) async fn keys(
        self: &Arc<Self>,
        reader: VersionReader,
        nodes: Vec<(String, bool)>,
    ) -> Result<Vec<BTreeSet<Key>>, Error> {
        let node = &self.versions.node;
        let catalog = node.with_version(node.consensus.local(), reader.version).await?;
        let version =
            catalog.version(reader.version).ok_or_else(|| Error::unavailable("a version has gone"))?;
        let (rules, _stop) = (catalog.rules_of(version).clone(), reader.stop_on_drop());
        let (queries, permit) = (self.clone(), self.versions.admission.look_up(SenderId::current()).await?);
        let search = spawn_blocking(move || {
            let supervisor = Supervisor::new(&queries, &reader, permit, TIME_MAX)?;
            supervisor.run(&KeySearch { grant: supervisor.grant(), rules, nodes }, Ok)
        });
        search.await.map_err(Error::internal)?
    }
}

fn is_blank(term: &str) -> bool {
    term.starts_with("_:")
}

fn keys_of(
    closure: &Closure,
    prover: &mut Prover,
    node: &str,
    is_person: bool,
) -> Result<BTreeSet<Key>, QueryError> {
    let mut all = BTreeSet::new();
    // A proof shows only one way, so the keys that OWL declares for one property are all taken too.
    for row in closure.identifying_rows(node)? {
        let place = if row[0] == node { 0 } else { 2 };
        let key = Key::EMPTY.with(place, row[1].as_bytes(), row[2 - place].as_bytes());
        all.extend([Key::sign_of(row[1].as_bytes()), key, key.end(is_person)]);
    }
    let aliases = closure.with_aliases(&[node.as_bytes()])?;
    let Some(alias) = aliases.iter().find(|it| *it != node && (!is_blank(it) || is_blank(&aliases[0])))
    else {
        return Ok(all);
    };
    let rows = match prover.prove(&[node, SAME_AS, alias].map(String::from)) {
        Ok(Verdict::Proved(proof)) => Vec::from_iter(proof.leaves().cloned()),
        Ok(Verdict::Absent | Verdict::Unfounded) | Err(QueryError::OverLimit(_)) => return Ok(all),
        Err(error) => return Err(error),
    };
    let mut tree =
        Tree { closure, rows, aliases, path: Vec::new(), entries: BTreeSet::new(), has_value: false };
    if let Some((key, _)) = tree.key_of(node)?.filter(|_| tree.has_value) {
        all.extend(tree.entries.into_iter().chain([key.end(is_person)]));
    }
    Ok(all)
}

/// The leaves of a proof that blank nodes join to one node.
struct Tree<'a> {
    closure: &'a Closure,
    /// Those that no key has taken yet.
    rows: Vec<Fact>,
    aliases: Vec<String>,
    /// The nodes that have been visited.
    path: Vec<String>,
    entries: BTreeSet<Key>,
    has_value: bool,
}

impl Tree<'_> {
    /// The key of a `node`, and how common its rarest row is. There is none if the rows make a cycle, or have a blank predicate.
    fn key_of(&mut self, node: &str) -> Result<Option<(Key, usize)>, QueryError> {
        if self.path.len() == DEPTH_MAX || self.path.iter().any(|it| it == node) {
            return Ok(None);
        }
        self.path.push(node.to_owned());
        let mut parts = Vec::new();
        for row in Vec::from_iter(self.rows.extract_if(.., |it| it[0] == node || it[2] == node)) {
            let place = if row[0] == node { 0 } else { 2 };
            let (count, below) = match is_blank(&row[2 - place]) {
                true => match self.key_of(&row[2 - place])? {
                    Some((key, count)) => (count, Some(key)),
                    None => return Ok(None),
                },
                false => (self.count(&row, place)?, None),
            };
            self.has_value |= below.is_none();
            parts.push((count, row, place, below));
        }
        parts.sort();
        let (mut key, rarest) = (Key::EMPTY, parts.first().map_or(usize::MAX, |it| it.0));
        for (_, row, place, below) in parts {
            if is_blank(&row[1]) {
                return Ok(None);
            }
            key = match below {
                Some(below) => key.with_blank(place, row[1].as_bytes(), below),
                None => key.with(place, row[1].as_bytes(), row[2 - place].as_bytes()),
            };
            self.entries.extend([Key::sign_of(row[1].as_bytes()), key]);
        }
        Ok(Some((key, rarest)))
    }

    /// How many nodes have such a `row`. One that names an alias counts as the rarest, since a release loses it at first sight.
    fn count(&self, row: &Fact, place: usize) -> Result<usize, QueryError> {
        if self.aliases.contains(&row[2 - place]) {
            return Ok(0);
        }
        let keys = self.closure.keys(View::Asserted, &row.each_ref().map(String::as_bytes))?;
        let pattern = [0, 1, 2].map(|at| keys[at].filter(|_| at != place));
        Ok(self.closure.triples(View::Asserted, &[pattern], Some(COUNTED_MAX))?[0].len())
    }
}
