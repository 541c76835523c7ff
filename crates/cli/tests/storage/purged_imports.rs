//! A purge takes the objects of `owl:imports` out of the records of batches.

use std::fs;
use std::process::Command;

use tessera_testkit::cluster::Cluster;

use crate::TESSERA;

#[test]
fn a_purge_erases_the_imports_of_old_releases_and_later_releases_still_drop_theirs() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let folder = cluster.directory().to_owned();
    let entries = "<uri name='x:secret-found' uri='one.nt'/><uri name='x:kept' uri='two.nt'/>";
    fs::write(folder.join("catalog-v001.xml"), format!("<catalog>{entries}</catalog>")).unwrap();
    fs::write(folder.join("one.nt"), "<x:one> <x:is> <x:here> .\n").unwrap();
    fs::write(folder.join("two.nt"), "<x:two> <x:is> <x:here> .\n").unwrap();
    let release = |cluster: &Cluster, imports: &[&str]| {
        let import = |iri| format!("<x:it> <http://www.w3.org/2002/07/owl#imports> <{iri}> .\n");
        let file = folder.join("main.nt");
        fs::write(&file, String::from_iter(imports.iter().map(import)) + "<x:it> <x:is> <x:here> .\n")
            .unwrap();
        cluster.tessera(&["ingest", file.to_str().unwrap(), "--graph", "x:main", "--replace"]);
        cluster.tessera(&["run"]);
        let triples = cluster.tessera(&["export"]);
        ["<x:one>", "<x:two>"].map(|term| triples.contains(term))
    };
    assert_eq!(release(&cluster, &["x:secret-found", "x:secret-missing", "x:kept"]), [true, true]);
    // So that there is a log from an earlier process too.
    cluster.kill(0);
    cluster.start_all();
    assert_eq!(release(&cluster, &["x:kept"]), [false, true]);
    cluster.tessera(&["admin", "purge"]);
    cluster.tessera(&["backup", folder.join("backup").to_str().unwrap()]);
    let found = Command::new("grep")
        .args(["-rl", "secret-", "node-0", "backup"])
        .current_dir(&folder)
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&found.stdout), "");
    assert!(!cluster.get(0, "/batches").text.contains("secret-"));
    assert_eq!(release(&cluster, &["x:secret-found"]), [true, false]);
}
