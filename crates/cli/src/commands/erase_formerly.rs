//! Finds the unclear nodes whose links to the person only kept versions still have.
//!
//! Such a node matters only if it has triples that would outlive the purge, so that the operator is shown them. Its link may also have been
//! wrong: if it has the same link with somebody else now, it is theirs, as it would be if a path of `admin owns` led to it.

use std::collections::{BTreeMap, BTreeSet};

use tessera_api::{Lead, LeadKind, Mentions};

use super::erase_places::{Place, Search};
use super::erase_requests::{Earlier, Unclear, fits_a_request};

/// A predicate, and the place of the node.
type Link<'a> = (&'a String, usize);

fn is_kept(place: &Place) -> bool {
    matches!(place, Place::Earlier(Earlier::Kept(_)))
}

/// Those of a `search` that has settled, each as a record, and the triples that would go with them.
pub fn formerly_linked(search: &Search) -> anyhow::Result<(Vec<Lead>, Vec<Vec<String>>)> {
    let (kept, lasting): (Vec<_>, Vec<_>) = search.places.iter().partition(|it| is_kept(&it.place));
    let mut seen = search.nodes();
    seen.extend(lasting.iter().flat_map(|it| &it.found.doubted).chain(search.spared));
    let mut links = BTreeMap::<Lead, BTreeSet<Link>>::new();
    for Mentions { quads, doubted, .. } in kept.iter().map(|it| &it.found) {
        for (quad, place) in quads.iter().flat_map(|it| [(it, 0), (it, 2)]) {
            let (term, owner) = (&quad[place], &quad[2 - place]);
            if search.terms.contains(owner) && doubted.binary_search(term).is_ok() && !seen.contains(term) {
                let lead = Lead { term: term.clone(), kind: LeadKind::Record, owner: owner.clone() };
                links.entry(lead).or_default().insert((&quad[1], place));
            }
        }
    }
    links.retain(|lead, _| fits_a_request(lead));
    while !links.is_empty() {
        let leads = search.leads.iter().chain(links.keys()).cloned().collect();
        let (terms, choice) = (search.terms.clone(), Some(Unclear::Erase));
        let mut trial = Search { terms, leads, choice, places: Vec::new(), ..*search };
        trial.reach(lasting.iter().map(|it| it.place.clone()))?;
        let found = || trial.places.iter().map(|it| &it.found);
        let going = BTreeSet::from_iter(found().flat_map(|it| &it.quads));
        let around = going.iter().copied().chain(found().flat_map(|it| &it.further_links));
        let of_others =
            around.flat_map(|it| [(it, 0), (it, 2)]).filter(|(it, at)| !trial.terms.contains(&it[2 - at]));
        let of_others = BTreeSet::from_iter(of_others.map(|(it, at)| (&it[at], (&it[1], at))));
        let shared = BTreeSet::from_iter(found().flat_map(|it| &it.shared).map(|it| &it.term));
        let (subjects, before) = (BTreeSet::from_iter(going.iter().map(|it| &it[0])), links.len());
        links.retain(|Lead { term, .. }, own| {
            subjects.contains(term)
                && !shared.contains(term)
                && !own.iter().any(|it| of_others.contains(&(term, *it)))
        });
        if links.len() == before {
            let anyway = BTreeSet::from_iter(lasting.iter().flat_map(|it| &it.found.quads));
            return Ok((
                links.into_keys().collect(),
                going.difference(&anyway).map(|it| (*it).clone()).collect(),
            ));
        }
    }
    Ok(Default::default())
}
