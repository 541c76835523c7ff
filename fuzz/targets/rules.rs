//! Any text is a set of rules, or is refused with a message.
#![no_main]

use tessera_rules::{RuleFile, RuleSet};

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Err(error) = RuleSet::parse(&[RuleFile { name: "fuzz.n3".into(), text: text.into() }]) {
        assert!(!error.to_string().is_empty());
    }
});
