//! The edits of sources' graphs, and what the sources say to them.

use serde::{Deserialize, Serialize};

/// How a correction stands to its source's head. Of several rows, the greatest counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CorrectionState {
    /// The head now says the same.
    #[default]
    Agreed,
    /// The head still has what it masks, or lacks what it adds.
    Applies,
    /// The head has replaced a masked value by a third, or had agreed and no longer does.
    Conflict,
}

impl std::fmt::Display for CorrectionState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// How many corrections or rows are in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the states")]
pub struct StateCounts {
    pub applies: u64,
    pub agreed: u64,
    pub conflict: u64,
}

impl StateCounts {
    /// Counts one more.
    pub fn add(&mut self, state: CorrectionState) {
        *match state {
            CorrectionState::Agreed => &mut self.agreed,
            CorrectionState::Applies => &mut self.applies,
            CorrectionState::Conflict => &mut self.conflict,
        } += 1;
    }
}

/// A row whose last edit is a correction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorrectedRow {
    /// The IRI of its graph.
    pub graph: String,
    /// As N-Triples writes the terms. One that a purge has erased is [`CorrectedRow::PURGED`].
    pub triple: [String; 3],
    /// Whether it is added, or else masked.
    pub adds: bool,
    /// How it stands.
    pub state: CorrectionState,
    /// In a conflict, a triple that the head has instead.
    pub rival: Option<[String; 3]>,
}

/// An edit that has the last word on some rows of sources' graphs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// The id of its batch.
    pub batch: String,
    /// Who sent it.
    pub sender: String,
    /// When, in Unix time.
    pub saved_ms: u64,
    /// Why, if the sender has said so, and no erasure has touched it.
    pub reason: Option<String>,
    /// That of its worst row.
    pub state: CorrectionState,
    /// The IRIs of the graphs.
    pub graphs: std::collections::BTreeSet<String>,
    /// Its rows, by their states.
    pub counts: StateCounts,
    /// How many further masks a purge has left only as hashes. Those in conflict are among the rows.
    pub purged_masks: u64,
    /// Some of its rows, the worst first.
    pub rows: Vec<CorrectedRow>,
}

/// The answer to `GET /corrections`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Corrections {
    /// In the order in which they took effect.
    pub corrections: Vec<Correction>,
    /// The `after` of the next page, if there may be one.
    pub next: Option<String>,
}

/// The rows of corrections that have come into conflict.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewConflicts {
    /// How many they are.
    pub count: u64,
    /// A few, each with the id of its correction.
    pub examples: Vec<(String, CorrectedRow)>,
}

impl CorrectedRow {
    /// Stands for a term of a purged mask.
    pub const PURGED: &str = "<urn:tessera:purged>";
}

impl std::fmt::Display for CorrectedRow {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let verb = if self.adds { "adds" } else { "deletes" };
        write!(formatter, "{verb} {} in <{}>", self.triple.join(" "), self.graph)?;
        match &self.rival {
            Some(rival) if rival[..2] == self.triple[..2] => {
                write!(formatter, ", where the source now has {}", rival[2])
            }
            Some(rival) => write!(formatter, ", where the source now has {}", rival.join(" ")),
            None if self.state == CorrectionState::Conflict => {
                write!(formatter, ", to which the source had agreed, but no longer does")
            }
            None => Ok(()),
        }
    }
}
