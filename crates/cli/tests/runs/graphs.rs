//! Batches that name graphs, replace them and patch them.

use std::collections::BTreeMap;
use std::fs;

use serde_json::Value;
use tessera_conformance::history::{Batch, History, union};
use tessera_conformance::{Case, chunk};
use tessera_rdf::Action;
use tessera_testkit::cluster::{Answer, Cluster, retried};

use super::{Site, TESSERA, sorted_lines};

pub const QUADS: &str = "application/n-quads";
pub const PATCH: &str = "application/rdf-patch";

impl Site {
    pub fn put(&self, id_and_parameters: &str, media_type: &str, text: &str) -> Answer {
        let (mut nodes, path) = (self.running().into_iter().cycle(), format!("/batches/{id_and_parameters}"));
        retried(|| self.send(nodes.next().unwrap(), "PUT", &path, media_type, text.as_bytes()))
    }

    /// Saves or withdraws the batch that a step of a history has changed.
    fn take_step(&self, history: &mut History) {
        let number = history.step();
        let Batch { replaces, rows, is_withdrawn, .. } = &history.batches[number];
        if *is_withdrawn {
            let later = &history.batches[number + 1..];
            if replaces.is_some() && later.iter().any(|it| it.replaces == *replaces && !it.is_withdrawn) {
                let answer = retried(|| {
                    self.send(self.running()[0], "DELETE", &format!("/batches/{}", id(number)), "", "")
                });
                assert!(
                    answer.status == 409 && answer.text.contains("only the latest release"),
                    "{answer:?}"
                );
                history.batches[number].is_withdrawn = false;
                return;
            }
            return drop(self.ask("DELETE", &format!("/batches/{}", id(number)), &[]));
        }
        let is_patch = rows.iter().any(|(action, ..)| *action == Action::Delete);
        let lines = rows.iter().map(|(action, graph, triple)| {
            let code = if *action == Action::Delete { "D " } else { ["", "A "][usize::from(is_patch)] };
            format!("{code}{} {} .\n", triple.join(" "), graph.as_deref().unwrap_or_default())
        });
        let parameters = replaces.as_ref().map_or("?edit=true".into(), |graph| {
            format!(
                "?replace=true&again=true&tenth=false&graph={}",
                graph.trim_matches(['<', '>']).replace('#', "%23")
            )
        });
        let answer = self.put(
            &(id(number) + &parameters),
            if is_patch { PATCH } else { QUADS },
            &String::from_iter(lines),
        );
        assert_eq!(answer.json()["sequence"], number + 1, "{answer:?}");
    }

    /// The size of each graph, asked for in small pages.
    fn graph_sizes(&self) -> BTreeMap<Option<String>, u64> {
        let (mut sizes, mut next) = (BTreeMap::new(), Some(0));
        while let Some(from) = next {
            let page: tessera_api::Graphs =
                serde_json::from_value(self.ask("GET", &format!("/graphs?limit=2&from={from}"), &[]))
                    .unwrap();
            sizes.extend(
                page.graphs.into_iter().map(|it| (it.graph.map(|iri| format!("<{iri}>")), it.triples)),
            );
            next = page.next;
        }
        sizes
    }

    pub fn lines(&self) -> Vec<String> {
        let mut lines = Vec::from_iter(self.tessera(&["export"]).lines().map(String::from));
        lines.sort();
        lines
    }
}

/// Ids sort against the order of the batches.
fn id(number: usize) -> String {
    format!("b{}", 999 - number)
}

