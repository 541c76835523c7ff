//! Random data and shapes give the results that pySHACL gives.

use std::collections::BTreeSet;
use std::process::Command;

use tessera_query::View;

use crate::fixture::{PREFIXES, results, shapes, threads, version};
use crate::random::Generator;

#[test]
fn random_cases_agree_with_pyshacl() {
    let Some(python) = tessera_testkit::python() else { return };
    let cases = Vec::from_iter((0..600).map(|seed| {
        let mut generator = Generator { random: fastrand::Rng::with_seed(seed), is_for_oracle: true };
        [(0..45).map(|_| generator.triple()).collect(), generator.shapes()]
            .map(|it| PREFIXES.to_owned() + &it)
    }));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, serde_json::to_vec(&cases).unwrap()).unwrap();
    let output =
        Command::new(python).args(["-c", include_str!("oracle.py")]).arg(file.path()).output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{:#?}", Vec::from_iter(errors.lines().rev().take(8)));
    let expected: Vec<BTreeSet<Vec<String>>> = serde_json::from_slice(&output.stdout).unwrap();
    let components = BTreeSet::from_iter(expected.iter().flatten().filter_map(|it| it.last()));
    assert_eq!(components.len(), 29, "every component has results: {components:?}");

    let differing = cases.iter().zip(&expected).filter_map(|([data, turtle], expected)| {
        let found =
            results(&threads(&shapes(turtle).unwrap(), &version(data), View::Asserted), None).into_iter();
        let found = found.map(|it| {
            [it.focus_node].into_iter().chain(it.value).chain([it.source_shape, it.component]).collect()
        });
        let found = BTreeSet::from_iter(found);
        (found != *expected).then(|| {
            format!("{turtle}{data}only ours: {:?}\nonly theirs: {:?}", &found - expected, expected - &found)
        })
    });
    let differing = Vec::from_iter(differing);
    assert!(
        differing.is_empty(),
        "{} differ, such as {}",
        differing.len(),
        differing.iter().min_by_key(|it| it.len()).unwrap()
    );
}
