//! Random releases, files and edits against a model that knows only the present state. `TESSERA_SEEDS=FROM..TO` chooses the seeds.
//!
//! Drafts, purges, restarts, sealing and restores come between them, and must change no later outcome.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tessera_testkit::cluster::Cluster;

use crate::histories::seeds;
use crate::{Site, TESSERA, arguments};

type Subjects = BTreeSet<u8>;

#[derive(Clone, Debug, Default)]
struct Graph {
    head: Option<Subjects>,
    /// Whether the last edit of each row adds it.
    edits: BTreeMap<u8, bool>,
}

impl Graph {
    fn asserted(&self) -> Subjects {
        let is_asserted =
            |row: &u8| self.edits.get(row).copied().unwrap_or(self.head.iter().flatten().any(|it| it == row));
        (0..6).filter(is_asserted).collect()
    }
}

struct History {
    site: Site,
    random: Rng,
    graphs: [Graph; 2],
    /// The plain files that have been saved, with their graphs.
    saved: BTreeSet<(usize, Subjects)>,
    /// The last live batch, and the graphs before it, while it can be withdrawn.
    last: Option<(String, [Graph; 2])>,
}

fn start() -> Site {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    site.environment.push(("TESSERA_VOLUME_RECORDS".into(), "4".into()));
    site.start_all();
    site.init();
    site
}

fn turtle<'a>(subjects: impl IntoIterator<Item = &'a u8>) -> String {
    subjects.into_iter().map(|it| format!(":s{it} :is :here . ")).collect()
}

impl History {
    /// Makes a request, checks its outcome, and gives the batch that it has saved.
    fn request(&mut self, draft: &str) -> Option<String> {
        let Self { site, random, graphs, saved, .. } = self;
        let (number, is_again) = (random.usize(..2), random.u8(..5) == 0);
        let (graph, rows) = (&mut graphs[number], Subjects::from([random.u8(..2), 2 + 2 * random.u8(..2)]));
        let ingest = format!("ingest {draft} --graph x:g{number} {}", if is_again { "--again" } else { "" });
        let update = format!("update {draft}");
        let (words, last, refusal) = match random.u8(..12) {
            0..4 => {
                if graph.head.as_ref() != Some(&rows) || is_again {
                    *graph = Graph { head: Some(rows.clone()), edits: BTreeMap::new() };
                }
                let files =
                    Vec::from_iter(rows.iter().map(|it| site.file(&format!("{it}.ttl"), &turtle([it]))));
                (format!("{ingest} --replace {}", files.join(" ")), String::new(), None)
            }
            kind @ 4..8 => {
                let (is_edit, is_saved) = (kind < 6, saved.contains(&(number, rows.clone())));
                let is_in_force = is_saved && rows.is_subset(&graph.asserted());
                let refusal = match (is_saved && !is_again, graph.head.is_some() && !is_edit) {
                    (true, _) => (!is_in_force).then_some("--again"),
                    // With `--again` it may be found in force, or be sent.
                    _ if is_in_force => return None,
                    (false, is_of_source) => is_of_source.then_some("--edit"),
                };
                if refusal.is_none() && !is_in_force {
                    graph.edits.extend(rows.iter().map(|it| (*it, true)));
                    saved.insert((number, rows.clone()));
                }
                let edit = if is_edit { "--edit" } else { "" };
                (format!("{ingest} {edit}"), site.file("plain.ttl", &turtle(&rows)), refusal)
            }
            8..11 => {
                let (row, adds) = (random.u8(..6), random.bool());
                graph.edits.insert(row, adds);
                let verb = if adds { "INSERT" } else { "DELETE" };
                (
                    update,
                    format!("PREFIX : <x:> {verb} DATA {{ GRAPH :g{number} {{ {} }} }}", turtle([&row])),
                    None,
                )
            }
            _ => {
                *graph = Graph::default();
                let also = if random.bool() { "" } else { "; CLEAR DEFAULT" };
                (update, format!("DROP SILENT GRAPH <x:g{number}> {also}"), None)
            }
        };
        let output = site.command(&arguments(&words, &last)).output().unwrap();
        let [printed, said] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        print!("{words} {last} {rows:?}\n{printed}{said}");
        assert_eq!(output.status.success(), refusal.is_none());
        assert!(refusal.is_none_or(|advice| said.contains(advice)));
        let id = printed.split("batch ").nth(1).filter(|_| !printed.contains("already saved"))?;
        Some(id.split([',', ' ']).next()?.to_owned())
    }

    fn step(&mut self) {
        match self.random.u8(..14) {
            0..2 => {
                self.site.ok("run", "");
                self.site.json("PUT", "/drafts/night");
                (0..3).for_each(|_| drop(self.request("--draft night")));
                self.site.ok("draft publish night", "");
                self.last = None;
            }
            2 => {
                println!("{}", self.site.ok("admin purge", ""));
                self.last = None;
            }
            3 => {
                let (backup, restored) =
                    (self.site.directory().join("backup").display().to_string(), start());
                self.site.ok("backup", &backup);
                println!("{}", restored.ok(&format!("restore --last-seen {}", self.site.latest()), &backup));
                self.site = restored;
            }
            4 => {
                self.site.kill(0);
                self.site.start_all();
            }
            5 | 6 if let Some((id, before)) = self.last.take() => {
                println!("{}", self.site.ok("withdraw", &id));
                self.graphs = before;
            }
            _ => {
                let before = self.graphs.clone();
                self.last = self.request("").map(|id| (id, before)).or(self.last.take());
            }
        }
    }

    fn check(&self) {
        self.site.ok("run", "");
        let sources = self.site.ok("sources", "");
        for (number, graph) in self.graphs.iter().enumerate() {
            let found = self.site.select("", &format!("GRAPH :g{number} {{ ?x :is :here }}"));
            assert_eq!(
                found,
                Vec::from_iter(graph.asserted().iter().map(|it| format!("s{it}"))).join(" "),
                "{graph:?}"
            );
            assert_eq!(sources.contains(&format!("x:g{number}")), graph.head.is_some());
        }
    }
}

#[test]
fn a_request_is_judged_only_by_the_present_state() {
    for seed in seeds() {
        let (random, graphs, saved) = (Rng::with_seed(seed), Default::default(), BTreeSet::new());
        let mut history = History { site: start(), random, graphs, saved, last: None };
        for step in 0..50 {
            println!("seed {seed}, step {step}");
            history.step();
            if history.random.bool() {
                history.check();
            }
        }
        history.check();
        history.site.ok("verify", "");
    }
}
