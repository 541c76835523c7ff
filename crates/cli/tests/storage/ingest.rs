//! `tessera ingest` empties no graph on a guess, and says "already saved" only of what is in force.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::{Arc, Barrier, Once};
use std::thread;

use tessera_testkit::cluster::{Cluster, Signal, retried};

use crate::TESSERA;
use crate::imports::published;

/// One node, and a folder in which `<e:NAME.nt>` is imported from `NAME.nt`.
struct Scene(Cluster);

impl Scene {
    fn new() -> Self {
        let scene = Self(Cluster::start(TESSERA, 1));
        let entries = "<rewriteURI uriStartString='e:' rewritePrefix=''/>\
            <uri name='urn:tessera:unnamed' uri='upper.nt'/>";
        scene.write("catalog-v001.xml", &format!("<catalog>{entries}</catalog>"));
        scene
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.0.directory().join(name), text).unwrap();
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = self.0.command(&["ingest"]);
        command.args(arguments.split(' ')).current_dir(self.0.directory());
        command
    }

    /// The exit status, and how many files were sent.
    fn ingest(&self, arguments: &str) -> (i32, usize) {
        let output = self.command(arguments).output().unwrap();
        eprintln!("{arguments}: {output:?}");
        (output.status.code().unwrap(), String::from_utf8_lossy(&output.stdout).matches(": saved as").count())
    }

    /// Replaces the graph `<e:NAME.nt>` with that file, and gives the exit status.
    fn release(&self, name: &str, text: &str, options: &str) -> i32 {
        self.write(&format!("{name}.nt"), text);
        self.ingest(&format!("{name}.nt --graph=e:{name}.nt --replace{options}")).0
    }

    /// Replaces the graph `<e:NAME.nt>` with that file, but does `meanwhile` before the node gets the first upload whose id begins so.
    fn release_around(&self, name: &str, id: &str, meanwhile: impl FnOnce()) -> i32 {
        let (proxy, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.0.url(0, ""));
        let mut command = self.command(&format!("{name}.nt --graph=e:{name}.nt --replace"));
        let command = command.env("TESSERA_URL", format!("http://{}", proxy.local_addr().unwrap()));
        let (held, request) = (Arc::new((Once::new(), Barrier::new(2))), format!("PUT /batches/{id}"));
        let holding = held.clone();
        thread::spawn(move || {
            for mut client in proxy.incoming().map_while(Result::ok) {
                let Ok(mut node) = TcpStream::connect(node.trim_start_matches("http://")) else { return };
                let (mut answers, mut back) = (node.try_clone().unwrap(), client.try_clone().unwrap());
                thread::spawn(move || (io::copy(&mut answers, &mut back), back.shutdown(Shutdown::Both)));
                let (held, request, mut block) = (holding.clone(), request.clone(), [0; 4096]);
                thread::spawn(move || {
                    while let Ok(read @ 1..) = client.read(&mut block) {
                        if block[..read].starts_with(request.as_bytes()) {
                            held.0.call_once(|| (0..2).for_each(|_| _ = held.1.wait()));
                        }
                        _ = node.write_all(&block[..read]);
                    }
                    node.shutdown(Shutdown::Both)
                });
            }
        });
        let mut ingest = command.spawn().unwrap();
        held.1.wait();
        meanwhile();
        held.1.wait();
        ingest.wait().unwrap().code().unwrap()
    }

    fn put(&self, path: &str, media_type: &str, text: &str) {
        assert!(retried(|| self.0.send(0, "PUT", path, media_type, text)).status < 300, "{path}");
    }
}

fn here(name: &str) -> String {
    format!("<e:{name}> <e:is> <e:here> .\n")
}

fn imports(iri: &str) -> String {
    format!("<e:it> <http://www.w3.org/2002/07/owl#imports> <{iri}> .\n")
}

/// So many triples that [`published`] does not list.
fn filler(triples: usize) -> String {
    (0..triples).map(|number| format!("<e:s{number}> <e:p> <e:o> .\n")).collect()
}

