//! Data must not be able to give orders to the terminal.

use std::io::{self, Write};

/// In UTF-8, U+0080 to U+00BF are this byte and then their number.
const LEAD: u8 = 0xC2;

/// Writes control characters, other than tabs and line ends, as the escapes that N-Triples and JSON have for them.
pub struct Harmless<W> {
    writer: W,
    /// Whether the last byte was a [`LEAD`], which is kept back until the next tells what it begins.
    is_after_lead: bool,
}

impl<W> Harmless<W> {
    pub fn new(writer: W) -> Self {
        Self { writer, is_after_lead: false }
    }
}

impl<W: Write> Write for Harmless<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut shown = Vec::with_capacity(bytes.len());
        for &byte in bytes {
            let is_after_lead = std::mem::replace(&mut self.is_after_lead, byte == LEAD);
            let is_control = (byte.is_ascii() || is_after_lead) && char::from(byte).is_control();
            match byte {
                _ if is_control && !b"\t\n\r".contains(&byte) => write!(shown, "\\u{byte:04X}")?,
                LEAD => {}
                _ if is_after_lead => shown.extend([LEAD, byte]),
                _ => shown.push(byte),
            }
        }
        self.writer.write_all(&shown).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

#[test]
fn control_characters_are_escaped_wherever_the_text_is_cut() {
    let text = "\x1b\t\u{9b}\u{a3}\u{11b}\r\n".as_bytes();
    for cut in 0..text.len() {
        let mut shown = Harmless::new(Vec::new());
        shown.write_all(&text[..cut]).and_then(|()| shown.write_all(&text[cut..])).unwrap();
        assert_eq!(shown.writer, "\\u001B\t\\u009B\u{a3}\u{11b}\r\n".as_bytes());
    }
}
