//! An ontology in OWL's syntaxes, with its imports, through the command line.

use std::fs;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tessera_testkit::cluster::Cluster;

use crate::TESSERA;

#[test]
fn imports_are_reasoned_over_and_replaced_with_their_ontology() {
    let cluster = Cluster::start(TESSERA, 1);
    let write = |name: &str, text: &str| fs::write(cluster.directory().join(name), text).unwrap();
    write("edit.owl", "Ontology(<e:edit> Import(<e:upper>) Import(<e:absent>) SubClassOf(<e:A> <urn:B>))");
    write("catalog-v001.xml", "<catalog><uri name='e:upper' uri='upper.obo'/></catalog>");
    let edit = &format!("{}/edit.owl", cluster.directory().display());
    let is_below = |closure: &str, class| {
        closure.contains(&format!("<e:A> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <{class}>"))
    };
    for (now, before) in [("urn:C", "urn:D"), ("urn:D", "urn:C")] {
        write("upper.obo", &format!("[Term]\nid: urn:B\nis_a: {now}\n"));
        cluster.tessera(&["ingest", edit, "--graph", "e:edit", "--replace"]);
        cluster.tessera(&["run"]);
        for closure in [cluster.tessera(&["export"]), cluster.tessera(&["reason", edit, "--workers=1"])] {
            assert!(is_below(&closure, now) && !is_below(&closure, before), "{closure}");
        }
    }
    let told = cluster.command(&["reference", edit]).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&told).contains("not found, and left out: <e:absent>"));
    assert!(!is_below(&cluster.tessera(&["reference", edit, "--no-imports"]), "urn:D"));
}

/// The names in the triples `<e:NAME> <e:is> <e:here>` of the next version.
pub fn published(cluster: &Cluster) -> String {
    cluster.tessera(&["run"]);
    let export = cluster.tessera(&["export"]);
    let names = export.lines().filter_map(|it| it.strip_prefix("<e:")?.strip_suffix("> <e:is> <e:here> ."));
    let mut names = Vec::from_iter(names);
    names.sort_unstable();
    names.join(" ")
}

#[test]
fn an_import_that_is_a_source_of_its_own_may_change() {
    let cluster = Cluster::start(TESSERA, 1);
    let path = |name: &str| cluster.directory().join(name).display().to_string();
    fs::write(path("catalog-v001.xml"), "<catalog><uri name='e:upper' uri='upper.ttl'/></catalog>").unwrap();
    let lasting = String::from_iter((0..20).map(|n| format!("<e:s{n}> <e:p> <e:o> . ")));
    for night in 1..=3 {
        let imports = "<e:onto> <http://www.w3.org/2002/07/owl#imports> <e:upper> .";
        for (name, rest) in [("upper", &*lasting), ("onto", imports)] {
            let file = path(&format!("{name}.ttl"));
            fs::write(&file, format!("{rest} <e:{name}{night}> <e:is> <e:here> .")).unwrap();
            cluster.tessera(&["ingest", &file, "--graph", &format!("e:{name}"), "--replace"]);
        }
        assert_eq!(published(&cluster), format!("onto{night} upper{night}"));
    }
}

#[test]
fn a_release_leaves_nothing_of_another() {
    let cluster = Cluster::start(TESSERA, 1);
    let write = |name: &str, content: &str, imports: &[&str]| {
        let imports: String =
            imports.iter().map(|it| format!("<e:{name}> owl:imports <e:{it}.ttl> . ")).collect();
        let text =
            format!("PREFIX owl: <http://www.w3.org/2002/07/owl#> {imports} <e:{content}> <e:is> <e:here> .");
        fs::write(cluster.directory().join(format!("{name}.ttl")), text).unwrap();
    };
    let catalog = "<catalog><rewriteURI uriStartString='e:' rewritePrefix=''/></catalog>";
    fs::write(cluster.directory().join("catalog-v001.xml"), catalog).unwrap();
    let ingest = |name: &str, options: &[&str]| {
        let (file, graph) =
            (format!("{}/{name}.ttl", cluster.directory().display()), format!("e:{name}.ttl"));
        let mut command = cluster.command(&["ingest", &file, "--graph", &graph, "--replace"]);
        command.args(options).output().unwrap().status.code().unwrap()
    };
    let release = |letter: &str, options: &[&str]| {
        write("main", &format!("main-{letter}"), &["upper"]);
        write("upper", &format!("upper-{letter}"), if letter == "a" { &["deep"] } else { &[] });
        ingest("main", options)
    };
    write("deep", "deep", &[]);
    let (a, b) = ("deep main-a upper-a", "main-b upper-b");
    // (the release, its options, the exit status, what there is afterwards)
    let steps: [(_, &[&str], _, _); 8] = [
        ("a", &[], 0, a),
        ("b", &[], 0, b),
        ("a", &[], 0, a),
        ("b", &["--id=first"], 0, b),
        ("a", &["--id=second"], 0, a),
        ("a", &["--id=second"], 0, a),
        ("b", &["--id=first"], 2, a),
        ("b", &["--no-imports"], 0, "deep main-b upper-a"),
    ];
    for (step, (letter, options, status, expected)) in steps.into_iter().enumerate() {
        assert_eq!((release(letter, options), &*published(&cluster)), (status, expected), "step {step}");
    }

    // An import stays while another ontology has it, or once it has been replaced by hand. No run need come between.
    write("other", "other", &["deep"]);
    assert_eq!([ingest("other", &[]), release("a", &[]), release("b", &[])], [0; 3]);
    assert_eq!(published(&cluster), "deep main-b other upper-b");
    write("other", "other", &[]);
    write("main", "main-c", &[]);
    assert_eq!([ingest("other", &[]), ingest("upper", &[]), ingest("main", &[])], [0; 3]);
    assert_eq!(published(&cluster), "main-c other upper-b");
}

#[test]
fn a_parser_that_is_killed_while_it_looks_for_imports_empties_none() {
    let cluster = Cluster::start(TESSERA, 1);
    let write = |name: &str, text: &str| fs::write(cluster.directory().join(name), text).unwrap();
    let axioms = String::from_iter((0..20_000).map(|n| format!("Declaration(Class(<e:{n}>))\n")));
    write("main.ofn", &format!("Ontology(<e:main> Import(<e:upper>) {axioms})"));
    write("catalog-v001.xml", "<catalog><uri name='e:upper' uri='upper.ttl'/></catalog>");
    write("upper.ttl", "<e:upper> <e:is> <e:here> .");
    let mut ingest = cluster.command(&["ingest", "main.ofn", "--graph", "e:main", "--replace"]);
    assert!(ingest.current_dir(cluster.directory()).status().unwrap().success());

    let mut again = ingest.spawn().unwrap();
    let (id, mut parser) = (Pid::from_child(&again), None);
    while parser.is_none() {
        // While it is stopped it reaps no child, so no id can pass to another process.
        kill_process(id, Signal::STOP).unwrap();
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        assert!(waitid(WaitId::Pid(id), options).unwrap().unwrap().stopped(), "it has started no parser");
        let threads = fs::read_dir(format!("/proc/{}/task", again.id())).unwrap().flatten();
        let children =
            String::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("children"))));
        parser = children.split_whitespace().find_map(|it| Pid::from_raw(it.parse().ok()?));
        parser.iter().for_each(|it| kill_process(*it, Signal::KILL).unwrap());
        kill_process(id, Signal::CONT).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    let status = again.wait().unwrap();
    assert_eq!(published(&cluster), "upper", "{status}");
}
