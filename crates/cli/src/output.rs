//! Where a command's data goes: stdout, or a file or an object in a bucket that appears only once it is whole.

use std::fs::{File, Metadata, Permissions};
use std::io::{self, BufWriter, IsTerminal, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use bzip2::write::BzEncoder;
use flate2::write::GzEncoder;
use liblzma::write::XzEncoder;
use rustix::fs::{FileType, XattrFlags, fremovexattr, fsetxattr, fstat, getxattr};
use tempfile::TempPath;
use tessera_rdf::{Compression, END_LINE};
use tessera_tables::ParquetWriter;

pub use crate::endings::Content;
use crate::exit::{STDOUT_CLOSED, bad_input};
use crate::progress::above_the_bar;
use crate::remote::{Upload, in_bucket};
use crate::terminal::Harmless;
use crate::unended::Unended;

/// The larger pieces of a download pass it by.
const BUFFER_BYTES: usize = 64 << 10;
/// The system follows no more in one path.
const LINKS_MAX: usize = 40;
const ACCESS_LIST: &str = "system.posix_acl_access";
const ACCESS_LIST_BYTES_MAX: usize = 64 << 10;

/// Tells on stdout what has been done. If nobody reads it, the work still goes on.
pub fn print(text: impl std::fmt::Display) -> anyhow::Result<()> {
    match above_the_bar(|| writeln!(Harmless::new(io::stdout().lock()), "{text}")) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// Says something on stderr, whether or not anybody reads it.
pub fn tell(text: impl std::fmt::Display) {
    let line = format!("{text}\n");
    let _ = above_the_bar(|| Harmless::new(io::stderr().lock()).write_all(line.as_bytes()));
}

/// For a command that has more to do after it has written: a reader of stdout that has gone away does not end it.
pub fn even_if_unread(written: anyhow::Result<()>) -> anyhow::Result<()> {
    if STDOUT_CLOSED.swap(false, Relaxed) { Ok(()) } else { written }
}

/// Whether an [`Output`] to `path` that is not finished leaves no trace. If not, it adds to a device, to a pipe, or to a
/// file that the shell has opened for us.
pub fn can_be_taken_back(path: &Path) -> bool {
    let behind = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let mut names = std::iter::successors(std::path::absolute(path).ok(), behind).take(LINKS_MAX);
    let has_descriptors = |folder: PathBuf| folder.starts_with("/proc") || folder == Path::new("/dev/fd");
    let is_open =
        names.any(|name| name.parent().and_then(|it| it.canonicalize().ok()).is_some_and(has_descriptors));
    path != Path::new("-") && !is_open && path.metadata().ok().is_none_or(|found| found.is_file())
}

/// A buffered writer. Dropped without [`Output::finish`], it leaves no file and keeps any older one.
pub struct Output {
    sink: BufWriter<Unended<Sink>>,
    /// Whether it is RDF for a pipe, whose reader needs a last line to know that it is whole.
    is_framed: bool,
}

impl Output {
    /// Writes to stdout. If its reader goes away, the error ends the command quietly.
    pub fn stdout() -> Self {
        Self::new(Sink::Plain(Place::stdout()), false)
    }

    /// Writes `content` to `path`, compressed as its name says. `-` is stdout, and `s3://BUCKET/NAME` an object.
    pub fn create(path: &Path, content: Content) -> anyhow::Result<Self> {
        let compression = content.compression_in(path)?;
        let place = match in_bucket(path) {
            _ if path == Path::new("-") => Ok(Place::stdout()),
            Some(name) => Upload::new(name).map(|it| Place::Object(Box::new(it))),
            None => open(path).map(|(file, rename)| Place::File(file, rename)).map_err(anyhow::Error::from),
        };
        let place = place.map_err(|error| bad_input(format!("cannot write {}: {error}", path.display())))?;
        let is_framed = content.is_rdf() && compression == Compression::None && place.is_pipe();
        let sink = match compression {
            _ if let Content::Parquet(rows) = content => {
                Sink::Parquet(Box::new(ParquetWriter::new(rows, place)?))
            }
            Compression::None => Sink::Plain(place),
            Compression::Gzip => Sink::Gzip(Box::new(GzEncoder::new(place, flate2::Compression::fast()))),
            Compression::Zstd => Sink::Zstd(zstd::Encoder::new(place, 1)?),
            Compression::Bzip2 => Sink::Bzip2(BzEncoder::new(place, bzip2::Compression::fast())),
            Compression::Xz => Sink::Xz(Box::new(XzEncoder::new(place, 1))),
        };
        Ok(Self::new(sink, is_framed))
    }

    /// Writes what is still buffered, and gives the file its name.
    pub fn finish(mut self) -> anyhow::Result<()> {
        if self.is_framed {
            writeln!(self, "{END_LINE}")?;
        }
        let place = match self.sink.into_inner().map_err(io::IntoInnerError::into_error)?.end()? {
            Sink::Plain(place) => place,
            Sink::Gzip(encoder) => encoder.finish()?,
            Sink::Zstd(encoder) => encoder.finish()?,
            Sink::Bzip2(encoder) => encoder.finish()?,
            Sink::Xz(encoder) => encoder.finish()?,
            Sink::Parquet(table) => table.finish()?,
        };
        match place {
            Place::File(file, Some((partial, path))) => put_in_place(&file, partial, &path)
                .with_context(|| format!("cannot write {}", path.display())),
            Place::Object(upload) => upload.finish().context("cannot write to the bucket"),
            mut other => Ok(other.flush()?),
        }
    }

    fn new(sink: Sink, is_framed: bool) -> Self {
        Self { sink: BufWriter::with_capacity(BUFFER_BYTES, Unended::new(sink)), is_framed }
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

fn is_pipe(file: impl AsFd) -> bool {
    fstat(file)
        .is_ok_and(|it| matches!(FileType::from_raw_mode(it.st_mode), FileType::Fifo | FileType::Socket))
}

fn open(path: &Path) -> io::Result<(File, Option<(TempPath, PathBuf)>)> {
    if !can_be_taken_back(path) {
        return Ok((File::options().append(true).open(path)?, None));
    }
    // A link stays: it is the file behind it that is replaced.
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let old = path.metadata().ok();
    let (file, partial) = tempfile::Builder::new()
        .prefix(".tessera-")
        .suffix(".partial")
        .permissions(Permissions::from_mode(if old.is_some() { 0o600 } else { 0o666 }))
        .tempfile_in(path.parent().unwrap_or(&path))?
        .into_parts();
    if let Some(old) = old {
        copy_access(&path, &old, &file);
    }
    Ok((file, Some((partial, path))))
}

/// Lets nobody read `new` who cannot read the file at `path`. Where a step is not allowed, it stays private.
fn copy_access(path: &Path, old: &Metadata, new: &File) {
    let _ = fremovexattr(new, ACCESS_LIST);
    let mut list = vec![0; ACCESS_LIST_BYTES_MAX];
    let is_shared = fchown(new, None, Some(old.gid())).is_ok()
        && getxattr(path, ACCESS_LIST, &mut list)
            .ok()
            .is_none_or(|bytes| fsetxattr(new, ACCESS_LIST, &list[..bytes], XattrFlags::empty()).is_ok());
    let _ = new.set_permissions(Permissions::from_mode(old.mode() & if is_shared { 0o777 } else { 0o700 }));
    let _ = fchown(new, Some(old.uid()), None);
}

/// After a loss of power the name has the old content or the new, and once this has returned, the new.
fn put_in_place(file: &File, partial: TempPath, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    partial.persist(path)?;
    // A folder can be writable without being readable, and some file systems sync none.
    match File::open(path.parent().unwrap_or(path)).and_then(|folder| folder.sync_all()) {
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported
            ) =>
        {
            Ok(())
        }
        synced => synced,
    }
}

enum Place {
    Stdout(Box<dyn Write + Send>),
    /// With the name that it has now, and the one that it gets at the end.
    File(File, Option<(TempPath, PathBuf)>),
    Object(Box<Upload>),
}

impl Place {
    fn stdout() -> Self {
        let stdout = io::stdout();
        // `Stdout` itself would pass on only whole lines.
        Self::Stdout(match stdout.as_fd().try_clone_to_owned() {
            _ if stdout.is_terminal() => Box::new(Harmless::new(stdout)),
            Ok(descriptor) => Box::new(File::from(descriptor)),
            Err(_) => Box::new(stdout),
        })
    }

    fn is_pipe(&self) -> bool {
        match self {
            Self::Stdout(_) => is_pipe(io::stdout()),
            Self::File(file, _) => is_pipe(file),
            Self::Object(_) => false,
        }
    }

    fn with<T>(&mut self, action: impl FnOnce(&mut dyn Write) -> io::Result<T>) -> io::Result<T> {
        match self {
            Self::Stdout(stdout) => action(stdout).inspect_err(|error| {
                STDOUT_CLOSED.fetch_or(error.kind() == io::ErrorKind::BrokenPipe, Relaxed);
            }),
            Self::File(file, _) => action(file),
            Self::Object(upload) => action(upload),
        }
    }
}

impl Write for Place {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.with(|writer| writer.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.with(|writer| writer.flush())
    }
}

enum Sink {
    Plain(Place),
    Gzip(Box<GzEncoder<Place>>),
    Zstd(zstd::Encoder<'static, Place>),
    Bzip2(BzEncoder<Place>),
    Xz(Box<XzEncoder<Place>>),
    Parquet(Box<ParquetWriter<Place>>),
}

impl Sink {
    fn writer(&mut self) -> &mut dyn Write {
        match self {
            Self::Plain(place) => place,
            Self::Gzip(encoder) => encoder,
            Self::Zstd(encoder) => encoder,
            Self::Bzip2(encoder) => encoder,
            Self::Xz(encoder) => encoder,
            Self::Parquet(table) => table,
        }
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer().flush()
    }
}

#[test]
fn a_file_appears_only_when_it_is_finished() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("closure.nt.zst");
    for finished in [false, true] {
        let mut output = Output::create(&path, Content::Triples).unwrap();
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

#[test]
fn what_cannot_be_taken_back_ends_within_a_triple_unless_it_is_finished() {
    use std::os::fd::AsRawFd;
    for (finished, expected) in
        [(false, "<a> <b> <c> .\n<d> <e> <f>"), (true, "<a> <b> <c> .\n<d> <e> <f> .\n# end\n")]
    {
        let (reader, writer) = io::pipe().unwrap();
        let mut output =
            Output::create(format!("/dev/fd/{}", writer.as_raw_fd()).as_ref(), Content::Triples).unwrap();
        output.write_all(b"<a> <b> <c> .\n<d> <e> <f> .\n").unwrap();
        if finished {
            output.finish().unwrap()
        } else {
            drop(output)
        }
        drop(writer);
        assert_eq!(io::read_to_string(reader).unwrap(), expected);
    }
}
