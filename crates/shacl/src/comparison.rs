//! Finds the violations that an earlier version lacks. Each of that version's results excuses one of the same [identity](Identity).
//!
//! Where equal terms count once, a result is old only if the earlier version had it for all that its terms were merged from. So neither
//! a further name for a node, nor the parting of two that both were at fault, brings a new one. Nor does a new label for a blank node,
//! or a count or sum that has come nearer to its limit.

use std::collections::BTreeMap;

use itertools::Itertools;
use tessera_query::{Forerunners, View};

use crate::data::{Result, distinct};
use crate::job::Scope;
use crate::report::Identity;
use crate::{Validation, ValidationResult};

impl Validation<'_> {
    /// Hands `take` those [results](Self::results) that are violations, and that an `earlier` version lacks. The two need not have the
    /// same ids. Without `forerunners` and the view that is validated, terms are compared as they are written.
    pub fn violations_beyond(
        self,
        (earlier, mut forerunners): (Validation, Option<(Forerunners, View)>),
        watched: &[tessera_store::Id],
        take: &mut dyn FnMut(Vec<ValidationResult>) -> Result<()>,
    ) -> Result<()> {
        let earlier = Validation { now: self.now, ..earlier };
        self.results(watched, &mut |mut results| {
            results.retain(ValidationResult::is_violation);
            let names =
                earlier_names(forerunners.as_mut(), distinct(results.iter().flat_map(|it| it.identity().1)))?;
            let targets = distinct(results.iter().flat_map(|it| &names[&*it.target]).cloned());
            let scopes = Vec::from_iter((!targets.is_empty()).then_some(Scope::Terms(targets)));
            earlier.results_in(scopes, &mut |old| {
                let old = old.iter().into_group_map_by(|it| it.identity());
                let mut unused = BTreeMap::new();
                let new = results.iter().filter(|&result| {
                    let identity @ (constraint, terms): &Identity = &result.identity();
                    let own = distinct(terms.iter().copied());
                    let choices = own.iter().map(|term| names[term].iter().map(String::as_str));
                    choices.multi_cartesian_product().enumerate().any(|(choice, chosen)| {
                        let renamed = terms.iter().map(|term| chosen[own.partition_point(|it| it < term)]);
                        let all = || old.get(&(*constraint, renamed.collect())).cloned().unwrap_or_default();
                        !take_excuse(unused.entry((identity.clone(), choice)).or_insert_with(all), result)
                    })
                });
                take(new.cloned().collect())
            })
        })
    }
}

/// Takes the nearest of the `old` results that is at least as bad as `result`, and says whether there was one.
fn take_excuse(old: &mut Vec<&ValidationResult>, result: &ValidationResult) -> bool {
    let progress =
        |(at, old): (usize, &&ValidationResult)| Some((at, result.amounts.progress_from(&old.amounts)?));
    let nearest = || Some(old.iter().enumerate().filter_map(progress).min_by(|a, b| a.1.total_cmp(&b.1))?.0);
    let found = old.iter().rposition(|it| it.amounts == result.amounts).or_else(nearest);
    found.map(|at| old.swap_remove(at)).is_some()
}

/// One or more for each of `texts`. A text that is no resource of both versions stands for itself.
fn earlier_names<'a>(
    forerunners: Option<&mut (Forerunners, View)>,
    mut texts: Vec<&'a str>,
) -> Result<BTreeMap<&'a str, Vec<String>>> {
    let mut names = BTreeMap::from_iter(texts.iter().map(|&text| (text, vec![text.to_owned()])));
    if let Some((forerunners, view)) = forerunners {
        texts.retain(|text| text.starts_with("_:") || text.starts_with('<') && *view == View::Canonical);
        let found = forerunners.names(*view, &Vec::from_iter(texts.iter().map(|it| it.as_bytes())))?;
        names.extend(texts.into_iter().zip(found).filter(|(_, found)| !found.is_empty()));
    }
    Ok(names)
}
