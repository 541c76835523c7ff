//! The batches of drafts in publications, purges, backups and restores.

pub mod backup;
mod heads;
pub(crate) mod purge;
mod unseen;

pub use self::heads::HeadConflict;
