//! Writes an object to a bucket as its bytes come. It appears only once it is finished.

use std::io::{self, Write};

use anyhow::ensure;
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

/// An object has at most 10,000 parts, so their size doubles after each thousand.
const FIRST_PART_BYTES: usize = 8 << 20;
const PARTS_OF_ONE_SIZE: usize = 1000;
const PARTS_AT_ONCE: usize = 4;

/// Dropped without [`Upload::finish`], it leaves no object and keeps any older one.
pub struct Upload {
    bucket: Box<dyn ObjectStore>,
    key: Path,
    part: Vec<u8>,
    parts_begun: usize,
    parts: Option<Box<dyn MultipartUpload>>,
    sending: JoinSet<object_store::Result<()>>,
    runtime: Runtime,
}

impl Upload {
    /// To `BUCKET/KEY`. Nothing is sent yet.
    pub fn new(bucket_and_key: &str) -> anyhow::Result<Self> {
        let (name, key) = bucket_and_key.split_once('/').unwrap_or_default();
        ensure!(!key.is_empty() && !key.ends_with('/'), "expected s3://BUCKET/NAME");
        let [_, bucket] = tessera_backup::open_bucket(name)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (part, sending) = Default::default();
        Ok(Self { bucket, key: Path::parse(key)?, part, parts_begun: 0, parts: None, sending, runtime })
    }

    pub fn finish(mut self) -> io::Result<()> {
        if self.parts.is_none() {
            let whole = std::mem::take(&mut self.part).into();
            return Ok(self.runtime.block_on(self.bucket.put(&self.key, whole)).map(drop)?);
        }
        self.send_part(0)?;
        self.runtime.block_on(self.parts.as_mut().expect("it has begun").complete())?;
        self.parts = None;
        Ok(())
    }

    /// Returns once only so many parts are `left` on their way.
    fn send_part(&mut self, left: usize) -> io::Result<()> {
        self.runtime.block_on(async {
            let parts = match &mut self.parts {
                Some(parts) => parts,
                none => none.insert(self.bucket.put_multipart(&self.key).await?),
            };
            self.sending.spawn(parts.put_part(std::mem::take(&mut self.part).into()));
            self.parts_begun += 1;
            while self.sending.len() > left {
                self.sending.join_next().await.expect("there is one")??;
            }
            Ok(())
        })
    }
}

impl Write for Upload {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = (FIRST_PART_BYTES << (self.parts_begun / PARTS_OF_ONE_SIZE)) - self.part.len();
        if room == 0 {
            return self.send_part(PARTS_AT_ONCE).and_then(|()| self.write(bytes));
        }
        self.part.write(&bytes[..bytes.len().min(room)])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some(mut parts) = self.parts.take() {
            self.runtime.block_on(self.sending.shutdown());
            _ = self.runtime.block_on(parts.abort());
        }
    }
}
