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
            + &String::from_iter(contradictions.iter().map(roots))
    })
}

/// For each rule that is violated, a heading and a line for each example. `None` if no rule is.
pub fn one_by_one(contradictions: &[Contradictions]) -> Option<String> {
    let section = |it: &Contradictions| {
        let unnamed = it.count.saturating_sub(it.examples.len() as u64);
        let more = (unnamed > 0).then(|| format!("and {} more", count(unnamed)));
        let lines = it.examples.iter().chain(&more).map(|line| format!("\n  {line}"));
        format!(
            "\nCONTRADICTIONS of rule {}: {}{}{}",
            it.rule,
            count(it.count),
            String::from_iter(lines),
            roots(it)
        )
    };
    (!contradictions.is_empty()).then(|| Vec::from_iter(contradictions.iter().map(section)).join("\n"))
}

fn roots(Contradictions { roots, .. }: &Contradictions) -> String {
    let heading =
        (!roots.is_empty()).then(|| "\nROOTS, on which the other unsatisfiable classes depend:".to_owned());
    heading.into_iter().chain(roots.iter().map(|root| format!("\n  {root}"))).collect()
}
