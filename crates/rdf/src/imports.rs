//! Follows `owl:imports` to local files, through the `catalog-v001.xml` that Protégé and ROBOT keep beside an ontology.
//!
//! Nothing is fetched, and no file is opened outside the folder of the input that led to it: a downloaded ontology
//! must not be able to bring a user's other files into a closure. Nor may an import be a patch or name graphs, by which it could
//! change what others have loaded.
//!
//! A file with a catalog beside it is searched to its end. Of any other only the start is read, where an ontology
//! names its imports, so that large data is not parsed twice.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use hashbrown::{HashMap, HashSet};
use quick_xml::events::{BytesStart, Event};

use crate::{Budget, Chunk, Error, Format, Pieces, Scope};

const CATALOG: &str = "catalog-v001.xml";
const START_BYTES: usize = 256 << 10;
/// Bounds a catalog's text, and also the paths that are made of it: each element repeats the bases of those around it.
const CATALOG_BYTES_MAX: usize = 32 << 20;
const OWL: &[u8] = b"<http://www.w3.org/2002/07/owl#";
const TYPE: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

/// What some files import, directly or not, and do not supply themselves.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Imports {
    /// Each IRI with its file, in the order in which they were met.
    pub found: Vec<(String, PathBuf)>,
    /// Each IRI for which there is no file, with the file that imports it.
    pub missing: Vec<(String, PathBuf)>,
}

impl Imports {
    /// Fails on a file or catalog that cannot be read, and on an import that is not among `paths` and lies neither in its
    /// input's folder nor in a `trusted` one. Bad lines of N-Triples and N-Quads are left to whoever reads the file.
    pub fn of(paths: &[PathBuf], trusted: &[PathBuf]) -> Result<Self, Error> {
        Ok(Self::with_supplied(paths, trusted)?.0)
    }

    /// The IRIs of the ontologies that a file is, and does not just mention.
    pub fn supplied_by(path: &Path) -> Result<Vec<String>, Error> {
        Ok(if path.is_file() && path != Path::new("-") { Header::of(path, true)?.names } else { Vec::new() })
    }

    /// [`Self::of`], with all the IRIs for which there is a file.
    pub fn with_supplied(paths: &[PathBuf], trusted: &[PathBuf]) -> Result<(Self, Vec<String>), Error> {
        let trusted = Vec::from_iter(trusted.iter().filter_map(|folder| folder.canonicalize().ok()));
        let (mut imports, mut supplied, mut wanted) = (Self::default(), HashSet::new(), VecDeque::new());
        let mut files: HashSet<_> = paths.iter().filter_map(|path| path.canonicalize().ok()).collect();
        for path in paths.iter().filter(|path| path.is_file() && *path != Path::new("-")) {
            let folder = path.with_file_name(".").canonicalize()?;
            let input = Rc::new(NamedFile { folder, catalog: Catalog::beside(path)? });
            let header = Header::of(path, input.catalog.is_some())?;
            supplied.extend(header.names);
            wanted.extend(header.imports.into_iter().map(|iri| (iri, path.clone(), input.clone())));
        }
        while let Some((iri, importer, input)) = wanted.pop_front() {
            if supplied.contains(&iri) {
                continue;
            }
            let mut file = input.catalog.as_ref().and_then(|catalog| catalog.resolve(&iri));
            if file.is_none() {
                file = Catalog::beside(&importer)?.and_then(|own| own.resolve(&iri));
            }
            let Some(file) = file else {
                imports.missing.push((iri, importer));
                continue;
            };
            supplied.insert(iri.clone());
            let real = file.canonicalize()?;
            if !files.insert(real.clone()) {
                continue;
            }
            if !trusted.iter().chain([&input.folder]).any(|folder| real.starts_with(folder)) {
                let (real, folder) = (real.display(), input.folder.display());
                let message = format!(
                    "it imports <{iri}> from {real}, which is outside {folder}. If you trust that, name the file \
                     as an input too, or its folder with --imports-from"
                );
                return Err(Error::unusable(message).in_file(&importer.to_string_lossy()));
            }
            let header = Header::of(&file, true)?;
            if !header.only_adds_triples {
                let message = format!(
                    "it imports <{iri}> from {}, which is a patch or names graphs, and so could change other data. \
                     If you trust that, name the file as an input too",
                    file.display()
                );
                return Err(Error::unusable(message).in_file(&importer.to_string_lossy()));
            }
            supplied.extend(header.names.into_iter().filter(|_| header.is_sure));
            wanted.extend(header.imports.into_iter().map(|iri| (iri, file.clone(), input.clone())));
            imports.found.push((iri, file));
        }
        let with_files = supplied.iter().cloned().collect();
        imports.missing.retain(|(iri, _)| supplied.insert(iri.clone()));
        Ok((imports, with_files))
    }
}

