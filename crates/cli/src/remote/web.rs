//! Fetches one file by HTTP. A download counts only if it shows that it is whole. No message has an address's user, password or query.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use percent_encoding::percent_decode_str;
use reqwest::header::{CONTENT_ENCODING, CONTENT_TYPE, ETAG, HeaderName, IF_NONE_MATCH};
use reqwest::redirect::Policy;
use reqwest::{Client, Response, StatusCode, Url};
use tessera_rdf::{Compression, Format};
use tokio::runtime::Runtime;

use super::mirror::{Mirror, Slot};
use crate::exit::{bad_input, is_bad_input};
use crate::output::tell;

const SILENCE_MAX: Duration = Duration::from_secs(60);
/// Before each further try.
const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];
/// For an address whose name does not tell the format.
const ENDINGS: [&str; 10] = ["nt", "nq", "ttl", "trig", "rdf", "jsonld", "ofn", "owx", "obo", "rdfp"];

/// A file that has been fetched.
pub struct Fetched {
    /// In the mirror.
    pub path: PathBuf,
    url: Url,
    etag: Option<String>,
}

impl Fetched {
    /// Its address, without what may be a credential.
    pub fn address(&self) -> String {
        shown(&self.url)
    }

    /// Whether its server now has other content for it. Mirrors may each have an ETag of their own, and an address that serves only once does not say.
    pub fn has_changed(&self, runtime: &Runtime) -> anyhow::Result<bool> {
        let Some(etag) = &self.etag else { return Ok(false) };
        trying(&self.url, || {
            let mut answer = ask(runtime, &self.url, Some(etag))?;
            if answer.status() != StatusCode::OK || header(&answer, ETAG) == Some(etag) {
                return Ok(false);
            }
            let (mut had, mut has) = (blake3::Hasher::new(), blake3::Hasher::new());
            had.update_reader(File::open(&self.path)?)?;
            copy(runtime, &mut answer, &mut has)?;
            Ok(had.finalize() != has.finalize())
        })
    }
}

fn shown(url: &Url) -> String {
    format!("{}{}", url.origin().ascii_serialization(), url.path())
}

/// With `is_unframed`, the end of a connection is taken for the end of the file.
pub fn fetch(
    runtime: &Runtime,
    mirror: &Mirror,
    address: &str,
    is_unframed: bool,
) -> anyhow::Result<Fetched> {
    let url = Url::parse(address).map_err(|error| bad_input(format!("an address is no URL: {error}")))?;
    let shown = shown(&url);
    let slot = mirror.slot(&format!("{shown}?{}", url.query().unwrap_or_default()), shown.clone());
    trying(&url, || fetch_once(runtime, &slot, &url, is_unframed))
}

fn trying<T>(url: &Url, once: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let (mut pauses, shown) = (PAUSES.into_iter(), shown(url));
    loop {
        let outcome = once();
        match (&outcome, pauses.next()) {
            (Err(error), Some(pause)) if !is_bad_input(error) => {
                tell(format_args!("fetching {shown} again: {error:#}"));
                std::thread::sleep(pause);
            }
            _ => return outcome.with_context(|| format!("cannot fetch {shown}, so nothing is saved")),
        }
    }
}

fn copy(runtime: &Runtime, answer: &mut Response, out: &mut impl Write) -> anyhow::Result<()> {
    while let Some(piece) =
        runtime.block_on(async { answer.chunk().await }).map_err(reqwest::Error::without_url)?
    {
        out.write_all(&piece)?;
    }
    Ok(())
}

fn client() -> anyhow::Result<Client> {
    // This fails only if the process has chosen a provider already.
    let _ = std::sync::Arc::unwrap_or_clone(tessera_peer::crypto_provider()).install_default();
    let redirects = Policy::custom(|attempt| {
        match attempt.url().scheme() == "http" && attempt.previous().iter().any(|it| it.scheme() == "https") {
            true => attempt.error("it leads from https to http"),
            false => Policy::default().redirect(attempt),
        }
    });
    let builder = Client::builder().user_agent(concat!("tessera/", env!("CARGO_PKG_VERSION")));
    Ok(builder
        .redirect(redirects)
        .referer(false)
        .connect_timeout(SILENCE_MAX)
        .read_timeout(SILENCE_MAX)
        .build()?)
}

