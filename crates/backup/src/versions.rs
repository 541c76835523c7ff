//! Deletes what a bucket keeps of the objects that were deleted or overwritten while its versioning was on.
//!
//! Only the bucket's own list shows whether there are any. An object that is new tells nothing, since versioning may have been suspended.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::{Method, SignedUrlOptions, Signer};
use reqwest::StatusCode;
use serde::Deserialize;

use crate::store::{drafted_name, has_checksum};

const FOLDERS: [&str; 3] = ["manifests", "pages", "chunks"];
const DELETIONS_AT_ONCE: usize = 16;
/// As much as S3 lets the clocks differ for any other request.
const SIGNED_FOR: Duration = Duration::from_secs(900);
/// A request that the bucket is too busy for is repeated after each of these pauses.
const REPEAT_AFTER_MS: [u64; 3] = [100, 1000, 5000];

/// Those below one prefix of a bucket.
pub(crate) struct Versions {
    pub bucket: AmazonS3,
    /// The one that `bucket` uses, which has no calls for versions.
    pub client: HttpClient,
    pub is_signed: bool,
    pub prefix: Path,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default)]
    version: Vec<Version>,
    is_truncated: bool,
    next_key_marker: Option<String>,
    next_version_id_marker: Option<String>,
}

#[derive(PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    #[serde(rename = "VersionId", default)]
    id: String,
    is_latest: bool,
}

#[derive(Deserialize)]
enum Answer {
    /// It has no status only if versioning has never been on.
    VersioningConfiguration {
        #[serde(rename = "Status")]
        status: Option<String>,
    },
}

#[derive(Debug, thiserror::Error)]
#[error("the bucket answers {0}")]
struct Refused(StatusCode);

impl Refused {
    /// Whether the server has no such request.
    fn is_unknown(&self) -> bool {
        matches!(self.0.as_u16(), 404 | 405 | 501)
    }
}

impl Versions {
    /// Leaves only the current versions of the backups' files.
    pub async fn delete_old(&self) -> anyhow::Result<()> {
        let old = match self.old().await {
            Err(error) if self.has_never_kept_any(&error).await => return Ok(()),
            old => old.context("cannot list the bucket's old versions of objects")?,
        };
        let deletions = stream::iter(&old).map(async |Version { key, id, .. }| {
            self.ask(Method::DELETE, Path::parse(key)?, &[("versionId", id)], "s3:DeleteObjectVersion").await
        });
        let deleted = deletions.buffer_unordered(DELETIONS_AT_ONCE).try_for_each(async |_| Ok(()));
        deleted.await.context("cannot delete the bucket's old versions of objects")?;
        ensure!(
            old.is_empty() || self.old().await?.is_disjoint(&old),
            "the bucket still has old versions of objects that it was told to delete"
        );
        Ok(())
    }

    /// Whether a bucket that has refused to list versions, with this `error`, is known to have none.
    async fn has_never_kept_any(&self, error: &anyhow::Error) -> bool {
        let Some(listing) = error.downcast_ref::<Refused>() else { return false };
        match self.ask(Method::GET, Path::default(), &[("versioning", "")], "s3:GetBucketVersioning").await {
            Ok(answer) => matches!(
                quick_xml::de::from_reader(&*answer),
                Ok(Answer::VersioningConfiguration { status: None })
            ),
            Err(error) => listing.is_unknown() && error.downcast_ref().is_some_and(Refused::is_unknown),
        }
    }

    async fn old(&self) -> anyhow::Result<HashSet<Version>> {
        let mut old = HashSet::new();
        for folder in FOLDERS {
            let prefix = format!("{}/", self.prefix.clone().join(folder));
            let is_ours = |name: &str| has_checksum(name) || drafted_name(name).is_some();
            let (mut key_marker, mut id_marker) = (None::<String>, None::<String>);
            loop {
                let mut query = vec![("versions", ""), ("prefix", &prefix)];
                query.extend(key_marker.as_deref().map(|it| ("key-marker", it)));
                query.extend(id_marker.as_deref().map(|it| ("version-id-marker", it)));
                let page = self.ask(Method::GET, Path::default(), &query, "s3:ListBucketVersions").await?;
                let mut page: Page = quick_xml::de::from_reader(&*page)?;
                page.version.retain(|it| !it.is_latest && it.key.strip_prefix(&prefix).is_some_and(is_ours));
                old.extend(page.version);
                if !page.is_truncated {
                    break;
                }
                ensure!(page.next_key_marker.is_some(), "the bucket does not say where its list goes on");
                (key_marker, id_marker) = (page.next_key_marker, page.next_version_id_marker);
            }
        }
        Ok(old)
    }

    /// Sends a request that takes this `right`.
    async fn ask(
        &self,
        method: Method,
        path: Path,
        query: &[(&str, &str)],
        right: &str,
    ) -> anyhow::Result<Bytes> {
        let options = SignedUrlOptions::new().with_query(query.iter().copied());
        let mut url = self.bucket.signed_url_opts(method.clone(), &path, SIGNED_FOR, &options).await?;
        if !self.is_signed {
            let unsigned = url.query().unwrap_or_default().split('&').filter(|it| !it.starts_with("X-Amz-"));
            url.set_query(Some(&Vec::from_iter(unsigned).join("&")));
        }
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        (*request.method_mut(), *request.uri_mut()) = (method, url.as_str().parse()?);
        let mut pauses = REPEAT_AFTER_MS.into_iter().map(Duration::from_millis);
        loop {
            let answer = self.client.execute(request.clone()).await?;
            match answer.status().as_u16() {
                200..300 => return Ok(answer.into_body().bytes().await?),
                403 => return Err(Refused(answer.status())).context(format!("that takes the right {right}")),
                429 | 500 | 502..=504 if let Some(pause) = pauses.next() => tokio::time::sleep(pause).await,
                _ => return Err(Refused(answer.status()).into()),
            }
        }
    }
}
