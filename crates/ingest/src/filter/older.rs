//! Release 0.6 kept what a release had shown in that release's record, where it held while that was the head. Those lists move into the
//! filter before anything asks it. A setting stays on record when it is removed, so none moves twice.

use std::sync::Arc;

use tessera_api::SettingKind;
use tessera_catalog::{Catalog, Refusal, SettingCommand};
use tessera_consensus::guarded;
use tessera_node::{Error, now_ms};

use super::{Filter, Scope};
use crate::Uploads;

impl Uploads {
    /// That of a `catalog`, with what the heads of 0.6 have shown, live and in some `drafts`.
    pub async fn whole_filter(
        &self,
        catalog: &Arc<Catalog>,
        drafts: &[String],
    ) -> Result<Arc<Filter>, Error> {
        let (filter, mut lists) = (self.filter(catalog), Vec::new());
        let places = [None]
            .into_iter()
            .chain(drafts.iter().map(|it| Some(it.as_str())))
            .filter(|_| !filter.is_empty());
        for draft in Vec::from_iter(places) {
            let (sources, protection) = (self.sources(catalog, draft).await?, catalog.settings.protection());
            for head in sources.heads_that_learnt() {
                let is_protected = sources
                    .graphs_of(&head.source, u64::MAX)
                    .chain([head.source.clone()])
                    .any(|it| protection.covers(&it));
                let draft =
                    draft.filter(|it| catalog.draft(it).is_ok_and(|it| it.batch(&head.batch).is_some()));
                let scope =
                    Scope { graphs: None, spares_protected: !is_protected, draft: draft.map(str::to_owned) };
                let moved =
                    head.learnt.iter().filter_map(|it| Some(scope.put_on(&it.name, it.value.as_ref()?)));
                let new = moved.filter(|it| !catalog.has_had_setting(SettingKind::Blocked, &it.0));
                lists.extend(new.map(|(name, value)| (name, Some(value))));
            }
        }
        if lists.is_empty() {
            return Ok(filter);
        }
        // Another node may have moved them meanwhile, and an operator may have lifted one since.
        let names = Vec::from_iter(lists.iter().map(|it| it.0.clone()));
        let is_moved =
            move |now: &Catalog| names.iter().all(|it| now.has_had_setting(SettingKind::Blocked, it));
        let is_due = move |now: &Catalog| if is_moved(now) { Err(Refusal::Outdated) } else { Ok(()) };
        let command = SettingCommand::Set { kind: SettingKind::Blocked, changes: lists, at_ms: now_ms() };
        match guarded(Arc::new(is_due), Box::pin(self.node.propose(command.into()))).await {
            Ok(_) | Err(Error::Refused(Refusal::Outdated)) => {}
            Err(error) => return Err(error),
        }
        Ok(self.filter(&self.node.consensus.local()))
    }
}
