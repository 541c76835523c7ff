//! The batches of drafts in purges, backups and restores.

pub mod backup;
pub(crate) mod purge;
