//! Bounds the memory that large requests of one kind take, however many peers send them at once.
//!
//! A request waits in its socket until there is room for it. A sender that is then slow must not keep the others out, so it
//! loses its room, and waits for it again once the request has arrived. Such requests have as much again together, and beyond that
//! arrive in nameless files.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncSeekExt, AsyncWriteExt, BufReader};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::Room;
use crate::wire::read_rest;

/// So much of any request is read without asking, which is all of most, and tells the kind of the others.
pub(crate) const FREE_BYTES: usize = 64 << 10;
const ARRIVAL_TIME_MAX: Duration = Duration::from_secs(1);
/// No caller waits for longer, and what a stalled one has sent must not stay on the disk.
const FILE_TIME_MAX: Duration = Duration::from_secs(30);

pub(crate) struct Quota {
    room: Room,
    room_for_slow: Room,
    scratch: PathBuf,
}

impl Quota {
    pub fn new(bytes: u64, scratch: PathBuf) -> Self {
        Self { room: Room::new(bytes), room_for_slow: Room::new(bytes), scratch }
    }

    /// Reads on until `message` has all its `bytes`. It takes up room until the permit is dropped.
    pub async fn admit(
        &self,
        connection: &mut (impl AsyncRead + Unpin),
        message: &mut Vec<u8>,
        bytes: usize,
    ) -> io::Result<OwnedSemaphorePermit> {
        let room = || self.room.take(bytes as u64);
        let permit = room().await;
        if let Ok(arrived) = timeout(ARRIVAL_TIME_MAX, read_rest(connection, message, bytes)).await {
            return arrived.map(|()| permit);
        }
        if let Some(_as_slow) = self.room_for_slow.try_take(bytes as u64) {
            drop(permit);
            read_rest(connection, message, bytes).await?;
            return Ok(room().await);
        }
        let (scratch, missing) = (self.scratch.clone(), (bytes - message.len()) as u64);
        let mut file =
            tokio::fs::File::from(tokio::task::spawn_blocking(|| tempfile::tempfile_in(scratch)).await??);
        file.set_max_buf_size(FREE_BYTES);
        file.write_all(&std::mem::take(message)).await?;
        drop(permit);
        let mut rest = BufReader::with_capacity(FREE_BYTES, connection.take(missing));
        if timeout(FILE_TIME_MAX, tokio::io::copy_buf(&mut rest, &mut file)).await?? < missing {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        file.flush().await?;
        file.rewind().await?;
        let permit = room().await;
        read_rest(&mut file, message, bytes).await.map(|()| permit)
    }
}
