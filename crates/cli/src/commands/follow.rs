//! `tessera diff --follow`: one transaction of RDF Patch after another. Those that end in `TC` add up to the version in the last
//! one's header, whatever nodes fail meanwhile. If the changes are gone, the next one is made from the follower's own copy.

use std::io::{self, BufRead, Write};
use std::time::{Duration, Instant};

use anyhow::bail;
use tessera_client::{Client, Error, Form, Method, Stream};

use super::catch_up::{OwnCopy, ReadCopy, Sum};
use crate::output::{Output, tell};

/// A node that is cut off hears of no version, and finds that out only when it has waited.
const WAIT_SECONDS: u64 = 10;
/// How often in a row a patch may break off.
const TRIES_MAX: usize = 10;
/// How long a follower may take to bring its copy up to the transactions that it has been given.
const APPLYING_TIME_MAX: Duration = Duration::from_secs(60);
const GONE: u16 = 410;

pub fn follow(client: &Client, since: Option<u64>, form: Form, copy: Option<OwnCopy>) -> anyhow::Result<()> {
    let since = if let Some(version) = since { version } else { client.version(None)?.version };
    let sum = copy.as_ref().filter(|it| it.is_file()).map(OwnCopy::sum).transpose()?;
    let (mut follower, mut tries) = (Follower { client, form, since, copy, sum }, 0);
    tell(format_args!("following from version {since}"));
    loop {
        match follower.step() {
            Ok(()) => tries = 0,
            Err(error) if tries < TRIES_MAX && broke_off(&error) => {
                tell(format_args!("starting again: {error}"));
                tries += 1;
            }
            Err(error) => return Err(error),
        }
    }
}

/// Whether an answer has ended before it was whole.
pub fn broke_off(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::ConnectionAborted)
}

/// Whether the changes that were asked for are no longer kept.
pub fn are_gone(error: &Error) -> bool {
    error.status() == Some(GONE)
}

/// For a follower that has not said where its copy is.
pub fn without_copy(error: Error) -> anyhow::Error {
    anyhow::anyhow!(
        "{error}. Your copy may have triples that were deleted or erased since. \
         Repeat the command with --copy FILE, which has your triples, to get the patch from that"
    )
}

struct Follower<'a> {
    client: &'a Client,
    form: Form,
    since: u64,
    /// Unless it is a pipe, and has been read or overtaken.
    copy: Option<OwnCopy>,
    /// If the copy is a file: what it must have once the transactions so far are applied.
    sum: Option<Sum>,
}

impl Follower<'_> {
    fn step(&mut self) -> anyhow::Result<()> {
        let asked = self.client.open(Method::GET, &["versions", "latest", "changes"], |request| {
            request.query(&[("form", self.form)]).query(&[("since", self.since), ("wait", WAIT_SECONDS)])
        });
        match asked {
            Ok(patch) => match patch.version().filter(|version| *version != self.since) {
                Some(version) => self.transaction(version, |take| Ok(whole_rows(patch, take)?)),
                None => Ok(()),
            },
            Err(error) if !are_gone(&error) => Err(error.into()),
            Err(error) if self.copy.is_none() => Err(without_copy(error)),
            Err(error) => {
                tell(format_args!("{error}, so your copy is compared with the latest version"));
                let copy = self.read_copy()?;
                let export = self.client.export(None, self.form)?;
                let version = export.version().expect("an export names its version");
                self.transaction(version, |take| copy.patch_to(export, take))
            }
        }
    }

    /// A copy that lags would not show a triple that came in the transactions which it lacks, so that would never be deleted.
    fn read_copy(&mut self) -> anyhow::Result<ReadCopy> {
        let (copy, began) = (self.copy.clone().expect("there is one"), Instant::now());
        let Some(sum) = self.sum else {
            self.copy = None;
            return copy.read();
        };
        loop {
            match copy.read() {
                Ok(read) if read.sum == sum => return Ok(read),
                _ if began.elapsed() < APPLYING_TIME_MAX => std::thread::sleep(Duration::from_secs(1)),
                Err(error) => return Err(error),
                Ok(_) => bail!(
                    "{} does not have the transactions up to version {since}. Bring it up to date, and start again with --since {since}",
                    copy.0.display(),
                    since = self.since
                ),
            }
        }
    }

    fn transaction(
        &mut self,
        version: u64,
        rows: impl FnOnce(&mut dyn FnMut(&[u8]) -> io::Result<()>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut output, mut sum, mut is_empty) = (Output::stdout(), self.sum, true);
        writeln!(output, "H version {version} .\nTX .")?;
        let outcome = rows(&mut |row| {
            is_empty = false;
            sum.iter_mut().for_each(|sum| sum.apply(row));
            output.write_all(row)
        });
        writeln!(output, "{} .", if outcome.is_ok() { "TC" } else { "TA" })?;
        output.finish()?;
        outcome?;
        (self.since, self.sum) = (version, sum);
        self.copy.take_if(|_| sum.is_none() && !is_empty);
        Ok(())
    }
}

/// A row that breaks off is not handed on.
fn whole_rows(mut patch: Stream, take: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    let mut row = Vec::new();
    while patch.read_until(b'\n', &mut row)? > 0 {
        take(&row)?;
        row.clear();
    }
    Ok(())
}
