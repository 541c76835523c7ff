//! A pipe ends in the same way whether its writer has finished or died. So its reader fails unless it shows that it is whole.
//!
//! It does so by being compressed, by a last line [`END_LINE`], by a syntax that has a closing mark, or by the status of its writer.

use std::fs::{self, File};
use std::io::{self, IsTerminal, Read};
use std::os::fd::AsFd;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use crate::{Compression, Error, Format};

/// The last line of a whole pipe. It is a comment in N-Triples, Turtle, RDF Patch and SPARQL.
pub const END_LINE: &str = "# end";
/// So much of the end of a text is looked at.
const TAIL_BYTES: usize = 256;

/// How a command reads its pipes.
#[derive(Clone, Debug, Default)]
pub struct Piping {
    /// Whether the user vouches for them.
    pub is_unframed: bool,
    /// A shell command whose output is read in place of stdin.
    pub writer: Option<String>,
}

type Text = Box<dyn Read + Send>;

impl Piping {
    /// The unpacked text of the pipe at `path`, or of stdin if that is `-`. It waits for the first bytes.
    pub fn open(&self, path: &Path, format: Format) -> io::Result<Text> {
        let (mut stream, is_whole): (Text, _) = match &self.writer {
            Some(command) if path == Path::new("-") => (Box::new(Writer::start(command)?), true),
            Some(_) if path.is_file() => {
                return Err(Error::unusable("--exec takes the place of a file").into());
            }
            _ => {
                let is_stdin = path == Path::new("-");
                let file = if is_stdin {
                    io::stdin().as_fd().try_clone_to_owned()?.into()
                } else {
                    File::open(path)?
                };
                let is_whole = self.is_unframed || file.is_terminal() || file.metadata()?.is_file();
                (Box::new(file), is_whole)
            }
        };
        let mut start = Vec::new();
        let has_ended = stream.by_ref().take(6).read_to_end(&mut start)? < 6;
        // A terminal would wait if it were read again.
        let (compression, rest) =
            (Compression::of_start(&start), stream.take(if has_ended { 0 } else { u64::MAX }));
        let text = io::Cursor::new(start).chain(rest);
        Ok(match compression {
            Compression::None if !is_whole => Box::new(Framed { text, format, tail: b"\n".into() }),
            _ => compression.unpack(text),
        })
    }
}

/// A text that fails instead of ending, unless its end shows that it is whole.
struct Framed<R> {
    text: R,
    format: Format,
    tail: Vec<u8>,
}

impl<R: Read> Read for Framed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.text.read(buffer)?;
        self.tail.extend(&buffer[read.saturating_sub(TAIL_BYTES)..read]);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
        if read > 0 || buffer.is_empty() {
            return Ok(read);
        }
        let end = self.tail.trim_ascii_end();
        // The parser refuses any other of these marks than the closing one.
        let is_closed = matches!(
            (self.format, end.last()),
            (Format::RdfXml | Format::OwlXml, Some(b'>'))
                | (Format::JsonLd, Some(b'}' | b']'))
                | (Format::Functional, Some(b')'))
        );
        if is_closed || matches!(end.strip_suffix(END_LINE.as_bytes()), Some([.., b'\n' | b'\r'])) {
            return Ok(0);
        }
        Err(Error::unusable(format!(
            "the pipe does not end in a line `{END_LINE}`, so its writer may have failed. \
             Have the writer print that line last, or compress its output, or run it with --exec. To do without, pass --unframed"
        ))
        .into())
    }
}

/// The output of a command, which fails instead of ending unless each step of the command has succeeded.
struct Writer {
    shell: Child,
    /// It has the file [`SIGN`]. The shell's status would not tell of a step in `<(...)`, for one.
    folder: TempDir,
}

/// A step that fails empties this file, which it can do on a full disk too.
const SIGN: &str = "whole";

impl Writer {
    fn start(command: &str) -> io::Result<Self> {
        let (folder, script) = (TempDir::new()?, [include_str!("pipe.bash"), command].concat());
        let sign = folder.path().join(SIGN);
        fs::write(&sign, "yes")?;
        let shell = Command::new("bash")
            .args(["-c", &script])
            .env("tessera_sign", sign)
            .stdout(Stdio::piped())
            .spawn();
        let shell = shell.map_err(|error| Error::unusable(format!("--exec cannot start bash: {error}")))?;
        Ok(Self { shell, folder })
    }
}

impl Read for Writer {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.shell.stdout.as_mut().expect("it is piped").read(buffer)?;
        match (read == 0 && !buffer.is_empty()).then(|| self.shell.wait()).transpose()? {
            Some(status) if !status.success() => {
                Err(Error::unusable(format!("the command of --exec has failed ({status})")).into())
            }
            Some(_) if fs::read(self.folder.path().join(SIGN))?.is_empty() => {
                Err(Error::unusable("a step in the command of --exec has failed").into())
            }
            _ => Ok(read),
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        _ = (self.shell.kill(), self.shell.wait());
    }
}

#[test]
fn a_pipe_is_read_only_if_it_shows_that_it_is_whole() {
    use std::io::Write;
    use std::os::fd::AsRawFd;
    let read = |bytes: &[u8], format, piping: &Piping| {
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(bytes).unwrap();
        drop(writer);
        let path = format!("/dev/fd/{}", reader.as_raw_fd());
        piping
            .open(if piping.writer.is_some() { "-" } else { &path }.as_ref(), format)
            .and_then(io::read_to_string)
            .ok()
    };
    let (line, packed) =
        ("<e:s> <e:p> <e:o> .\n", zstd::encode_all(&b"<e:s> <e:p> <e:o> .\n"[..], 1).unwrap());
    for (end, is_whole) in
        [("", false), ("# end\n", true), ("# end\r\n\r\n", true), ("# en", false), ("# # end\n", false)]
    {
        for text in [end.to_owned(), format!("{line}{end}"), format!("{}# end\n{line}{end}", line.repeat(99))]
        {
            let found = read(text.as_bytes(), Format::NTriples, &Piping::default());
            assert_eq!(found.as_ref(), is_whole.then_some(&text), "{text}");
            assert_eq!(
                read(text.as_bytes(), Format::Patch, &Piping { is_unframed: true, writer: None }),
                Some(text)
            );
        }
    }
    assert_eq!(read(&packed, Format::NTriples, &Piping::default()).as_deref(), Some(line));
    assert_eq!(read(&packed[..packed.len() - 1], Format::NTriples, &Piping::default()), None);
    assert!(read(b"{}\n", Format::JsonLd, &Piping::default()).is_some());
    let whole = [
        "echo a",
        "true && echo a | cat",
        "cat /missing | cat || true; echo a",
        "cat <(echo \"$(env echo a)\")",
        "if false; then echo b; fi; echo a | while read line; do echo $line; done",
    ];
    let failed = [
        "echo a; exit 1",
        "false; echo '# end'",
        "kill $$",
        "false && echo b; echo a",
        "for it in 1 2; do [ $it = 2 ] && echo a; done",
        "{ false && echo b; echo a; } | cat",
        "(echo cut; false) || echo a",
        "cat <(cat /missing)",
        "cat <(cat <(false && echo b)) | cat",
        "echo \"$(cat /missing)\"",
        "export it=`false`; echo a",
        "false & wait",
    ];
    for (command, text) in whole.map(|it| (it, Some("a\n"))).into_iter().chain(failed.map(|it| (it, None))) {
        let piping = Piping { is_unframed: false, writer: Some(command.into()) };
        assert_eq!(read(b"", Format::NTriples, &piping).as_deref(), text, "{command}");
    }
}
