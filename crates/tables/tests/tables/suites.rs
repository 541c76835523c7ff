//! The test cases of RML-Core and RML-IO, but for those of targets.

use std::path::Path;

use oxrdf::dataset::CanonicalizationAlgorithm;
use oxrdf::{Dataset, Quad};
use tessera_tables::{Error, Mapping, Settings};
use tessera_testkit::Suite;

/// Each must be refused with these words.
const NOT_BUILT: [(&str, &str); 3] = [
    // XML is not among the formats of tables.
    ("0007c 0007d 0012a 0012b 0012c 0012d 0012e", "neither CSV|does not apply"),
    // Databases, of which one is queried by SPARQL.
    ("0003 0006a", "no databases|neither CSV"),
    // Archives of several files.
    ("0002c 0002d 0002e", "Unpack it"),
];

fn dataset(text: &[u8]) -> Dataset {
    let quads = oxttl::NQuadsParser::new().for_slice(text).collect::<Result<Vec<Quad>, _>>().unwrap();
    let mut dataset = Dataset::from_iter(quads);
    dataset.canonicalize(CanonicalizationAlgorithm::Unstable);
    dataset
}

fn mapped(folder: &Path) -> Result<Vec<u8>, Error> {
    // The suites give this base from outside.
    let (path, mut lines) = (folder.join("mapping.ttl"), Vec::new());
    std::fs::write(&path, std::fs::read_to_string(&path)? + "\n@base <http://example.com/> .")?;
    let mapping = Mapping::read(&path)?;
    let files = Vec::from_iter(mapping.places(Some(folder)).into_iter().map(|it| vec![it]));
    mapping.apply(&files, Settings { threads: 2, limit: None, compress: false }, &mut lines).map(|_| lines)
}

fn check(name: &str, count: usize) {
    let Some(suite) = Suite::unpack_from("rml", name) else { return };
    let (mut checked, mut failures) = (0, Vec::new());
    for case in csv::Reader::from_path(suite.path().join("metadata.csv")).unwrap().deserialize() {
        let case: std::collections::HashMap<String, String> = case.unwrap();
        let (id, folder) = (&case["ID"], suite.path().join(&case["ID"]));
        if id.starts_with("RMLTTC") {
            continue;
        }
        let is_named = |numbers: &str| numbers.split(' ').any(|it| *id == format!("RMLSTC{it}"));
        let outcome = mapped(&folder);
        let is_right = match (&outcome, NOT_BUILT.iter().find(|it| is_named(it.0))) {
            (Err(error), Some((_, words))) => words.split('|').any(|it| error.to_string().contains(it)),
            (Ok(lines), None) if case["error"] == "false" => {
                let expected = ["output.nq", "default.nq"].map(|it| std::fs::read(folder.join(it)));
                dataset(lines) == dataset(&expected.into_iter().flatten().next().unwrap())
            }
            _ => outcome.is_err() && case["error"] == "true",
        };
        checked += 1;
        failures.extend((!is_right).then(|| format!("{id}: {:?}", outcome.map(String::from_utf8))));
    }
    assert_eq!((failures.join("\n"), checked), (String::new(), count));
}

#[test]
fn rml_core() {
    check("rml-core", 85);
}

#[test]
fn rml_io() {
    check("rml-io", 33);
}
