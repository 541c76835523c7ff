//! Who may do what: every request passes [`guard`].
//!
//! Revocations and grants are read from this node's copy of the catalog, which may be behind. So a change is admitted only once the
//! copy is up to date, and its caller is checked again [when it takes effect](guarded). A read brings the copy up to date anyway. It
//! ends as soon as its caller is shut out, however far it has come.

mod audit;
mod caller;
mod doors;
mod provider;
mod rights;
mod routes;
mod tokens;

use std::fmt::Display;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, AsHeaderName, HOST, ORIGIN, USER_AGENT, WWW_AUTHENTICATE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{FutureExt, StreamExt, stream};
use hyper::body::Body as _;
use jsonwebtoken::Algorithm;
use tessera_api::{BATCH_HEADER, VERSION_HEADER};
use tessera_consensus::guarded;
use tessera_node::Node;
use tessera_peer::Secret;
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

use self::audit::AuditEntry;
pub(crate) use self::caller::Caller;
use self::doors::Door;
use self::provider::Provider;
pub use self::provider::provider_url;
use self::rights::{Entitlement, Identity};
pub use self::rights::{Rights, Role};
pub(crate) use self::routes::routes;
use self::tokens::OwnTokens;
pub use self::tokens::{check_token_name, issue_token, token_of_the_secret};
use crate::Problem;
use crate::connection::ClientConnection;
use crate::in_dataset::InDataset;

/// Checks tokens; without a secret, everybody is an administrator.
pub(crate) struct Gate {
    node: Arc<Node>,
    own: Option<OwnTokens>,
    provider: Option<Arc<Provider>>,
}

impl Gate {
    pub fn start(node: &Arc<Node>, secret: Option<&Secret>) -> Arc<Self> {
        let provider = node.config.open_id.clone().map(|settings| Provider::start(node, settings));
        Arc::new(Self { node: node.clone(), own: secret.map(OwnTokens::new), provider })
    }

    /// The origin from which the console gets the provider's tokens.
    pub fn token_origin(&self) -> Option<String> {
        let published = self.provider.as_ref()?.published()?;
        Some(provider_url(published.discovery.token_endpoint.as_ref()?).ok()?.origin().ascii_serialization())
    }

    /// Who has sent a request, and the token that says so.
    async fn identify(&self, headers: &HeaderMap) -> Result<(Identity, Option<String>), Problem> {
        let origin = text(headers, ORIGIN);
        let is_named = self.node.config.cors_origins.iter().any(|named| named == origin);
        let Some(own) = &self.own else {
            // A web page must not be able to change a local cluster through its visitor's browser.
            // Another port is only "same-site", and over plain HTTP to another machine a browser sends only the origin.
            let site = text(headers, "sec-fetch-site");
            let is_page = !origin.is_empty() || site == "cross-site";
            // The console. `host::check` has made sure that the name is really this node's.
            let is_own = matches!(site, "" | "same-origin")
                && origin.split_once("://").is_some_and(|(_, host)| host == text(headers, HOST));
            let role = if is_page && !is_named && !is_own { Role::Read } else { Role::Admin };
            return Ok((Identity::new(None, Entitlement::Own(role.into()), u64::MAX), None));
        };
        let (scheme, credentials) = text(headers, AUTHORIZATION).split_once(' ').unwrap_or_default();
        let (token, role_max) = match scheme.to_ascii_lowercase().as_str() {
            "bearer" => (Some(credentials.trim().to_owned()), Role::Admin),
            // A browser adds a password that it knows to the requests of any page.
            "basic" if !origin.is_empty() && !is_named => (password(credentials), Role::Read),
            "basic" => (password(credentials), Role::Admin),
            _ => (None, Role::Read),
        };
        let advice =
            "send a token from `tessera token`, as `Authorization: Bearer` or as the password of Basic";
        let token = token.ok_or_else(|| Problem::new(StatusCode::UNAUTHORIZED, advice))?;
        let identity = if let Some(provider) = &self.provider
            && let Ok(header) = jsonwebtoken::decode_header(&token)
            && header.alg != Algorithm::HS256
        {
            provider.identify(&token, &header).await?
        } else {
            own.identify(&token).map_err(invalid_token)?
        };
        Ok((Identity { role_max, ..identity }, Some(token)))
    }

