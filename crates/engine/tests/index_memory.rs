//! A limit on memory holds while an index of prefixes is made, however wide its subjects are.

#[path = "common/peak.rs"]
mod peak;

use std::sync::Mutex;

use tessera_conformance::turtle;
use tessera_engine::{StoredClosure, Tuning};
use tessera_rules::{RuleFile, RuleSet};

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_subject_with_many_texts_and_groups_is_not_listed_for_each_pair() {
    const WIDTH: usize = 1500;
    let text = "{ ?rule <x:for> ?group ; <x:prefix> ?prefix . ?it <x:in> ?group ; <x:code> ?code . \
        ?code <http://www.w3.org/2000/10/swap/string#startsWith> ?prefix } => { ?it <x:meets> ?rule } .";
    let rules = RuleSet::parse(&[RuleFile { name: "codes.n3".into(), text: text.into() }]).unwrap();
    let wide = (0..WIDTH)
        .map(|n| format!("<x:wide> <x:in> <x:g{n}> ; <x:code> '{}' .\n", format!("{n:04}").repeat(25)));
    let input = Mutex::new(Some(turtle(
        &(String::from_iter(wide) + "<x:rule> <x:for> <x:g7> ; <x:prefix> '00080' ."),
    )));

    let tuning = Tuning { memory_bytes: Some(64 << 20), ..Tuning::default() };
    let input = || Ok(input.lock().unwrap().take());
    let closure = StoredClosure::empty(2).extend(&rules, 2, tuning, input, |_, _, _| ()).unwrap();
    assert!(peak::peak_bytes() < 128 << 20, "{}", peak::peak_bytes());

    let closure = tessera_query::Closure::local(closure.header.layout, closure.partitions);
    assert_eq!(closure.count(tessera_query::Form::Expanded).unwrap() as usize, 2 * WIDTH + 3);
}
