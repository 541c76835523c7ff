use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedDraft {
    pub draft: String,
    pub published_by: String,
    pub forced: bool,
}