/// Where a file that the user named lies. That holds for all that it imports, directly or not.
struct NamedFile {
    /// With links resolved.
    folder: PathBuf,
    catalog: Option<Catalog>,
}

struct Header {
    /// The IRIs of the ontology and of its version.
    names: Vec<String>,
    /// Whether it has more to show for those than their type, which a file also gives to an ontology that it borrows from.
    is_sure: bool,
    imports: Vec<String>,
    /// Whether it is no patch, and names no graph in the part that was read.
    only_adds_triples: bool,
}

impl Header {
    fn of(path: &Path, whole: bool) -> Result<Self, Error> {
        let (format, compression) = Format::of_path(path)?;
        let explain = |error: Error| error.in_file(&path.to_string_lossy()).with_advice(format);
        let file = File::open(path).map_err(|error| explain(Error::unopened(path, &error)))?;
        let pieces = Pieces::new(file, format, compression, Scope::of_file(0).at(path), &Budget::unlimited());
        let count = if format == Format::Patch {
            0
        } else if whole {
            usize::MAX
        } else {
            1
        };
        // Each name is beside the ontology that has it. Those that another refers to are only mentioned here.
        let (mut imports, mut names, mut mentioned) = (Vec::new(), Vec::new(), HashSet::new());
        let (mut described, mut only_adds_triples) = (HashSet::new(), format != Format::Patch);
        // Those of Turtle are cut by a bound on their size, which can be several times too high.
        let start_bytes = START_BYTES * if matches!(format, Format::Turtle | Format::TriG) { 4 } else { 1 };
        for piece in pieces.with_piece_bytes(start_bytes).take(count) {
            let chunk = piece.and_then(|it| it.parse_with(|_| Ok(()))).map_err(explain)?;
            imports.extend(imports_in(&chunk));
            only_adds_triples &= chunk.changes().all(|(_, graph, _)| graph.is_none());
            for [subject, predicate, object] in chunk.iter() {
                if matches!(predicate.strip_prefix(OWL), Some(b"versionIRI>" | b"imports>")) {
                    described.insert(subject.to_vec());
                }
                match (predicate.strip_prefix(OWL), object.strip_prefix(OWL)) {
                    (Some(b"versionIRI>"), _) => names.push((subject.to_vec(), iri(object))),
                    (
                        Some(
                            b"imports>"
                            | b"priorVersion>"
                            | b"backwardCompatibleWith>"
                            | b"incompatibleWith>",
                        ),
                        _,
                    ) if object != subject => {
                        mentioned.insert(object.to_vec());
                    }
                    (_, Some(b"Ontology>")) if predicate == TYPE => {
                        names.push((subject.to_vec(), iri(subject)))
                    }
                    _ => {}
                }
            }
        }
        names.retain(|(ontology, _)| !mentioned.contains(ontology));
        let is_sure = names.iter().any(|(ontology, _)| described.contains(ontology));
        described.extend(names.first().filter(|_| !is_sure).map(|(first, _)| first.clone()));
        let own = names.into_iter().filter(|(ontology, _)| described.contains(ontology));
        Ok(Self { names: own.filter_map(|(_, name)| name).collect(), is_sure, imports, only_adds_triples })
    }
}

