//! Counts the uploads that this node works on, so that a client can send a large batch to a node that is free.

use std::time::Instant;

use parking_lot::Mutex;
use tessera_api::UploadLoad;

use crate::Uploads;

/// How many there are, and when the last one ended.
#[derive(Default)]
pub(crate) struct Receiving(Mutex<(u32, Option<Instant>)>);

impl Receiving {
    /// Counts one more, until the result is dropped.
    pub fn one_more(&self) -> impl Sized {
        self.0.lock().0 += 1;
        scopeguard::guard(&self.0, |state| {
            let mut state = state.lock();
            *state = (state.0 - 1, Some(Instant::now()));
        })
    }
}

impl Uploads {
    /// How busy they keep this node.
    pub fn load(&self) -> UploadLoad {
        let (uploads, last_end) = *self.receiving.0.lock();
        let seconds_since_last = last_end.map(|end| end.elapsed().as_secs());
        UploadLoad { uploads, workers: self.node.config.workers as u32, seconds_since_last }
    }
}
