//! The parameters of a request to `/sparql`, and what those of any request must be.

use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{CONTENT_RANGE, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderName, Method, StatusCode};
use tessera_query::View;
use tessera_query::sparql::{Dataset, PlanDetail, QUERY_BYTES_MAX};

use crate::{Caller, Problem};

const TIME_LIMIT: Duration = Duration::from_secs(60);
pub(crate) const TIME_LIMIT_MAX: Duration = Duration::from_secs(1800);

pub(crate) fn header(head: &Parts, name: HeaderName) -> &str {
    head.headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// Refuses a request that would be taken for another than it is, whatever its path.
pub(crate) async fn check_head(request: Request) -> Result<Request, Problem> {
    if request.headers().contains_key(CONTENT_RANGE) {
        return Err(Problem::bad_request("a body must be whole, and so has no Content-Range"));
    }
    check_utf8(request.uri().query().unwrap_or_default().as_bytes())?;
    Ok(request)
}

/// The decoders of parameters would put U+FFFD in the place of what is not.
fn check_utf8(encoded: &[u8]) -> Result<(), Problem> {
    let decoded = percent_encoding::percent_decode(encoded).decode_utf8();
    decoded.map(drop).map_err(|_| Problem::bad_request("the parameters are not UTF-8"))
}

pub(crate) struct Parameters {
    pub query: Option<String>,
    pub update: Option<String>,
    pub version: Option<u64>,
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
        let mut parameters = Self::default();
        let in_url = parameters.set_all(head.uri.query().unwrap_or_default().as_bytes());
        if head.method != Method::POST {
            return in_url.map(|()| parameters);
        }
        // Percent-encoding takes up to three bytes for one.
        let too_long =
            |error| Problem::new(StatusCode::PAYLOAD_TOO_LARGE, format!("cannot read the query: {error}"));
        let body = axum::body::to_bytes(body, 3 * QUERY_BYTES_MAX + 1024).await.map_err(too_long)?;
        let content_type = header(head, CONTENT_TYPE).to_ascii_lowercase().replace([' ', '"'], "");
        if content_type.starts_with("application/x-www-form-urlencoded") {
            Caller::of(head).note_parameters(&body);
        }
        in_url?;
        let text = || str::from_utf8(&body).map_err(|_| Problem::bad_request("the body is not UTF-8"));
        match content_type.strip_suffix(";charset=utf-8").unwrap_or(&content_type) {
            "application/x-www-form-urlencoded" => parameters.set_all(&body)?,
            "application/sparql-query" => parameters.set("query", text()?)?,
            "application/sparql-update" => parameters.set("update", text()?)?,
            _ => {
                let why = "send application/sparql-query, application/sparql-update or \
                    application/x-www-form-urlencoded, in UTF-8";
                return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, why));
            }
        }
        Ok(parameters)
    }

    fn set_all(&mut self, encoded: &[u8]) -> Result<(), Problem> {
        check_utf8(encoded)?;
        form_urlencoded::parse(encoded).try_for_each(|(name, value)| self.set(&name, &value))
    }

    fn set(&mut self, name: &str, value: &str) -> Result<(), Problem> {
        let must_be = |what: &str| Problem::bad_request(format!("the parameter `{name}` must be {what}"));
        match (name, value) {
            ("query" | "update", _) if self.query.is_some() || self.update.is_some() => {
                return Err(Problem::bad_request("a request has one `query` or one `update`"));
            }
            ("update", _) => self.update = Some(value.to_owned()),
            ("query", _) => self.query = Some(value.to_owned()),
            ("version", _) => self.version = Some(value.parse().map_err(|_| must_be("a number"))?),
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
            // Clients add parameters of their own, such as `format`.
            _ => {}
        }
        Ok(())
    }
}
