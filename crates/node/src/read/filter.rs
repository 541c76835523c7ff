//! Applies a reader's filter at the owner of the terms, in a sandbox.
//!
//! The reader tests whatever terms get no verdict, within its own limits. So an owner may give up at any time.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_query::sparql::PushedFilter;
use tessera_query::{Reply, Texts};
use tessera_sandbox::{Ended, Parent, Pool, Task, Usage};

use crate::priority::in_background;

/// For all the filters of one call from a reader. A light call holds a turn that look-ups need.
const CPU_TIME_MAX: Duration = Duration::from_secs(2);
const LIGHT_CPU_TIME_MAX: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(super) struct Filter {
    test: PushedFilter,
    texts: Texts,
    is_light: bool,
}

impl Task for Filter {
    const NAME: &'static str = "filter";
    type Call = ();
    type Outcome = Reply;

    fn run(self, _: Parent) -> Reply {
        let judge = || self.test.judge(self.texts);
        if self.is_light { judge() } else { in_background(judge) }
    }
}

/// Serves the filters of one call.
pub(super) struct Filters<'a> {
    sandboxes: &'a Pool,
    is_light: bool,
    /// `None` once one has failed.
    time_left: Option<Duration>,
}

impl<'a> Filters<'a> {
    pub fn new(sandboxes: &'a Pool, is_light: bool) -> Self {
        Self {
            sandboxes,
            is_light,
            time_left: Some(if is_light { LIGHT_CPU_TIME_MAX } else { CPU_TIME_MAX }),
        }
    }

    pub fn apply(&mut self, test: &PushedFilter, texts: Texts) -> Reply {
        let reply = self.time_left.take().and_then(|time_left| {
            let (task, mut spent) =
                (Filter { test: test.clone(), texts, is_light: self.is_light }, Duration::ZERO);
            let watch = |usage: Usage| {
                spent = usage.cpu_time;
                usage.check(time_left, usize::MAX)
            };
            let reply = self.sandboxes.lease().ok()?.run(&task, watch, Ok::<(), Ended>).ok()?;
            self.time_left = time_left.checked_sub(spent);
            Some(reply)
        });
        reply.unwrap_or(Reply::Filter(Vec::new()))
    }
}
