//! The requests about drafts as wholes. To change or read one, see [`Client::in_draft`].

use reqwest::Method;
use reqwest::header::IF_MATCH;
use tessera_api::{Draft, Version};

use crate::{Client, Error};

impl Client {
    /// All drafts.
    pub fn drafts(&self) -> Result<Vec<Draft>, Error> {
        self.get(&["drafts"])
    }

    /// The draft of this name.
    pub fn find_draft(&self, name: &str) -> Result<Draft, Error> {
        self.get(&["drafts", name])
    }

    /// Publishes a draft, unless anything has changed since the version `if_match`. It names the draft's id, so a retry is safe.
    pub fn publish_draft(&self, draft: &Draft, if_match: Option<u64>, force: bool) -> Result<Version, Error> {
        self.call(Method::POST, &["drafts", &draft.draft, "publish"], |request| {
            let request = request.query(&[("id", &draft.id)]).query(&[("force", force.then_some(true))]);
            if_match
                .into_iter()
                .fold(request, |request, version| request.header(IF_MATCH, format!("\"{version}\"")))
        })
    }

    /// Discards a draft. It is a 404 if the draft has gone meanwhile, perhaps by a try whose answer was lost.
    pub fn discard_draft(&self, draft: &Draft) -> Result<Draft, Error> {
        self.call(Method::DELETE, &["drafts", &draft.draft], |request| request.query(&[("id", &draft.id)]))
    }
}
