//! `tessera diff --follow`: one transaction of RDF Patch after another. Those that end in `TC` add up to the version in the last
//! one's header, whatever nodes fail meanwhile.

use std::io::{self, BufRead, Write};

use tessera_client::{Client, Form, Method, Stream};

use crate::output::{Output, tell};

/// A node that is cut off hears of no version, and finds that out only when it has waited.
const WAIT_SECONDS: u64 = 10;
/// How often in a row a patch may break off.
const TRIES_MAX: usize = 10;

pub fn follow(client: &Client, since: Option<u64>, form: Form) -> anyhow::Result<()> {
    let mut since = if let Some(version) = since { version } else { client.version(None)?.version };
    let mut tries = 0;
    tell(format_args!("following from version {since}"));
    loop {
        let patch = client.open(Method::GET, &["versions", "latest", "changes"], |request| {
            request.query(&[("form", form)]).query(&[("since", since), ("wait", WAIT_SECONDS)])
        })?;
        let Some(version) = patch.version().filter(|version| *version != since) else { continue };
        let mut output = Output::stdout();
        writeln!(output, "H version {version} .\nTX .")?;
        let broken = copy_rows(patch, &mut output)?;
        writeln!(output, "{} .", if broken.is_some() { "TA" } else { "TC" })?;
        output.finish()?;
        match broken {
            None => (since, tries) = (version, 0),
            Some(error) if tries == TRIES_MAX => return Err(error.into()),
            Some(error) => {
                tell(format_args!("starting again: {error}"));
                tries += 1;
            }
        }
    }
}

/// Copies only whole rows, and says why the patch broke off if it did.
fn copy_rows(mut patch: Stream, output: &mut Output) -> io::Result<Option<io::Error>> {
    let mut row = Vec::new();
    loop {
        row.clear();
        match patch.read_until(b'\n', &mut row) {
            Ok(1..) => output.write_all(&row)?,
            ended => return Ok(ended.err()),
        }
    }
}
