//! Which endpoints `SERVICE` may reach. URLs are compared part by part, once parsed, and never as text.

use std::{fmt, str::FromStr};

use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use url::Url;

/// Some servers decode a path, and only then resolve its `..`.
const WAYS_UP: [&str; 3] = ["..", "%2e", "%2f"];
/// What a longer path may have beside letters and digits. Others are decoded again, dropped or made into dots by some servers.
const PATH_MARKS: &str = "/-._~:@+,=";
/// They would make a request do something else than the query that it brings.
const OPERATIONS: [&str; 2] = ["query", "update"];

/// A URL that was given to `--allow-service`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllowedService(String);

impl FromStr for AllowedService {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let url = Url::parse(text).ok().filter(is_plain);
        url.map(|url| Self(url.into())).ok_or("expected an http or https URL without a user or a password")
    }
}

impl fmt::Display for AllowedService {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0)
    }
}

impl AllowedService {
    /// Whether `url` is this one, or goes on from it with more segments or parameters.
    pub fn covers(&self, url: &Url) -> bool {
        let allowed = Url::parse(&self.0).expect("it was parsed before");
        let Some(rest) = url.path().strip_prefix(allowed.path()) else { return false };
        let is_below = (allowed.path().ends_with('/') || rest.starts_with('/'))
            && allowed.query().is_none()
            && !WAYS_UP.iter().any(|way| rest.to_ascii_lowercase().contains(way))
            && percent_decode_str(rest).decode_utf8().is_ok_and(|rest| is_made_of(&rest, PATH_MARKS));
        // Some servers part parameters at these too.
        let semicolons = |url: &Url| url.query().unwrap_or_default().matches(';').count();
        let mut parameters = url.query_pairs();
        is_plain(url)
            && url.origin() == allowed.origin()
            && (rest.is_empty() || is_below)
            && semicolons(url) <= semicolons(&allowed)
            && allowed.query_pairs().all(|fixed| parameters.next() == Some(fixed))
            && parameters.all(|(name, _)| {
                name.is_ascii()
                    && is_made_of(&name, "-_")
                    && !OPERATIONS.iter().any(|it| name.eq_ignore_ascii_case(it))
                    && allowed.query_pairs().all(|(fixed, _)| !fixed.eq_ignore_ascii_case(&name))
            })
    }
}

fn is_made_of(text: &str, marks: &str) -> bool {
    text.chars().all(|letter| letter.is_alphanumeric() || marks.contains(letter))
}

fn is_plain(url: &Url) -> bool {
    matches!(url.scheme(), "http" | "https") && url.username().is_empty() && url.password().is_none()
}

#[test]
fn only_what_lies_at_or_below_an_allowed_url_is_covered() {
    let cases = [
        ("https://a.org", "https://a.org/sparql", true),
        ("https://a.org", "HTTPS://A.org:443/", true),
        ("https://a.org", "https://a.org.evil.com/", false),
        ("https://a.org", "https://a.org@evil.com/", false),
        ("https://a.org", "https://user@a.org/", false),
        ("https://a.org", "https://a.org:8443/", false),
        ("https://a.org", "http://a.org/", false),
        ("http://127.0.0.1:740", "http://127.0.0.1:7400/", false),
        ("https://a.org/sparql", "https://a.org/sparql/", true),
        ("https://a.org/sparql", "https://a.org/sparql/genes?default-graph-uri=x#y", true),
        ("https://a.org/sparql", "https://a.org/sparql-admin", false),
        ("https://a.org/sparql", "https://a.org/sparql/../admin", false),
        ("https://a.org/sparql", "https://a.org/sparql/%2E%2e/admin", false),
        ("https://a.org/sparql", r"https://a.org/sparql\..\admin", false),
        ("https://a.org/sparql", "https://a.org/sparql/..;/admin", false),
        ("https://a.org/sparql", "https://a.org/sparql/.%2e%2Fadmin", false),
        ("https://a.org/sparql", "https://a.org/sparql/%252e%252e/admin", false),
        ("https://a.org/sparql", "https://a.org/sparql?upd%61te=CLEAR+ALL", false),
        ("https://a.org/sparql", "https://a.org/sparql?x=1;update=CLEAR+ALL", false),
        ("https://a.org/sparql", "https://a.org/sparql?+update=CLEAR+ALL", false),
        ("https://a.org/sparql", "https://a.org/sparql?update[]=CLEAR+ALL", false),
        ("https://a.org/sparql", "https://a.org/sparql/%c0%ae%c0%ae/admin", false),
        ("https://a.org/sparql", "https://a.org/sparql/\u{ff0e}\u{ff0e}/admin", false),
        ("https://a.org/sparql", "https://a.org/sparql/%u002e%u002e/admin", false),
        ("https://a.org/sparql", "https://a.org/sparql/.%00./admin", false),
        ("https://a.org/sparql", "https://a.org/sparql/g\u{e8}nes-v1.2?graph=x:a%3Bb", true),
        ("https://a.org/q?db=1;x=2", "https://a.org/q?db=1;x=2", true),
        ("https://a.org/q?db=1", "https://a.org/q?db=1&DB=2", false),
        ("https://a.org/q?db=1", "https://a.org/q?db=1&format=json", true),
        ("https://a.org/q?db=1", "https://a.org/q?db=12", false),
        ("https://a.org/q?db=1", "https://a.org/q?db=1&db=2", false),
        ("https://a.org/q?db=1", "https://a.org/q", false),
    ];
    for (allowed, url, is_covered) in cases {
        let allowed: AllowedService = allowed.parse().unwrap();
        assert_eq!(allowed.covers(&url.parse().unwrap()), is_covered, "{url} by {allowed}");
    }
}
