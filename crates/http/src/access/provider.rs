//! The tokens of an OpenID Connect provider.
//!
//! A node asks only the issuer that it was given, and the address that the issuer names for its keys. Nothing in a token can make
//! it ask elsewhere, or more than once a second. While the provider is away, the keys that it had last stay in use.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use jsonwebtoken::{DecodingKey, Header, Validation};
use reqwest::{Client, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tessera_node::{Node, OpenId};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::invalid_token;
use super::rights::{Entitlement, Identity};
use crate::Problem;

/// A key that the provider has withdrawn is accepted for at most this long.
const REFRESH_EVERY: Duration = Duration::from_secs(300);
const PAUSE_MIN: Duration = Duration::from_secs(1);
const REQUEST_TIME_MAX: Duration = Duration::from_secs(5);
const DOCUMENT_BYTES_MAX: usize = 1 << 20;
/// How far the provider's clock may be ahead of a node's. It does not lengthen a token's life.
const CLOCK_SKEW_SECONDS: u64 = 60;
const NAME_BYTES_MAX: usize = 255;

pub(crate) struct Provider {
    pub settings: OpenId,
    known: watch::Sender<Known>,
    wanted: Notify,
    client: OnceLock<Client>,
}

#[derive(Clone, Default)]
struct Known {
    published: Option<Arc<Published>>,
    /// When the last request for that began.
    asked: Option<Instant>,
    has_failed: bool,
}

/// What the provider says of itself.
pub(crate) struct Published {
    pub discovery: Discovery,
    /// With their ids.
    keys: Vec<(Option<String>, DecodingKey)>,
}

#[derive(Deserialize)]
pub(crate) struct Discovery {
    issuer: String,
    jwks_uri: String,
    pub authorization_endpoint: Option<String>,
    pub token_endpoint: Option<String>,
    #[serde(default)]
    pub scopes_supported: Vec<String>,
}

/// An address of a provider. Keys that came over plain HTTP could be anybody's.
pub fn provider_url(text: &str) -> anyhow::Result<Url> {
    let url = Url::parse(text).with_context(|| format!("{text} is not a URL"))?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback());
    ensure!(
        url.scheme() == "https" || (url.scheme() == "http" && is_local),
        "{text} is neither https nor on loopback"
    );
    Ok(url)
}

impl Provider {
    pub(super) fn start(node: &Node, settings: OpenId) -> Arc<Self> {
        let (known, wanted, client) = Default::default();
        let provider = Arc::new(Self { settings, known, wanted, client });
        node.spawn("the provider's keys", provider.clone().keep_asking());
        provider
    }

    async fn keep_asking(self: Arc<Self>) {
        loop {
            let (asked, found) = (Instant::now(), self.ask().await);
            if let Some(error) = found.as_ref().err().filter(|_| !self.known.borrow().has_failed) {
                tracing::warn!(error = format!("{error:#}"), "cannot get the keys of the OpenID provider");
            }
            self.known.send_modify(|known| {
                (known.asked, known.has_failed) = (Some(asked), found.is_err());
                known.published = found.ok().map(Arc::new).or(known.published.take());
            });
            sleep(PAUSE_MIN).await;
            _ = timeout(REFRESH_EVERY, self.wanted.notified()).await;
        }
    }

