//! `tessera dataset`

use tessera_api::{Dataset, NewDataset};
use tessera_client::Method;

use crate::connection::{Connection, dataset_name};
use crate::output::print;
use crate::table::table;
use crate::units::{count, size};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Give some graphs a closure of their own, from the next version on
    Create {
        #[arg(value_parser = dataset_name)]
        name: String,
        /// Each is the IRI of a graph, or the start of one followed by *. The unnamed graph is urn:tessera:unnamed
        #[arg(long, value_name = "PATTERN", required = true, num_args = 1..)]
        graphs: Vec<String>,
        /// A built-in rule set, or an .n3 or .srl file; repeatable [default: the cluster's rules, less the .srl files]
        #[arg(long, value_name = "RULES")]
        rules: Vec<String>,
        #[command(flatten)]
        connection: Connection,
    },
    /// List the datasets, with their graphs, rules and sizes
    List {
        /// Print a line of JSON for each
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Take a dataset out of all versions at once. Its graphs stay
    Drop {
        #[arg(value_parser = dataset_name)]
        name: String,
        #[command(flatten)]
        connection: Connection,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args {
        Args::Create { name, graphs, rules, connection } => {
            let rules = if rules.is_empty() { Vec::new() } else { super::init::rule_sets(&rules)? };
            let new = NewDataset { graphs: graphs.into_iter().collect(), rules };
            let client = connection.client()?;
            let created: Dataset =
                client.call(Method::PUT, &["admin", "datasets", &name], |it| it.json(&new))?;
            for left_out in client.status()?.rules.iter().filter(|it| created.rules.is_none() && is_upper(it))
            {
                eprintln!(
                    "dataset {name} leaves out the cluster's {left_out}; to have that, name all its rules with --rules"
                );
            }
            print(match created.since {
                Some(version) => format!("dataset {name} exists since version {version}"),
                None => {
                    format!("dataset {name} exists from the next version on; `tessera run` publishes that")
                }
            })
        }
        Args::List { json, connection } => {
            let client = connection.client()?;
            let datasets: Vec<Dataset> = client.get(&["admin", "datasets"])?;
            if json {
                return datasets.iter().try_for_each(|dataset| print(serde_json::to_string(dataset)?));
            }
            let status = client.status()?;
            status.failed_datasets.iter().for_each(|why| eprintln!("warning: {why}"));
            let followed = Vec::from_iter(status.rules.into_iter().filter(|it| !is_upper(it))).join(" + ");
            print(table(
                &["dataset", "graphs", "rules", "since version", "triples", "size"],
                datasets.into_iter().map(|it| row(it, &followed)),
            ))
        }
        Args::Drop { name, connection } => {
            let client = connection.client()?;
            let was_there =
                client.get::<Vec<Dataset>>(&["admin", "datasets"])?.iter().any(|it| it.dataset == name);
            client.delete(&["admin", "datasets", &name], was_there)?;
            print(format!("dropped dataset {name}"))
        }
    }
}

fn is_upper(rules: &str) -> bool {
    tessera_rules::RuleFile { name: rules.to_owned(), text: String::new() }.is_upper()
}

fn row(
    Dataset { dataset, graphs, rules, since, triples, bytes, .. }: Dataset,
    followed: &str,
) -> Vec<String> {
    vec![
        dataset,
        graphs.0.join(" "),
        rules.map_or(format!("the cluster's {followed}"), |names| names.join(" + ")),
        since.map_or("the next".into(), |version| version.to_string()),
        triples.map_or("-".into(), count),
        size(bytes),
    ]
}