/// Fails if another try may do better.
fn ask(runtime: &Runtime, url: &Url, unless: Option<&str>) -> anyhow::Result<Response> {
    let request =
        unless.into_iter().fold(client()?.get(url.clone()), |it, etag| it.header(IF_NONE_MATCH, etag));
    let answer = runtime.block_on(async { request.send().await }).map_err(reqwest::Error::without_url)?;
    let status = answer.status();
    ensure!(!status.is_server_error() && ![408, 429].contains(&status.as_u16()), "HTTP {status}");
    Ok(answer)
}

fn fetch_once(runtime: &Runtime, slot: &Slot, url: &Url, is_unframed: bool) -> anyhow::Result<Fetched> {
    let state_of = |answer: &Response| format!("{} {}", url.username(), answer.url());
    let mut answer = ask(runtime, url, slot.etag())?;
    let now = match answer.status() {
        StatusCode::NOT_MODIFIED => slot.etag(),
        StatusCode::OK => header(&answer, ETAG),
        status => return Err(bad_input(format!("HTTP {status}"))),
    };
    if let Some(path) = slot.unchanged(now, &state_of(&answer)) {
        return Ok(Fetched { path, url: url.clone(), etag: now.map(str::to_owned) });
    } else if answer.status() == StatusCode::NOT_MODIFIED {
        // That was said of another file, to which the address leads now.
        answer = ask(runtime, url, None)?;
    }
    let (status, etag, state) =
        (answer.status(), header(&answer, ETAG).map(str::to_owned), state_of(&answer));
    let mut name = name_of(url, &answer);
    // Some servers compress unasked, and others say so of a file that is an archive.
    match header(&answer, CONTENT_ENCODING).and_then(Compression::from_encoding) {
        _ if Compression::of_name(&name.to_ascii_lowercase()).0 != Compression::None => {}
        Some(Compression::Gzip) => name += ".gz",
        Some(Compression::Zstd) => name += ".zst",
        _ => {}
    }
    let (has_end, compression) =
        (tessera_client::marks_its_end(&answer), Compression::of_name(&name.to_ascii_lowercase()).0);
    if status != StatusCode::OK {
        return Err(bad_input(format!("HTTP {status}")));
    } else if !has_end && compression == Compression::None && !is_unframed {
        return Err(bad_input(
            "the server does not say how long the file is, so a download that is cut short would look whole. \
             Fetch a compressed file, or pass --unframed",
        ));
    }
    // A proxy may send its last chunk though the file has broken off.
    let must_unpack = answer.content_length().is_none() && compression != Compression::None;
    let path = slot.fill(&name, (etag.clone(), &state), |file| {
        copy(runtime, &mut answer, file)?;
        if must_unpack {
            file.rewind()?;
            io::copy(&mut compression.unpack(file), &mut io::sink()).map_err(|error| anyhow!("{error}"))?;
        }
        Ok(())
    })?;
    Ok(Fetched { path, url: url.clone(), etag })
}

fn header(answer: &Response, name: HeaderName) -> Option<&str> {
    answer.headers().get(name)?.to_str().ok()
}

/// The last part of the address that was asked for or has answered, whichever tells a format. Else the `Content-Type` adds an ending.
fn name_of(url: &Url, answer: &Response) -> String {
    let last = |url: &Url| {
        let last = url.path().trim_end_matches('/').rsplit('/').next().unwrap_or_default();
        percent_decode_str(last).decode_utf8_lossy().into_owned()
    };
    let format_of = |name: &str| Format::of_path(Path::new(name)).ok().map(|it| it.0);
    [url, answer.url()].into_iter().map(last).find(|name| format_of(name).is_some()).unwrap_or_else(|| {
        let told = header(answer, CONTENT_TYPE).and_then(Format::from_media_type);
        let mut names = ENDINGS.iter().map(|ending| format!("{}.{ending}", last(url)));
        names.find(|name| format_of(name) == told).unwrap_or_else(|| last(url))
    })
}
