//! Every connection between two nodes is made here, so that every one is checked the same way:
//! both ends speak the same wire format and, if the cluster has a secret, both prove that they
//! know it. All that follows is then encrypted. A call names its [`Addressee`], and no other process carries it out.
//!
//! A subsystem declares a [`Call`], answers it with [`Network::handle`] and makes it with
//! [`Network::call`], or [`Network::call_patiently`] if it may have to wait its turn. A longer conversation takes a [`Channel`]. The dataflow, which has
//! threads of its own, uses a [`BlockingStream`].

mod addressee;
mod answer;
mod blocking;
mod channel;
mod dial;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod lanes;
mod link;
mod names;
mod network;
mod pool;
mod progress;
mod quota;
mod room;
mod secret;
mod serve;
mod throttle;
mod unauthenticated;
mod wire;

pub use addressee::{Addressee, ProcessName};
pub use blocking::BlockingStream;
pub use channel::{Channel, Receiver, Sender};
pub use error::PeerError;
pub use lanes::Lane;
pub use network::{Call, Network, offset_port};
pub use room::Room;
pub use secret::{Secret, crypto_provider};
pub use throttle::Throttle;
pub use unauthenticated::{PendingConnection, UNAUTHENTICATED_MAX, Unauthenticated};
pub use wire::FRAME_BYTES_MAX;