/// Some batches come during a run, and some runs lose a node. At the end a backup must give the same.
#[test]
fn thirty_nights_come_out_as_their_replay() {
    let is_apt = |case: &Case| {
        let has_cliques = case.closure().count(tessera_reference::Form::Expanded)
            > 2 * case.closure().count(tessera_reference::Form::Canonical);
        case.triples().len() > 40 && has_cliques
    };
    let case = (0..).map(Case::random).find(is_apt).unwrap();
    let named = |term: String| term.strip_prefix("_:").map_or(term.clone(), |label| format!("<b:{label}>"));
    let mut history = History::new(case.triples().into_iter().map(|triple| triple.map(named)).collect(), 1);
    let mut site = Site::start(3);
    let rules = site.directory().join("case.n3");
    fs::write(&rules, case.rule_file().text).unwrap();
    site.tessera(&["admin", "rules", rules.to_str().unwrap()]);

    let mut losses = Vec::new();
    for night in 0..30 {
        let withdrawals = |history: &History| history.batches.iter().filter(|it| it.is_withdrawn).count();
        let (before, withdrawals_before) = (union(&history.replay()), withdrawals(&history));
        (0..1 + night % 2).for_each(|_| site.take_step(&mut history));
        let run = site.start_run(false);
        if night % 10 == 9 {
            site.kill(night / 10);
            site.start_all();
        }
        if night % 5 == 4 {
            (0..3).for_each(|_| site.take_step(&mut history));
            site.await_publication(run);
            site.run(false);
        } else {
            let (report, is_lost) =
                (site.await_publication(run), !before.is_subset(&union(&history.replay())));
            let has_retired = report.rounds.iter().any(|round| round.retired > 0);
            assert!(
                night == 0 || (report.rebuild, has_retired) == (false, is_lost),
                "night {night}: {report:?}"
            );
            losses.push(report.rebuild || has_retired || withdrawals(&history) > withdrawals_before);
        }
        let mut sizes = BTreeMap::new();
        history.replay().into_iter().for_each(|(graph, _)| *sizes.entry(graph).or_default() += 1);
        assert_eq!(site.graph_sizes(), sizes, "night {night}");
        let input = chunk(&Vec::from_iter(union(&history.replay())));
        let expected = tessera_reference::ReferenceClosure::of(&case.rule_set(), [&input]);
        assert_eq!(site.lines(), expected.sorted_lines(tessera_reference::Form::Expanded), "night {night}");
    }
    assert!((5..20).contains(&losses.iter().filter(|it| **it).count()), "{losses:?}");
    site.wait_ready();
    site.await_full_copies();
    site.tessera(&["verify"]);

    let (place, restored) = (site.directory().join("backup"), Site::start(1));
    site.tessera(&["backup", place.to_str().unwrap()]);
    restored.tessera(&["restore", place.to_str().unwrap(), "--last-seen", "99"]);
    assert_eq!(restored.lines(), site.lines());
    let listed = |site: &Site| {
        let batch = |line| {
            ["batch", "sequence", "kind", "graph", "sender", "saved_ms"]
                .map(|field| serde_json::from_str::<Value>(line).unwrap()[field].clone())
        };
        Vec::from_iter(site.tessera(&["batches", "--json"]).lines().map(batch))
    };
    assert_eq!((listed(&restored).len(), listed(&restored)), (history.batches.len(), listed(&site)));
}

#[test]
fn the_name_of_the_unnamed_graph_means_it_in_every_batch() {
    let site = Site::start(1);
    let (name, line) = ("urn:tessera:unnamed", |object: &str| format!("<e:s> <e:p> <e:{object}> ."));
    let quad = |object: &str| format!("<e:s> <e:p> <e:{object}> <{name}> .\n");
    for (request, media_type, text, status) in [
        ("a".to_owned(), QUADS, line("replaced"), 201),
        (format!("a?graph={name}"), QUADS, line("replaced"), 200),
        ("b?graph=&replace=true".to_owned(), QUADS, String::new(), 400),
        (format!("b?graph={name}&replace=true"), QUADS, quad("deleted") + &line("b"), 201),
        ("c?graph=e:g&edit=true".to_owned(), QUADS, quad("c"), 201),
        ("d?edit=true".to_owned(), "application/trig", format!("<{name}> {{ {} }}", line("d")), 201),
        ("e?graph=e:g".to_owned(), PATCH, format!("D {}", quad("deleted")), 201),
    ] {
        assert_eq!(site.put(&request, media_type, &text).status, status, "{request}: {text}");
    }
    site.run(false);
    assert_eq!(site.lines(), ["b", "c", "d"].map(line));
    let named = site.tessera(&["query", "ASK { GRAPH ?g { ?s ?p ?o } }"]);
    assert!(named.contains("false"), "{named}");
}

