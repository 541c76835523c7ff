//! The messages between a process and its child. Each is its length, then its encoding. Both ends are the same executable.
//!
//! They go over a pair of sockets, and never over pipes. Any program can open a pipe through `/proc/PID/fd`, as one that searches open
//! files may do by mistake, and what it reads is then missing from the stream. A socket cannot be opened that way.

use std::io::{self, Read, Write};

use serde::Serialize;

/// No message is longer. An allocation that is refused would abort the receiver.
const MESSAGE_BYTES_MAX: u64 = 16 << 30;

/// A message as it is sent.
pub fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_io(message, vec![0; 8]).expect("a vector takes any message");
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_be_bytes());
    frame
}

/// Sends a message.
pub fn send(mut socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    socket.write_all(&frame(message))
}

/// The buffer for the message that follows these first bytes of a frame. Its pages cost nothing until they are written.
pub fn buffer_for(length: [u8; 8]) -> io::Result<Vec<u8>> {
    match u64::from_be_bytes(length) {
        bytes @ ..=MESSAGE_BYTES_MAX => Ok(vec![0; bytes as usize]),
        bytes => Err(io::Error::new(io::ErrorKind::InvalidData, format!("a message of {bytes} bytes"))),
    }
}

/// Waits for a message, and returns its encoding.
pub fn wait_for(mut socket: impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 8];
    socket.read_exact(&mut length)?;
    let mut message = buffer_for(length)?;
    socket.read_exact(&mut message).map(|()| message)
}

#[test]
fn a_length_that_no_message_has_is_an_error() {
    assert_eq!(wait_for(&frame(&"text")[..]).unwrap(), b"\x04text");
    let error = wait_for(&[0x00, 0x60, 0x02, 0, 0, 0, 0, 0xa0, 1][..]).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}
