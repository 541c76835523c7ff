//! Makes a stream that can be read only once good for several tries at an upload.
//!
//! The stream is compressed or parsed before it comes here, and those same bytes are both sent and kept in a temporary
//! file. So the first try does not wait for the end, and gigabytes of N-Triples take a tenth on disk.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};

use tessera_client::ZSTD_LEVEL;

pub const BUFFER_BYTES: usize = 256 << 10;

pub struct Spool<R> {
    rest: R,
    /// All that has been taken from the stream, or why it could not be kept.
    taken: io::Result<File>,
    started: bool,
}

/// A `stream` as zstd.
pub fn compressed(stream: impl Read) -> io::Result<impl Read> {
    let stream = BufReader::with_capacity(BUFFER_BYTES, stream);
    let mut packed = zstd::stream::read::Encoder::with_buffer(stream, ZSTD_LEVEL)?;
    packed.include_checksum(true).map(|()| packed)
}

impl<R: Read> Spool<R> {
    pub fn new(rest: R) -> Self {
        Self { rest, taken: tempfile::tempfile(), started: false }
    }

    /// Writes the whole stream. A full disk spoils only a later call, not the one that meets it.
    pub fn write_from_start(&mut self, body: &mut dyn Write) -> io::Result<()> {
        if std::mem::replace(&mut self.started, true) {
            let taken = self.taken.as_mut().map_err(|error| {
                io::Error::other(format!(
                    "it has to be sent again, but could not be kept in the temporary folder ({error}). \
                     Run the command again, with TMPDIR on a disk that has room"
                ))
            })?;
            taken.rewind()?;
            io::copy(taken, body)?;
        }
        let mut buffer = vec![0; BUFFER_BYTES];
        while let read @ 1.. = self.rest.read(&mut buffer)? {
            if let Ok(taken) = &mut self.taken
                && let Err(error) = taken.write_all(&buffer[..read])
            {
                self.taken = Err(error);
            }
            body.write_all(&buffer[..read])?;
            body.flush()?;
        }
        Ok(())
    }
}

#[test]
fn a_try_gives_the_whole_stream_wherever_earlier_ones_broke() {
    let text: String = (0..500_000_u64).map(|number| format!("{}\n", number.pow(3))).collect();
    let mut spool = Spool::new(compressed(text.as_bytes()).unwrap());
    for room in [0, 300_000, 10, 900_000] {
        assert!(spool.write_from_start(&mut &mut vec![0; room][..]).is_err());
    }
    for _ in 0..2 {
        let mut sent = Vec::new();
        spool.write_from_start(&mut sent).unwrap();
        assert!(zstd::decode_all(&sent[..]).unwrap() == text.as_bytes());
    }
}
