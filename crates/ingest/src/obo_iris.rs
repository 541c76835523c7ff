//! Decides which IRIs the ids of OBO get in this cluster, so that what an earlier release stored never loses its classes unnoticed.
//!
//! Nothing on record tells whether that release read any OBO, or who relies on its IRIs. So the operator is asked.

use tessera_api::SettingKind;
use tessera_catalog::{Command, SettingCommand};
use tessera_node::{Error, Node, now_ms};
use tessera_rdf::OboIris;

/// What the record of a new batch has as its [reading](tessera_api::Traces::reading).
pub(crate) const READING: u8 = 1;

const OPTION: &str = "obo-iris";
const FORMER: &str = "former";

/// The operator's choice. Without one, it is due if the cluster has a batch that an earlier release saved.
pub async fn in_force(node: &Node) -> Result<OboIris, Error> {
    let catalog = node.catalog().await?;
    if let Some(choice) = catalog.setting(SettingKind::Option, OPTION) {
        return Ok(if choice == FORMER { OboIris::Former } else { OboIris::Current });
    }
    // Such batches come first, unless they wait in a draft.
    let (mut pages, mut first) = (node.pages(catalog.clone(), 0), Vec::new());
    while first.is_empty()
        && let Some(page) = pages.next().await?
    {
        first = page;
    }
    let drafted = catalog.drafts.open().values().flat_map(|draft| draft.contents().batches).map(|(_, it)| it);
    let is_older = drafted.chain(first.iter().map(|(_, it)| it)).any(|it| it.source.traces.reading < READING);
    Ok(if is_older { OboIris::Undecided } else { OboIris::Current })
}

/// The command that records a `choice`.
pub fn choose(choice: OboIris) -> Result<Command, Error> {
    let value = match choice {
        OboIris::Former => FORMER,
        OboIris::Current => "current",
        OboIris::Undecided => return Err(Error::bad_input("choose `former` or `current`")),
    };
    let changes = vec![(OPTION.to_owned(), Some(value.to_owned()))];
    Ok(SettingCommand::Set { kind: SettingKind::Option, changes, at_ms: now_ms() }.into())
}
