//! The arguments that `reason` and `reference` share, so that either can stand in for the other.

use std::path::PathBuf;

use tessera_rdf::{BadLines, Source};
use tessera_rules::{RuleFile, RuleSet};

use crate::exit::bad_input;
use crate::imports;
use crate::output::{Content, Output};

#[derive(clap::Args)]
pub struct Inputs {
    /// Files (.nt, .ttl, .nq, .trig, .rdf, .jsonld, .owl, .ofn, .owx, .omn, .obo or .sssom.tsv, perhaps .gz, .zst, .bz2 or .xz),
    /// or - for N-Triples on stdin
    #[arg(required_unless_present = "exec", value_name = "INPUT")]
    paths: Vec<PathBuf>,
    /// Where to write the closure, as N-Triples: .nt or .ttl, perhaps .gz, .zst, .bz2 or .xz
    #[arg(short, long, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    /// rdfs, equality, owl-horst, owl-rl, owl-rl-restrictions, consistency, datatypes, owl-el, none or an .n3 or .srl file; may be repeated
    #[arg(long, value_name = "RULES", default_value = "owl-horst")]
    pub rules: Vec<String>,
    /// Write each clique of equal terms as one member, not as all of them
    #[arg(long)]
    pub canonical: bool,
    /// Write only the number of lines
    #[arg(long)]
    pub count: bool,
    /// Write only the fingerprint of the canonical form (after the number, with --count); it treats all blank
    /// nodes alike
    #[arg(long)]
    pub fingerprint: bool,
    /// Leave out and list the bad lines of N-Triples and N-Quads, rather than refuse the file
    #[arg(long)]
    skip_bad_lines: bool,
    #[command(flatten)]
    imports: imports::Options,
    #[command(flatten)]
    pipes: crate::pipes::Options,
}

impl Inputs {
    pub fn output(&self) -> anyhow::Result<Output> {
        Output::create(
            &self.output,
            if self.count || self.fingerprint { Content::Figures } else { Content::Triples },
        )
    }

    pub fn rules(&self) -> anyhow::Result<RuleSet> {
        RuleSet::parse(&self.rule_files()?).map_err(bad_input)
    }

    pub fn rule_files(&self) -> anyhow::Result<Vec<RuleFile>> {
        RuleFile::resolve_all(&self.rules).map_err(bad_input)
    }

    pub fn source(&self) -> anyhow::Result<Source> {
        let imported = self.imports.follow(&self.paths)?.found.into_iter().map(|(_, file)| file);
        let files = Vec::from_iter(self.pipes.inputs(&self.paths)?.into_iter().chain(imported));
        Ok(Source::open(&files, if self.skip_bad_lines { BadLines::Skip } else { BadLines::Refuse })?
            .with_piping(self.pipes.piping())
            .without_patches()?
            .at_own_addresses())
    }
}
