//! The records that may have a term, and that no purge erases.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::SettingKind;
use tessera_catalog::{Batch, Catalog, DraftChange, Rules};
use tessera_node::{Error, Node};

use super::spellings::{Places, Spellings};

/// The records of batches, the rules of any version, draft or dataset, the settings and the shapes, that have one of `terms`.
pub(super) async fn records_with(
    node: &Node,
    catalog: &Arc<Catalog>,
    terms: &BTreeSet<String>,
) -> Result<Vec<String>, Error> {
    let is_wanted =
        |iri: &String| [iri, iri.trim_end_matches('*')].iter().any(|it| terms.contains(&format!("<{it}>")));
    let (mut pages, mut records) = (node.pages(catalog.clone(), 0), Vec::new());
    while let Some(mut page) = pages.next().await? {
        page.retain(|(id, it)| {
            [id].into_iter()
                .chain(&it.source.graph)
                .chain(&it.source.imports)
                .chain(it.source.graphs_of_quads())
                .any(is_wanted)
        });
        records.extend(page.iter().map(|(id, _)| format!("the record of batch {id}")));
    }
    records.sort();
    let shapes = crate::unpack_shapes(catalog.settings.shapes());
    records.extend(
        terms.iter().any(|term| shapes.contains(&format!("{term} "))).then(|| "the shapes".to_owned()),
    );
    let naming =
        catalog.runs.datasets().iter().filter(|(_, it)| it.definition.graphs.0.iter().any(is_wanted));
    records.extend(naming.map(|(name, _)| format!("the graphs of dataset {name}")));
    let naming = catalog.settings.standing().values().filter(|it| is_wanted(&it.name)).map(|it| it.kind);
    records.extend(BTreeSet::from_iter(naming).into_iter().map(name_of));
    let note = |record, files: &Rules| {
        // A file that cannot be read may have any term.
        if !records.contains(&record) && files.iter().any(|file| file.has_any(terms).unwrap_or(true)) {
            records.push(record);
        }
    };
    for_each_rule_set(node, catalog, note).await?;
    Ok(records)
}

/// The records that have one of these `spellings` anywhere in a text that a user has chosen.
pub(super) async fn records_spelling(
    node: &Node,
    catalog: &Arc<Catalog>,
    spellings: &Spellings,
) -> Result<Places, Error> {
    let (mut pages, mut places) = (node.pages(catalog.clone(), 0), Places::default());
    let mut note = |id: &String, Batch { source, .. }: &Batch| {
        let texts = [id, &source.sender]
            .into_iter()
            .chain(&source.graph)
            .chain(&source.imports)
            .chain(source.graphs_of_quads());
        places.note(spellings.in_any(texts), || format!("the record of batch {id}"));
    };
    catalog.draft_batches().for_each(|(id, batch)| note(id, batch));
    while let Some(page) = pages.next().await? {
        page.iter().for_each(|(id, batch)| note(id, batch));
    }
    places.note(spellings.in_text(&crate::unpack_shapes(catalog.settings.shapes())), || {
        "the shapes".to_owned()
    });
    for (name, dataset) in catalog.runs.datasets() {
        places
            .note(spellings.in_any(&dataset.definition.graphs.0), || format!("the graphs of dataset {name}"));
    }
    for setting in catalog.settings.standing().values().filter(|it| it.kind != SettingKind::Blocked) {
        places.note(spellings.in_text(&setting.name), || name_of(setting.kind));
    }
    for name in catalog.drafts.open().keys() {
        places.note(spellings.in_text(name), || format!("the name of draft {name}"));
    }
    let note = |record, files: &Rules| {
        places.note(spellings.in_any(files.iter().flat_map(|file| [&file.name, &file.text])), || record);
    };
    for_each_rule_set(node, catalog, note).await?;
    Ok(places)
}

fn name_of(kind: SettingKind) -> String {
    match kind {
        SettingKind::Protected => "the list of protected graphs".to_owned(),
        other => format!("a setting of the kind {other:?}").to_lowercase(),
    }
}

/// Gives `take` the name and the files of the rules of every version, draft and dataset.
async fn for_each_rule_set(
    node: &Node,
    catalog: &Arc<Catalog>,
    mut take: impl FnMut(String, &Rules),
) -> Result<(), Error> {
    let mut note = |files: &Rules| {
        take(format!("the rules {}", Vec::from_iter(files.iter().map(|it| &*it.name)).join(" + ")), files);
    };
    let mut noted = Vec::new();
    for volume in catalog.inputs.ledger().volumes.iter() {
        let sealed = node.read_volume(catalog, volume).await?;
        if !sealed.rule_sets.is_empty() && sealed.rule_sets != noted {
            noted.clone_from(&sealed.rule_sets);
            noted.iter().for_each(&mut note);
        }
    }
    let changes = catalog.drafts.open().values().flat_map(|draft| draft.changes.values());
    let of_drafts =
        changes.filter_map(|it| if let DraftChange::Rules(rules) = &**it { Some(rules) } else { None });
    let of_datasets = catalog.runs.datasets().values().flat_map(|dataset| &dataset.rules);
    catalog
        .runs
        .rule_sets()
        .values()
        .chain([&catalog.runs.main().rules])
        .chain(of_drafts)
        .chain(of_datasets)
        .for_each(note);
    Ok(())
}