    /// Decides whether a request goes on to its route, and gives it its caller and its dataset.
    async fn admit(
        &self,
        head: &mut Parts,
        door: Door,
        audit: &mut Option<Arc<AuditEntry>>,
    ) -> Result<Arc<Caller>, Problem> {
        let (identity, token) = self.identify(&head.headers).await?;
        let client = head.extensions.get::<ClientConnection>().expect("the server has put it there");
        let audit = audit.insert(AuditEntry::new(head, identity.name.clone(), client.address())).clone();
        let mut catalog = self.node.consensus.local();
        let seems_allowed = identity.reach(&catalog).is_ok_and(|reach| door.admit(&reach).is_ok());
        if seems_allowed {
            // A provider gives its users as many tokens as they ask for.
            client.admit(identity.name.as_deref().or(token.as_deref()))?;
        }
        let must_be_sure = match (head.uri.path(), &identity.entitlement) {
            // These are for a cluster that may have no leader to ask, and confirm their callers themselves.
            ("/admin/init" | "/admin/recover", _) => false,
            (_, Entitlement::Own(_)) if !seems_allowed => identity.is_revoked(&catalog),
            (_, Entitlement::Groups(_)) if !seems_allowed => true,
            // An update has its caller confirmed when its body has been read.
            ("/sparql", _) => false,
            _ => identity.name.is_some() && audit.is_change(),
        };
        if must_be_sure {
            catalog = self.node.consensus.read().await?;
        }
        let reach = identity.reach(&catalog)?;
        audit.role.get_or_init(|| reach.role);
        if let Some(name) = door.admit(&reach)? {
            audit.dataset.get_or_init(|| name.clone());
            head.extensions.insert(InDataset(name));
        }
        let shut_out = tokio_util::sync::CancellationToken::new();
        let caller = Caller { identity: identity.into(), granted: reach.clone(), reach, audit, shut_out };
        let caller = Arc::new(if door.leads_to_drafts { caller.in_drafts()? } else { caller });
        head.extensions.insert(caller.clone());
        Ok(caller)
    }
}

fn invalid_token(why: impl Display) -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, format!("the token is not valid: {why}"))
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
fn challenge(headers: &HeaderMap) -> HeaderValue {
    let is_browser = text(headers, USER_AGENT).starts_with("Mozilla/");
    let has_bearer = text(headers, AUTHORIZATION).to_ascii_lowercase().starts_with("bearer ");
    HeaderValue::from_static(if is_browser || has_bearer { "Bearer" } else { r#"Basic realm="tessera""# })
}

/// Lets pages of the named origins read answers, and answers their preflight requests, which carry no token.
pub(crate) fn cors(origins: &[String]) -> CorsLayer {
    let exposed =
        [VERSION_HEADER, BATCH_HEADER, tessera_api::REDACTED_HEADER, "etag", "location", "retry-after"];
    CorsLayer::new()
        .allow_origin(AllowOrigin::list(origins.iter().flat_map(|origin| origin.parse())))
        .allow_methods([Method::GET, Method::HEAD, Method::POST, Method::PUT, Method::PATCH, Method::DELETE])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(exposed.map(HeaderName::from_static))
        .max_age(Duration::from_secs(3600))
}

/// The answer that `work` gives. That of a read fails, or is broken off, once its caller is shut out. An update is then evaluated no further,
/// but a change that has been made is acknowledged all the same.
async fn while_admitted(
    caller: &Arc<Caller>,
    node: &Arc<Node>,
    work: impl Future<Output = Response>,
) -> Result<Response, Problem> {
    let mut shut_out = caller.clone().until_shut_out(node.clone()).boxed().fuse();
    let mut work = std::pin::pin!(work);
    let response = tokio::select! {
        biased;
        response = &mut work => response,
        refusal = &mut shut_out => {
            if caller.audit.only_reads() {
                return Err(refusal.into());
            }
            caller.shut_out.cancel();
            work.await
        }
    };
    if !caller.audit.only_reads() {
        return Ok(response);
    }
    caller.check_unchanged(&node.consensus.local())?;
    if response.body().size_hint().exact().is_some() {
        return Ok(response);
    }
    caller.audit.log_beginning(&response);
    Ok(response.map(|body| {
        let mut pieces = body.into_data_stream();
        Body::from_stream(stream::poll_fn(move |context| match shut_out.poll_unpin(context) {
            Poll::Ready(refusal) => Poll::Ready(Some(Err(axum::Error::new(refusal)))),
            Poll::Pending => pieces.poll_next_unpin(context),
        }))
    }))
}

pub(crate) async fn guard(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Response {
    let (mut head, body) = request.into_parts();
    let Some(door) = Door::of(&head) else { return next.run(Request::from_parts(head, body)).await };
    let (challenge, mut audit) = (challenge(&head.headers), None);
    let answer = async {
        let caller = gate.admit(&mut head, door, &mut audit).await?;
        let work =
            guarded(caller.guard(), caller.principal().sending(next.run(Request::from_parts(head, body))));
        let response = while_admitted(&caller, &gate.node, work).await?;
        if caller.datasets.is_some() && response.status().is_server_error() {
            let catalog = gate.node.consensus.local();
            caller
                .audit
                .dataset
                .get()
                .and_then(|it| catalog.dataset(it).ok()?.failure())
                .map_or(Ok(()), Err)?;
            // Any other reason may name the batches or the terms of others.
            return Err(Problem::new(
                response.status(),
                "the cluster cannot answer now; its operators can see why",
            ));
        }
        Ok(response)
    };
    let mut response = answer.await.into_response();
    if response.status() == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(WWW_AUTHENTICATE, challenge);
    }
    audit.inspect(|audit| audit.answered(&response));
    response
}
