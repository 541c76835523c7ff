//! Makes plain files of what `ingest` is given: folders, addresses, and tables with their mapping.

use std::path::Path;

use tempfile::TempDir;
use tessera_rdf::Format;

use super::Args;
use crate::exit::bad_input;
use crate::places::{Finder, is_folder_or_address};

/// Puts such files in the place of those that were named. They last as long as what it returns.
pub(super) fn gather(args: &mut Args) -> anyhow::Result<(Finder, Option<TempDir>)> {
    let job =
        format!("{:?} {:?}", args.source.as_ref().or(args.graph.as_ref()), args.part.map(|it| it.number));
    let mut finder = Finder::new(&args.places, job, args.pipes.piping().is_unframed);
    if let Some(mapping) = &args.map {
        let may_be_empty = |name: &String| !args.replace || args.force || args.may_be_empty.contains(name);
        let (folder, file) = crate::commands::map::to_file(mapping, &args.files, &mut finder, may_be_empty)?;
        args.files = vec![file];
        return Ok((finder, Some(folder)));
    }
    let is_rdf = |file: &Path| {
        let advice = |error| {
            bad_input(format!("{error}. To leave out such files of a folder, name the others with --only"))
        };
        Format::of_path(file).map(drop).map_err(advice)
    };
    for place in std::mem::take(&mut args.files) {
        args.files.extend(if is_folder_or_address(&place) {
            finder.files_at(&place, is_rdf)?
        } else {
            vec![place]
        });
    }
    finder.finish()?;
    args.listings = finder.listings.clone().into();
    Ok((finder, None))
}
