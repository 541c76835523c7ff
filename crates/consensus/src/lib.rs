//! The catalog, replicated. Every node holds a [`Consensus`], through which it proposes commands and reads.
//!
//! Up to five nodes vote. Each of them runs a Raft *instance*: one openraft node, with an id and a log of its own. The
//! leader sends a heartbeat to every node, voter or not. A few heartbeats carry the committed entries, and their receivers relay those to
//! the rest. A node's own copy of the catalog lives in memory only, so after a restart it knows nothing until the leader
//! has told it.
//!
//! Raft is safe only if a voter never forgets, but a node may restart on an old or empty disk. So **an instance
//! lasts no longer than its process**. A node that restarts is given a new instance, which joins as a learner under a new
//! id. When too few instances are left for that, [`recovery`] founds a new group from the old instances' logs.
//! As those may be lost or too old, every node also keeps a [`history`] file.
//!
//! The modules form layers, and each uses only earlier ones:
//!
//! 1. Data and files: `entry`, `replica`, `identity`, `heartbeat`, `turns` and the like.
//! 2. `raft`: one instance, with its log, state machine and messages. It knows nothing of the node around it.
//! 3. `state`, which is all that a node's tasks share, `calls` between nodes, and `seeds`, which say what cluster it is of.
//! 4. `instances` starts and stops instances, `commit` asks the leader to write or read, and `majority` reads without the leader.
//! 5. `history`, `afresh`, and `handle`, which has the public ways to propose and read.
//! 6. The tasks: `ping`, `member`, `leader`, `succession`, `relay`, `recovery`, `slow`, `scrub` and `jobs`. `start` spawns them.
//!
//! Async code is compiled in the crate that polls it. So the main entry points return boxed futures, which
//! spares their callers compiling this crate and openraft again.

mod afresh;
mod calls;
mod checked;
mod commit;
mod config;
mod damage;
mod entry;
mod error;
mod guards;
mod handle;
mod heartbeat;
pub mod history;
mod identity;
mod instances;
mod jobs;
mod leader;
mod majority;
mod member;
mod ping;
mod raft;
mod read;
mod record_file;
pub mod recovery;
mod relay;
mod replica;
mod scrub;
mod seeds;
mod site;
mod slow;
mod start;
mod state;
mod succession;
mod system;
mod turns;

pub use calls::addressee;
pub use config::Config;
pub use damage::{Damage, ScrubReport};
pub use error::Error;
pub use guards::{GuardCheck, after_cancellation, guarded, last_cancellation, these_guards, with_run};
pub use handle::Status;
pub use jobs::OpenJob;
pub use raft::earlier::check_logs;
pub use state::Consensus;
pub use system::now_ms;
pub use turns::{HasLeft, Turn, for_client, in_turn, this_client};
