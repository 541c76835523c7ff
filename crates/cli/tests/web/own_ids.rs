//! A token that is confined to datasets has batch ids of its own.

use std::collections::BTreeSet;
use std::fs::File;

use tessera_testkit::cluster::Cluster;

use crate::{Holder, created_cluster};

const TURTLE: &str = "text/turtle";
const PUT: &str = "PUT /batches/night?graph=x:lab";

fn cluster_with_a_dataset() -> Cluster {
    let cluster = created_cluster(1);
    cluster.tessera(&["dataset", "create", "lab", "--graphs", "x:lab"]);
    cluster.tessera(&["run"]);
    cluster
}

fn subjects(cluster: &Cluster) -> usize {
    cluster.tessera(&["run"]);
    BTreeSet::from_iter(cluster.tessera(&["export"]).lines().map(|line| line.split(' ').next())).len()
}

#[test]
fn holders_take_no_ids_from_each_other_and_a_retry_outlasts_a_renewal_and_a_restore() {
    let cluster = cluster_with_a_dataset();
    let first = [
        "write --dataset lab --name alice",
        "write --dataset lab --name token-0a1b2c~3d4e",
        "write --dataset lab --name bob",
        "admin",
    ];
    let renewed = [
        "write --dataset lab --name alice~2",
        "write --dataset lab --name token-0a1b2c~3d4e",
        "write --dataset lab --graphs x:* --name bob",
        "write",
    ];
    let longest = format!("PUT /batches/{}?graph=x:lab", "n".repeat(255));
    let send = |cluster: &Cluster, tokens: [&str; 4], status| {
        for (number, rights) in tokens.into_iter().enumerate() {
            let (holder, text) = (Holder::new(cluster, rights), format!("_:b <x:p> {number} ."));
            holder.expect(&[
                (PUT, TURTLE, &text, status),
                (PUT, TURTLE, "", 409),
                (&longest, TURTLE, "", status),
            ]);
            assert_eq!(holder.get("/batches/night").json()["batch"], "night");
            assert!(holder.get("/batches/night/content").text.contains(&format!("\"{number}\"")));
        }
    };
    send(&cluster, first, 201);
    send(&cluster, renewed, 200);
    assert_eq!(subjects(&cluster), 4, "each batch has its own blank node");

    let (backup, restored) = (cluster.directory().join("backup").display().to_string(), created_cluster(1));
    cluster.tessera(&["backup", &backup]);
    restored.tessera(&["restore", &backup, "--last-seen", "10"]);
    send(&restored, renewed, 200);

    let (admin, alice) = (Holder::new(&cluster, "admin"), Holder::new(&cluster, renewed[0]));
    assert_eq!(alice.get("/batches?prefix=night").json()[0]["batch"], "night");
    let whole = admin.get("/batches?prefix=night").json()[3]["batch"].as_str().unwrap().to_owned();
    let taking = format!("PUT /batches/{}?graph=x:lab", whole.replace("night", "next"));
    Holder::new(&cluster, "write --graphs x:lab").expect(&[(&taking, TURTLE, "", 403)]);
    cluster.tessera(&["withdraw", &whole]);
    assert_eq!(alice.get("/batches/night/withdrawal").status, 200);
    Holder::new(&cluster, first[2]).expect(&[("DELETE /batches/night", "", "", 202)]);
    assert_eq!(subjects(&cluster), 2);
}

#[test]
fn a_writer_of_a_dataset_gets_no_token_without_a_name() {
    let cluster = cluster_with_a_dataset();
    for (role, status) in [("read", 0), ("write", 2)] {
        let output = cluster.command(&["token", "--role", role, "--dataset", "lab"]).output().unwrap();
        assert_eq!((output.status.code(), output.stdout.is_empty()), (Some(status), status != 0));
    }
}

#[test]
fn chunks_that_the_command_makes_get_blank_nodes_of_their_own() {
    let cluster = cluster_with_a_dataset();
    let file = cluster.directory().join("large.nt");
    let line = |it| {
        format!(
            "_:b{} <http://example.org/a/rather/long/name/of/a/property/of/samples> \"{}\" .\n",
            it % 5,
            it % 7
        )
    };
    std::fs::write(&file, String::from_iter((0..500_000).map(line))).unwrap();
    for rights in ["write --dataset lab --name lims", "write"] {
        let holder = Holder::new(&cluster, rights);
        for (id, path) in [("file", file.to_str().unwrap()), ("stream", "-")] {
            for compress in ["true", "false"] {
                let mut command =
                    holder.command(&["ingest", "--graph", "x:lab", "--compress", compress, "--id", id, path]);
                let output = command.stdin(File::open(&file).unwrap()).output().unwrap();
                assert!(output.status.success(), "{output:?}");
            }
        }
    }
    assert_eq!(subjects(&cluster), 20);
    let verified =
        Holder::new(&cluster, "write --dataset lab --name lims").command(&["verify"]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&verified.stdout), cluster.tessera(&["verify", "--dataset", "lab"]));
}
