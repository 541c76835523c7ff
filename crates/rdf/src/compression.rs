//! Unpacks compressed input, and tells a damaged archive (bad input) from a failed read (worth a retry).

use std::cell::LazyCell;
use std::io::{self, BufRead, BufReader, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bzip2::bufread::BzDecoder;
use flate2::bufread::GzDecoder;
use liblzma::bufread::XzDecoder;
use liblzma::stream::{CONCATENATED, Stream};
use zstd::zstd_safe::zstd_sys::ZSTD_ErrorCode::ZSTD_error_frameParameter_windowTooLarge as WINDOW_TOO_LARGE;
use zstd::zstd_safe::{DCtx, InBuffer, OutBuffer, get_error_name};

use crate::{Budget, Error, Room};

/// Real RDF shrinks 10 to 100 times. An archive that goes beyond this, after a generous start, is a bomb.
const EXPANSION_MAX: u64 = 2_000;
const EXPANSION_FREE_BYTES: u64 = 32 << 20;
const BUFFER_BYTES: usize = 128 << 10;
/// A window as large as zstd allows by default, and the decoder. `xz -9` has half of that.
const XZ_BYTES_MAX: u64 = 129 << 20;

/// How input is compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    /// Not at all.
    None,
    /// `.gz`
    Gzip,
    /// `.zst`
    Zstd,
    /// `.bz2`
    Bzip2,
    /// `.xz`
    Xz,
}

impl Compression {
    /// What the last ending of a file's `name` says, which is in lower case, and the name without that ending.
    pub fn of_name(name: &str) -> (Self, &str) {
        match name.rsplit_once('.') {
            Some((name, "gz")) => (Self::Gzip, name),
            Some((name, "zst")) => (Self::Zstd, name),
            Some((name, "bz2")) => (Self::Bzip2, name),
            Some((name, "xz")) => (Self::Xz, name),
            _ => (Self::None, name),
        }
    }

    /// What the first bytes of a stream say.
    pub(crate) fn of_start(start: &[u8]) -> Self {
        match start {
            [0x1f, 0x8b, ..] => Self::Gzip,
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Self::Zstd,
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Self::Bzip2,
            [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Self::Xz,
            _ => Self::None,
        }
    }

    /// The compression that a `Content-Encoding` names, among those that a node takes.
    pub fn from_encoding(encoding: &str) -> Option<Self> {
        let named = |compression: &Self| compression.encoding().eq_ignore_ascii_case(encoding.trim());
        [Self::None, Self::Gzip, Self::Zstd].into_iter().find(named)
    }

    /// Its `Content-Encoding`.
    pub fn encoding(self) -> &'static str {
        match self {
            Self::None => "identity",
            Self::Gzip => "gzip",
            Self::Zstd => "zstd",
            Self::Bzip2 => "bzip2",
            Self::Xz => "xz",
        }
    }

    /// The content of `packed`, which is not touched until it is read. Its errors keep their kind when they are turned into an [`Error`].
    pub fn unpack<'a>(self, packed: impl Read + Send + 'a) -> Box<dyn Read + Send + 'a> {
        self.unpack_in(packed, Budget::unlimited().room())
    }

    pub(crate) fn unpack_in<'a>(
        self,
        packed: impl Read + Send + 'a,
        room: Room,
    ) -> Box<dyn Read + Send + 'a> {
        let packed_bytes = Arc::new(AtomicU64::new(0));
        let packed = Counted { reader: packed, bytes: packed_bytes.clone() };
        if self == Self::None {
            return Box::new(packed);
        }
        // The gzip decoder reads as soon as it is made, and the caller may not be on a thread that can block.
        let decoder = LazyCell::new(move || -> Box<dyn Read + Send + 'a> {
            let packed = BufReader::with_capacity(BUFFER_BYTES, packed);
            match self {
                Self::Gzip => Box::new(Members::new(packed, GzDecoder::new, GzDecoder::into_inner)),
                Self::Bzip2 => Box::new(Members::new(packed, BzDecoder::new, BzDecoder::into_inner)),
                Self::Xz => {
                    let stream = Stream::new_stream_decoder(XZ_BYTES_MAX, CONCATENATED).expect("valid flags");
                    Box::new(XzDecoder::new_stream(packed, stream))
                }
                _ => Box::new(Zstd { packed, context: DCtx::create(), is_in_frame: true, room }),
            }
        });
        Box::new(Unpacked { decoder, packed_bytes, unpacked_bytes: 0 })
    }
}

