//! A message is its length, then its encoding. Both ends are the same executable.

use std::io::{self, Read, Write};

use serde::Serialize;

pub fn send(mut socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_io(message, vec![0; 8]).expect("a vector takes any message");
    let length = frame.len() - 8;
    frame[..8].copy_from_slice(&(length as u64).to_be_bytes());
    socket.write_all(&frame)
}

/// `fill` reads exactly as much as it is given. It is first told how long the message is, once that is known.
pub fn receive<E>(mut fill: impl FnMut(usize, &mut [u8]) -> Result<(), E>) -> Result<Vec<u8>, E> {
    let mut length = [0; 8];
    fill(0, &mut length)?;
    // Its pages cost nothing until they are written.
    let mut message = vec![0; u64::from_be_bytes(length) as usize];
    fill(message.len(), &mut message)?;
    Ok(message)
}

/// The same, waiting as long as it takes.
pub fn wait_for(mut socket: impl Read) -> io::Result<Vec<u8>> {
    receive(|_, buffer| socket.read_exact(buffer))
}
