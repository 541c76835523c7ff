//! `tessera completions`

use std::io::Write;

use clap::CommandFactory;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // Into memory first, because the generator panics when a write fails.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut super::Command::command(), "tessera", &mut script);
    let mut output = Output::stdout();
    output.write_all(&script)?;
    output.finish()
}
