//! What the error of a read says about its file.

use std::io::{Error, ErrorKind};

use rustix::io::Errno;

/// Why a file could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It says nothing about the disk or its files, as when the process is short of descriptors.
    Passing,
    /// There is no such file.
    Missing,
    /// The system does not give its bytes. They may be sound, and read well later, so the file is deleted only once it is not needed.
    Unreadable,
    /// Its bytes were read, and are not those that were written.
    Wrong,
}

impl Fault {
    /// `None` for an error that is not the file's or the system's. File systems have many ways of saying that a file is unreadable.
    pub fn of(error: &Error) -> Option<Self> {
        let passing = [
            Errno::MFILE,
            Errno::NFILE,
            Errno::NOMEM,
            Errno::NOBUFS,
            Errno::INTR,
            Errno::AGAIN,
            Errno::TIMEDOUT,
        ];
        match (Errno::from_io_error(error), error.kind()) {
            (Some(errno), _) if passing.contains(&errno) => Some(Self::Passing),
            (_, ErrorKind::NotFound) => Some(Self::Missing),
            (Some(_), _) => Some(Self::Unreadable),
            (_, ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => Some(Self::Wrong),
            _ => None,
        }
    }
}

/// Whether the same read may well succeed, with nothing done to the file.
pub fn is_passing(error: &Error) -> bool {
    Fault::of(error) == Some(Fault::Passing)
}

/// Whether the file does not count as a copy, for now at least.
pub fn is_damage(error: &Error) -> bool {
    Fault::of(error).is_some_and(|it| it != Fault::Passing)
}
