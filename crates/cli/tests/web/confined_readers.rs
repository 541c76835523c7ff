//! Tokens that are confined to datasets: which dataset they get, which batches they know, and the console.

use tessera_testkit::cluster::Cluster;

use crate::{Holder, created_cluster, token};

const QUADS: &str = "application/n-quads";
const UPDATE: &str = "application/sparql-update";
const TRIPLE: &str = "<x:s> <x:p> <x:o> .";
const SECRET: &str =
    "<x:donor> <x:note> \"secret\" <x:secret> .\n<x:donor> <x:note> \"of the lab\" <x:secret> .";

fn cluster_with_datasets() -> Cluster {
    let cluster = created_cluster(1);
    let admin = Holder::new(&cluster, "admin");
    admin.expect(&[("PUT /batches/secret", QUADS, SECRET, 201)]);
    cluster.tessera(&["run"]);
    admin.expect(&[
        ("PUT /batches/public", QUADS, r#"<x:donor> <x:note> "for all" <x:public> ."#, 201),
        ("PUT /batches/lab", QUADS, r#"<x:donor> <x:note> "of the lab" <x:lab/notes> ."#, 201),
    ]);
    for name in ["public", "lab", "secret"] {
        cluster.tessera(&["dataset", "create", name, "--graphs", &format!("x:{name}*")]);
    }
    cluster.tessera(&["run"]);
    cluster
}

#[test]
fn a_writer_neither_learns_of_nor_changes_what_is_outside_its_dataset() {
    let cluster = cluster_with_datasets();
    let writer = Holder::new(&cluster, "write --name lims --dataset lab");
    for case in [
        "GET /batches/@",
        "GET /batches/@/content",
        "GET /batches/@/withdrawal",
        "GET /batches/@/undone-by",
        "DELETE /batches/@",
        "GET /batches?adds-to=x:@",
        "GET /store?graph=x:@",
        "DELETE /store?graph=x:@",
        "GET /datasets/@/graphs",
    ] {
        let [hidden, absent] = ["secret", "absent"].map(|name| writer.send(&case.replace('@', name), "", ""));
        assert_eq!(
            (hidden.status, hidden.text.replace("secret", "absent")),
            (absent.status, absent.text),
            "{case}"
        );
    }
    writer.expect(&[
        ("PUT /batches/secret", QUADS, SECRET, 403),
        ("PUT /batches/mine?draft=d&graph=x:lab/a", QUADS, "", 403),
        ("POST /sparql", "application/x-www-form-urlencoded", "draft=d&query=ASK{}", 403),
        ("GET /batches/lab/content", "", "", 404),
        ("POST /sparql", UPDATE, "INSERT { GRAPH <x:lab/copy> { ?s ?p ?o } } WHERE { ?s ?p ?o }", 200),
    ]);
    assert_eq!(writer.get("/batches").json().as_array().unwrap().len(), 1);
    let effect = writer.update("DELETE DATA { <x:donor> <x:note> 'secret', 'of the lab' }").json();
    assert_eq!([&effect["deleted"], &effect["still_holding"]], [2, 0]);
    assert_eq!(
        Holder::new(&cluster, "read --dataset secret").query("SELECT * { ?s ?p ?o }").text.lines().count(),
        3
    );
    for command in ["status", "batches", "graphs", "run", "report", "queries", "export", "diff"] {
        let output = writer.command(&[command]).output().unwrap();
        assert!(
            output.status.success() && !format!("{output:?}").contains("secret"),
            "{command}: {output:?}"
        );
    }
    assert!(cluster.log(0).contains(r#""dataset":"lab""#));
}

#[test]
fn imports_and_sources_name_nothing_hidden() {
    let cluster = cluster_with_datasets();
    Holder::new(&cluster, "admin").expect(&[(
        "PUT /batches/secret-release?graph=x:secret&replace=true&imports=x:secret/a",
        QUADS,
        TRIPLE,
        201,
    )]);
    let writer = Holder::new(&cluster, "write --name lims --dataset lab --graphs x:lab* x:public");
    Holder::new(&cluster, "admin").expect(&[(
        "PUT /batches/release?graph=x:lab/b&replace=true&imports=x:lab/a%20x:secret/a",
        QUADS,
        TRIPLE,
        201,
    )]);
    assert_eq!(writer.get("/batches?prefix=release").json()[0]["imports"].to_string(), r#"["x:lab/a"]"#);
    let sources = writer.get("/sources");
    assert!(sources.text.contains("x:lab/b") && !sources.text.contains("secret"), "{sources:?}");
}

#[test]
fn a_writer_cannot_count_hidden_batches() {
    let told = [0, 3].map(|hidden| {
        let cluster = cluster_with_datasets();
        let (admin, writer) =
            (Holder::new(&cluster, "admin"), Holder::new(&cluster, "write --name lims --dataset lab"));
        let first = writer.send("PUT /batches/a?graph=x:lab/a", QUADS, TRIPLE).json();
        for it in 0..hidden {
            admin.expect(&[(
                &format!("PUT /batches/h{it}?graph=x:secret&replace=true&again=true"),
                QUADS,
                TRIPLE,
                201,
            )]);
        }
        let sequence = first["sequence"].as_u64().unwrap();
        let second = writer.send("PUT /batches/b?graph=x:lab/a&replace=true&tenth=false", QUADS, "");
        assert!(second.json()["sequence"].as_u64().unwrap() > sequence);
        let later = writer.get(&format!("/batches?since={sequence}")).json();
        assert_eq!((later.as_array().unwrap().len(), &later[0]["sequence"]), (1, &second.json()["sequence"]));
        cluster.tessera(&["admin", "purge"]);
        assert_eq!(writer.get("/batches/a").json(), first);
        [first, second.json(), writer.get("/batches/a/undone-by").json()]
    });
    assert_eq!(told[0], told[1]);
}

#[test]
fn a_follower_goes_on_across_a_purge_that_withdraws_a_hidden_deletion() {
    let cluster = cluster_with_datasets();
    let deletion =
        Holder::new(&cluster, "admin").update("DELETE DATA { <x:donor> <x:note> 'secret' }").json();
    cluster.tessera(&["withdraw", deletion["batch"].as_str().unwrap()]);
    cluster.tessera(&["admin", "purge"]);
    let changes = format!("/versions/latest/changes?since={}", deletion["version"]);
    let [lab, secret] =
        ["lab", "secret"].map(|it| Holder::new(&cluster, &format!("read --dataset {it}")).get(&changes));
    assert_eq!((lab.status, &*lab.text), (200, ""));
    assert_eq!(secret.text, "A <x:donor> <x:note> \"secret\" .\n");
}

#[test]
fn a_writer_of_several_datasets_names_one_to_read_and_none_to_ingest() {
    let cluster = cluster_with_datasets();
    let writer = Holder::new(&cluster, "write --name lims --dataset lab --dataset public");
    assert_eq!(["/graphs", "/datasets/lab/graphs"].map(|it| writer.get(it).status), [403, 200]);
    let file = cluster.directory().join("release.nt");
    for (triples, is_saved) in [(500, true), (400, true), (1, false)] {
        std::fs::write(&file, String::from_iter((0..triples).map(|it| format!("<x:s> <x:p> <x:o{it}> .\n"))))
            .unwrap();
        let output = writer
            .command(&["ingest", "--replace", "--graph", "x:public/release"])
            .arg(&file)
            .output()
            .unwrap();
        assert_eq!(
            (output.status.success(), format!("{output:?}").contains("--force")),
            (is_saved, !is_saved),
            "{output:?}"
        );
        assert!(writer.command(&["run"]).status().unwrap().success());
    }
}

#[test]
fn the_console_shows_a_confined_token_its_datasets() {
    let Some(mut script) = crate::console::script("datasets.py") else { return };
    let cluster = cluster_with_datasets();
    let tokens = ["read --dataset public", "write --name lims --dataset public --dataset lab"]
        .map(|it| token(&cluster, it));
    assert!(
        script.arg(cluster.url(0, "/")).args(tokens).status().unwrap().success(),
        "the script failed, as it says above"
    );
}
