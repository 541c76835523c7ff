//! An ontology in OWL's syntaxes, with its imports, through the command line.

use std::fs;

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
