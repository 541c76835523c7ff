//! `tessera reference`

use std::io::Write;

use tessera_reference::{Closure, Form, Reasoner};

use super::problem::Problem;
use crate::exit::bad_input;
use crate::output::Output;
use crate::progress::Progress;
use crate::units::count;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    problem: Problem,
}

pub fn run(Args { problem }: Args) -> anyhow::Result<()> {
    let mut output = Output::create(&problem.output)?;
    let closure = close(&problem)?;
    let form = if problem.canonical { Form::Canonical } else { Form::Expanded };
    if problem.count {
        writeln!(output, "{}", closure.count(form))?;
    }
    if problem.fingerprint {
        writeln!(output, "{}", closure.fingerprint())?;
    }
    if !problem.count && !problem.fingerprint {
        closure.try_for_each(form, |[subject, predicate, object]| {
            [subject, b" ", predicate, b" ", object, b" .\n"]
                .iter()
                .try_for_each(|part| output.write_all(part))
        })?;
    }
    output.finish()
}

fn close(problem: &Problem) -> anyhow::Result<Closure> {
    let (mut reasoner, source) =
        (Reasoner::for_files(&problem.rule_files()?).map_err(bad_input)?, problem.source()?);
    let progress = Progress::start();
    let mut triples = 0;
    while let Some(chunk) = source.next_chunk()? {
        reasoner.load(&chunk);
        triples += chunk.triples.len() as u64;
        progress.show(format!("read {} triples", count(triples)), source.fraction_read());
    }
    source.notices().iter().for_each(|notice| progress.line(notice));
    let mut round = 0;
    Ok(reasoner.close(|delta| {
        round += 1;
        progress.show(format!("round {round}: a delta of {} facts", count(delta as u64)), None);
    }))
}
