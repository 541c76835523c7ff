//! `tessera reference`

use std::io::Write;

use tessera_reference::{Form, Reasoner, ReferenceClosure};

use super::inputs::Inputs;
use crate::exit::bad_input;
use crate::progress::Progress;
use crate::units::count;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    inputs: Inputs,
}

pub fn run(Args { inputs }: Args) -> anyhow::Result<()> {
    let mut output = inputs.output()?;
    let closure = close(&inputs)?;
    let form = if inputs.canonical { Form::Canonical } else { Form::Expanded };
    if inputs.count {
        writeln!(output, "{}", closure.count(form))?;
    }
    if inputs.fingerprint {
        writeln!(output, "{}", closure.fingerprint())?;
    }
    if !inputs.count && !inputs.fingerprint {
        closure.try_for_each(form, |[subject, predicate, object]| {
            [subject, b" ", predicate, b" ", object, b" .\n"]
                .iter()
                .try_for_each(|part| output.write_all(part))
        })?;
    }
    output.finish()
}

fn close(inputs: &Inputs) -> anyhow::Result<ReferenceClosure> {
    let (mut reasoner, source) =
        (Reasoner::for_files(&inputs.rule_files()?).map_err(bad_input)?, inputs.source()?);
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
    })?)
}
