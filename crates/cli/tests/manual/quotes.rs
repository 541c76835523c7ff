//! What the manual quotes from the product is there: messages, commands with their options, and parts of examples.

use clap::CommandFactory;
use regex::Regex;
use tessera_cli::commands::Command;

use crate::page::{Page, assert_none, files, read};

/// In a heading, `…` stands for what varies.
#[test]
fn every_runbook_is_headed_by_a_message_or_an_alert() {
    let is_product = |path: &std::path::PathBuf| path.iter().any(|part| part == "src");
    let source = String::from_iter(files("crates", &["rs"]).into_iter().filter(is_product).map(read));
    let comments_and_line_breaks = Regex::new(r"(?m)^\s*//.*|\\\n\s*").unwrap();
    let source = read("deploy/alerts.yml") + &comments_and_line_breaks.replace_all(&source, "");
    let pages = ["runbooks", "lost-history"].map(|name| Page::read(format!("docs/operating/{name}.md")));
    let headings = pages.into_iter().flat_map(|page| page.headings);
    let mut messages = Vec::from_iter(headings.filter(|(level, _)| *level == 3).map(|(_, text)| text));
    assert!(messages.len() > 20);
    messages.retain(|message| {
        // A node puts these words before whatever it waits for.
        let parts = message.trim_start_matches("waiting for ").split('…').map(str::trim);
        !Regex::new(&Vec::from_iter(parts.map(regex::escape)).join(".*")).unwrap().is_match(&source)
    });
    assert_none(&messages);
}

/// The first word that is no subcommand or option of the command before it.
fn unknown_word<'a>(mut command: &clap::Command, words: &'a str) -> Option<&'a str> {
    for word in words.split_whitespace() {
        if let Some(option) = word.strip_prefix("--") {
            if !command.get_arguments().any(|it| it.get_long() == Some(option)) {
                return Some(word);
            }
        } else if let Some(subcommand) = command.find_subcommand(word) {
            command = subcommand;
        } else if command.is_subcommand_required_set() {
            return Some(word);
        }
    }
    None
}

/// This covers the commands that `guides` cannot run, and those within sentences.
#[test]
fn every_command_and_option_that_is_named_exists() {
    let mut tessera = Command::command();
    tessera.build();
    assert_eq!(unknown_word(&tessera, "admin purge --drop-tags --now"), Some("--now"));
    let call = Regex::new(r"(?:^|[(|&] ?)tessera ([a-z][^|&;#()]*)").unwrap();
    let mut unknown = Vec::new();
    for path in files("docs", &["md"]).into_iter().chain(["README.md".into()]) {
        let page = Page::read(&path);
        let inline = page.inline_code.iter().map(String::as_str);
        for line in page.lines_of("sh").chain(page.lines_of("sh no-run")).chain(inline) {
            let calls = call.captures_iter(line).map(|it| it.get(1).unwrap().as_str());
            let words = calls.filter_map(|words| unknown_word(&tessera, words));
            unknown.extend(words.map(|word| format!("{}: {word} in {line}", path.display())));
        }
    }
    assert_none(&unknown);
}

#[test]
fn the_guide_to_clients_shows_lines_of_the_programs_that_it_runs() {
    let programs = String::from_iter(files("examples/clients", &["java", "py"]).into_iter().map(read));
    let page = Page::read("docs/guides/clients.md");
    let lines = page.lines_of("java").chain(page.lines_of("python"));
    assert_none(&Vec::from_iter(lines.filter(|line| !programs.contains(line.trim())).map(String::from)));
}
