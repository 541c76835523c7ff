//! The settings of the engine. Tests set them to extremes, so that small data takes every path.

use std::path::PathBuf;

/// Limits that change the speed and the memory needed, but never the closure.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Roughly how much memory this process may use. Beyond it, data waits in files.
    pub memory_bytes: Option<u64>,
    /// Where those files go. They have no names, so nothing is left behind.
    pub scratch: PathBuf,
    /// Whether the closure's files are too large for the page cache. A night then drops the terms that it has read from
    /// that cache, which halves its reads from the disk. Where all fits, it would only read them again. See journal/dense-nights.md.
    pub outgrows_page_cache: bool,
    /// Whether to compress the text of terms, which pays if segments are to be saved.
    pub compress_terms: bool,
    /// Whether to keep which graphs hold each triple. Without that, every triple of the input is taken as added, and no
    /// index is kept that only a later execution would use.
    pub keep_graphs: bool,
    /// Whether the host leaves out some graphs, on which no id may then depend. It is asked for its
    /// [deletions](crate::Host::next_deletions) apart, and a few new terms are numbered alike in whatever order their chunks come.
    pub filtered_input: bool,
    /// How much a worker sends before it lets the others catch up, for each 1,024 partitions.
    pub wave_bytes: usize,
    /// An object becomes a hub only if one delta seems to have at least this many of its triples.
    pub hub_entries_min: usize,
    /// The same for a subject.
    pub hub_subject_entries_min: usize,
    /// Up to this many links between terms go to all workers, who each resolve them.
    pub shared_links_max: usize,
    /// How many segments of like size are merged.
    pub merge_fan_in: usize,
    /// A subject's new objects travel as one set if there are at least this many.
    pub set_members_min: usize,
    /// After so many rounds of one changeset, transitive rules begin to double their paths.
    pub rounds_before_doubling: u64,
    /// How many triples a worker could derive in the time that an empty round takes. Doubling may waste as many.
    pub round_cost_triples: u64,
    /// A rule that joins terms in pairs waits for the others, which may merge them, if it would make more pairs than this for each triple.
    pub pairs_per_triple_max: u64,
    /// After so many rounds of deleting or of adding, the joins of thin rounds begin to start early, which saves them an exchange.
    pub rounds_before_joining_early: u64,
    /// After so many nearly empty rounds of one changeset, workers begin to run ahead.
    pub rounds_before_running_ahead: u64,
    /// How many cells of partial matches, of 16 bytes each, the workers of a process may ship before the join pauses, however small the closure.
    pub join_cells_min: usize,
    /// In a large closure, all workers together may ship this many cells for each of its triples.
    pub join_cells_per_triple: f64,
    /// How many matches of one look-up are held at a time.
    pub matches_max: usize,
    /// A look-up that finds more values than this, which are only to be compared, goes on with just their extremes.
    pub short_list_max: usize,
    /// A cyclic body is joined by intersection unless a key is expected to have no more matches than this.
    pub plain_matches_max: f64,
    /// An atom with up to so many triples may be part of a schema, however small the closure.
    pub schema_triples_min: u64,
    /// What an index for one join costs however small it is, in look-ups.
    pub index_cost: f64,
    /// Retiring triples gives way to a rebuild when it has done this share of one's work. Its look-ups are scattered, so it takes
    /// up to three times as long for the same work.
    pub deletion_work_max: f64,
    /// Whether this process's disk could not take a second closure. If one says so, no retiring gives way.
    pub lacks_room_for_rebuild: bool,
    /// A deletion's search for reasons is dear if it takes more work than this for each suspect. It is then not repeated in each round.
    pub work_per_suspect_max: u64,
    /// A group with at least this many members stores its state, so that it can be updated. A smaller one is aggregated
    /// again when it changes.
    pub stored_state_members_min: u64,
    /// If a worker has no more groups than this, all store their state, since finding even a few members may take a large
    /// join.
    pub few_groups_max: usize,
    /// Whether [`Statistics::plans`](super::Statistics::plans) describes each new plan. It shows why a rule is slow, and is off
    /// except for `tessera reason --plan`, since nothing else reads the text.
    pub describe_plans: bool,
}

impl Tuning {
    /// Whether the pairs of so many `triples` would take longer than an empty round.
    pub(crate) fn are_many_in_pairs(&self, triples: u64) -> bool {
        triples.saturating_mul(triples) > self.round_cost_triples
    }

    /// How many pairs a rule may make of so many `triples` without waiting. After a wait it reads them all, which must cost little beside the pairs.
    pub(crate) fn pairs_max(&self, triples: u64) -> u64 {
        triples.max(self.round_cost_triples).saturating_mul(self.pairs_per_triple_max)
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            memory_bytes: None,
            scratch: std::env::temp_dir(),
            outgrows_page_cache: false,
            compress_terms: true,
            keep_graphs: true,
            filtered_input: false,
            wave_bytes: 16 << 20,
            hub_entries_min: 4096,
            hub_subject_entries_min: 32_768,
            shared_links_max: 30_000,
            merge_fan_in: 6,
            rounds_before_doubling: 4,
            pairs_per_triple_max: 4,
            rounds_before_joining_early: 4,
            rounds_before_running_ahead: 64,
            join_cells_min: 1 << 20,
            join_cells_per_triple: 1.0,
            matches_max: 1 << 16,
            short_list_max: 3,
            plain_matches_max: 4.0,
            schema_triples_min: 1 << 14,
            index_cost: 10_000.0,
            deletion_work_max: 0.125,
            lacks_room_for_rebuild: false,
            work_per_suspect_max: 128,
            stored_state_members_min: 32,
            few_groups_max: 64,
            describe_plans: false,
            round_cost_triples: 32_000,
            set_members_min: 4,
        }
    }
}
