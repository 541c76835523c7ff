//! The commands. Each module has its `Args` and a `run` that takes them.

mod completions;
mod generate;
mod problem;
mod reference;

/// A distributed reasoner: computes every fact that a rule set implies over an RDF graph.
#[derive(clap::Parser)]
#[command(name = "tessera", version)]
pub enum Command {
    /// Compute a closure with the plain single-threaded reasoner that the engine is checked against
    Reference(reference::Args),
    /// Write a synthetic graph of universities and biology as N-Triples
    Generate(generate::Args),
    /// Print a script that completes these commands in a shell
    Completions(completions::Args),
}

impl Command {
    /// Carries the command out.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Reference(args) => reference::run(args),
            Self::Generate(args) => generate::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}

#[test]
fn the_arguments_are_consistent() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