#[test]
fn the_graph_and_the_kind_are_part_of_a_batch_and_its_labels_can_be_patched() {
    let site = Site::start(1);
    let (triple, quad) = ("<e:s> <e:p> _:x .\n", "<e:s> <e:p> <e:o> <e:other> .\n");
    for (request, media_type, text, status) in [
        ("a?graph=e:g", QUADS, triple, 201),
        ("a?graph=e:g", "text/turtle", triple, 200),
        ("a?graph=e:h", QUADS, triple, 409),
        ("a?graph=e:g&replace=true", QUADS, triple, 409),
        ("a?graph=e:g", PATCH, &format!("A {triple}"), 409),
        ("b?replace=true", QUADS, triple, 400),
        ("b?graph=relative", QUADS, triple, 400),
        ("b?graph=e:g&replace=true", QUADS, quad, 400),
        ("b?graph=e:g&replace=true", PATCH, "", 400),
        ("b?graph=e:g&repalce=true", QUADS, triple, 400),
        ("b", PATCH, "TA .", 400),
        ("b?graph=e:g", QUADS, quad, 201),
        ("c", QUADS, "<e:s> <e:p> <e:o> .", 201),
    ] {
        assert_eq!(site.put(request, media_type, text).status, status, "{request}: {text}");
    }
    site.run(false);
    let [kept, blank] = &site.lines()[..] else { panic!("{:?}", site.lines()) };
    assert!(blank.starts_with("<e:s> <e:p> _:tsr"), "{blank}");
    let asserted_by =
        || site.ask("GET", "/explain?s=%3Ce:s%3E&p=%3Ce:p%3E&o=%3Ce:o%3E", &[])["batch"].clone();
    assert_eq!(asserted_by(), "b");
    let graphs = site.tessera(&["graphs"]);
    let rows =
        Vec::from_iter(graphs.lines().skip(2).map(|row| Vec::from_iter(row.split_whitespace().take(3))));
    assert_eq!(rows, [["(unnamed)", "1", "-"], ["e:g", "1", "b"], ["e:other", "1", "-"]]);

    // Neither a label of the file's own nor the wrong graph names the triple. The other stays in its second graph.
    site.put("d", PATCH, &format!("D <e:s> <e:p> _:x <e:g> .\nD {blank}\nD {quad}"));
    assert!(!site.run(false).rebuild);
    assert_eq!((site.lines().len(), asserted_by()), (2, "c".into()));

    let patch = site.directory().join("fix.rdfp");
    fs::write(&patch, format!("D {blank}\n")).unwrap();
    site.tessera(&["ingest", patch.to_str().unwrap(), "--graph", "e:g"]);
    assert!(!site.run(false).rebuild);
    assert_eq!(site.lines(), [kept.as_str()]);
    site.tessera(&["verify"]);
}

#[test]
fn replacing_a_release_by_the_next_equals_loading_the_next_alone() {
    let release = |name| tessera_testkit::shared(&format!("data/releases/ro-{name}.nt.gz"));
    let (Some(old), Some(new)) = (release("v2025-06-24"), release("v2025-12-17")) else { return };
    let [old, new] = [&old, &new].map(|path| path.to_str().unwrap());
    let site = Site::of(Cluster::start(TESSERA, 1));
    for (id, file, is_rebuilt) in [("1", old, true), ("2", old, false), ("3", new, false)] {
        site.tessera(&["ingest", file, "--id", id, "--graph", "e:ro", "--replace"]);
        let report = site.run(false);
        assert_eq!(report.rebuild, is_rebuilt, "batch {id}");
        assert!(
            site.export(report.version) == sorted_lines(&site.tessera(&["reference", "--canonical", file]))
        );
    }
    site.tessera(&["verify"]);
}
