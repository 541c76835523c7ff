//! Turns folders and addresses into files on this machine.
//!
//! No file of a folder is passed over unless it is hidden, or the user has said so. If a listing or a download changes meanwhile, the command fails.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use object_store::ObjectMeta;
use tessera_rdf::{Compression, Format};
use tokio::runtime::Runtime;
use walkdir::WalkDir;

use crate::exit::bad_input;
use crate::parallel::in_parallel;
use crate::remote::{Fetched, Mirror, Objects, fetch, in_bucket, on_the_web};

const FETCHES_AT_ONCE: usize = 8;
const CHANGED: &str = "has changed while it was being read, so nothing more is saved. Run the command again";

/// Files in order, each with its size and time.
type Listing = Vec<(PathBuf, u64, SystemTime)>;

/// Where a command finds its files.
#[derive(clap::Args, Clone, Default)]
#[group(id = "places")]
pub struct Options {
    /// Of a folder or a prefix, take only the files whose names end so, such as .nt.gz; may be repeated
    #[arg(long, value_name = "ENDING")]
    only: Vec<String>,
    /// Where fetched files stay until the job's next command, which fetches only those that have changed [default: ~/.cache/tessera]
    #[arg(long, env = "TESSERA_CACHE", value_name = "DIR")]
    cache: Option<PathBuf>,
}

impl Options {
    /// Whether a file is wanted, by its `path` below a folder. That is empty if it has been named itself.
    fn takes(&self, path: &str) -> bool {
        // Spark marks its work with files such as _SUCCESS.
        let is_mark = |name: &str| name.starts_with('_') && !name.contains('.');
        let name = path.rsplit('/').next().unwrap_or(path);
        let is_hidden =
            path.split('/').any(|it| it.starts_with('.')) || is_mark(name) || name == "catalog-v001.xml";
        path.is_empty()
            || (!is_hidden && (self.only.is_empty() || self.only.iter().any(|it| path.ends_with(it))))
    }

    /// The same, but it fails for a file in a folder such as `_temporary` or `_delta_log`. Beside that, the other files are not the table.
    /// A name with `=` is a partition, as it is to Spark.
    fn judge(&self, path: &str) -> io::Result<bool> {
        match path
            .rsplit('/')
            .skip(1)
            .find(|it| it.starts_with('_') && !it.contains('='))
            .filter(|_| Self::default().takes(path))
        {
            Some(folder) => Err(io::Error::other(format!(
                "it has the folder {folder}, so it may be the work of a job that has not finished, or a table that only its log explains. \
                 Delete or rename that folder, or name the others"
            ))),
            None => Ok(self.takes(path)),
        }
    }

    fn list(&self, folder: &Path) -> io::Result<Listing> {
        let walk = WalkDir::new(folder).follow_links(true).sort_by_file_name().into_iter();
        let mut found = Vec::new();
        for entry in
            walk.filter_entry(|it| it.depth() == 0 || !it.file_name().as_encoded_bytes().starts_with(b"."))
        {
            let entry = entry?;
            let below = entry.path().strip_prefix(folder).expect("it lies there").to_string_lossy();
            if !entry.file_type().is_dir() && self.judge(&below)? {
                let about = entry.metadata()?;
                found.push((entry.into_path(), about.len(), about.modified()?));
            }
        }
        Ok(found)
    }
}

/// What some folders and files on this machine had when they were listed.
#[derive(Clone, Default)]
pub struct Listings {
    options: Options,
    listed: Vec<(PathBuf, Listing)>,
}

impl Listings {
    /// To be called once all of the files have been read.
    pub fn check_unchanged(&self) -> io::Result<()> {
        self.listed.iter().try_for_each(|(place, files)| match self.options.list(place)? == *files {
            true => Ok(()),
            false => Err(io::Error::other(format!("{} {CHANGED}", place.display()))),
        })
    }
}

/// Finds the files of one command. Those that it has fetched stay as they are until it is dropped.
pub struct Finder {
    pub listings: Listings,
    job: String,
    is_unframed: bool,
    fetching: Option<(Mirror, Runtime)>,
    buckets: Vec<(Objects, Vec<(String, ObjectMeta)>)>,
    downloads: Vec<Fetched>,
}

/// Whether `place` has to be listed or fetched.
pub fn is_folder_or_address(place: &Path) -> bool {
    in_bucket(place).or(on_the_web(place)).is_some() || (place.is_dir() && place != Path::new("-"))
}