/// The objects of `owl:imports` in a chunk.
pub fn imports_in(chunk: &Chunk) -> impl Iterator<Item = String> {
    let property = chunk.terms.iter().position(|term| term.strip_prefix(OWL) == Some(b"imports>"));
    let triples =
        property.into_iter().flat_map(|it| chunk.triples.iter().filter(move |[_, p, _]| *p as usize == it));
    triples.filter_map(|&[.., object]| iri(chunk.terms.get(object as usize)))
}

fn iri(term: &[u8]) -> Option<String> {
    Some(str::from_utf8(term).ok()?.strip_prefix('<')?.strip_suffix('>')?.to_owned())
}

/// The entries `uri` and `rewriteURI` of an OASIS XML catalog, with the folder that each is relative to.
#[derive(Default)]
struct Catalog {
    exact: HashMap<String, (PathBuf, String)>,
    by_prefix: Vec<(String, PathBuf, String)>,
}

impl Catalog {
    fn beside(file: &Path) -> Result<Option<Self>, Error> {
        let path = file.with_file_name(CATALOG);
        if !path.is_file() {
            return Ok(None);
        }
        let mut text = Vec::new();
        let read =
            File::open(&path).and_then(|it| it.take(CATALOG_BYTES_MAX as u64 + 1).read_to_end(&mut text));
        read.map_err(|error| Error::from(error).in_file(&path.to_string_lossy()))?;
        let unusable = |error| Error::unusable(format!("{error}. Mend it, or pass --no-imports"));
        let catalog = Self::parse(&text, file.parent().unwrap_or(Path::new("")));
        catalog.map(Some).map_err(|error| unusable(error).in_file(&path.to_string_lossy()))
    }

    fn parse(text: &[u8], folder: &Path) -> Result<Self, Box<dyn std::error::Error>> {
        let too_large =
            || format!("it takes over {} MiB, with its bases written out", CATALOG_BYTES_MAX >> 20);
        let mut room = CATALOG_BYTES_MAX.checked_sub(text.len()).ok_or_else(too_large)?;
        let (mut catalog, mut events) = (Self::default(), quick_xml::Reader::from_reader(text));
        events.config_mut().expand_empty_elements = true;
        let mut folders = vec![folder.to_owned()];
        loop {
            let tag = match events.read_event()? {
                Event::Eof => return Ok(catalog),
                Event::Start(tag) => tag,
                Event::End(_) => {
                    folders.pop();
                    continue;
                }
                _ => continue,
            };
            let outer = folders.last().expect("tags are balanced");
            let folder = outer.join(local_path(&attribute(&tag, "xml:base")?));
            room = room.checked_sub(size_of::<PathBuf>() + folder.as_os_str().len()).ok_or_else(too_large)?;
            match tag.local_name().into_inner() {
                b"uri" => {
                    let place = (folder.clone(), attribute(&tag, "uri")?);
                    catalog.exact.entry(attribute(&tag, "name")?).or_insert(place);
                }
                b"rewriteURI" => {
                    let (from, to) = (attribute(&tag, "uriStartString")?, attribute(&tag, "rewritePrefix")?);
                    catalog.by_prefix.push((from, folder.clone(), to));
                }
                _ => {}
            }
            folders.push(folder);
        }
    }

    fn resolve(&self, iri: &str) -> Option<PathBuf> {
        let exact = self.exact.get(iri).map(|(folder, uri)| folder.join(local_path(uri)));
        let rewritten = || {
            let matching = self.by_prefix.iter().filter(|(from, ..)| iri.starts_with(from));
            let (from, folder, to) = matching.max_by_key(|(from, ..)| from.len())?;
            Some(folder.join(local_path(&[to, &iri[from.len()..]].concat())))
        };
        exact.or_else(rewritten).filter(|path| path.is_file())
    }
}

/// Empty if it is not there.
fn attribute(tag: &BytesStart<'_>, name: &str) -> Result<String, quick_xml::Error> {
    let value = tag.try_get_attribute(name)?.map(|it| it.unescape_value()).transpose()?;
    Ok(value.unwrap_or_default().into_owned())
}

fn local_path(uri: &str) -> PathBuf {
    let path = uri.strip_prefix("file://").or(uri.strip_prefix("file:")).unwrap_or(uri);
    OsString::from_vec(percent_encoding::percent_decode_str(path).collect()).into()
}
