//! The options of a command that may read a pipe.

use std::path::PathBuf;

use tessera_rdf::Piping;

use crate::exit::bad_input;

/// How its pipes show that they are whole.
#[derive(clap::Args, Default)]
#[group(id = "pipes")]
pub struct Options {
    /// Read the output of this shell command in place of stdin, and fail if it does
    #[arg(long, value_name = "COMMAND")]
    exec: Option<String>,
    /// Take a pipe for whole, though it is not compressed and does not end in a line `# end`
    #[arg(long)]
    unframed: bool,
}

impl Options {
    /// For the readers of its pipes.
    pub fn piping(&self) -> Piping {
        Piping { is_unframed: self.unframed, writer: self.exec.clone() }
    }

    /// The inputs that were `named`, with `-` for the output of `--exec`.
    pub fn inputs(&self, named: &[PathBuf]) -> anyhow::Result<Vec<PathBuf>> {
        match named.iter().filter(|it| it.as_os_str() == "-").count() {
            0 => Ok(named.iter().cloned().chain(self.exec.iter().map(|_| "-".into())).collect()),
            1 => Ok(named.into()),
            _ => Err(bad_input("stdin can be read only once")),
        }
    }
}
