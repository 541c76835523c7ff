//! Turns XML that declares another encoding into UTF-8, which alone the parsers read.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding, ISO_2022_JP, UTF_8, WINDOWS_1252};
use quick_xml::events::Event;

use crate::Error;

/// The text that has this `start` and `rest`, as UTF-8. A byte-order mark or a request may have named its `charset`.
///
/// Text in another encoding is hardly ever valid UTF-8. So if either side names that, a wrong name only leads to a refusal.
pub fn in_utf_8<'a>(
    start: Vec<u8>,
    rest: impl Read + Send + 'a,
    charset: Option<&str>,
) -> Result<Box<dyn Read + Send + 'a>, Error> {
    let label = match quick_xml::Reader::from_reader(start.as_slice()).read_event() {
        Ok(Event::Decl(declaration)) => {
            declaration.encoding().and_then(Result::ok).map(|it| it.to_ascii_lowercase())
        }
        _ => None,
    };
    let text = Cursor::new(start).chain(rest);
    let Some(label) = label else { return Ok(Box::new(text)) };
    let named = charset.map(|it| Encoding::for_label_no_replacement(it.as_bytes()));
    let decoder = match Encoding::for_label_no_replacement(&label) {
        // ISO-2022-JP has only ASCII bytes, and so would pass for UTF-8.
        declared if named == Some(Some(UTF_8)) && declared != Some(ISO_2022_JP) => return Ok(Box::new(text)),
        // UTF-16 that has been read as ASCII so far is no UTF-16, but UTF-8 with an old declaration.
        Some(encoding) if encoding.output_encoding() == UTF_8 || label.ends_with(b"ascii") => {
            return Ok(Box::new(text));
        }
        declared if named.is_some_and(|named| named != declared) => {
            let (label, charset) = (label.escape_ascii(), charset.unwrap_or_default());
            return Err(Error::unusable(format!(
                "the text declares the encoding `{label}`, but was sent as `{charset}`"
            )));
        }
        // The library follows browsers, to which ISO-8859-1 is a name for Windows-1252.
        Some(encoding)
            if encoding == WINDOWS_1252
                && !label.ends_with(b"1252")
                && !charset.is_some_and(|it| it.ends_with("1252")) =>
        {
            None
        }
        Some(encoding) => Some(encoding.new_decoder_without_bom_handling()),
        None => {
            let message =
                format!("the encoding `{}` is not known. Convert it to UTF-8", label.escape_ascii());
            return Err(Error::unusable(message));
        }
    };
    Ok(Box::new(Decoded { text: BufReader::new(text), decoder, unread: Cursor::default(), has_ended: false }))
}

struct Decoded<R> {
    text: R,
    /// `None` for ISO-8859-1, in which each byte is its character.
    decoder: Option<Decoder>,
    unread: Cursor<String>,
    has_ended: bool,
}

impl<R: BufRead> Read for Decoded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.fill_buf()?.is_empty() && !self.has_ended {
            let bytes = self.text.fill_buf()?;
            self.has_ended = bytes.is_empty();
            let mut decoded = String::with_capacity(4 * bytes.len() + 16);
            let taken = match &mut self.decoder {
                None => {
                    decoded.extend(bytes.iter().copied().map(char::from));
                    bytes.len()
                }
                Some(decoder) => {
                    match decoder.decode_to_string_without_replacement(bytes, &mut decoded, self.has_ended) {
                        (DecoderResult::Malformed(..), _) => {
                            let name = decoder.encoding().name();
                            return Err(Error::unusable(format!(
                                "the text is not {name}, which it declares"
                            ))
                            .into());
                        }
                        (_, taken) => taken,
                    }
                }
            };
            self.text.consume(taken);
            self.unread = Cursor::new(decoded);
        }
        self.unread.read(buffer)
    }
}
