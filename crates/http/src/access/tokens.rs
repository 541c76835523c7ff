//! Tessera's own tokens: JSON Web Tokens (RFC 7519), signed with HMAC-SHA-256 under a key derived from the cluster's secret,
//! so any node can check one without asking another.

use std::time::Duration;

use jsonwebtoken::{DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};
use tessera_peer::Secret;

use super::rights::{Entitlement, Identity, Rights, Role};

const KEY_PURPOSE: &str = "client tokens";
/// A release that knows nothing of confinement refuses a token with an audience, and so cannot take it for a free one.
const CONFINED_AUDIENCE: &str = "tessera-confined";

#[derive(Serialize, Deserialize)]
struct Claims {
    role: Role,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    datasets: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    graphs: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    aud: Option<String>,
    /// Whose token it is. Those of 0.1 do not say.
    sub: Option<String>,
    exp: u64,
}

/// `alice` and `alice~2` are revoked apart, and have one *holder*, whose batches they share. The names of a provider count whole.
pub(super) fn holder_of(name: &str) -> &str {
    name.split_once('~').filter(|_| !name.starts_with("oidc:")).map_or(name, |(holder, _)| holder)
}

/// Refuses a name that release 0.4 made up for a dataset's token. All such tokens with the same rights have one holder, whoever has them.
pub fn check_token_name(name: &str) -> Result<(), String> {
    let is_hex = |text: &str, digits| text.len() == digits && text.bytes().all(|it| it.is_ascii_hexdigit());
    match name.strip_prefix("token-").and_then(|it| it.split_once('~')) {
        Some((rights, own)) if is_hex(rights, 12) && is_hex(own, 8) => Err(format!(
            "{name} is a made-up name, whose batches are shared with other tokens. Issue a token with another --name. \
             The one writer who is to keep those batches gets --name token-{rights}"
        )),
        _ => Ok(()),
    }
}

/// Makes a token that the cluster with this secret accepts for `lifetime`. Without a `name` it gets a random one.
pub fn issue_token(secret: &Secret, rights: Rights, name: Option<String>, lifetime: Duration) -> String {
    let name = name.unwrap_or_else(|| format!("token-{:08x}", fastrand::u32(..)));
    sign(secret, rights, Some(name), lifetime)
}

/// A token for one command of somebody who has the secret. It has no name, so a node need not ask whether it has been revoked.
pub fn token_of_the_secret(secret: &Secret, lifetime: Duration) -> String {
    sign(secret, Role::Admin.into(), None, lifetime)
}

fn sign(secret: &Secret, rights: Rights, name: Option<String>, lifetime: Duration) -> String {
    let claims = Claims {
        aud: rights.is_confined().then(|| CONFINED_AUDIENCE.to_owned()),
        role: rights.role,
        datasets: rights.datasets,
        graphs: rights.graphs,
        sub: name,
        exp: jsonwebtoken::get_current_timestamp().saturating_add(lifetime.as_secs()),
    };
    let key = EncodingKey::from_secret(&secret.derive_key(KEY_PURPOSE));
    jsonwebtoken::encode(&Header::default(), &claims, &key).expect("the claims are plain JSON")
}

pub(super) struct OwnTokens {
    key: DecodingKey,
    validation: Validation,
}

impl OwnTokens {
    pub fn new(secret: &Secret) -> Self {
        let mut validation = Validation::default();
        validation.leeway = 0;
        validation.set_audience(&[CONFINED_AUDIENCE]);
        Self { key: DecodingKey::from_secret(&secret.derive_key(KEY_PURPOSE)), validation }
    }

    pub fn identify(&self, token: &str) -> Result<Identity, String> {
        let Claims { role, datasets, graphs, sub, exp, .. } =
            jsonwebtoken::decode(token, &self.key, &self.validation).map_err(|it| it.to_string())?.claims;
        sub.as_deref().map(check_token_name).transpose()?;
        Ok(Identity::new(sub, Entitlement::Own(Rights { role, datasets, graphs }), exp))
    }
}

#[test]
fn a_token_whose_made_up_name_shares_batches_is_refused() {
    let secret = Secret::new(&[7; 32]);
    let is_taken = |name: &str| {
        let rights = Rights { datasets: vec!["study".into()], ..Role::Write.into() };
        let token = issue_token(&secret, rights, Some(name.into()), Duration::from_secs(600));
        OwnTokens::new(&secret).identify(&token).is_ok()
    };
    let names =
        ["token-0123456789ab~0badcafe", "token-0123456789ab", "token-0123456789ab~2", "token-0badcafe"];
    assert_eq!(names.map(is_taken), [false, true, true, true]);
}
