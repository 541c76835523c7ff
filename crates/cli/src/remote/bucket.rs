//! Lists and fetches the objects of a bucket. Each is fetched only as it was listed.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::runtime::Runtime;

use super::mirror::Mirror;
use crate::exit::bad_input;

/// One object, or else all below a prefix.
pub struct Objects {
    name: String,
    bucket: Box<dyn ObjectStore>,
    key: Path,
    may_be_one: bool,
}

impl Objects {
    /// At `BUCKET/KEY`.
    pub fn at(bucket_and_key: &str) -> anyhow::Result<Self> {
        let (name, key) = bucket_and_key.split_once('/').unwrap_or((bucket_and_key, ""));
        if name.contains(['@', ':']) {
            return Err(bad_input(
                "expected s3://BUCKET/KEY. The keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
            ));
        }
        let [bucket, _] = tessera_backup::open_bucket(name).map_err(bad_input)?;
        let may_be_one = !key.is_empty() && !key.ends_with('/');
        Ok(Self { name: name.into(), bucket, key: Path::parse(key).map_err(bad_input)?, may_be_one })
    }

    pub fn address(&self) -> String {
        format!("s3://{}/{}", self.name, self.key)
    }

    /// In order, each with its key below the prefix, which is empty if that is the object itself.
    pub fn list(&self, runtime: &Runtime) -> anyhow::Result<Vec<(String, ObjectMeta)>> {
        let list = async {
            if self.may_be_one {
                match self.bucket.head(&self.key).await {
                    Err(Error::NotFound { .. }) => {}
                    found => return Ok(vec![found?]),
                }
            }
            let mut files = Vec::new();
            for object in self.bucket.list(Some(&self.key)).try_collect::<Vec<_>>().await? {
                // Consoles make an empty object for a folder. The library drops the `/` that ends its key, and so cannot find it.
                let is_folder = object.size == 0
                    && matches!(self.bucket.head(&object.location).await, Err(Error::NotFound { .. }));
                files.extend((!is_folder).then_some(object));
            }
            Ok::<_, Error>(files)
        };
        let mut all = runtime.block_on(list).with_context(|| format!("cannot list {}", self.address()))?;
        all.sort_by(|one, other| one.location.cmp(&other.location));
        let below = |it: &ObjectMeta| {
            it.location.as_ref()[self.key.as_ref().len()..].trim_start_matches('/').to_owned()
        };
        Ok(all.iter().map(|it| (below(it), it.clone())).collect())
    }

    /// The listed `object`, in the mirror.
    pub fn fetch(&self, runtime: &Runtime, mirror: &Mirror, object: &ObjectMeta) -> anyhow::Result<PathBuf> {
        let address = format!("s3://{}/{}", self.name, object.location);
        let slot = mirror.slot(&address, address.clone());
        let state = format!("{} {}", object.size, object.last_modified.timestamp());
        if let Some(file) = slot.unchanged(object.e_tag.as_deref(), &state) {
            return Ok(file);
        }
        let download = async |file: &mut std::fs::File| {
            let options = GetOptions { if_match: object.e_tag.clone(), ..GetOptions::default() };
            let mut pieces = match self.bucket.get_opts(&object.location, options).await {
                Err(Error::Precondition { .. } | Error::NotFound { .. }) => {
                    anyhow::bail!("it has changed since it was listed. Run the command again")
                }
                found => found?.into_stream(),
            };
            while let Some(piece) = pieces.try_next().await? {
                file.write_all(&piece)?;
            }
            anyhow::ensure!(file.metadata()?.len() == object.size, "it has another length than was listed");
            Ok(())
        };
        let name = object.location.filename().unwrap_or_default();
        slot.fill(name, (object.e_tag.clone(), &state), |file| runtime.block_on(download(file)))
            .with_context(|| format!("cannot fetch {address}, so nothing is saved"))
    }
}
