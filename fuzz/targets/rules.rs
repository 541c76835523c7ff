//! Any text is a set of rules in Notation3 or SPARQL-RL, or is refused with a message.
#![no_main]

use tessera_rules::{RuleFile, RuleSet};

libfuzzer_sys::fuzz_target!(|text: &str| {
    for name in ["fuzz.n3", "fuzz.srl"] {
        if let Err(error) = RuleSet::parse(&[RuleFile { name: name.into(), text: text.into() }]) {
            assert!(!error.to_string().is_empty());
        }
    }
});
