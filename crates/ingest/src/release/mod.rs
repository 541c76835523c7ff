//! Saves of a release only what differs from its source's head. All nodes take part, and no row passes through any one of them.
//!
//! Each file is [*staged*](staging) by the node that it is sent to, or by a [helper](helping): parsed, filtered, hashed and kept in a scratch file. The request that
//! names all files [finds](locating) them, and [leads](leading) the [nodes](following) through the steps of [`tessera_difference`].
//! Those write the chunks, and that request saves them as one batch, on condition that the head is still the one that was read.
//!
//! Nothing but that batch is durable. A node that fails ends the comparison, and only the files that it had must be sent again. So must
//! those of a node that lacks the [room] to compare them.

mod assisting;
mod dealing;
mod following;
mod helping;
mod keeping;
mod leading;
mod locating;
mod messages;
mod reading;
mod recalling;
mod room;
mod senders;
mod staged;
mod staging;
mod steps;
mod transfers;

use std::sync::Arc;

use tessera_catalog::Refusal;
use tessera_consensus::GuardCheck;

pub(crate) use self::leading::{Compared, Comparison, chunks_of};
pub use self::locating::{Located, Whereabouts};
pub use self::senders::Sender;
pub(crate) use self::staged::Staged;
use crate::{NewBatch, Uploads};

/// What the body of a request is to its batch.
#[derive(Default)]
pub enum Body {
    /// All of it.
    #[default]
    Whole,
    /// The file of a release with this name, which is only to be staged.
    File(String),
    /// Nothing, since the files have been staged.
    Staged(Located),
}

impl Body {
    fn located(&self) -> Option<&Located> {
        if let Self::Staged(located) = self { Some(located) } else { None }
    }

    /// See [`Located::repeated_part`].
    pub(crate) fn repeated_part(&self) -> Option<(u32, u32)> {
        self.located()?.repeated_part
    }

    /// Refuses the release once the token of one of its staged files has been revoked.
    pub(crate) fn guard(&self) -> GuardCheck {
        let tokens = self.located().map(|it| it.tokens.clone()).unwrap_or_default();
        Arc::new(move |now| {
            if tokens.iter().any(|it| now.is_revoked(it)) { Err(Refusal::GuardsChanged) } else { Ok(()) }
        })
    }
}

/// Tells the files of one release from those of all others.
#[derive(Clone, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) struct Name {
    id: String,
    graph: Option<String>,
    draft: Option<String>,
    /// Whether it ends the edits of its graph.
    resets: bool,
}

impl Name {
    fn of(new: &NewBatch) -> Self {
        let draft = new.draft.as_ref().map(|it| it.name.clone());
        Self { id: new.id.clone(), graph: new.graph.clone(), draft, resets: new.intent.resets }
    }

    /// Is the same for the releases that would follow each other.
    fn source(&self) -> (Option<String>, Option<String>) {
        (self.graph.clone(), self.draft.clone())
    }
}

/// For a request that has begun before another saved its release.
pub(crate) fn just_saved() -> tessera_node::Error {
    tessera_node::Error::unavailable("a batch with this id has just been saved: send it again")
}

/// Answers the other nodes.
pub(crate) fn start(uploads: &Arc<Uploads>) {
    locating::serve(uploads);
    following::serve(uploads);
    assisting::serve(uploads);
    helping::serve(uploads);
    uploads.node.spawn("kept sums", keeping::keep_tidy(uploads.clone()));
    uploads.node.spawn("staged files", staged::keep_tidy(uploads.clone()));
}
