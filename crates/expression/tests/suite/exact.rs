//! Conversions, comparisons, arithmetic and rounding, against Python's exact fractions.

use tessera_expression::{OrderKey, Value, ValueKey};

use crate::formula;

#[test]
fn numbers_agree_with_exact_arithmetic() {
    let Some(python) = tessera_testkit::python() else { return };
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/suite/exact.py");
    let output = std::process::Command::new(python).arg(script).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let (mut formulas, mut wrong) = (std::collections::HashMap::new(), Vec::new());
    let cases = String::from_utf8(output.stdout).unwrap();
    for line in cases.lines() {
        let [expression, a, b, result] = Vec::from_iter(line.split('\t'))[..] else { panic!("{line}") };
        let row = [a, b].map(|text| Some(Value::parse(text.as_bytes())));
        let found = formulas.entry(expression).or_insert_with(|| formula(expression)).evaluate(&row).unwrap();
        let expected = (!result.is_empty()).then(|| Value::parse(result.as_bytes()).interpreted());
        // Fractions have no negative zero.
        let is_right = match (found.map(Value::interpreted), expected) {
            (Some(found), Some(expected)) if expected.as_double() == Some(0.0) => {
                found.datatype() == expected.datatype() && found.equals(&expected) == Some(true)
            }
            (found, expected) => found == expected,
        };
        // The order of a sort, and the index of values, must agree with the comparisons.
        let (key, range) = (ValueKey::of(a.as_bytes()), row[1].as_ref().unwrap().range());
        let is_in = |range: Option<tessera_expression::ValueRange>| {
            range.zip(key).is_some_and(|(range, key)| (range.low..=range.high).contains(&key))
        };
        let is_consistent = match expression {
            _ if !result.starts_with("\"true") => true,
            "?a < ?b" => {
                OrderKey::of(row[0].as_ref()) < OrderKey::of(row[1].as_ref())
                    && is_in(range.and_then(|it| it.or_less()))
            }
            "?a = ?b" => is_in(range),
            _ => true,
        };
        wrong.extend((!is_right || !is_consistent).then_some(line));
    }
    assert!(cases.lines().count() > 50_000);
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong[..wrong.len().min(20)].join("\n"));
}
