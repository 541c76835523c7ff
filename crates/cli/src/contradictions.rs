//! Shows contradictions to a person.

use tessera_api::Contradictions;

use crate::table::table;
use crate::units::count;

/// One row for each rule that is violated, or `None` if none is.
pub fn by_rule(contradictions: &[Contradictions]) -> Option<String> {
    let row =
        |it: &Contradictions| vec![it.rule.clone(), count(it.count), count(it.new), it.examples.join(" ")];
    (!contradictions.is_empty()).then(|| {
        table(&["CONTRADICTIONS of rule", "in all", "new", "some of the new"], contradictions.iter().map(row))
    })
}
