//! A real node takes for an administrator only somebody whose token says so, is signed with its key, and has not expired.
#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::{Algorithm, EncodingKey, crypto, get_current_timestamp};
use serde::Deserialize;
use tessera_fuzz::node::{send, start};
use tessera_peer::Secret;

const SECRET: &str = "the secret of the cluster";

static ADDRESS: LazyLock<String> = LazyLock::new(|| start(Some(SECRET)));

#[derive(Deserialize)]
struct Claims {
    role: String,
    exp: u64,
}

fn check_sound_token() {
    let sound = r#"{"alg":"HS256"} {"role":"admin","exp":99999999999}"#;
    assert!(is_admitted(&format!("Bearer {}", sign(sound, SECRET))));
}

// The input is credentials as it stands. It is also a token's header and claims, with a space between them.
libfuzzer_sys::fuzz_target!(init: check_sound_token(), |text: &str| {
    let (now, token) = (get_current_timestamp(), sign(text, SECRET));
    let unsigned = &token[..=token.rfind('.').unwrap()];
    for forged in [&text.replace(['|', '\r', '\n'], ""), unsigned, &sign(text, "the secret of another cluster")] {
        assert!(!is_admitted(forged) && !is_admitted(&format!("Bearer {forged}")));
    }
    let password = BASE64_STANDARD.encode(format!("{text}:{token}"));
    if is_admitted(&format!("Bearer {token}")) | is_admitted(&format!("Basic {password}")) {
        let Claims { role, exp } = serde_json::from_str(text.split_once(' ').unwrap().1).unwrap();
        assert!(role == "admin" && exp >= now);
    }
});

fn sign(header_and_claims: &str, secret: &str) -> String {
    let parts = header_and_claims.splitn(2, ' ').map(|part| BASE64_URL_SAFE_NO_PAD.encode(part));
    let message = Vec::from_iter(parts).join(".");
    let key = EncodingKey::from_secret(&Secret::new(secret.as_bytes()).derive_key("client tokens"));
    format!("{message}.{}", crypto::sign(message.as_bytes(), &key, Algorithm::HS256).unwrap())
}

/// The route is an administrator's and has no `GET`, so whoever gets past the check of tokens is answered 405.
fn is_admitted(credentials: &str) -> bool {
    let request = format!("GET /admin/init|Authorization: {credentials}");
    let answer = send(&ADDRESS, &request, Duration::from_secs(10));
    match answer.get(9..12) {
        Some("405") => true,
        Some("400" | "401" | "403") => false,
        _ => panic!("answered {answer:?}"),
    }
}
