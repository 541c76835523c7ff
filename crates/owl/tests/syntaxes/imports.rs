//! An import is never left out in silence.

use tessera_rdf::Imports;

#[test]
fn an_ontology_that_a_file_only_refers_to_is_still_imported() {
    let folder = tempfile::tempdir().unwrap();
    let main = folder.path().join("main.ttl");
    for reference in [
        ":upper a owl:Ontology",
        ":upper owl:versionIRI :upper",
        ":main owl:priorVersion :old . :old a owl:Ontology ; owl:versionIRI :upper",
    ] {
        let prefixes = "PREFIX : <e:> PREFIX owl: <http://www.w3.org/2002/07/owl#>";
        let text = format!("{prefixes} :main a owl:Ontology ; owl:imports :main, :upper . {reference} .");
        std::fs::write(&main, text).unwrap();
        let missing = Imports::of(std::slice::from_ref(&main), &[]).unwrap().missing;
        assert_eq!(missing, [("e:upper".to_owned(), main.clone())], "{reference}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_that_cannot_be_read_is_not_taken_to_import_nothing() {
    for unreadable in ["main.ttl", "upper.ttl", "catalog-v001.xml"] {
        let folder = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("main.ttl", "<e:main> <http://www.w3.org/2002/07/owl#imports> <e:upper> ."),
            ("upper.ttl", ""),
            ("catalog-v001.xml", "<catalog><uri name='e:upper' uri='upper.ttl'/></catalog>"),
        ] {
            match name == unreadable {
                // It opens, and reading its start fails.
                true => std::os::unix::fs::symlink("/proc/self/mem", folder.path().join(name)).unwrap(),
                false => std::fs::write(folder.path().join(name), text).unwrap(),
            }
        }
        let error = Imports::of(&[folder.path().join("main.ttl")], &["/proc".into()]).unwrap_err();
        assert!(error.to_string().contains(unreadable), "{error}");
    }
}

#[test]
fn a_catalog_whose_bases_would_fill_the_memory_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let main = folder.path().join("main.nt");
    std::fs::write(&main, "").unwrap();
    let nested = "<group xml:base='aaaaaaaaa'>".repeat(4000) + &"</group>".repeat(4000);
    let wide = format!("<group xml:base='{}'>{}</group>", "a".repeat(20_000), "<rewriteURI/>".repeat(4000));
    for catalog in [nested, wide] {
        std::fs::write(folder.path().join("catalog-v001.xml"), catalog).unwrap();
        let error = Imports::of(std::slice::from_ref(&main), &[]).unwrap_err();
        assert!(error.is_bad_input() && error.to_string().contains("32 MiB"), "{error}");
    }
}

#[test]
fn an_import_that_could_change_other_graphs_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let main = folder.path().join("main.ttl");
    std::fs::write(&main, "<e:main> <http://www.w3.org/2002/07/owl#imports> <e:upper> .").unwrap();
    for (name, text, is_refused) in [
        ("upper.rdfp", "D <e:s> <e:p> <e:o> .\n", true),
        ("upper.nq", "<e:s> <e:p> <e:o> <e:g> .\n", true),
        ("upper.trig", "<e:g> { <e:s> <e:p> <e:o> }", true),
        ("upper.jsonld", r#"{"@id": "e:g", "@graph": [{"@id": "e:s", "e:p": 1}]}"#, true),
        ("upper.jsonld", r#"{"@graph": [{"@id": "e:s", "e:p": 1}]}"#, false),
        ("upper.trig", "<e:s> <e:p> <e:o> .", false),
    ] {
        let catalog = format!("<catalog><uri name='e:upper' uri='{name}'/></catalog>");
        std::fs::write(folder.path().join("catalog-v001.xml"), catalog).unwrap();
        std::fs::write(folder.path().join(name), text).unwrap();
        let error = Imports::of(std::slice::from_ref(&main), &[]).err();
        assert_eq!(
            error.map(|it| it.to_string().contains("other data")),
            is_refused.then_some(true),
            "{text}"
        );
        Imports::of(&[main.clone(), folder.path().join(name)], &[]).unwrap();
    }
}
