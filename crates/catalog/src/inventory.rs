//! Says of each field of the catalog what backups, salvages and purges do with it.
//!
//! No pattern here has a `..`, so a new field does not compile until it has been put into a group. The fields of batches and versions are
//! listed likewise where they are backed up (`ingest/backup`) and erased (`quotes`).

use crate::{Branch, Catalog, Draft};

impl Catalog {
    /// Whether backups of the two catalogs would be alike. It costs little if one has come from the other.
    #[rustfmt::skip]
    pub fn has_same_history(&self, other: &Self) -> bool {
        let Self {
            // History, which cannot be computed again. Backups (`ingest/history`) and the history files for salvage (`consensus/history/file`)
            // have each of these, `lacks` notices its loss, and `quotes` erases what it has of the data.
            main, batches, ledger, settings, lost, shapes, drafts_ended, drafts: _,
            // History that changes only together with those.
            cluster: _, rule_sets: _, last_purge: _, last_sequence: _, last_link: _, drafts_below: _,
            // These follow from the settings, so `take_effect` restores them.
            copies_wanted: _, versions_kept: _, partitions: _, changes_kept_ms: _, tags: _, protection: _, former_archives: _,
            // A restore goes without these. They quote the data, so `quotes` erases them.
            reports: _, datasets: _,
            // A restore goes without these too, and they quote no data.
            revision: _, term: _, copies: _, nodes: _, next_node: _, removed_disks: _, left_addresses: _, archive: _, edition: _,
            outdated_through: _, files: _, layouts: _, missing_copies: _, broken_versions: _, named_until: _, followers: _, pending_bytes: _,
            next_job: _, skipped_jobs: _, effects: _, access_changes: _, last_run: _, draft_changes: _, discarded_requests: _, cancellations: _,
            last_block: _, last_purge_of_drafts: _, restored_drafts: _,
            // Work in progress, which a purge ends or waits for.
            jobs: _, purge: _, draft_purge: _, restore: _, previews: _, side: _, run_queue: _,
        } = self;
        let Branch {
            // History.
            rules, versions, rules_in_force: _, pending: _,
            // These have data, and a purge drops them.
            closures: _, change_log: _,
            // These quote no data.
            run: _, dataset_run: _, has_old_labels: _, labels_from: _, next_draft: _, next_preview: _, checker: _, draft_kept_ms: _,
            empty_drafts: _,
        } = main;
        (batches, versions, rules) == (&other.batches, &other.main.versions, &other.main.rules)
            && (ledger, settings, lost) == (&other.ledger, &other.settings, &other.lost)
            && (shapes.number, *drafts_ended) == (other.shapes.number, other.drafts_ended)
            && other.draft_records_since(self).is_empty()
            // A draft without changes has no records.
            && self.listed_drafts().map(id_of).eq(other.listed_drafts().map(id_of))
    }
}

fn id_of((_, draft): (&String, &std::sync::Arc<Draft>)) -> u64 {
    draft.id
}
