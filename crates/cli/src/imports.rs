//! Adds the files that a command's inputs import, and tells the user.

use std::path::{Path, PathBuf};

use tessera_rdf::Imports;

use crate::output::tell;

#[derive(clap::Args, Default)]
pub struct Options {
    /// Do not follow owl:imports to the files that a catalog-v001.xml beside the input names
    #[arg(long)]
    pub no_imports: bool,
    /// Allow imports from this folder too, and not only from that of the input; may be repeated
    #[arg(long, value_name = "DIR")]
    pub imports_from: Vec<PathBuf>,
}

impl Options {
    /// Whether [`Options::follow`] looks for the imports of `input`. A pipe cannot be read twice.
    pub fn are_followed_in(&self, input: &Path) -> bool {
        !self.no_imports && input.is_file() && input != Path::new("-")
    }

    /// The imports of `inputs`, of which it tells the user.
    pub fn follow(&self, inputs: &[PathBuf]) -> anyhow::Result<Imports> {
        let Imports { found, missing } =
            if self.no_imports { Imports::default() } else { Imports::of(inputs, &self.imports_from)? };
        for (iri, file) in &found {
            tell(format!("importing <{iri}> from {}", file.display()));
        }
        for (iri, importer) in &missing {
            tell(format!("not found, and left out: <{iri}>, which {} imports", importer.display()));
        }
        if !missing.is_empty() {
            eprintln!(
                "Nothing is fetched. Name such files too, or list them in a catalog-v001.xml beside the input"
            );
        }
        Ok(Imports { found, missing })
    }
}
