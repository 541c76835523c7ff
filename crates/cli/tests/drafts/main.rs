//! Drafts on real node processes.

mod blank_nodes;
mod cancelling;
mod catching_up;
mod confined_edits;
mod corrections;
mod corrections_model;
mod datasets;
mod dumps;
mod expectations;
mod forked_histories;
mod forked_sources;
mod gate;
mod helpers;
mod histories;
mod ids;
mod isolation;
mod keeping;
mod kept_sums;
mod live_writes;
mod masks;
mod mixed_histories;
mod mixed_model;
mod model;
mod nights;
mod parents;
mod pipes;
mod protection;
mod publishing;
mod quad_guards;
mod quads;
mod releases;
mod remembering;
mod repeats;
mod restored_drafts;
mod restores;
mod settings;
mod sources;
mod staged;
mod steps;
mod tags;
mod three_ways;
mod undo;
mod updates;

use std::collections::BTreeSet;
use std::fs;
use std::ops::{Deref, DerefMut};

use serde_json::Value;
use tessera_testkit::cluster::{Answer, Cluster, retried};

const TESSERA: &str = env!("CARGO_BIN_EXE_tessera");
const PREFIXES: &str = "PREFIX : <x:> PREFIX owl: <http://www.w3.org/2002/07/owl#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>\n";

/// A cluster as a curator uses it.
struct Site(Cluster);

impl Site {
    fn start(nodes: usize) -> Self {
        Self(Cluster::start(TESSERA, nodes))
    }

    /// The output of a command that must succeed. Its last argument may have spaces.
    #[track_caller]
    fn ok(&self, words: &str, last: &str) -> String {
        self.tessera(&arguments(words, last))
    }

    /// What a command that must fail says.
    #[track_caller]
    fn fails(&self, words: &str, last: &str) -> String {
        let output = self.command(&arguments(words, last)).output().unwrap();
        assert!(!output.status.success(), "{words} {last} succeeded");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Writes Turtle to a file, and gives its path.
    fn file(&self, name: &str, turtle: &str) -> String {
        let path = self.directory().join(name);
        fs::write(&path, format!("{PREFIXES}{turtle}")).unwrap();
        path.display().to_string()
    }

    #[track_caller]
    fn update(&self, options: &str, text: &str) -> String {
        self.ok(&format!("update {options}"), &format!("{PREFIXES}{text}"))
    }

    /// The values of `?x`, in order and without their namespace.
    #[track_caller]
    fn select(&self, options: &str, pattern: &str) -> String {
        let rows =
            self.ok(&format!("query {options}"), &format!("{PREFIXES}SELECT ?x {{ {pattern} }} ORDER BY ?x"));
        Vec::from_iter(rows.lines().skip(1).map(|it| it.trim_start_matches("<x:").trim_end_matches('>')))
            .join(" ")
    }

    #[track_caller]
    fn lines(&self, words: &str) -> BTreeSet<String> {
        let text = self.ok(words, "");
        let lines = BTreeSet::from_iter(text.lines().map(str::to_owned));
        assert_eq!(lines.len(), text.lines().count(), "{words} repeats a line");
        lines
    }

    fn ask(&self, method: &str, path: &str, content_type: &str, body: &str) -> Answer {
        let mut nodes = self.running().into_iter().cycle();
        retried(|| self.send(nodes.next().unwrap(), method, path, content_type, body))
    }

    #[track_caller]
    fn json(&self, method: &str, path: &str) -> Value {
        let answer = self.ask(method, path, "", "");
        assert!(answer.status < 300, "{method} {path}: {answer:?}");
        answer.json()
    }

    /// Kills a node, and starts it with these `failpoints`.
    fn restart(&mut self, node: usize, failpoints: &str) {
        self.kill(node);
        self.start_node(node, &[("TESSERA_FAILPOINTS", failpoints)]);
        self.wait_ready();
    }

    fn latest(&self) -> u64 {
        self.json("GET", "/versions/latest")["version"].as_u64().unwrap()
    }
}

fn arguments<'a>(words: &'a str, last: &'a str) -> Vec<&'a str> {
    words.split_whitespace().chain([last]).filter(|word| !word.is_empty()).collect()
}

impl Deref for Site {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.0
    }
}

impl DerefMut for Site {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.0
    }
}
