//! The batches of drafts in publications, purges, backups and restores.

pub mod backup;
mod heads;
pub(crate) mod purge;
mod rows;
mod unseen;

pub use self::heads::HeadConflict;
pub use self::rows::EditConflict;
