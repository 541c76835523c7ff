//! `tessera attempt`: the process that a node starts for its part of an attempt. Not for people to run.

pub fn run() -> anyhow::Result<()> {
    Ok(tessera_run::reason_for_parent()?)
}
