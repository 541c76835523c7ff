//! A join order in words, for `tessera reason --plan`.

use tessera_rules::RuleSet;
use tessera_store::{Id, Order};

use super::{
    instance::Strategy,
    joins::Task,
    order::{Access, JoinOrder, Operation},
    template::{Atom, Predicate},
};
use crate::state::Age;

pub(super) fn describe(rules: &RuleSet, Task { instance, delta_rule }: &Task, order: &JoinOrder) -> String {
    let template = &instance.template;
    let written = |atom: Atom| {
        let [subject, predicate, object] = atom.registers().map(|register| &template.labels[register]);
        match atom.kind {
            Predicate::Argument(Id::UPPER_RELATION) => format!("{subject} (upper {predicate}) {object}"),
            Predicate::Argument(relation) => format!("{subject} (helper{relation} {predicate}) {object}"),
            _ => format!("{subject} {predicate} {object}"),
        }
    };
    let access = |&(atom, order): &Access| {
        let age = match delta_rule.ages[atom] {
            Age::Delta => "new",
            Age::Old => "old",
            Age::All => "all",
            Age::Given => "given",
        };
        let key = if order == Order::BySubject { "subject" } else { "object" };
        format!("{} by {key} ({age}: {})", written(template.data[atom]), delta_rule.sizes[atom])
    };

    let mut text = rules.name(instance.rules[0]).to_owned();
    let mut add = |part: String| text.push_str(&part);
    match instance.rules.len() - 1 {
        0 => {}
        others => add(format!(" and {others} more like it")),
    }
    match instance.strategy {
        _ if delta_rule.doubles => add(", doubling paths".into()),
        Strategy::Plain => {}
        Strategy::Linear | Strategy::Transitive => add(", not applied to its own output".into()),
    }
    if !template.schema.is_empty() {
        let atoms: Vec<String> = template.schema.iter().copied().map(written).collect();
        add(format!("\n  table     {} ({} rows)", atoms.join(" . "), instance.rows.len()));
    }
    if let Some(listed) = template.listed {
        add(format!("\n  table     {} ({} rows)", template.labels[listed], instance.rows.len()));
    }
    add(format!("\n  scan      {}", access(&order.start)));
    for stage in &order.stages {
        let (verb, what) = match &stage.operation {
            Operation::Lookup(one) => ("look up", access(one)),
            Operation::Seek(one, _) => ("seek", access(one)),
            Operation::Intersect(group) => {
                ("intersect", Vec::from_iter(group.iter().map(access)).join(" with "))
            }
            Operation::SearchIndex(star) => {
                let bounded = star.key.bounds.iter().flatten().map(|bound| &bound.indexed);
                let mut key =
                    Vec::from_iter(star.key.equal.iter().chain(bounded).map(|&it| &*template.labels[it]));
                key.dedup();
                let atoms = Vec::from_iter(star.atoms.iter().map(|&(atom, _)| written(template.data[atom])));
                ("search", format!("an index of {} by {}", atoms.join(" . "), key.join(", ")))
            }
            Operation::Compare(comparison) => {
                let sides = template.comparisons[*comparison]
                    .sides
                    .map(|side| side.map_or("a constant", |it| &template.labels[it]));
                ("compare", sides.join(" with "))
            }
        };
        let rows = if stage.is_local && !stage.gathers { "in place" } else { "shipped" };
        add(format!("\n  {verb:9} {what}, for about {:.0} rows {rows}", stage.rows));
    }
    text
}
