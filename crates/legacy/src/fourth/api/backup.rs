use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePart {
    pub number: u64,
    pub is_last: bool,
    pub complete_through: u64,
}
