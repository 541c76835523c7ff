//! The requests about whole drafts, tags and protected graphs. To change or read a draft, see [`Client::in_draft`].

use std::collections::BTreeMap;

use reqwest::Method;
use reqwest::header::{HeaderMap, HeaderName, IF_MATCH};
use tessera_api::{CANCELLATION_HEADER, Draft, REQUEST_HEADER, Version};

use crate::{Client, Error};

impl Client {
    /// The version of each tag.
    pub fn tags(&self) -> Result<BTreeMap<String, u64>, Error> {
        self.get(&["tags"])
    }

    /// The number of the last version that was published by this `time`, if that is kept.
    pub fn version_at(&self, time: &str) -> Result<Option<u64>, Error> {
        Ok(self
            .open(Method::GET, &["sparql"], |it| it.query(&[("query", "ASK {}"), ("at", time)]))?
            .version())
    }

    /// The patterns of the protected graphs.
    pub fn protected(&self) -> Result<Vec<String>, Error> {
        self.get(&["admin", "protected"])
    }

    /// Adds these patterns to them, or `removes` them.
    pub fn protect(&self, patterns: &[String], removes: bool) -> Result<Vec<String>, Error> {
        self.call(Method::PATCH, &["admin", "protected"], |it| {
            it.query(&[("remove", removes)]).json(patterns)
        })
    }

    /// All drafts.
    pub fn drafts(&self) -> Result<Vec<Draft>, Error> {
        self.get(&["drafts"])
    }

    /// The draft of this name.
    pub fn find_draft(&self, name: &str) -> Result<Draft, Error> {
        self.get(&["drafts", name])
    }

    /// Creates a draft without changes, unless there is one of this name.
    pub fn create_draft(&self, name: &str) -> Result<Draft, Error> {
        self.call(Method::PUT, &["drafts", name], |request| request)
    }

    /// Publishes a draft, unless anything has changed since the version `if_match`, or it has another number of changes than `if_changes`.
    /// It names the draft's id, and the [last cancellation](Self::last_cancellation) that was `seen`, so a retry is safe.
    pub fn publish_draft(
        &self,
        draft: &Draft,
        (if_match, if_changes): (Option<u64>, Option<usize>),
        force: bool,
        seen: u64,
    ) -> Result<Version, Error> {
        let number =
            HeaderMap::from_iter([(HeaderName::from_static(REQUEST_HEADER), fastrand::u64(..).into())]);
        self.call(Method::POST, &["drafts", &draft.draft, "publish"], |request| {
            let request = request.headers(number.clone()).header(CANCELLATION_HEADER, seen);
            let request = request.query(&[("id", &draft.id)]).query(&[("force", force.then_some(true))]);
            let request = request.query(&[("if-changes", if_changes)]);
            if_match
                .into_iter()
                .fold(request, |request, version| request.header(IF_MATCH, format!("\"{version}\"")))
        })
    }

    /// Cancels the runs of a draft, and every publication of it that has begun.
    pub fn cancel_draft(&self, draft: &Draft) -> Result<Draft, Error> {
        self.call(Method::DELETE, &["drafts", &draft.draft, "publish"], |it| it.query(&[("id", &draft.id)]))
    }

    /// Discards a draft, unless it has another number of changes than `if_changes`. It is a 404 if the draft has gone meanwhile, perhaps by a try whose answer was lost.
    pub fn discard_draft(&self, draft: &Draft, if_changes: Option<usize>) -> Result<Draft, Error> {
        self.call(Method::DELETE, &["drafts", &draft.draft], |request| {
            request.query(&[("id", &draft.id)]).query(&[("if-changes", if_changes)])
        })
    }
}
