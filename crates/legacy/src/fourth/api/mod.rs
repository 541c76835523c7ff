mod backup;
mod batches;
mod drafts;
mod patterns;
mod prefixes;
mod settings;
mod source;
mod status;

pub use backup::RestorePart;
pub use batches::{BatchKind, Effect, Purged};
pub use drafts::PublishedDraft;
pub use patterns::GraphPatterns;
pub use prefixes::Prefixes;
use serde::{Deserialize, Serialize};
pub use settings::{Setting, SettingKind};
pub use source::{KeyedHash, Reach, Source};
pub use status::LostBatches;

pub const IMPORT_PREFIX: &str = "owl-imports-";
pub const DROPPED_PREFIX: &str = "dropped-";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleFile {
    pub name: String,
    pub text: String,
}

impl RuleFile {
    pub fn is_upper(&self) -> bool {
        self.name.ends_with(".srl")
    }
}
