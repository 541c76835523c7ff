//! A line may end in LF, in CR LF or in CR alone. Behind this reader, it is enough to look for LF.

use std::io::{self, Read};

/// A text in which each CR that no LF follows has become an LF. So every byte keeps its offset.
pub struct LineFeeds<R> {
    text: R,
    /// The byte that was read to see whether it follows a CR.
    ahead: Vec<u8>,
}

impl<R> LineFeeds<R> {
    /// Reads `text`.
    pub fn new(text: R) -> Self {
        Self { text, ahead: Vec::new() }
    }
}

impl<R: Read> Read for LineFeeds<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.ahead.as_slice().chain(&mut self.text).read(buffer)?;
        self.ahead.drain(..read.min(self.ahead.len()));
        let buffer = &mut buffer[..read];
        if buffer.ends_with(b"\r") {
            self.text.by_ref().take(1).read_to_end(&mut self.ahead)?;
        }
        let mut start = 0;
        while let Some(found) = memchr::memchr(b'\r', &buffer[start..]) {
            start += found + 1;
            if buffer.get(start).or(self.ahead.first()) != Some(&b'\n') {
                buffer[start - 1] = b'\n';
            }
        }
        Ok(read)
    }
}

#[test]
fn a_line_end_may_lie_across_two_reads() {
    let text = b"\ra\r\nb\r\r\nc\n\r\rd\r";
    for cut in 0..=text.len() {
        let mut found = Vec::new();
        LineFeeds::new(text[..cut].chain(&text[cut..])).read_to_end(&mut found).unwrap();
        assert_eq!(found, b"\na\r\nb\n\r\nc\n\n\nd\n", "{cut}");
    }
}
