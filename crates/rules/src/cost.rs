//! Keeps the time and memory that rule files take in proportion to their size.
//!
//! Files are first read in a sandbox, under limits. Reading the same files always takes the same work, so those that pass
//! can afterwards be read without one.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_sandbox::{Ended, Parent, Sandbox, Task, Usage};

use crate::{RuleFile, RuleSet};

/// How many bytes of memory each byte of text may take. Short facts take about 50, and rules fewer.
const EXPANSION_MAX: usize = 128;
const FREE_BYTES: usize = 64 << 20;
/// Reading may take this long, and as long again for each mebibyte of text.
const CPU_TIME_MAX: Duration = Duration::from_secs(2);

/// The task of reading rule files, only to see what that takes.
#[derive(Serialize, Deserialize)]
pub struct CostCheck(Vec<RuleFile>);

impl Task for CostCheck {
    const NAME: &'static str = "rules";
    type Call = ();
    type Outcome = ();

    fn run(self, _: Parent) {
        drop(RuleSet::parse(&self.0));
    }
}

impl RuleFile {
    /// Fails if reading `files` takes more than their size warrants, or more than both 64 MiB and `bytes_max`.
    /// They may still be invalid.
    pub fn check_cost(files: &[Self], bytes_max: usize) -> Result<(), Ended> {
        if !tessera_sandbox::is_available() {
            return Ok(());
        }
        let text_bytes: usize = files.iter().map(|file| file.text.len()).sum();
        let time_max = CPU_TIME_MAX * (1 + (text_bytes >> 20) as u32);
        let bytes_max = bytes_max.clamp(FREE_BYTES, FREE_BYTES + EXPANSION_MAX * text_bytes);
        let mut sandbox = Sandbox::start()?;
        sandbox.begin(&CostCheck(files.to_vec()))?;
        sandbox.next::<CostCheck, _>(&mut |usage: Usage| usage.check(time_max, bytes_max)).map(drop)
    }
}
