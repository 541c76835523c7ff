//! The arguments that say which version a command reads.

use tessera_client::Client;

#[derive(clap::Args)]
pub struct WhichVersion {
    /// The version to read, by its number or by a tag [default: the latest]
    #[arg(long, value_name = "N")]
    version: Option<String>,
    /// Read the last version that was published by this time, such as 2027-01-08T06:00:00Z
    #[arg(long, value_name = "TIME", conflicts_with = "version")]
    at: Option<String>,
}

/// All that is left of a dataset's version once a purge has dropped it.
#[derive(serde::Deserialize)]
struct Numbered {
    version: u64,
}

impl WhichVersion {
    /// Its number, unless it is the latest.
    pub fn number(&self, client: &Client) -> anyhow::Result<Option<u64>> {
        Ok(match (&self.version, &self.at) {
            (Some(text), _) if let Ok(number) = text.parse() => Some(number),
            (Some(tag), _) => Some(client.get::<Numbered>(&["versions", tag])?.version),
            (None, Some(time)) => client.version_at(time)?,
            (None, None) => None,
        })
    }
}