#[test]
fn a_replacement_leaves_a_tenth_of_its_graph_however_that_was_filled() {
    let scene = Scene::new();
    let piped = |graph: &str, triples: usize, options: &str| {
        let mut command =
            scene.command(&format!("- --id={graph}-{triples} --graph={graph} --replace{options}"));
        let mut ingest = command.stdin(Stdio::piped()).spawn().unwrap();
        ingest.stdin.take().unwrap().write_all((filler(triples) + "# end\n").as_bytes()).unwrap();
        ingest.wait().unwrap().code().unwrap()
    };
    let quads = |graph: &str| filler(100).replace(" .", &format!(" <{graph}> ."));
    let patch = |graph: &str| quads(graph).replace("<e:s", "A <e:s");
    for (round, is_published) in [false, true].into_iter().enumerate() {
        let graphs = ["replaced", "added", "quads", "patched"].map(|name| format!("e:{name}{round}"));
        let [replaced, added, of_quads, patched] = &graphs;
        scene.put(&format!("/batches/a{round}?graph={replaced}&replace=true"), "text/turtle", &filler(100));
        scene.put(&format!("/batches/b{round}?graph={added}"), "text/turtle", &filler(100));
        scene.put(&format!("/batches/c{round}"), "application/n-quads", &(quads(of_quads) + &filler(100)));
        scene.put(&format!("/batches/d{round}"), "application/rdf-patch", &patch(patched));
        if is_published {
            scene.0.tessera(&["run"]);
        }
        for graph in graphs.iter().map(String::as_str).chain(["urn:tessera:unnamed"]) {
            for (name, text) in [
                ("go.ttl", ""),
                ("go.owl", r#"{"@type": "e:Error"}"#),
                ("go.nt", &filler(9)),
                ("go.nt", &filler(9).repeat(20)),
            ] {
                scene.write(name, text);
                assert_eq!(scene.ingest(&format!("{name} --graph={graph} --replace")), (2, 0), "{graph}");
            }
            assert_eq!([piped(graph, 9, ""), piped(graph, 0, " --skip-bad-lines")], [2, 2], "{graph}");
        }
        for graph in &graphs {
            assert_eq!(
                [piped(graph, 10, ""), piped(graph, 0, ""), piped(graph, 0, " --force")],
                [0, 2, 0],
                "{graph}"
            );
        }
    }
    // A long pipe is judged by its start, and arrives whole.
    assert_eq!([30_000, 200_000, 19_999].map(|triples| piped("e:long", triples, "")), [0, 0, 2]);
    assert_eq!(scene.0.tessera(&["batches", "e:long-200000"]).matches("A <").count(), 200_000 - 30_000);
}

#[test]
fn a_broken_release_takes_nothing_from_its_imports() {
    let scene = Scene::new();
    let main = |name| imports("e:upper.nt") + &here(name);
    scene.write("upper.nt", &(here("upper") + &filler(99)));
    assert_eq!(scene.release("main", &main("first"), ""), 0);
    // The import is cut short; and then the ontology, which has few triples of its own.
    scene.write("upper.nt", &filler(9));
    assert_eq!(
        [scene.release("main", &main("second"), ""), scene.release("main", &here("error"), "")],
        [2, 2]
    );
    assert_eq!(published(&scene.0), "first upper");

    fs::remove_file(scene.0.directory().join("upper.nt")).unwrap();
    assert_eq!((scene.release("main", &main("third"), ""), &*published(&scene.0)), (0, "third upper"));
    assert_eq!((scene.release("main", &here("alone"), " --force"), &*published(&scene.0)), (0, "alone"));
}

#[test]
fn a_file_of_bad_lines_replaces_nothing() {
    let scene = Scene::new();
    assert_eq!(scene.release("go", &format!("oops\n{}", here("go")), " --skip-bad-lines"), 0);
    assert_eq!(scene.release("go", "<html>\n502 Bad Gateway\n</html>\n", " --skip-bad-lines"), 2);
    assert_eq!(published(&scene.0), "go");
    assert_eq!(scene.release("go", "", " --skip-bad-lines --force"), 0);
    assert_eq!(published(&scene.0), "");
}

#[test]
fn an_import_replaces_no_graph_that_was_filled_by_hand() {
    let scene = Scene::new();
    scene.put("/batches/unnamed", "text/turtle", &here("unnamed"));
    scene.put("/batches/added?graph=e:added.nt", "text/turtle", &here("added"));
    scene.put("/batches/quad", "application/n-quads", "<e:quad> <e:is> <e:here> <e:quad.nt> .");
    scene.put("/batches/replaced?graph=e:replaced.nt&replace=true", "text/turtle", &here("replaced"));
    for name in ["upper", "added", "quad", "replaced"] {
        scene.write(&format!("{name}.nt"), &here("theirs"));
    }
    // First the batches are only saved, and then they are published.
    for _ in 0..2 {
        for graph in ["urn:tessera:unnamed", "e:added.nt", "e:quad.nt", "e:replaced.nt"] {
            assert_eq!(scene.release("main", &imports(graph), ""), 2, "{graph}");
        }
        assert_eq!(published(&scene.0), "added quad replaced unnamed");
    }

    // The ways out are to replace the graph by hand with that very file, or to empty it.
    assert_eq!([scene.release("added", &here("theirs"), ""), scene.release("quad", "", " --force")], [0, 0]);
    scene.write("quad.nt", &here("new"));
    assert_eq!(scene.release("main", &(imports("e:added.nt") + &imports("e:quad.nt")), ""), 0);
    assert_eq!(published(&scene.0), "new replaced theirs unnamed");
    assert_eq!(scene.release("main", "", " --force"), 0);
    assert_eq!(published(&scene.0), "replaced theirs unnamed");
}

#[test]
fn an_import_takes_nothing_that_was_added_to_its_graph() {
    let (scene, text) = (Scene::new(), imports("e:upper.nt"));
    scene.write("upper.nt", &here("old"));
    assert_eq!(scene.release("main", &text, ""), 0);
    scene.put("/batches/mine?edit=true", "application/n-quads", "<e:mine> <e:is> <e:here> <e:upper.nt> .");
    scene.write("upper.nt", &here("new"));
    // The addition is saved, then published, then purged.
    for is_purged in [false, false, true] {
        if is_purged {
            scene.0.tessera(&["admin", "purge"]);
        }
        assert_eq!((scene.release("main", &text, ""), &*published(&scene.0)), (2, "mine old"));
    }
    assert_eq!((scene.release("main", "", " --force"), &*published(&scene.0)), (0, "mine old"));
    assert_eq!(scene.release("upper", "", " --force"), 0);
    scene.write("upper.nt", &here("new"));
    // The addition outlives both releases, but no longer stops one.
    assert_eq!((scene.release("main", &text, ""), &*published(&scene.0)), (0, "mine new"));
    // So does a deletion.
    scene.put("/batches/no-new?graph=e:upper.nt", "application/rdf-patch", &format!("D {}", here("new")));
    scene.write("upper.nt", &(here("new") + &here("newer")));
    assert_eq!((scene.release("main", &text, ""), &*published(&scene.0)), (0, "mine newer"));
}

#[test]
fn an_import_takes_nothing_that_is_saved_while_it_is_sent() {
    let scene = Scene::new();
    scene.write("upper.nt", &here("upper"));
    scene.write("main.nt", &imports("e:upper.nt"));
    let add =
        |id, graph| scene.put(&format!("/batches/{id}?graph={graph}&edit=true"), "text/turtle", &here(id));
    assert_eq!(scene.release_around("main", "owl-imports", || add("mine", "e:upper.nt")), 2);
    assert_eq!(published(&scene.0), "mine");
    scene.0.tessera(&["withdraw", "mine"]);
    scene.0.tessera(&["run"]);
    assert_eq!(scene.release_around("main", "owl-imports", || add("other", "e:other")), 0);
    scene.write("main.nt", &filler(1));
    assert_eq!(scene.release_around("main", "dropped", || add("late", "e:upper.nt")), 0);
    assert_eq!(published(&scene.0), "late other upper");
}

#[test]
fn two_releases_at_once_leave_the_import_that_one_needs() {
    let (scene, text) = (Scene::new(), imports("e:upper.nt"));
    scene.write("upper.nt", &here("upper"));
    // One has judged that nothing needs the import, and then the other comes to need it.
    assert_eq!(scene.release("a", &text, ""), 0);
    scene.write("a.nt", &filler(1));
    assert_eq!(scene.release_around("a", "dropped", || assert_eq!(scene.release("b", &text, ""), 0)), 0);
    assert_eq!(published(&scene.0), "upper");
    // One has found the import in force, and then the other empties it.
    scene.write("a.nt", &text);
    assert_eq!(scene.release_around("a", "a.nt", || assert_eq!(scene.release("b", "", " --force"), 0)), 0);
    assert_eq!(published(&scene.0), "upper");
}

#[test]
fn an_import_stays_however_the_other_ontology_that_has_it_was_sent() {
    let (scene, text) = (Scene::new(), imports("e:upper.nt"));
    scene.write("upper.nt", &(here("upper") + &imports("e:deep.nt")));
    scene.write("deep.nt", &here("deep"));
    // More than a record has room for.
    let many = String::from_iter((0..1000).map(|number| imports(&format!("e:{number:08}")))) + &text;
    let senders: [&dyn Fn(); 3] = [
        &|| assert_eq!(scene.release("a", &text, " --no-imports"), 0),
        &|| scene.put("/store?graph=e:a.nt", "text/turtle", &text),
        &|| assert_eq!(scene.release("a", &many, " --no-imports"), 0),
    ];
    for send in senders {
        assert_eq!(scene.release("b", &text, ""), 0);
        send();
        assert_eq!(scene.release("b", "", " --force"), 0);
        assert_eq!(published(&scene.0), "deep upper");
        assert_eq!(scene.release("a", "", " --force --again"), 0);
        assert_eq!(published(&scene.0), "");
    }
}

#[test]
fn a_file_that_is_in_force_is_not_sent_again_and_none_gets_its_blank_nodes_twice() {
    let scene = Scene::new();
    scene.write("samples.ttl", "[] <e:of> <e:ada> . <e:a> <e:is> <e:here> .");
    scene.write("notes.rdfp", "A _:note <e:of> <e:ben> .\n");
    scene.write("fixes.rdfp", "D <e:b> <e:is> <e:here> .\nA _:fix <e:of> <e:cy> .\n");
    scene.write("go.ttl", "[] <e:of> <e:go> .");
    let [added, replaced, fixes] =
        ["samples.ttl notes.rdfp --graph=e:g", "go.ttl --graph=e:go --replace", "fixes.rdfp --graph=e:g"];
    assert_eq!([added, replaced, fixes].map(|it| scene.ingest(it)), [(0, 2), (0, 1), (0, 1)]);

    let night: String = (0..100_001).map(|n| format!("D <e:{n}> <e:is> <e:here> .\n")).collect();
    scene.put("/batches/night?graph=e:g", "application/rdf-patch", &night);
    assert_eq!([added, replaced, fixes].map(|it| scene.ingest(it)), [(0, 0); 3]);
    scene.put("/batches/other?graph=e:other", "text/turtle", &here("other"));
    scene.0.tessera(&["admin", "purge"]);
    assert_eq!([added, replaced].map(|it| scene.ingest(it)), [(0, 0); 2]);

    scene.put("/batches/no-a?graph=e:g", "application/rdf-patch", &format!("D {}", here("a")));
    assert_eq!([fixes, added].map(|it| scene.ingest(it)), [(0, 0), (2, 0)]);
    assert_eq!([fixes, added].map(|it| scene.ingest(&format!("{it} --again"))), [(0, 1); 2]);
    assert_eq!(published(&scene.0), "a other");
    assert_eq!(scene.0.tessera(&["export"]).matches("<e:of>").count(), 4);
}

#[test]
fn skipping_bad_lines_only_once_doubles_no_blank_nodes() {
    let scene = Scene::new();
    for (name, options) in [("a", ["", " --skip-bad-lines"]), ("b", [" --skip-bad-lines", ""])] {
        scene.write("samples.nt", &format!("_:sample <e:of> <e:{name}> .\n{}", here(name)));
        assert_eq!(scene.ingest(&format!("samples.nt{}", options[0])), (0, 1));
        scene.put(&format!("/batches/no-{name}"), "application/rdf-patch", &format!("D {}", here(name)));
        assert_eq!(scene.ingest(&format!("samples.nt --again{}", options[1])), (0, 1));
    }
    assert_eq!(published(&scene.0), "a b");
    assert_eq!(scene.0.tessera(&["export"]).matches("<e:of>").count(), 2);
}

#[test]
fn a_used_id_is_refused_once_its_graph_has_been_replaced() {
    let scene = Scene::new();
    scene.write("genes.nt", &here("tp53"));
    let ingest = || scene.ingest("genes.nt --id=genes --graph=e:genes");
    assert_eq!(ingest(), (0, 1));
    assert_eq!(scene.release("drugs", &here("glivec"), ""), 0);
    assert_eq!(ingest(), (0, 0));
    scene.put("/batches/new?graph=e:genes&replace=true", "text/turtle", &here("brca1"));
    scene.put("/batches/fix?graph=e:genes", "application/rdf-patch", &format!("D {}", here("tp53")));
    assert_eq!(ingest(), (2, 0));
    scene.0.tessera(&["admin", "purge"]);
    assert_eq!(ingest(), (2, 0));
}

#[test]
fn a_file_that_changes_under_the_command_is_not_saved() {
    let scene = Scene::new();
    for options in ["", " --skip-bad-lines"] {
        scene.write("go.nt", &(imports("e:absent") + &here("old")));
        scene.0.signal(0, Signal::STOP);
        let mut command = scene.command(&format!("go.nt --graph=e:go --replace{options}"));
        let mut ingest = command.stderr(Stdio::piped()).spawn().unwrap();
        let mut told = BufReader::new(ingest.stderr.take().unwrap()).lines();
        assert!(told.any(|line| line.unwrap().starts_with("not found")), "it has read the file");
        scene.write("download.nt", &here("new"));
        fs::rename(scene.0.directory().join("download.nt"), scene.0.directory().join("go.nt")).unwrap();
        scene.0.signal(0, Signal::CONT);
        assert!(told.any(|line| line.unwrap().contains("has changed")), "{options}");
        assert_eq!((ingest.wait().unwrap().code(), &*published(&scene.0)), (Some(1), ""));
    }
}

#[test]
fn no_version_has_the_imports_of_a_release_without_it() {
    let scene = Scene::new();
    let write = |edition: &str| {
        scene.write("upper.nt", &here(&format!("upper-{edition}")));
        scene.write("main.nt", &(imports("e:upper.nt") + &here(&format!("main-{edition}"))));
    };
    write("a");
    assert_eq!(scene.release_around("main", "main.nt", || assert_eq!(published(&scene.0), "")), 0);
    write("b");
    // A purge drops the import that is held, which is then sent again.
    let purge = || {
        scene.0.tessera(&["admin", "purge"]);
        assert_eq!(published(&scene.0), "main-a upper-a");
    };
    assert_eq!(
        (scene.release_around("main", "main.nt", purge), &*published(&scene.0)),
        (0, "main-b upper-b")
    );
    write("c");
    let block = || drop(scene.0.tessera(&["admin", "protect", "e:upper.nt"]));
    assert_ne!(scene.release_around("main", "main.nt", block), 0);
    scene.0.tessera(&["admin", "protect", "--remove", "e:upper.nt"]);
    let add = || scene.put("/batches/mine?graph=e:upper.nt&edit=true", "text/turtle", &here("mine"));
    assert_eq!(
        (scene.release_around("main", "main.nt", add), &*published(&scene.0)),
        (2, "main-b mine upper-b")
    );
}

#[test]
fn an_import_is_followed_although_another_calls_it_an_ontology() {
    let scene = Scene::new();
    let typed = |name| format!("<e:{name}> a <http://www.w3.org/2002/07/owl#Ontology> .\n");
    scene.write("terms.ttl", &(typed("upper.nt") + &typed("terms.ttl")));
    scene.write("upper.nt", &here("upper"));
    assert_eq!(scene.release("main", &(imports("e:terms.ttl") + &imports("e:upper.nt")), ""), 0);
    assert_eq!(published(&scene.0), "upper");
}

#[test]
fn withdrawing_a_release_takes_its_imports_along_although_their_records_do_not_name_it() {
    let scene = Scene::new();
    // The second night changes only an import, which is therefore none of the third release's.
    for (main, upper, units) in [("good", "a", "a"), ("good", "a", "b"), ("bad", "b", "b")] {
        scene.write("upper.nt", &here(&format!("upper-{upper}")));
        scene.write("units.nt", &here(&format!("units-{units}")));
        let text = imports("e:upper.nt") + &imports("e:units.nt") + &here(main);
        assert_eq!(scene.release("main", &text, if main == "bad" { " --id=bad" } else { "" }), 0);
        scene.0.tessera(&["run"]);
    }
    let old = crate::collisions::as_of_0_2_with(scene.0, |batches| {
        batches.as_array_mut().unwrap().iter_mut().for_each(|it| drop(it["source"]["delivery"].take()));
    });
    old.tessera(&["withdraw", "bad"]);
    assert_eq!(published(&old), "good units-b upper-a");
}

#[test]
fn again_replaces_what_an_earlier_release_has_made_of_the_same_file() {
    let [first, scene] = [Scene::new(), Scene::new()];
    [&first, &scene].iter().for_each(|it| it.write("a.ttl", &here("right")));
    let output = first.command("a.ttl --graph=e:g --replace --json").output().unwrap();
    let saved: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    scene.put(
        &format!("/batches/{}?graph=e:g&replace=true", saved["batch"].as_str().unwrap()),
        "text/turtle",
        &here("misread"),
    );
    assert_eq!(
        [" --again", ""].map(|it| scene.ingest(&format!("a.ttl --graph=e:g --replace{it}"))),
        [(0, 1), (0, 0)]
    );
    assert_eq!(published(&scene.0), "right");
}

#[test]
fn an_empty_pipe_is_not_saved() {
    let scene = Scene::new();
    for (id, options) in ["", " --graph=e:g --replace --force"].into_iter().enumerate() {
        let statuses = ["", "# end\n"].map(|text| {
            let mut ingest =
                scene.command(&format!("- --id={id}{options}")).stdin(Stdio::piped()).spawn().unwrap();
            ingest.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
            ingest.wait().unwrap().code().unwrap()
        });
        assert_eq!(statuses, [2, 0], "{options}");
    }
}

#[test]
fn a_patch_that_its_own_sender_has_undone_is_refused() {
    let scene = Scene::new();
    for (name, row) in [("changes.rdfp", "A "), ("tonight.nt", "")] {
        let revoke = |option| {
            scene.write("changes.rdfp", &format!("D {}", here("consent")));
            scene.ingest(&format!("changes.rdfp{option}"))
        };
        assert_eq!([" --again", ""].map(revoke), [(0, 1), (0, 0)]);
        scene.write(name, &format!("{row}{}", here("consent")));
        assert_eq!([scene.ingest(name), revoke("")], [(0, 1), (2, 0)]);
    }
}

#[test]
fn a_patch_follows_the_file_before_it_in_all_graphs_although_one_was_reset() {
    let (scene, quads) =
        (Scene::new(), ["lab", "today"].map(|it| format!("<e:ann> <e:is> <e:here> <e:{it}> .\n")));
    scene.write("out.rdfp", &format!("D {}", quads.join("D ")));
    for night in 0..2 {
        scene.0.tessera(&["update", "DROP SILENT GRAPH <e:today>"]);
        scene.write("tonight.nq", &format!("{}# {night}\n", quads.concat()));
        assert_eq!((scene.ingest("tonight.nq out.rdfp --again").0, &*published(&scene.0)), (0, ""));
    }
}
