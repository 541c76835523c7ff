//! Turns a command's outcome into a message and an exit status: 0 done, 1 failed, 2 bad usage or bad input.

use std::fmt::Display;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Set when a write has failed because the reader has had enough, as in `tessera generate | head`. That is no error.
pub static STDOUT_CLOSED: AtomicBool = AtomicBool::new(false);

/// An error that the user must mend, so that trying again as it is cannot help: exit status 2.
pub fn bad_input(error: impl Display) -> anyhow::Error {
    BadInput(format!("{error:#}")).into()
}

/// Prints the error, if any, and gives the exit status.
pub fn report(outcome: anyhow::Result<()>) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    if STDOUT_CLOSED.load(Relaxed) {
        return ExitCode::SUCCESS;
    }
    crate::output::tell(format_args!("error: {error:#}"));
    ExitCode::from(if is_bad_input(&error) { 2 } else { 1 })
}

/// Whether the user must mend something before trying again.
pub fn is_bad_input(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        cause.is::<BadInput>()
            || matches!(cause.downcast_ref(), Some(tessera_tables::Error::BadInput(_)))
            || cause.downcast_ref().is_some_and(tessera_rdf::Error::is_bad_input)
            || cause.downcast_ref().is_some_and(tessera_client::Error::is_bad_input)
    })
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct BadInput(String);
