//! The `tessera` binary.

use std::process::ExitCode;

use clap::Parser;
use tessera_cli::{commands::Command, exit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    tessera_owl::install();
    drop(tessera_sandbox::own_executable().map(tessera_sandbox::use_executable));
    exit::report(Command::parse().run())
}
