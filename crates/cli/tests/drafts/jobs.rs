//! Random jobs beside curators, against a model of when a file is applied anew. `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use std::collections::BTreeSet;

use fastrand::Rng;

use crate::Site;
use crate::histories::seeds;

/// The subjects that each of two graphs holds.
type Graphs = [BTreeSet<String>; 2];

impl Site {
    fn check_graphs(&self, model: &Graphs) {
        self.ok("run", "");
        for (graph, subjects) in model.iter().enumerate() {
            let found = self.select("", &format!("GRAPH :g{graph} {{ ?x :is :here }}"));
            assert_eq!(found, Vec::from_iter(subjects.iter().cloned()).join(" "), "in graph {graph}");
        }
    }

    fn edit(&self, options: &str, model: &mut Graphs, graph: usize, random: &mut Rng) {
        let (verb, subject) = match random.choice(&model[graph]).filter(|_| random.bool()).cloned() {
            Some(subject) => ("DELETE", model[graph].take(&subject).unwrap()),
            None => ("INSERT", format!("edit{}", random.u8(..))),
        };
        model[graph].extend((verb == "INSERT").then(|| subject.clone()));
        println!("{verb} {subject} in {graph}");
        self.update(options, &format!("{verb} DATA {{ GRAPH :g{graph} {{ :{subject} :is :here }} }}"));
    }
}

/// All files have one in common.
fn subjects(file: &str) -> [String; 3] {
    [format!("{file}-a"), format!("{file}-b"), "common".to_owned()]
}

fn triples(file: &str) -> String {
    subjects(file).map(|it| format!(":{it} :is :here . ")).concat()
}

#[test]
fn a_file_takes_effect_once_in_each_graph_until_that_is_reset() {
    for seed in seeds() {
        let (site, mut random) = (Site::start(1), Rng::with_seed(seed));
        // The second has the files that each graph has had since its last reset.
        let (mut model, mut given) = (Graphs::default(), Graphs::default());
        for _ in 0..12 {
            let draft = if random.bool() { "--draft night" } else { "" };
            for _ in 0..4 {
                let graph = random.usize(..2);
                let (update, reset) = match random.u8(..18) {
                    0 => ("DROP SILENT GRAPH :g0; CLEAR SILENT GRAPH :g1", 0..2),
                    1 => (
                        ["DROP ALL", "CLEAR NAMED", "DELETE WHERE { GRAPH ?g { ?s ?p ?o } }"]
                            [random.usize(..3)],
                        0..2,
                    ),
                    2 => ("DROP SILENT GRAPH :G", graph..graph + 1),
                    3 => ("INSERT DATA { GRAPH :G { :a :is 1 } }; MOVE :G TO :away", graph..graph + 1),
                    4 => ("CLEAR DEFAULT", 0..0),
                    5..8 => {
                        // After a mere emptying, an edit would have a replacement refused.
                        if !given[graph].is_empty() {
                            site.edit(draft, &mut model, graph, &mut random);
                        }
                        continue;
                    }
                    _ => {
                        ingest(&site, draft, (&mut model, &mut given), &mut random);
                        continue;
                    }
                };
                println!("seed {seed}: {update} with {graph} {draft}");
                site.update(draft, &update.replace(":G", &format!(":g{graph}")));
                reset.for_each(|graph| (model[graph], given[graph]) = Default::default());
            }
            if site.json("GET", "/drafts")[0].is_object() {
                site.ok("draft publish night", "");
            }
            site.check_graphs(&model);
            if random.u8(..5) == 0 {
                println!("{}", site.ok("admin purge", ""));
            }
        }
    }
}

fn ingest(site: &Site, draft: &str, (model, given): (&mut Graphs, &mut Graphs), random: &mut Rng) {
    let (graph, name) =
        (random.usize(..2), ["release1", "release2", "added", "quads", "quads"][random.usize(..5)]);
    let (replaces, text) = (name.starts_with("release"), triples(name));
    let (file, graphs) = match name {
        "quads" => (site.file("quads.trig", &format!(":g0 {{ {text} }} :g1 {{ {text} }}")), 0..2),
        _ => (site.file(&format!("{name}.ttl"), &text) + &format!(" --graph x:g{graph}"), graph..graph + 1),
    };
    // The other test is about a replacement whose graph has been added to.
    let has_release = given[graph].iter().any(|it| it.starts_with("release") && it != name);
    if replaces && !has_release && given[graph].iter().any(|it| it != name) {
        return;
    }
    print!("{graph} {}", site.ok(&format!("ingest {draft} {file}"), if replaces { "--replace" } else { "" }));
    for graph in graphs {
        if !given[graph].contains(name) {
            if replaces {
                (model[graph], given[graph]) = Default::default();
            }
            given[graph].insert(name.to_owned());
            model[graph].extend(subjects(name));
        }
    }
}

#[test]
fn a_source_of_several_files_leaves_nothing_of_its_earlier_ones_and_undoes_no_edit() {
    for seed in seeds() {
        let (site, curator) =
            if seed % 3 == 0 { Site::with_a_job() } else { (Site::start(1), String::new()) };
        let (draft, mut random) = (if seed % 2 == 0 { "--draft night" } else { "" }, Rng::with_seed(seed));
        let (mut model, mut files) = (Graphs::default(), [0; 3].map(|_| String::new()));
        let mut is_edited = false;
        for night in 0..7 {
            if is_edited {
                let first = site.file("0.ttl", &triples(&files[0]));
                assert!(
                    site.fails(&format!("ingest {draft} --graph x:g0 --replace"), &first)
                        .contains("without undoing")
                );
                site.check_graphs(&model);
            }
            let is_new = night == 0 || is_edited;
            for (place, file) in files.iter_mut().enumerate() {
                let changes = night == 0 || if place == 0 { is_new } else { random.u8(..3) == 0 };
                if changes {
                    model[0].retain(|it| place > 0 && !subjects(file)[..2].contains(it));
                    *file = format!("file{place}-{night}");
                }
                if changes || is_new {
                    model[0].extend(subjects(file));
                }
                let command =
                    format!("ingest {draft} --graph x:g0 {}", if place == 0 { "--replace" } else { "" });
                print!(
                    "seed {seed}: {}",
                    site.ok(&command, &site.file(&format!("{place}.ttl"), &triples(file)))
                );
            }
            if !draft.is_empty() {
                site.ok("draft publish night", "");
            }
            site.check_graphs(&model);
            is_edited = random.u8(..3) == 0;
            is_edited.then(|| site.edit(&curator, &mut model, 0, &mut random));
        }
    }
}
