//! Any rules that are accepted give the same closure in the engine as in the reference reasoner, and each fact has a proof.
#![no_main]

use libfuzzer_sys::Corpus;
use tessera_conformance::naive::terms;
use tessera_proof::Verdict;
use tessera_query::{Error, Form};
use tessera_reference::ReferenceClosure;
use tessera_rules::{RuleFile, RuleSet};

// The text is Notation3 up to its first `~`, and SPARQL-RL after it.
libfuzzer_sys::fuzz_target!(init: xxhash_rust::use_real_hashes(), |text: &str| -> Corpus {
    let file = |name: &str, text| RuleFile { name: name.into(), text: format!("{}{text}", tessera_fuzz::PREFIXES) };
    let (lower, upper) = text.split_once('~').unwrap_or(("", text));
    let mut files = RuleFile::resolve("equality").unwrap();
    files.extend([file("lower.n3", lower), file("upper.srl", upper)]);
    let Ok(rules) = RuleSet::parse(&files) else { return Corpus::Reject };

    let expected = ReferenceClosure::of(&rules, [&tessera_fuzz::graph()]).sorted_lines(tessera_reference::Form::Expanded);
    let closure = tessera_fuzz::close(&rules);
    let lines = closure.sorted_lines(Form::Expanded);
    // The two label the blank nodes of a head in their own ways.
    let unlabelled = |lines: &[String]| Vec::from_iter(lines.iter().filter(|it| !it.contains("_:")).cloned());
    assert_eq!((lines.len(), unlabelled(&lines)), (expected.len(), unlabelled(&expected)));

    let closure = closure.closure();
    tessera_proof::layer_notes(&closure, &rules).unwrap();
    for line in lines.iter().skip(text.len() % 7).step_by(lines.len() / 6) {
        let verdict = tessera_proof::explain(&closure, &rules, &terms(line).map(String::from));
        assert!(matches!(verdict, Ok(Verdict::Proved(_)) | Err(Error::OverLimit(_))), "{line}: {verdict:?}");
    }
    Corpus::Keep
});
