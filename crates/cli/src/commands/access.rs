//! `tessera admin grant` and `tessera admin revoke`

use std::collections::BTreeMap;

use tessera_client::Method;
use tessera_http::Rights;

use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::print;
use crate::table::table;

#[derive(clap::Args)]
#[command(mut_arg("role", |it| it.required(false).requires("group")), mut_arg("datasets", |it| it.requires("role")), mut_arg("graphs", |it| it.requires("role")))]
pub struct GrantArgs {
    /// The group, as the provider's tokens name it. Its earlier grant is replaced
    group: Option<String>,
    #[command(flatten)]
    rights: Option<Rights>,
    /// Take the group's grant away
    #[arg(long, requires = "group", conflicts_with = "role")]
    remove: bool,
    /// Print the grants as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The name, as the audit log has it: that of `tessera token --name`, or oidc: and a provider's user
    name: Option<String>,
    /// Accept the tokens of this name again
    #[arg(long, requires = "name")]
    undo: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn grant(GrantArgs { group, rights, remove, json, connection }: GrantArgs) -> anyhow::Result<()> {
    let client = connection.client()?;
    let mut grants: BTreeMap<String, Rights> = client.get(&["admin", "grants"])?;
    if let Some(group) = group {
        let (path, sent) = (["admin", "grants", &group], [("sent-name", &group)]);
        grants = match rights {
            Some(rights) => client.call(Method::PUT, &path, |it| it.query(&sent).json(&rights))?,
            None if !remove => {
                return Err(bad_input("say what the group may do with --role, or say --remove"));
            }
            None if grants.contains_key(&group) => {
                client.call(Method::DELETE, &path, |it| it.query(&sent))?
            }
            None => return Err(bad_input(format!("{group} has no grant; see `tessera admin grant`"))),
        };
    }
    if json {
        return print(serde_json::to_string(&grants)?);
    }
    let row = |(group, Rights { role, datasets, graphs })| {
        vec![group, format!("{role:?}").to_lowercase(), datasets.join(" "), graphs.join(" ")]
    };
    print(table(&["group", "role", "datasets", "graphs"], grants.into_iter().map(row)))
}

pub fn revoke(RevokeArgs { name, undo, connection }: RevokeArgs) -> anyhow::Result<()> {
    let client = connection.client()?;
    let mut names: Vec<String> = client.get(&["admin", "revoked"])?;
    if let Some(name) = name {
        if undo && !names.contains(&name) {
            return Err(bad_input(format!("{name} is not revoked; see `tessera admin revoke`")));
        }
        names = client.call(
            if undo { Method::DELETE } else { Method::PUT },
            &["admin", "revoked", &name],
            |it| it.query(&[("sent-name", &name)]),
        )?;
    }
    names.into_iter().try_for_each(print)
}
