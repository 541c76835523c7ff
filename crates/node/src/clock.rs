//! The time of day. No promise depends on it.

use std::time::SystemTime;

/// Unix time.
pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
