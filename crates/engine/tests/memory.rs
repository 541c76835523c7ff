//! A limit on memory holds for the terms that rules compute. The test has a process to itself, since it reads that one's peak.

#[path = "common/peak.rs"]
mod peak;

use std::sync::Mutex;

use tessera_conformance::turtle;
use tessera_engine::{StoredClosure, Tuning};
use tessera_rules::{RuleFile, RuleSet};

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn computed_terms_that_do_not_fit_go_to_files() {
    const WORDS: usize = 700;
    const WORD_BYTES: usize = 300;
    let text =
        "RULE { ?a <x:joined> ?both } WHERE { ?a <x:word> ?x . ?b <x:word> ?y SET(?both := CONCAT(?x, ?y)) }";
    let rules = RuleSet::parse(&[RuleFile { name: "upper.srl".into(), text: text.into() }]).unwrap();
    let words = (0..WORDS).map(|n| format!("<x:{n}> <x:word> \"{n:0WORD_BYTES$}\""));
    let input = Mutex::new(Some(turtle(&Vec::from_iter(words).join(" .\n"))));

    let tuning = Tuning { memory_bytes: Some(64 << 20), compress_terms: false, ..Tuning::default() };
    let input = || Ok(input.lock().unwrap().take());
    let closure = StoredClosure::empty(2).extend(&rules, 2, tuning, input, |_, _, _| ()).unwrap();
    let (peak_bytes, computed_bytes) = (peak::peak_bytes(), WORDS * WORDS * 2 * WORD_BYTES);
    assert!(peak_bytes < computed_bytes / 2, "{peak_bytes} for {computed_bytes}");

    let closure = tessera_query::Closure::local(closure.header.layout, closure.partitions);
    assert_eq!(closure.count(tessera_query::Form::Expanded).unwrap() as usize, WORDS + WORDS * WORDS);
}
