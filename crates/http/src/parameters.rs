//! The parameters of a request to `/sparql`, and what those of any request must be.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::{
    ACCEPT, CONTENT_ENCODING, CONTENT_RANGE, CONTENT_TYPE, IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE,
};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use tessera_api::{BATCH_HEADER, TURN_HEADER};
use tessera_query::View;
use tessera_query::sparql::{Dataset, PlanDetail};
use tessera_read::VersionName;

use crate::body::{QUERY_BYTES_MAX, bytes_max};
use crate::described::{Effect, Taken};
use crate::{Caller, InDraft, Problem};

const TIME_LIMIT: Duration = Duration::from_secs(60);
pub(crate) const TIME_LIMIT_MAX: Duration = Duration::from_secs(1800);

/// The writes whose body is JSON, beside those of a restore.
const JSON_ROUTES: &[&str] = &[
    "/admin/archive",
    "/admin/archive/wait",
    "/admin/block",
    "/admin/unblock",
    "/admin/protected",
    "/admin/owns",
    "/admin/expectations",
    "/admin/init",
    "/admin/rules",
    "/admin/copies",
    "/admin/changes-kept",
    "/admin/versions-kept",
    "/admin/obo-iris",
    "/admin/mentions",
];

/// Headers that are lists. Several lines of one mean the same as one line with commas.
const LIST_HEADERS: [HeaderName; 4] = [ACCEPT, CONTENT_ENCODING, IF_MATCH, IF_NONE_MATCH];
/// Headers that have one value. Of two that differ, neither can be obeyed.
const SINGLE_HEADERS: [&str; 4] = ["authorization", "content-type", BATCH_HEADER, TURN_HEADER];

