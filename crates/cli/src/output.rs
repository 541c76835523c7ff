//! Where a command's data goes: stdout, or a file that appears only once it is whole.

use std::fs::{File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use flate2::write::GzEncoder;
use tempfile::TempPath;

use crate::exit::{STDOUT_CLOSED, bad_input};
use crate::progress::above_the_bar;

const BUFFER_BYTES: usize = 256 << 10;

/// Tells on stdout what has been done. If nobody reads it, the work still goes on.
pub fn print(text: impl std::fmt::Display) -> anyhow::Result<()> {
    match above_the_bar(|| writeln!(io::stdout(), "{text}")) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// A buffered writer. Dropped without [`Output::finish`], it leaves no file and keeps any older one.
pub struct Output {
    sink: BufWriter<Sink>,
    /// The file being written, and the name that it gets at the end.
    rename: Option<(TempPath, PathBuf)>,
}

impl Output {
    /// Writes to stdout. If its reader goes away, the error ends the command quietly.
    pub fn stdout() -> Self {
        Self::new(Sink::Stdout(io::stdout()), None)
    }

    /// Writes to `path`, compressed if it ends in `.gz` or `.zst`. `-` is stdout.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        if path == Path::new("-") {
            return Ok(Self::stdout());
        }
        let (file, rename) =
            open(path).map_err(|error| bad_input(format!("cannot write {}: {error}", path.display())))?;
        let sink = match path.extension().and_then(|ending| ending.to_str()) {
            Some("gz") => Sink::Gzip(Box::new(GzEncoder::new(file, flate2::Compression::fast()))),
            Some("zst") => Sink::Zstd(zstd::Encoder::new(file, 1)?),
            _ => Sink::Plain(file),
        };
        Ok(Self::new(sink, rename))
    }

    /// Writes what is still buffered, and gives the file its name.
    pub fn finish(self) -> anyhow::Result<()> {
        match self.sink.into_inner().map_err(io::IntoInnerError::into_error)? {
            Sink::Gzip(encoder) => drop(encoder.finish()?),
            Sink::Zstd(encoder) => drop(encoder.finish()?),
            mut other => other.flush()?,
        }
        let Some((partial, path)) = self.rename else { return Ok(()) };
        partial.persist(&path).with_context(|| format!("cannot write {}", path.display()))
    }

    fn new(sink: Sink, rename: Option<(TempPath, PathBuf)>) -> Self {
        Self { sink: BufWriter::with_capacity(BUFFER_BYTES, sink), rename }
    }
}

impl Write for Output {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.sink.write(bytes)
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.sink.write_all(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}

fn open(path: &Path) -> io::Result<(File, Option<(TempPath, PathBuf)>)> {
    // A device, a pipe, or a file that the shell has opened for us, must be added to and not replaced.
    let is_open = ["/dev/stdout", "/dev/stderr", "/dev/fd"].iter().any(|name| path.starts_with(name));
    if is_open || path.metadata().is_ok_and(|found| !found.is_file()) {
        return Ok((File::options().append(true).open(path)?, None));
    }
    // Likewise a link: it is the file behind it that is replaced.
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let (file, partial) = tempfile::Builder::new()
        .prefix(".tessera-")
        .suffix(".partial")
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(path.parent().unwrap_or(&path))?
        .into_parts();
    Ok((file, Some((partial, path))))
}

enum Sink {
    Stdout(io::Stdout),
    Plain(File),
    Gzip(Box<GzEncoder<File>>),
    Zstd(zstd::Encoder<'static, File>),
}

impl Sink {
    fn with<T>(&mut self, action: impl FnOnce(&mut dyn Write) -> io::Result<T>) -> io::Result<T> {
        match self {
            Self::Stdout(stdout) => action(stdout).inspect_err(|error| {
                STDOUT_CLOSED.fetch_or(error.kind() == io::ErrorKind::BrokenPipe, Relaxed);
            }),
            Self::Plain(file) => action(file),
            Self::Gzip(encoder) => action(encoder),
            Self::Zstd(encoder) => action(encoder),
        }
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.with(|writer| writer.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.with(|writer| writer.flush())
    }
}

#[test]
fn a_file_appears_only_when_it_is_finished() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("closure.nt.zst");
    for finished in [false, true] {
        let mut output = Output::create(&path).unwrap();
        output.write_all(b"whole").unwrap();
        assert!(!path.exists());
        if finished {
            output.finish().unwrap();
        } else {
            drop(output);
        }
        assert_eq!(folder.path().read_dir().unwrap().count(), usize::from(finished));
    }
    assert_eq!(zstd::decode_all(File::open(path).unwrap()).unwrap(), b"whole");
}
