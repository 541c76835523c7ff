//! Connects to S3, so that a transfer fails if it stalls, and not if it is merely slow.
//!
//! The client's own limit is 30 seconds for a whole request. In its place an answer may be silent for so long. But the client counts
//! the sending of a request as silence, so long writes go through a second client. TCP gives those up if the server takes nothing for 30 seconds.

use std::sync::Arc;
use std::time::Duration;

use humantime::format_duration;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ClientOptions, ObjectStore, RetryConfig};
use parking_lot::Mutex;

use crate::versions::Versions;

pub const SHORT_WRITE_BYTES_MAX: usize = 64 << 10;
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// Enough for eight chunks of 20 MB that share 400 kbit/s.
const TRANSFER_TIME_MAX: Duration = Duration::from_secs(3600);

/// Keeps the last client that it has made. That is a bucket's own, with its proxy, its certificates and its limits.
#[derive(Clone, Debug, Default)]
struct Connector(Arc<Mutex<Option<HttpClient>>>);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.lock().insert(ReqwestConnector::default().connect(options)?).clone())
    }
}

/// A bucket for all but long writes, and for those.
type Stores = [Box<dyn ObjectStore>; 2];

/// Opens the bucket of this `name`, as the variables `AWS_*` say: once for all but long writes, and once for those.
pub fn open_bucket(name: &str) -> anyhow::Result<Stores> {
    Ok(open(name)?.0)
}

/// Opens `BUCKET/PREFIX`. `AWS_TIMEOUT` and `AWS_READ_TIMEOUT` override the limits.
pub fn open(name_and_prefix: &str) -> anyhow::Result<(Stores, Option<Versions>)> {
    let (name, prefix) = name_and_prefix.split_once('/').unwrap_or((name_and_prefix, ""));
    anyhow::ensure!(!name.is_empty(), "expected s3://BUCKET/PREFIX");
    // This fails only if the process has chosen a provider already.
    let _ = Arc::unwrap_or_clone(tessera_peer::crypto_provider()).install_default();
    let (mut builder, connector) = (AmazonS3Builder::from_env().with_bucket_name(name), Connector::default());
    let is_on = |builder: &AmazonS3Builder, key| {
        let value = builder.get_config_value(&key).unwrap_or_default().to_ascii_lowercase();
        ["1", "true", "on", "yes", "y"].contains(&&*value)
    };
    let is_signed = !is_on(&builder, AmazonS3ConfigKey::SkipSignature);
    if !is_signed {
        // The only way to an object's URL is to sign it, which must not look for keys that nobody has given.
        builder = builder.with_access_key_id("none").with_secret_access_key("none");
    }
    let connect = |silence_max: Duration| {
        let retry = RetryConfig::default();
        let retry = RetryConfig { retry_timeout: retry.retry_timeout.max(silence_max), ..retry };
        let mut builder = builder.clone().with_http_connector(connector.clone()).with_retry(retry);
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
    let client = connector.0.lock().take().expect("a bucket has a client");
    let stores = [bucket.clone(), connect(TRANSFER_TIME_MAX)?].map(within);
    // Such a bucket cannot keep versions.
    let is_express = is_on(&builder, AmazonS3ConfigKey::S3Express);
    Ok((stores, (!is_express).then_some(Versions { bucket, client, is_signed, prefix })))
}
