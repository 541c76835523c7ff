//! Deletes what a bucket with versioning keeps of the objects that were deleted or overwritten.

use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::signer::{Method, SignedUrlOptions, Signer};
use serde::Deserialize;

const DELETIONS_AT_ONCE: usize = 16;
const REQUEST_TIME_MAX: Duration = Duration::from_secs(60);
/// As much as S3 lets the clocks differ for any other request.
const SIGNED_FOR: Duration = Duration::from_secs(900);

/// Those below one prefix of a bucket.
pub(crate) struct Versions {
    pub bucket: AmazonS3,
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

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    #[serde(rename = "VersionId")]
    id: String,
    is_latest: bool,
}

impl Versions {
    /// Leaves only the current versions in these `folders`. A `new` object shows whether the bucket has any others, so one
    /// without versioning needs no further rights.
    pub async fn delete_old(&self, folders: &[&str], new: &str) -> anyhow::Result<()> {
        let within = |path: &str| Path::from_iter(self.prefix.parts().chain(Path::from(path).parts()));
        if self.bucket.head(&within(new)).await?.version.is_none() {
            return Ok(());
        }
        let client = reqwest::Client::builder().timeout(REQUEST_TIME_MAX).build()?;
        let ask = async |method: Method, path: Path, query: Vec<(&str, String)>| {
            let options = SignedUrlOptions::new().with_query(query);
            let url = self.bucket.signed_url_opts(method.clone(), &path, SIGNED_FOR, &options).await?;
            let answer =
                async { client.request(method, url).send().await?.error_for_status()?.bytes().await };
            answer.await.map_err(reqwest::Error::without_url).context(
                "cannot delete the bucket's old versions of objects, which takes s3:ListBucketVersions and s3:DeleteObjectVersion",
            )
        };
        for folder in folders {
            let (mut old, mut markers) = (Vec::new(), Some(Vec::new()));
            while let Some(mut query) = markers {
                query.extend([("versions", String::new()), ("prefix", format!("{}/", within(folder)))]);
                let page: Page =
                    quick_xml::de::from_reader(&*ask(Method::GET, Path::default(), query).await?)?;
                old.extend(page.version.into_iter().filter(|it| !it.is_latest));
                let next = [
                    ("key-marker", page.next_key_marker),
                    ("version-id-marker", page.next_version_id_marker),
                ];
                let next = next.into_iter().filter_map(|(name, marker)| Some((name, marker?)));
                markers = page.is_truncated.then(|| next.collect());
            }
            let delete = async |Version { key, id, .. }| {
                ask(Method::DELETE, Path::parse(key)?, vec![("versionId", id)]).await.map(drop)
            };
            stream::iter(old).map(delete).buffer_unordered(DELETIONS_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(())
    }
}