/// Patches are applied in the order of their `names`. Fails if the numbers in those say otherwise.
fn check_order(names: Vec<String>) -> anyhow::Result<()> {
    let by_number = |name: &String| {
        let runs = name.as_bytes().chunk_by(|one, other| one.is_ascii_digit() && other.is_ascii_digit());
        Vec::from_iter(
            runs.map(|it| (if it[0].is_ascii_digit() { b'0' } else { it[0] }, it.len(), it.to_vec())),
        )
    };
    let has_patch = names.iter().any(|it| matches!(Format::of_path(Path::new(it)), Ok((Format::Patch, _))));
    // A folder sorts before a name that begins like it, whatever follows there.
    let is_misplaced = |pair: &&[String]| pair[0] < pair[1] && by_number(&pair[0]) > by_number(&pair[1]);
    match names.windows(2).filter(|_| has_patch).find(is_misplaced) {
        Some([first, second]) => Err(bad_input(format!(
            "it is unclear whether {first} or {second} comes first. Name the patches in their order, or give their numbers the same width"
        ))),
        _ => Ok(()),
    }
}

impl Finder {
    /// The commands of one `job` share what they fetch.
    pub fn new(options: &Options, job: String, is_unframed: bool) -> Self {
        let listings = Listings { options: options.clone(), listed: Vec::new() };
        Self { listings, job, is_unframed, fetching: None, buckets: Vec::new(), downloads: Vec::new() }
    }

    /// The files at `place`, of which there must be some. Before any is fetched, `check` gets the name of each that was not named itself.
    pub fn files_at(
        &mut self,
        place: &Path,
        check: impl Fn(&Path) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<PathBuf>> {
        let options = &self.listings.options;
        let none = || bad_input(format!("there is no file at {}", place.display()));
        let unreadable = |error| bad_input(format!("cannot read {}: {error}", place.display()));
        if in_bucket(place).or(on_the_web(place)).is_none() {
            let listed = options.list(place).map_err(unreadable)?;
            let files = Vec::from_iter(listed.iter().map(|it| it.0.clone()));
            files.iter().filter(|it| *it != place).try_for_each(|it| check(it))?;
            check_order(files.iter().map(|it| it.to_string_lossy().into()).collect())?;
            self.listings.listed.push((place.into(), listed));
            return if files.is_empty() { Err(none()) } else { Ok(files) };
        }
        let (mirror, runtime) = match &mut self.fetching {
            Some(both) => &*both,
            none => {
                let runtime =
                    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
                &*none.insert((Mirror::open(options.cache.as_deref(), &self.job)?, runtime))
            }
        };
        if let Some(address) = on_the_web(place) {
            let fetched = self.downloads.push_mut(fetch(runtime, mirror, address, self.is_unframed)?);
            return Ok(vec![fetched.path.clone()]);
        }
        let objects = Objects::at(in_bucket(place).expect("it is an address"))?;
        let mut listed = objects.list(runtime)?;
        listed.iter().try_for_each(|it| options.judge(&it.0).map(drop)).map_err(unreadable)?;
        listed.retain(|it| options.takes(&it.0));
        listed.iter().filter(|it| !it.0.is_empty()).try_for_each(|it| check(&place.join(&it.0)))?;
        check_order(listed.iter().map(|it| it.0.clone()).collect())?;
        let fetched = Vec::from_iter(listed.iter().map(|it| (&it.1, OnceLock::new())));
        in_parallel(&fetched, FETCHES_AT_ONCE, |(object, file)| {
            objects.fetch(runtime, mirror, object).map(|path| _ = file.set(path))
        })?;
        let files = Vec::from_iter(fetched.into_iter().filter_map(|it| it.1.into_inner()));
        self.buckets.push((objects, listed));
        if files.is_empty() { Err(none()) } else { Ok(files) }
    }

    /// The same for a table. It has no last line that could show that a pipe is whole.
    pub fn tables_at(&mut self, place: &Path) -> anyhow::Result<Vec<PathBuf>> {
        let files = self.files_at(place, |_| Ok(()))?;
        let is_plain = |it: &PathBuf| {
            Compression::of_name(&it.to_string_lossy().to_ascii_lowercase()).0 == Compression::None
        };
        match files.iter().find(|it| !self.is_unframed && !it.is_file() && is_plain(it)) {
            Some(pipe) => Err(bad_input(format!(
                "{} is a pipe, so a table whose writer has died would look whole. Write it to a file, or pass --unframed",
                pipe.display()
            ))),
            None => Ok(files),
        }
    }

    /// To be called once all files have been found. It checks that those from addresses were there together.
    pub fn finish(&self) -> anyhow::Result<()> {
        let Some((mirror, runtime)) = &self.fetching else { return Ok(()) };
        let state =
            |it: &(String, ObjectMeta)| (it.0.clone(), it.1.e_tag.clone(), it.1.size, it.1.last_modified);
        for (objects, listed) in &self.buckets {
            let now = objects.list(runtime)?.into_iter().filter(|it| self.listings.options.takes(&it.0));
            ensure!(now.map(|it| state(&it)).eq(listed.iter().map(state)), "{} {CHANGED}", objects.address());
        }
        in_parallel(&self.downloads, FETCHES_AT_ONCE, |it| {
            ensure!(!it.has_changed(runtime)?, "{} {CHANGED}", it.address());
            Ok(())
        })?;
        mirror.prune().context("cannot delete the files that were fetched earlier")
    }
}
