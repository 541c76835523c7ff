//! Who may do what. Tokens are JSON Web Tokens (RFC 7519), signed with HMAC-SHA-256 under a key
//! derived from the cluster's secret, so any node can check one without asking another.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, AsHeaderName, HOST, ORIGIN, USER_AGENT, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderName, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use jsonwebtoken::{DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};
use tessera_api::{BATCH_HEADER, VERSION_HEADER};
use tessera_peer::Secret;
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

use crate::connection::ClientConnection;
use crate::{Caller, Problem, Role};

const KEY_PURPOSE: &str = "client tokens";

#[derive(Serialize, Deserialize)]
struct Claims {
    role: Role,
    /// Whose token it is. Those of 0.1 do not say.
    sub: Option<String>,
    exp: u64,
}

/// Makes a token that the cluster with this secret accepts for `lifetime`. Without a `name` it gets a random one.
pub fn issue_token(secret: &Secret, role: Role, name: Option<String>, lifetime: Duration) -> String {
    let sub = name.or_else(|| Some(format!("token-{:08x}", fastrand::u32(..))));
    let claims =
        Claims { role, sub, exp: jsonwebtoken::get_current_timestamp().saturating_add(lifetime.as_secs()) };
    let key = EncodingKey::from_secret(&secret.derive_key(KEY_PURPOSE));
    jsonwebtoken::encode(&Header::default(), &claims, &key).expect("the claims are plain JSON")
}

/// Checks tokens; without a secret, everybody is an administrator.
pub(crate) struct Gate {
    key: Option<DecodingKey>,
    cors_origins: Vec<String>,
}

impl Gate {
    pub fn new(secret: Option<&Secret>, cors_origins: &[String]) -> Arc<Self> {
        let key = secret.map(|secret| DecodingKey::from_secret(&secret.derive_key(KEY_PURPOSE)));
        Arc::new(Self { key, cors_origins: cors_origins.to_vec() })
    }

    /// The request's role and its holder's name, and the token that gave them.
    fn identify(&self, headers: &HeaderMap) -> Result<(Role, Option<String>, Option<String>), Problem> {
        let origin = text(headers, ORIGIN);
        let is_named = self.cors_origins.iter().any(|named| named == origin);
        let Some(key) = &self.key else {
            // A web page must not be able to change a local cluster through its visitor's browser.
            // Another port is only "same-site", and over plain HTTP to another machine a browser sends only the origin.
            let site = text(headers, "sec-fetch-site");
            let is_page = !origin.is_empty() || site == "cross-site";
            // The console. `host::check` has made sure that the name is really this node's.
            let is_own = matches!(site, "" | "same-origin")
                && origin.split_once("://").is_some_and(|(_, host)| host == text(headers, HOST));
            let is_foreign = is_page && !is_named && !is_own;
            return Ok((if is_foreign { Role::Read } else { Role::Admin }, None, None));
        };
        let refuse = |why: &str| Problem::new(StatusCode::UNAUTHORIZED, why);
        let (scheme, credentials) = text(headers, AUTHORIZATION).split_once(' ').unwrap_or_default();
        let (token, role_max) = match scheme.to_ascii_lowercase().as_str() {
            "bearer" => (Some(credentials.trim().to_owned()), Role::Admin),
            // A browser adds a password that it knows to the requests of any page.
            "basic" if !origin.is_empty() && !is_named => (password(credentials), Role::Read),
            "basic" => (password(credentials), Role::Admin),
            _ => (None, Role::Read),
        };
        let token = token.ok_or_else(|| {
            refuse(
                "send a token from `tessera token`, as `Authorization: Bearer` or as the password of Basic",
            )
        })?;
        let mut validation = Validation::default();
        validation.leeway = 0;
        let decoded = jsonwebtoken::decode::<Claims>(&token, key, &validation);
        let claims = decoded.map_err(|error| refuse(&format!("the token is not valid: {error}")))?.claims;
        Ok((claims.role.min(role_max), claims.sub, Some(token)))
    }
}

fn text(headers: &HeaderMap, name: impl AsHeaderName) -> &str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// The user's name is ignored: anybody could claim any.
fn password(basic_credentials: &str) -> Option<String> {
    let decoded = BASE64_STANDARD.decode(basic_credentials.trim()).ok()?;
    Some(String::from_utf8_lossy(&decoded).rsplit_once(':')?.1.trim().to_owned())
}

/// Some clients send a password only when asked. A browser is not asked, since its dialog would cover the console's own.
/// Only one scheme is offered, since Jena sends no password where `Bearer` is.
fn challenge(problem: Problem, headers: &HeaderMap) -> Response {
    let is_browser = text(headers, USER_AGENT).starts_with("Mozilla/");
    let has_bearer = text(headers, AUTHORIZATION).to_ascii_lowercase().starts_with("bearer ");
    let scheme = if is_browser || has_bearer { "Bearer" } else { r#"Basic realm="tessera""# };
    ([(WWW_AUTHENTICATE, scheme)], problem).into_response()
}

/// Lets pages of the named origins read answers, and answers their preflight requests, which carry no token.
pub(crate) fn cors(origins: &[String]) -> CorsLayer {
    let exposed = [VERSION_HEADER, BATCH_HEADER, "etag", "location", "retry-after"];
    CorsLayer::new()
        .allow_origin(AllowOrigin::list(origins.iter().flat_map(|origin| origin.parse())))
        .allow_methods([Method::GET, Method::HEAD, Method::POST, Method::PUT, Method::DELETE])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(exposed.map(HeaderName::from_static))
        .max_age(Duration::from_secs(3600))
}

/// By path and method alone, so that a new route cannot be left open by mistake. An update at `/sparql` shows
/// only in its body, so every write that may come that way checks the role again.
pub(crate) fn role_needed(method: &Method, path: &str) -> Option<Role> {
    match path {
        "/healthz" | "/readyz" | "/" | "/openapi.yaml" => None,
        _ if path.starts_with("/console/") => None,
        _ if path.starts_with("/admin/") => Some(Role::Admin),
        _ if path.starts_with("/drafts") => Some(Role::Write),
        _ if path == "/sparql" || path.starts_with("/queries/") || method.is_safe() => Some(Role::Read),
        _ => Some(Role::Write),
    }
}

pub(crate) async fn guard(
    State(gate): State<Arc<Gate>>,
    Extension(client): Extension<ClientConnection>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let Some(needed) = role_needed(request.method(), request.uri().path()) else {
        return Ok(next.run(request).await);
    };
    let (role, name, token) = match gate.identify(request.headers()) {
        Ok(identity) => identity,
        Err(problem) => return Ok(challenge(problem, request.headers())),
    };
    let caller = Caller::new(&request, role, name, client.address());
    request.extensions_mut().insert(caller.clone());
    let response = match role.require(needed).and_then(|()| client.admit(token.as_deref())) {
        Ok(()) => next.run(request).await,
        Err(problem) => problem.into_response(),
    };
    caller.answered(response.status());
    Ok(response)
}