    async fn ask(&self) -> anyhow::Result<Published> {
        let issuer = self.settings.issuer.trim_end_matches('/');
        let discovery: Discovery = self.get(&format!("{issuer}/.well-known/openid-configuration")).await?;
        ensure!(discovery.issuer.trim_end_matches('/') == issuer, "it calls itself {}", discovery.issuer);
        let set: Value = self.get(&discovery.jwks_uri).await?;
        let usable = |key: &Value| {
            let key = Jwk::deserialize(key).ok()?;
            // Whoever has read a symmetric key can sign with it.
            let signs = !matches!(key.algorithm, AlgorithmParameters::OctetKey(_))
                && key.common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature);
            Some((key.common.key_id.clone(), DecodingKey::from_jwk(&key).ok().filter(|_| signs)?))
        };
        let keys = set["keys"].as_array().context("it lists no keys")?.iter().filter_map(usable).collect();
        Ok(Published { discovery, keys })
    }

    async fn get<T: DeserializeOwned>(&self, address: &str) -> anyhow::Result<T> {
        let mut response = self.client()?.get(provider_url(address)?).send().await?.error_for_status()?;
        let mut text = Vec::new();
        while let Some(piece) = response.chunk().await? {
            text.extend(piece);
            ensure!(text.len() <= DOCUMENT_BYTES_MAX, "{address} is too long");
        }
        serde_json::from_slice(&text).with_context(|| format!("cannot read {address}"))
    }

    fn client(&self) -> reqwest::Result<&Client> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        // This fails only if the process has chosen its cryptography already.
        drop(rustls::crypto::CryptoProvider::clone(&tessera_peer::crypto_provider()).install_default());
        let builder = Client::builder().redirect(reqwest::redirect::Policy::none()).timeout(REQUEST_TIME_MAX);
        let is_local = self.settings.issuer.starts_with("http:");
        let client = if is_local { builder.no_proxy().tls_certs_only([]) } else { builder }.build()?;
        Ok(self.client.get_or_init(|| client))
    }

    /// What the provider said last.
    pub fn published(&self) -> Option<Arc<Published>> {
        self.known.borrow().published.clone()
    }

    /// What it says now.
    pub(super) async fn refreshed(&self) -> Result<Arc<Published>, Problem> {
        let (now, mut known) = (Some(Instant::now()), self.known.subscribe());
        self.wanted.notify_one();
        let known = known.wait_for(|it| it.asked >= now).await.map_err(Problem::retry)?.clone();
        let published = known.published.filter(|_| !known.has_failed);
        published.ok_or_else(|| Problem::retry("this node cannot get the keys of the OpenID provider"))
    }

    pub(super) async fn identify(&self, token: &str, header: &Header) -> Result<Identity, Problem> {
        let claims = match self.published().and_then(|published| self.decode(&published, token, header)) {
            Some(claims) => claims,
            None => (self.decode(&*self.refreshed().await?, token, header))
                .ok_or_else(|| invalid_token("no key of the provider has signed it"))?,
        };
        let OpenId { name_claim, groups_claim, audience, .. } = &self.settings;
        let lacks_audience = [ErrorKind::InvalidAudience, ErrorKind::MissingRequiredClaim("aud".into())];
        let claims = claims.map_err(|error| match lacks_audience.contains(error.kind()) {
            true => invalid_token(format!(
                "its claim aud lacks the audience {audience}. Have the provider add that, as an audience mapper does in Keycloak"
            )),
            false => invalid_token(error),
        })?;
        let is_plain =
            |name: &&str| (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control);
        let name = (claim(&claims, name_claim).as_str().filter(is_plain))
            .ok_or_else(|| invalid_token(format!("it has no name in the claim {name_claim}")))?;
        let groups = claim(&claims, groups_claim);
        let groups = groups.as_array().map_or(std::slice::from_ref(groups), |all| all);
        let groups = groups.iter().filter_map(|group| Some(group.as_str()?.to_owned())).collect();
        let expiry = claims["exp"].as_f64().unwrap_or_default() as u64;
        // Nobody can take the name of one of tessera's own tokens by choosing a user name.
        Ok(Identity::new(Some(format!("oidc:{name}")), Entitlement::Groups(groups), expiry))
    }

    /// The token's claims, or what is wrong with them. `None` if none of the keys has signed it.
    fn decode(
        &self,
        published: &Published,
        token: &str,
        header: &Header,
    ) -> Option<jsonwebtoken::errors::Result<Value>> {
        let mut validation = Validation::new(header.alg);
        validation.set_issuer(&[&published.discovery.issuer]);
        validation.set_audience(&[&self.settings.audience]);
        validation.set_required_spec_claims(&["iss", "aud", "exp"]);
        validation.validate_nbf = true;
        validation.leeway = CLOCK_SKEW_SECONDS;
        let keys = published.keys.iter().filter(|(id, _)| header.kid.is_none() || *id == header.kid);
        keys.map(|(_, key)| jsonwebtoken::decode(token, key, &validation).map(|it| it.claims)).find(
            |decoded| {
                let error = decoded.as_ref().err().map(|error| error.kind());
                !matches!(error, Some(ErrorKind::InvalidSignature | ErrorKind::InvalidAlgorithm))
            },
        )
    }
}

/// The claim of this very name, or else the one at a path such as `realm_access.roles`.
fn claim<'a>(claims: &'a Value, name: &str) -> &'a Value {
    claims.get(name).unwrap_or_else(|| name.split('.').fold(claims, |value, part| &value[part]))
}

#[tokio::test]
async fn a_token_that_ended_in_1970_is_refused_and_a_missing_audience_is_named() {
    let [issuer, audience, client, name_claim, groups_claim] =
        ["here", "lab", "", "sub", ""].map(String::from);
    let discovery = serde_json::from_str(r#"{"issuer": "here", "jwks_uri": ""}"#).unwrap();
    let published =
        Some(Arc::new(Published { discovery, keys: vec![(None, DecodingKey::from_secret(b"key"))] }));
    let provider = Provider {
        settings: OpenId { issuer, audience, client, name_claim, groups_claim, scope: None },
        known: watch::Sender::new(Known { published, ..Known::default() }),
        wanted: Notify::new(),
        client: OnceLock::new(),
    };
    for (aud, exp, expected) in
        [("lab", 0, "Expired"), ("lab", 59, "Expired"), ("account", u32::MAX, "audience lab")]
    {
        let (header, claims) =
            (Header::default(), serde_json::json!({"iss": "here", "sub": "ada", "aud": aud, "exp": exp}));
        let token =
            jsonwebtoken::encode(&header, &claims, &jsonwebtoken::EncodingKey::from_secret(b"key")).unwrap();
        let refusal = provider.identify(&token, &header).await.err().map(|it| it.to_string());
        assert!(refusal.as_ref().is_some_and(|it| it.contains(expected)), "{exp}: {refusal:?}");
    }
}