/// Archives that follow each other, as parallel compressors write them. Zeros after one are padding, as of a tape's block.
struct Members<R, D> {
    member: Option<D>,
    open: fn(R) -> D,
    close: fn(D) -> R,
}

impl<R, D> Members<R, D> {
    fn new(packed: R, open: fn(R) -> D, close: fn(D) -> R) -> Self {
        Self { member: Some(open(packed)), open, close }
    }
}

impl<R: BufRead, D: Read> Read for Members<R, D> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = self.member.as_mut().filter(|_| !buffer.is_empty()) {
            if let read @ 1.. = member.read(buffer)? {
                return Ok(read);
            }
            let mut rest = self.member.take().map(self.close).expect("it has just been read");
            while let zeros @ 1.. = rest.fill_buf()?.iter().take_while(|&&byte| byte == 0).count() {
                rest.consume(zeros);
            }
            if !rest.fill_buf()?.is_empty() {
                self.member = Some((self.open)(rest));
            }
        }
        Ok(0)
    }
}

fn window_too_large(advice: &str) -> Error {
    Error::unusable(format!("the archive needs a window of over 128 MiB. Unpack it first, with `{advice}`"))
}

/// Unlike the library's reader, it can tell its size: each frame chooses a window, of up to 128 MiB.
struct Zstd<R> {
    packed: R,
    context: DCtx<'static>,
    is_in_frame: bool,
    room: Room,
}

impl<R: BufRead> Read for Zstd<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut output = OutBuffer::around(buffer);
        while output.pos() == 0 && output.capacity() > 0 {
            let mut input = InBuffer::around(self.packed.fill_buf()?);
            let is_at_end = input.src.is_empty();
            if is_at_end && !self.is_in_frame {
                break;
            }
            let wanted = self.context.decompress_stream(&mut output, &mut input);
            self.is_in_frame =
                wanted.map_err(|code| match code.wrapping_neg() == WINDOW_TOO_LARGE as usize {
                    true => window_too_large("zstd -d --long=31").into(),
                    false => io::Error::other(get_error_name(code)),
                })? > 0;
            let taken = input.pos();
            self.packed.consume(taken);
            if is_at_end && self.is_in_frame && output.pos() == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.room.grow_to(self.context.sizeof(), "the archive's window")?;
        }
        Ok(output.pos())
    }
}

/// Counts the bytes read, and marks errors as failures of I/O for whoever reads through it.
pub(crate) struct Counted<R> {
    pub reader: R,
    pub bytes: Arc<AtomicU64>,
}

impl<R: Read> Read for Counted<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = loop {
            match self.reader.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                outcome => break outcome.map_err(Error::from)?,
            }
        };
        self.bytes.fetch_add(read as u64, Relaxed);
        Ok(read)
    }
}

struct Unpacked<R, F> {
    decoder: LazyCell<R, F>,
    packed_bytes: Arc<AtomicU64>,
    unpacked_bytes: u64,
}

impl<R: Read, F: FnOnce() -> R> Read for Unpacked<R, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // An error that came from below the decoder is marked; any other is the decoder's own.
        let read = self.decoder.read(buffer).map_err(|error| {
            error.downcast().unwrap_or_else(|error| match error.get_ref().and_then(|it| it.downcast_ref()) {
                Some(liblzma::stream::Error::MemLimit) => window_too_large("xz -d"),
                _ if self.unpacked_bytes == 0 && error.kind() != io::ErrorKind::UnexpectedEof => Error::unusable(format!(
                    "it is not the archive that its name says, or is damaged ({error}). Mend the name, or get a whole copy"
                )),
                _ => Error::unusable(format!("the archive is cut short or damaged ({error}). Get a whole copy")),
            })
        })?;
        self.unpacked_bytes += read as u64;
        if self.unpacked_bytes > EXPANSION_FREE_BYTES + EXPANSION_MAX * self.packed_bytes.load(Relaxed) {
            let message = format!("the archive expands over {EXPANSION_MAX} times. Unpack it first");
            return Err(Error::unusable(message).into());
        }
        Ok(read)
    }
}
