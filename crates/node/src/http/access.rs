//! Who may do what. Tokens are JSON Web Tokens (RFC 7519), signed with HMAC-SHA-256 under a key
//! derived from the cluster's secret, so any node can check one without asking another.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use jsonwebtoken::{DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};
use tessera_peer::Secret;

use super::Problem;
use super::connection::ClientConnection;

const KEY_PURPOSE: &str = "client tokens";

/// What a token allows. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Query, export and look at the cluster's state
    Read,
    /// Also add and withdraw batches, update, and start runs
    Write,
    /// Also create and change the cluster
    Admin,
}

impl Role {
    /// Fails unless this role includes the one that is `needed`.
    pub(crate) fn require(self, needed: Self) -> Result<(), Problem> {
        let refusal =
            || Problem::new(StatusCode::FORBIDDEN, format!("this needs the role {needed:?}").to_lowercase());
        if self >= needed { Ok(()) } else { Err(refusal()) }
    }
}

#[derive(Serialize, Deserialize)]
struct Claims {
    role: Role,
    exp: u64,
}

/// Makes a token that the cluster with this secret accepts for `lifetime`.
pub fn issue_token(secret: &Secret, role: Role, lifetime: Duration) -> String {
    let claims =
        Claims { role, exp: jsonwebtoken::get_current_timestamp().saturating_add(lifetime.as_secs()) };
    let key = EncodingKey::from_secret(&secret.derive_key(KEY_PURPOSE));
    jsonwebtoken::encode(&Header::default(), &claims, &key).expect("the claims are plain JSON")
}

/// Checks tokens; without a secret, everybody is an administrator.
pub(super) struct Gate(Option<DecodingKey>);

impl Gate {
    pub fn new(secret: Option<&Secret>) -> Arc<Self> {
        Arc::new(Self(secret.map(|secret| DecodingKey::from_secret(&secret.derive_key(KEY_PURPOSE)))))
    }

    /// The request's role, and the token that gave it.
    fn role_of<'a>(&self, request: &'a Request) -> Result<(Role, Option<&'a str>), Problem> {
        let Some(key) = &self.0 else {
            // A web page must not be able to change a local cluster through its visitor's browser.
            let foreign = request.headers().get("sec-fetch-site").is_some_and(|site| site == "cross-site");
            return Ok((if foreign { Role::Read } else { Role::Admin }, None));
        };
        let refuse = |why: String| Problem::new(StatusCode::UNAUTHORIZED, why);
        let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let bearer = header.and_then(|value| value.split_once(' '));
        let Some((_, token)) = bearer.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) else {
            return Err(refuse("send `Authorization: Bearer` with a token from `tessera token`".into()));
        };
        let mut validation = Validation::default();
        validation.leeway = 0;
        let decoded = jsonwebtoken::decode::<Claims>(token.trim(), key, &validation);
        let claims = decoded.map_err(|error| refuse(format!("the token is not valid: {error}")))?.claims;
        Ok((claims.role, Some(token.trim())))
    }
}

/// By path and method alone, so that a new route cannot be left open by mistake. An update at `/sparql` shows
/// only in its body, so every write that may come that way checks the role again.
pub(super) fn role_needed(method: &Method, path: &str) -> Option<Role> {
    match path {
        "/healthz" | "/readyz" | "/" | "/openapi.yaml" => None,
        _ if path.starts_with("/console/") => None,
        _ if path.starts_with("/admin/") => Some(Role::Admin),
        _ if path == "/sparql" || method.is_safe() => Some(Role::Read),
        _ => Some(Role::Write),
    }
}

pub(super) async fn guard(
    State(gate): State<Arc<Gate>>,
    Extension(client): Extension<ClientConnection>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if let Some(needed) = role_needed(request.method(), request.uri().path()) {
        let (role, token) = gate.role_of(&request)?;
        role.require(needed)?;
        client.admit(token)?;
        request.extensions_mut().insert(role);
    }
    Ok(next.run(request).await)
}
