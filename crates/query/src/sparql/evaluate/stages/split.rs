//! Which steps can be shared among tasks, and how.

use tessera_store::Layout;

use crate::Pattern;
use crate::request::pattern::route;
use crate::request::search::ALL_KEYS;
use crate::sparql::plan::{GraphStep, Join, Match, Place, Plan, Source, Step};

/// The keys of the constants in `triple`.
pub(super) fn constants(triple: &[Place; 3]) -> Pattern {
    triple.each_ref().map(|place| if let Place::Constant(term) = place { term.key.flatten() } else { None })
}

/// Whether the matches of `triple` may lie in more than one partition.
pub(super) fn is_spread(layout: &Layout, triple: &[Place; 3]) -> bool {
    route(layout, constants(triple)).0.is_none()
}

/// Takes off the leading patterns of `step` whose matches all lie in one partition, unless those are none or all.
pub(super) fn take_narrow_start(layout: &Layout, step: &mut Match) -> Option<Match> {
    let count =
        step.patterns.iter().position(|(triple, _)| is_spread(layout, triple)).filter(|&count| count > 0)?;
    step.largest = None;
    let patterns = step.patterns.drain(..count).collect();
    let remaining = step.variables();
    step.aggregated.retain(|variable| remaining.contains(variable));
    Some(Match {
        patterns,
        then: Vec::new(),
        aggregated: Vec::new(),
        keys: std::mem::replace(&mut step.keys, ALL_KEYS),
        cliques: step.cliques.clone(),
        scope: step.scope,
        counted: true,
        largest: None,
    })
}

/// The step that does a part of `step` in each partition, if there is one: each row of `step` comes from just one part.
pub(super) fn by_partition(step: &Step) -> Option<Step> {
    let branch = |plan: &Plan| {
        let (first, rest) = plan.split_first()?;
        Some([by_partition(first)?].into_iter().chain(rest.iter().cloned()).collect())
    };
    match step {
        // The largest groups of a partition need not be the largest of all.
        Step::Match(whole) => Some(Step::Scan(Step::Match(Match { largest: None, ..whole.clone() }).into())),
        Step::Seek(..) => Some(Step::Scan(step.clone().into())),
        Step::Graph(graph) => {
            Some(Step::Graph(GraphStep { plan: branch(&graph.plan)?, ..(**graph).clone() }.into()))
        }
        Step::Union(plans) => plans.iter().map(branch).collect::<Option<_>>().map(Step::Union),
        _ => None,
    }
}

/// The most solutions that any pattern of `step` is expected to have. Without an estimate, there may be any number.
pub(super) fn expected_rows(step: &Step) -> usize {
    match step {
        Step::Match(matching) => matching.patterns.iter().map(|(_, rows)| *rows as usize).max(),
        Step::Graph(_) | Step::Union(_) => {
            step.plans().into_iter().filter_map(|plan| plan.first()).map(expected_rows).max()
        }
        _ => None,
    }
    .unwrap_or(usize::MAX)
}

/// The hash join that `step` is, or that its one inner plan begins with.
pub(super) fn leading_join(step: &mut Step) -> Option<&mut Join> {
    let inner = match step {
        Step::Join(join) => return Some(join),
        Step::Optional(plan) | Step::With(plan) | Step::Without(plan) => plan,
        _ => return None,
    };
    if let Some(Step::Join(join)) = inner.first_mut() { Some(join) } else { None }
}

/// Whether tasks can each do `step` for their own rows without all repeating the same work, once they are given the table of its
/// leading join, if that has no seeds.
pub(super) fn is_rowwise_with_table(step: &Step) -> bool {
    let mut step = step.clone();
    if let Some(join) = leading_join(&mut step).filter(|join| join.seeds.is_empty()) {
        join.other.clear();
    }
    let has_state = |step: &Step| matches!(step, Step::Source(source) if source.input().is_some());
    !must_run_once(&step) && !contains(&step, &has_state)
}

/// Whether some part of `step` is the same for all rows, and might not come out the same twice.
pub(super) fn must_run_once(step: &Step) -> bool {
    contains(step, &|step| match step {
        Step::Join(join) => {
            join.seeds.is_empty() && !matches!(join.other[..], [] | [Step::Source(Source::Values { .. })])
        }
        _ => false,
    })
}

pub(in crate::sparql::evaluate) fn contains(step: &Step, is_meant: &dyn Fn(&Step) -> bool) -> bool {
    is_meant(step) || step.plans().into_iter().flatten().any(|inner| contains(inner, is_meant))
}

/// Whether `step` may cost much more for a row than sending the row elsewhere does.
pub(super) fn is_costly(step: &Step) -> bool {
    !matches!(step, Step::Source(_) | Step::Forget { .. } | Step::Repeat | Step::RequireIri(_))
}
