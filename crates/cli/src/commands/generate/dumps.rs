//! `tessera generate --dump`

use std::io::Write;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::Context;
use tessera_generate::{Dumps, Part, Shape};

use crate::exit::bad_input;
use crate::output::{Content, Output};

#[derive(clap::Args)]
#[command(next_help_heading = "Nights as whole dumps")]
pub struct DumpOptions {
    /// Write another graph, of which each night is the whole, in a new order. A night brings 1.25% and takes 0.6%. Its
    /// nested nodes are `named` by IRIs, or `blank` with new labels every night
    #[arg(long, value_name = "SHAPE", conflicts_with_all = [
        "hard", "delete", "source", "owl_rl", "dependent_equalities", "one_class_flood", "real_nights",
    ])]
    pub dump: Option<Shape>,
    /// Write the night as compressed files in this folder. With --part, write that share of the files
    #[arg(long, value_name = "DIR", requires = "dump", conflicts_with_all = ["describe", "expect"])]
    into: Option<PathBuf>,
    /// How many files the whole night has
    #[arg(long, value_name = "N", default_value = "16", requires = "into")]
    files: NonZero<u16>,
    /// Shuffle the lines, about 260,000 at a time, so that the triples of a structure lie far apart
    #[arg(long, requires = "dump", conflicts_with = "patch")]
    shuffled: bool,
}

/// One night of the dumps.
pub struct Night {
    pub dumps: Dumps,
    pub shape: Shape,
    pub number: u32,
    pub is_patch: bool,
    pub options: DumpOptions,
}

impl Night {
    pub fn write(&self, part: Part) -> anyhow::Result<()> {
        if self.is_patch && self.number == 0 {
            return Err(bad_input(
                "night 0 is the first dump, and has no patch: name a later one with --night",
            ));
        }
        if self.is_patch && self.shape == Shape::Blank {
            return Err(bad_input("a patch cannot name the blank nodes of a dump: use `--dump named`"));
        }
        match &self.options.into {
            Some(folder) => self.write_files(folder, part),
            None => self.write_file("-".as_ref(), part),
        }
    }

    fn write_files(&self, folder: &Path, share: Part) -> anyhow::Result<()> {
        std::fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let (count, ending) = (self.options.files.get(), if self.is_patch { "rdfp" } else { "nt" });
        let own = share.of(0..count.into());
        let files = (0..).zip(Part::all(count.into())).filter(|(file, _)| own.contains(file));
        let files = Vec::from_iter(files.map(|(file, part)| {
            (folder.join(format!("night-{}-{file:04}-of-{count}.{ending}.zst", self.number)), part)
        }));
        let threads = thread::available_parallelism().map_or(1, NonZero::get);
        thread::scope(|scope| {
            let writers = Vec::from_iter(files.chunks(files.len().div_ceil(threads).max(1)).map(|files| {
                scope.spawn(|| files.iter().try_for_each(|(path, part)| self.write_file(path, *part)))
            }));
            writers.into_iter().try_for_each(|writer| writer.join().expect("generating does not panic"))
        })
    }

    fn write_file(&self, path: &Path, part: Part) -> anyhow::Result<()> {
        let mut output = Output::create(path, if self.is_patch { Content::Patch } else { Content::Triples })?;
        let out: &mut dyn Write = &mut output;
        match (self.is_patch, self.options.shuffled) {
            (true, _) => self.dumps.write_patch(self.number, part, out)?,
            (false, true) => self.dumps.write_shuffled(self.shape, self.number, part, out)?,
            (false, false) => self.dumps.write(self.shape, self.number, part, out)?,
        }
        output.finish()
    }
}
