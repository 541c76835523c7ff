//! Generates the reference from the code. With `TESSERA_WRITE_DOCS=1` these tests write their pages, and otherwise compare them.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;

use clap::CommandFactory;
use regex::Regex;
use serde_yaml_ng::Value;
use tessera_cli::commands::Command;
use tessera_testkit::cluster::Cluster;

use crate::BINARY;
use crate::page::{read, root};

const MARK: &str =
    "<!-- The rest is written by: TESSERA_WRITE_DOCS=1 cargo test -p tessera --test manual reference -->\n";
/// The heading of the options that most commands share.
const CONNECTION: &str = "Reaching the cluster";

fn assert_current(page: &str, generated: &str) {
    let path = root().join(format!("docs/reference/{page}.md"));
    let text = read(&path);
    let (introduction, rest) = text.split_once(MARK).unwrap();
    if std::env::var_os("TESSERA_WRITE_DOCS").is_some() {
        std::fs::write(path, [introduction, MARK, generated].concat()).unwrap();
    } else {
        assert!(rest == generated, "{} is out of date. {MARK}", path.display());
    }
}

/// Plain text as Markdown. What is between backticks is code in both.
fn escaped(text: &str) -> String {
    let part = |(index, part): (usize, &str)| match index % 2 {
        0 => part.replace('<', r"\<").replace('*', r"\*"),
        _ => part.to_owned(),
    };
    Vec::from_iter(text.split('`').enumerate().map(part)).join("`").replace('|', r"\|").replace('\n', " ")
}

fn option_row(option: &clap::Arg) -> String {
    let mut help = option.get_long_help().or(option.get_help()).map(ToString::to_string).unwrap_or_default();
    if option.get_action().takes_values() {
        let values = Vec::from_iter(option.get_possible_values().iter().map(|it| it.get_name().to_owned()));
        if !values.is_empty() {
            write!(help, " [one of: {}]", values.join(", ")).unwrap();
        }
        if let [default] = option.get_default_values() {
            write!(help, " [default: {}]", default.display()).unwrap();
        }
    }
    format!("| `{}` | {} |\n", option.to_string().replace('|', r"\|"), escaped(help.trim()))
}

fn options(command: &clap::Command, of_connection: bool) -> impl Iterator<Item = &clap::Arg> {
    let options = command.get_arguments().filter(|it| !it.is_hide_set() && it.get_id() != "help");
    options.filter(move |it| (it.get_help_heading() == Some(CONNECTION)) == of_connection)
}

fn table(rows: &str) -> String {
    if rows.is_empty() { String::new() } else { format!("\n| | |\n|---|---|\n{rows}") }
}

/// An option is described once. `described` has each row so far, with the command under which it stands.
fn command_sections<'a>(command: &'a clap::Command, described: &mut HashMap<String, &'a str>) -> String {
    let mut text = String::new();
    if !command.is_subcommand_required_set() {
        let name = command.get_bin_name().unwrap();
        let (mut rows, mut repeated) = (String::new(), BTreeMap::<&str, Vec<String>>::new());
        for option in options(command, false) {
            let row = option_row(option);
            match (*described.entry(row.clone()).or_insert(name), option.get_long()) {
                (first, Some(long)) if first != name => {
                    repeated.entry(first).or_default().push(format!("`--{long}`"));
                }
                _ => rows += &row,
            }
        }
        write!(text, "\n## {name}\n{}.", escaped(&command.get_about().unwrap().to_string())).unwrap();
        let as_in = |(first, names): (&str, Vec<String>)| {
            let short = first.trim_start_matches("tessera ");
            format!("[{short}](#{})'s {}", first.replace(' ', "-"), names.join(", "))
        };
        if !repeated.is_empty() {
            write!(text, " Takes {}.", Vec::from_iter(repeated.into_iter().map(as_in)).join("; ")).unwrap();
        }
        write!(text, "\n{}", table(&rows)).unwrap();
    }
    let shown = command.get_subcommands().filter(|it| !it.is_hide_set() && it.get_name() != "help");
    text.extend(shown.map(|inner| command_sections(inner, described)));
    text
}

#[test]
fn the_page_of_commands_is_current() {
    let mut tessera = Command::command();
    tessera.build();
    let connection = options(tessera.find_subcommand("status").unwrap(), true).map(option_row);
    let connection = table(&String::from_iter(connection));
    let commands = command_sections(&tessera, &mut HashMap::new());
    assert_current("commands", &format!("\n## {CONNECTION}\n{connection}{commands}"));
}

fn yaml(path: &str) -> Value {
    serde_yaml_ng::from_str(&read(path)).unwrap()
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_sequence().into_iter().flatten()
}

#[test]
fn the_page_of_routes_is_current() {
    let api = yaml("crates/http/openapi.yaml");
    let mut table = "\n| route | | role | open to tokens confined to |\n|---|---|---|---|\n".to_owned();
    let mut for_admins = "\n## Routes that need the role `admin`\n| route | |\n|---|---|\n".to_owned();
    for (path, route) in api["paths"].as_mapping().unwrap() {
        for method in ["get", "put", "post", "delete"] {
            let Some(operation) = route.get(method) else { continue };
            let security = operation.get("security").unwrap_or(&api["security"]);
            let has_datasets =
                operation.get("servers").or(route.get("servers")).is_some_and(|it| it.get(1).is_some());
            let cells = [
                format!(
                    "`{} {}`{}",
                    method.to_uppercase(),
                    path.as_str().unwrap(),
                    if has_datasets { " †" } else { "" }
                ),
                escaped(operation["summary"].as_str().unwrap()),
                security[0]["token"][0].as_str().unwrap_or("none").to_owned(),
                Vec::from_iter(items(&operation["x-confined"]).filter_map(Value::as_str)).join(", "),
            ];
            let (table, cells) = match &cells {
                [.., role, open] if role == "admin" && open.is_empty() => (&mut for_admins, &cells[..2]),
                _ => (&mut table, &cells[..]),
            };
            writeln!(table, "| {} |", cells.join(" | ")).unwrap();
        }
    }
    assert_current("http", &(table + &for_admins));
}

#[test]
fn the_page_of_metrics_and_alerts_is_current() {
    let mut page = "\n## Alerts\n| alert and its runbook | fires if | for |\n|---|---|---|\n".to_owned();
    for alert in items(&yaml("deploy/alerts.yml")["groups"][0]["rules"]) {
        let [name, condition, runbook] = [&alert["alert"], &alert["expr"], &alert["annotations"]["runbook"]]
            .map(|it| it.as_str().unwrap().trim());
        let (runbook, time) = (runbook.replace("docs/", "../"), alert["for"].as_str().unwrap_or_default());
        writeln!(page, "| [{name}]({runbook}) | `{condition}` | {time} |").unwrap();
    }
    page += "\n## Metrics\n| metric | type | |\n|---|---|---|\n";
    let metrics = Cluster::start(BINARY, 1).get(0, "/metrics").text;
    for metric in Regex::new(r"# HELP (\w+) (.*)\n# TYPE \w+ (\w+)").unwrap().captures_iter(&metrics) {
        writeln!(page, "| `{}` | {} | {} |", &metric[1], &metric[3], escaped(&metric[2])).unwrap();
    }
    assert_current("metrics", &page);
}
