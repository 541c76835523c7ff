//! Lets one thread watch another's upload, break it off, and ask for a node that would be quicker.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use reqwest::Method;
use tessera_api::{Helper, LateFile};
use tokio::sync::watch;

use crate::Client;

/// An upload that is under way.
#[derive(Debug, Default)]
pub struct Flight {
    /// How far its present try has read the file, if the sender notes that.
    pub read_bytes: AtomicU64,
    /// How much that try has sent.
    pub sent_bytes: AtomicU64,
    /// Whether that is all.
    pub is_sent: AtomicBool,
    /// Among the client's, the one that it goes to.
    pub(crate) node: AtomicUsize,
    /// The node to which that passes it on. It then has only one try.
    pub(crate) helper: Option<u32>,
    pub(crate) is_cancelled: watch::Sender<bool>,
}

impl Flight {
    /// Whether it goes to a [helper](Client::find_helper).
    pub fn is_helped(&self) -> bool {
        self.helper.is_some()
    }

    /// Has it fail, unless it has ended.
    pub fn cancel(&self) {
        self.is_cancelled.send_replace(true);
    }

    pub(crate) fn begin_try(&self, node: usize) {
        self.node.store(node, Relaxed);
        self.sent_bytes.store(0, Relaxed);
        self.is_sent.store(false, Relaxed);
    }
}

impl Client {
    /// Asks the node of a `busy` flight for another that would end a `late` file sooner, and gives the flight to that one.
    pub fn find_helper(&self, busy: &Flight, late: &LateFile) -> Option<Flight> {
        let node = busy.node.load(Relaxed);
        self.runtime.block_on(async {
            let request = self.request(node, Method::GET, &["uploads", "helper"]).query(late);
            let answer = self.send(node, request.timeout(2 * self.settings.silence)).await.ok()?;
            let Helper { helper } = answer.json().await.ok()?;
            Some(Flight { node: node.into(), helper: Some(helper?), ..Flight::default() })
        })
    }
}
