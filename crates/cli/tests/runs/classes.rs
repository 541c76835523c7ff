//! A curator's ontology on a cluster, under `owl-el`.

use crate::Site;

const ONTOLOGY: &str = "Prefix(:=<urn:>) Ontology(
    SubClassOf(:TCell :Cell) SubClassOf(:TCell ObjectSomeValuesFrom(:hasPart :Nucleus)) SubClassOf(:Nucleus :Organelle)
    EquivalentClasses(:Complex ObjectIntersectionOf(:Cell ObjectSomeValuesFrom(:hasPart :Organelle)))
    InverseObjectProperties(:hasPart :partOf) InverseFunctionalObjectProperty(:id))";
const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

impl Site {
    fn ingest_owl(&self, name: &str, text: &str) {
        let path = self.directory().join(format!("{name}.ofn"));
        std::fs::write(&path, text).unwrap();
        self.tessera(&["ingest", path.to_str().unwrap(), "--id", name]);
    }
}

#[test]
fn one_cluster_classifies_an_ontology_and_merges_its_samples() {
    let site = Site::start(3);
    site.tessera(&["admin", "rules", "owl-el", "owl-rl"]);
    site.save(
        "samples",
        format!("<urn:a> <urn:id> <urn:1> .\n<urn:b> <urn:id> <urn:1> .\n<urn:a> {TYPE} <urn:TCell> .\n")
            .as_bytes(),
    );
    site.run(false);
    site.ingest_owl("cells", ONTOLOGY);
    site.run(false);
    assert!(site.holds("<urn:b> a <urn:Complex>") && !site.holds("?part <urn:partOf> ?whole"));
    let proof = site.tessera(&["explain", "<urn:b>", TYPE, "<urn:Complex>"]);
    assert!(
        proof.contains("<urn:Nucleus> SubClassOf <urn:Organelle>  # in batch cells")
            && proof.contains("urn:id"),
        "{proof}"
    );
    site.tessera(&["verify"]);

    site.ingest_owl("wrong", "Ontology(DisjointClasses(<urn:Nucleus> <urn:Organelle>))");
    let found = site.run_for_changes().1.contradictions;
    let unsatisfiable = found.iter().find(|it| it.rule == "el-unsatisfiable").unwrap();
    assert!(unsatisfiable.count == 2 && unsatisfiable.roots == ["<urn:Nucleus>"], "{found:?}");
    assert!(site.tessera(&["report"]).contains("depend:\n  <urn:Nucleus>"));

    site.tessera(&["withdraw", "cells"]);
    site.run(false);
    assert!(!site.holds("?sample a <urn:Complex>"));
}
