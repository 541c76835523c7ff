//! Connects to S3, so that a transfer fails if it stalls, and not if it is merely slow.
//!
//! The client's own limit is 30 seconds for a whole request. In its place an answer may be silent for so long. But the client counts
//! the sending of a request as silence, so long writes go through a second client. TCP gives those up if the server takes nothing for 30 seconds.

use std::sync::Arc;
use std::time::Duration;

use humantime::format_duration;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};

use crate::versions::Versions;

pub const SHORT_WRITE_BYTES_MAX: usize = 64 << 10;
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// Enough for eight chunks of 20 MB that share 400 kbit/s.
const TRANSFER_TIME_MAX: Duration = Duration::from_secs(3600);

/// `BUCKET/PREFIX` for all but long writes, and for those. `AWS_TIMEOUT` and `AWS_READ_TIMEOUT` override the limits.
pub fn open(name_and_prefix: &str) -> anyhow::Result<([Box<dyn ObjectStore>; 2], Versions)> {
    let (name, prefix) = name_and_prefix.split_once('/').unwrap_or((name_and_prefix, ""));
    anyhow::ensure!(!name.is_empty(), "expected s3://BUCKET/PREFIX");
    // This fails only if the process has chosen a provider already.
    let _ = Arc::unwrap_or_clone(tessera_peer::crypto_provider()).install_default();
    let connect = |silence_max: Duration| {
        let retry = RetryConfig::default();
        let retry = RetryConfig { retry_timeout: retry.retry_timeout.max(silence_max), ..retry };
        let mut builder = AmazonS3Builder::from_env().with_bucket_name(name).with_retry(retry);
        for (variable, key, limit) in [
            ("AWS_TIMEOUT", ClientConfigKey::Timeout, TRANSFER_TIME_MAX),
            ("AWS_READ_TIMEOUT", ClientConfigKey::ReadTimeout, silence_max),
        ] {
            if std::env::var_os(variable).is_none() {
                builder =
                    builder.with_config(AmazonS3ConfigKey::Client(key), format_duration(limit).to_string());
            }
        }
        builder.build()
    };
    let (bucket, prefix) = (connect(SILENCE_MAX)?, Path::parse(prefix)?);
    let within = |bucket| Box::new(PrefixStore::new(bucket, prefix.clone())) as Box<dyn ObjectStore>;
    Ok(([bucket.clone(), connect(TRANSFER_TIME_MAX)?].map(within), Versions { bucket, prefix }))
}
