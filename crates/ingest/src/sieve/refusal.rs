//! Tells a sender which node has stopped a write, and how to go on.

use tessera_rdf::{Kind, NOTHING_SAVED};
use tessera_writes::belonging::{Doubt, Unsettled};

const FURTHER_NAMED_MAX: usize = 40;

fn shown(term: &[u8]) -> String {
    format!("{:.200}", String::from_utf8_lossy(term))
}

/// For an edit with a `term` that is blocked, or would be.
pub(crate) fn edit_refusal(term: &[u8], is_known: bool) -> String {
    format!(
        "{} {}{NOTHING_SAVED}Take out the triples that have it, or have an admin lift the block with `tessera admin block --undo`",
        shown(term),
        if is_known { "is blocked" } else { "belongs to a term that is blocked" }
    )
}

/// For some `unsettled` nodes, of which there is at least one. Only a sender who `may_see` every graph is shown a row.
pub(crate) fn unsettled_refusal(unsettled: &[&Unsettled<'_>], may_see: bool, is_release: bool) -> String {
    let Unsettled { doubt, term, person, row, .. } = unsettled[0];
    let (node, named) = (shown(term), person.map(shown));
    let (person, argument) =
        (named.as_deref().unwrap_or("a blocked term"), named.as_deref().unwrap_or("PERSON"));
    let (erase, undo) = (format!("`tessera erase '{node}'`"), "`tessera admin block --undo");
    let answer = |answer| format!("`tessera admin block --unclear {answer} '{argument}'`");
    let (why, ways) = match doubt {
        Doubt::SameAs => (
            "it is said to be the same".to_owned(),
            format!("If so, an admin runs {erase}. If not, correct the link"),
        ),
        Doubt::Key(key) if Kind::of(term) == Kind::Blank => (
            "it has the same key, which only a release has shown".to_owned(),
            format!(
                "If it is the same, an admin runs `tessera admin block '{key}'`. If not, correct the key at its source, and {undo} '{key}'` forgets it"
            ),
        ),
        Doubt::Key(key) => (
            "it has the same key".to_owned(),
            format!(
                "If it is the same, an admin runs {erase}. If the key is somebody else's now, {undo} '{key}'` forgets it"
            ),
        ),
        Doubt::Blocked => (
            "it is blocked with that term, and now somebody else's path leads to it, or begins at it"
                .to_owned(),
            format!("To let it in, an admin runs {undo} '{node}'`, and to keep it out, {erase}"),
        ),
        Doubt::Shared if Kind::of(term) == Kind::Blank => (
            "it may be somebody else's too".to_owned(),
            format!(
                "To keep such nodes, an admin runs {}. Otherwise take it out at the source",
                answer("keep")
            ),
        ),
        Doubt::Shared => (
            "it may be somebody else's too".to_owned(),
            format!("To keep such nodes, an admin runs {}, and to take this one, {erase}", answer("keep")),
        ),
        Doubt::Unclear => (
            "it is linked with that term, and has further triples".to_owned(),
            format!(
                "An admin says which with {}, or gives its path to `tessera admin owns`",
                answer("keep|erase")
            ),
        ),
    };
    let row = row.filter(|_| may_see).map(|it| format!(" ({})", it.map(shown).join(" "))).unwrap_or_default();
    let force = match is_release && unsettled.iter().all(|it| it.doubt != Doubt::Blocked) {
        true => ". With --force, or over HTTP `tenth=false`, it loses only its links to the term",
        false => "",
    };
    let mut further = Vec::from_iter(unsettled[1..].iter().take(FURTHER_NAMED_MAX).map(|it| shown(it.term)));
    further
        .extend(unsettled.len().checked_sub(FURTHER_NAMED_MAX + 2).map(|it| format!("and {} more", it + 1)));
    let further =
        if further.is_empty() { String::new() } else { format!(". Also unsettled: {}", further.join(", ")) };
    format!(
        "nothing was saved, as the rows cannot tell whether {node} belongs to {person}: {why}{row}. {ways}{force}{further}"
    )
}
