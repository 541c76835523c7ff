//! The lists that releases add to the filter. Each takes effect with its release: at its commit, or when its draft is published.
//!
//! They change no guard. A write that has missed one counts as having come before that release.

use tessera_api::SettingKind::Blocked;

use crate::Catalog;

/// In the name of a list that holds in one draft only, this comes before the name of that draft.
pub const DRAFT_OF_LIST: char = '@';

impl Catalog {
    /// Each is a name and a value.
    pub(crate) fn add_lists(&mut self, lists: &[(String, String)], at_ms: u64) {
        lists.iter().for_each(|(name, value)| self.note_setting(Blocked, name, Some(value.clone()), at_ms));
    }

    /// Removes those of a `draft` that has ended, and gives them under the names by which they would hold everywhere.
    pub(crate) fn take_lists_of(&mut self, draft: &str) -> Vec<(String, String)> {
        let own = self.settings_of(Blocked).filter_map(|(name, value)| {
            let (list, _) = name.split_once(DRAFT_OF_LIST).filter(|it| it.1 == draft)?;
            Some((name.to_owned(), (list.to_owned(), value.to_owned())))
        });
        let (names, lists): (Vec<_>, _) = own.unzip();
        names.iter().for_each(|name| self.note_setting(Blocked, name, None, 0));
        lists
    }
}