pub(crate) fn header(head: &Parts, name: HeaderName) -> &str {
    head.headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// Refuses a request that would be taken for another than it is, whatever its path. Leaves one line of each header that is read.
pub(crate) async fn check_head(request: Request) -> Result<Request, Problem> {
    let (mut head, body) = request.into_parts();
    if head.headers.contains_key(CONTENT_RANGE) {
        return Err(Problem::bad_request("a body must be whole, and so has no Content-Range"));
    }
    check_utf8(head.uri.query().unwrap_or_default().as_bytes())?;
    join_repeated(&mut head.headers)?;
    // A POST to /sparql says only in its body whether it writes, and may have more parameters there.
    if head.method != Method::POST || head.uri.path() != "/sparql" {
        if !head.method.is_safe() {
            check_conditions(&head)?;
        }
        check_body(&head, &body)?;
        keep_obeyed(&mut head)?;
    }
    Ok(Request::from_parts(head, body))
}

fn join_repeated(headers: &mut HeaderMap) -> Result<(), Problem> {
    for name in SINGLE_HEADERS {
        if headers.get_all(name).iter().any(|line| Some(line) != headers.get(name)) {
            return Err(Problem::bad_request(format!("the header {name} has two different values")));
        }
    }
    for name in LIST_HEADERS {
        let lines = Vec::from_iter(headers.get_all(&name).iter().map(HeaderValue::as_bytes));
        if lines.len() > 1 {
            let joined = HeaderValue::from_bytes(&lines.join(&b", "[..])).map_err(Problem::bad_request)?;
            headers.insert(name, joined);
        }
    }
    Ok(())
}

/// Refuses a body that would be ignored.
fn check_body(head: &Parts, body: &Body) -> Result<(), Problem> {
    let path = head.uri.path();
    let is_upload = path == "/store" || (head.method == Method::PUT && path.starts_with("/batches/"));
    let reads_body = !head.method.is_safe()
        && ((is_upload && head.method != Method::DELETE) || path.starts_with("/admin/restore"));
    if is_form(head) && !reads_body && body.size_hint().exact() != Some(0) {
        return Err(Problem::bad_request("nothing was done, as only a POST to /sparql takes a form"));
    }
    // Such a body would be taken for options, or for the triples to delete. But some clients send `{}` for nothing.
    let may_mean_something = path == "/store" || header(head, CONTENT_TYPE).starts_with("application/json");
    let takes_json = (JSON_ROUTES.contains(&path) && !head.method.is_safe())
        || (head.method == Method::PUT
            && ["/admin/grants/", "/admin/datasets/"].iter().any(|it| path.starts_with(it)));
    if !reads_body && !takes_json && may_mean_something && body.size_hint().lower() > 2 {
        return Err(Problem::bad_request("nothing was done, as this request takes no body"));
    }
    Ok(())
}

/// Leaves in the URL only the parameters that its route is to obey.
fn keep_obeyed(head: &mut Parts) -> Result<(), Problem> {
    let effect = if head.method.is_safe() { Effect::Reads } else { Effect::Writes };
    let Some(query) = head.uri.query() else { return Ok(()) };
    let Some(taken) = Taken::by(head, effect) else { return Ok(()) };
    // They stay as they were encoded, since another encoding could make the URL too long.
    let obeyed = String::from_utf8_lossy(&taken.select(&[query.as_bytes()])?.join(&b'&')).into_owned();
    let (path, mark) = (head.uri.path(), if obeyed.is_empty() { "" } else { "?" });
    head.uri = format!("{path}{mark}{obeyed}").parse().map_err(Problem::bad_request)?;
    Ok(())
}

/// Refuses a write on a condition that its route would not test.
pub(crate) fn check_conditions(head: &Parts) -> Result<(), Problem> {
    let path = head.uri.path();
    let obeyed = match path {
        "/store" => &[IF_MATCH, IF_NONE_MATCH][..],
        _ if path == "/sparql" || path.starts_with("/batches/") => &[IF_MATCH],
        _ if path.starts_with("/drafts/") && head.method == Method::POST => &[IF_MATCH],
        _ => &[],
    };
    let is_ignored = |name: &HeaderName| head.headers.contains_key(name) && !obeyed.contains(name);
    match [IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE].into_iter().find(is_ignored) {
        Some(name) => {
            Err(Problem::bad_request(format!("nothing was changed, as this request takes no header {name}")))
        }
        None => Ok(()),
    }
}

fn is_form(head: &Parts) -> bool {
    header(head, CONTENT_TYPE).to_ascii_lowercase().starts_with("application/x-www-form-urlencoded")
}

/// The decoders of parameters would put U+FFFD in the place of what is not.
fn check_utf8(encoded: &[u8]) -> Result<(), Problem> {
    let decoded = percent_encoding::percent_decode(encoded).decode_utf8();
    decoded.map(drop).map_err(|_| Problem::bad_request("the parameters are not UTF-8"))
}

pub(crate) struct Parameters {
    pub query: Option<String>,
    pub update: Option<String>,
    pub version: Option<VersionName>,
    pub draft: InDraft,
    pub view: View,
    /// That of a query.
    pub dataset: Dataset,
    /// That of an update's `WHERE`.
    pub using: Dataset,
    pub deletes_only_unnamed: bool,
    pub plan: Option<PlanDetail>,
    pub wait: bool,
    pub time_limit: Duration,
}

impl Default for Parameters {
    fn default() -> Self {
        let (query, update, version, view, dataset, using) = Default::default();
        Self {
            query,
            update,
            version,
            draft: InDraft::default(),
            view,
            dataset,
            using,
            deletes_only_unnamed: false,
            plan: None,
            wait: true,
            time_limit: TIME_LIMIT,
        }
    }
}

impl Parameters {
    /// From the URL and, in a POST, from the body.
    pub async fn read(head: &Parts, body: Body) -> Result<Self, Problem> {
        let mut parameters = Self { draft: InDraft::of(head), ..Self::default() };
        let in_url = head.uri.query().unwrap_or_default().as_bytes();
        if head.method != Method::POST {
            form_urlencoded::parse(in_url)
                .try_for_each(|(name, value)| parameters.set(head, &name, &value))?;
            return Ok(parameters);
        }
        let too_long = |why: String| {
            let limits = "The limit is 1 MiB for a query, and 12 MiB for an update: send more to /store";
            Problem::new(StatusCode::PAYLOAD_TOO_LARGE, format!("{why}. {limits}"))
        };
        let limit = bytes_max(&head.extensions, &body) as usize;
        let body = axum::body::to_bytes(body, limit).await;
        let body = body.map_err(|error| too_long(format!("cannot read the body: {error}")))?;
        let content_type = header(head, CONTENT_TYPE).to_ascii_lowercase().replace([' ', '"'], "");
        if is_form(head) {
            Caller::of(head).audit.note_parameters(&body);
        }
        let text = || str::from_utf8(&body).map_err(|_| Problem::bad_request("the body is not UTF-8"));
        let mut form = &b""[..];
        match content_type.strip_suffix(";charset=utf-8").unwrap_or(&content_type) {
            "application/x-www-form-urlencoded" => {
                check_utf8(&body)?;
                form = &body;
            }
            "application/sparql-query" => parameters.set(head, "query", text()?)?,
            "application/sparql-update" => {
                crate::body::check_length(head.version, &head.headers)?;
                parameters.set(head, "update", text()?)?;
            }
            _ => {
                let why = "send application/sparql-query, application/sparql-update or \
                    application/x-www-form-urlencoded, in UTF-8";
                return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, why));
            }
        }
        let has_update = |encoded| form_urlencoded::parse(encoded).any(|(name, _)| name == "update");
        let writes = parameters.update.is_some() || has_update(in_url) || has_update(form);
        let taken = Taken::by(head, if writes { Effect::Writes } else { Effect::Reads });
        let obeyed = taken.expect("the operation is described").select(&[in_url, form])?;
        for (name, value) in obeyed.into_iter().flat_map(form_urlencoded::parse) {
            parameters.set(head, &name, &value)?;
        }
        if parameters.update.is_none() && body.len() as u64 > QUERY_BYTES_MAX {
            return Err(too_long("the query is too long".into()));
        }
        Ok(parameters)
    }

    fn set(&mut self, head: &Parts, name: &str, value: &str) -> Result<(), Problem> {
        let must_be = |what: &str| Problem::bad_request(format!("the parameter `{name}` must be {what}"));
        match (name, value) {
            ("query" | "update", _) if self.query.is_some() || self.update.is_some() => {
                return Err(Problem::bad_request("a request has one `query` or one `update`"));
            }
            ("update", _) => self.update = Some(value.to_owned()),
            ("query", _) => self.query = Some(value.to_owned()),
            ("draft", _) => self.draft.set(head, value)?,
            ("version" | "at", _) => {
                let version = crate::tags::named(
                    (name == "version").then_some(value),
                    (name == "at").then_some(value),
                )?;
                if version.is_some() && std::mem::replace(&mut self.version, version).is_some() {
                    return Err(Problem::bad_request("name a version or a time, and not both"));
                }
            }
            // Virtuoso's form and RDF4J say so that they set no limit of their own.
            ("timeout", "" | "0") => {}
            ("timeout", _) => {
                let limit = value.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
                self.time_limit = limit.ok_or_else(|| must_be("a number of seconds"))?.min(TIME_LIMIT_MAX);
            }
            ("plan", "true") => self.plan = Some(PlanDetail::Expected),
            ("plan", "analyze") => self.plan = Some(PlanDetail::Found),
            ("infer", "false") if self.view != View::Canonical => self.view = View::Asserted,
            ("same-as", "canonical") if self.view != View::Asserted => self.view = View::Canonical,
            ("infer", "false") | ("same-as", "canonical") => {
                return Err(Problem::bad_request(
                    "infer=false sees no cliques, so it excludes same-as=canonical",
                ));
            }
            ("plan", "false") | ("infer", "true") | ("same-as", "expanded") => {}
            ("plan", _) => return Err(must_be("true, analyze or false")),
            ("infer", _) => return Err(must_be("true or false")),
            ("same-as", _) => return Err(must_be("expanded or canonical")),
            ("default-graph", "all" | "unnamed") => self.deletes_only_unnamed = value == "unnamed",
            ("default-graph", _) => return Err(must_be("all or unnamed")),
            ("wait", _) => self.wait = value.parse().map_err(|_| must_be("true or false"))?,
            ("default-graph-uri" | "named-graph-uri", _) => {
                self.dataset.add(value, name.starts_with("named"))?
            }
            ("using-graph-uri" | "using-named-graph-uri", _) => {
                self.using.add(value, name.contains("named"))?
            }
            _ => return Err(Problem::internal(format!("the parameter `{name}` is described, but not read"))),
        }
        Ok(())
    }
}

/// The one that the `Content-Type` names.
pub(crate) fn charset(headers: &axum::http::HeaderMap) -> Option<String> {
    let media_type: mime::Mime =
        headers.get(CONTENT_TYPE)?.to_str().ok()?.replace([' ', '\t'], "").parse().ok()?;
    Some(media_type.get_param(mime::CHARSET)?.to_string())
}
