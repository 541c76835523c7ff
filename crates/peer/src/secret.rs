//! Turns the cluster's shared secret into mutual TLS 1.3.
//!
//! Every node derives the same certificate authority from the secret, and signs itself a fresh
//! certificate with it. Only a holder of the secret can do so, and nodes trust nobody else.
//! The certificates are valid for millennia, so a wrong clock cannot cut a node off.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519};
use ring::hkdf;
use rustls::pki_types::{PrivatePkcs8KeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

/// The name in every node's certificate: it proves membership, not identity.
const NODE_NAME: &str = "node.tessera.invalid";

/// What precedes an Ed25519 seed in a PKCS #8 document (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

const SECRET_BYTES_MIN: usize = 16;

/// The cluster's shared secret.
#[derive(Clone)]
pub struct Secret(hkdf::Prk);

impl Secret {
    /// Takes the bytes as they are.
    pub fn new(bytes: &[u8]) -> Self {
        Self(hkdf::Salt::new(hkdf::HKDF_SHA256, b"tessera").extract(bytes))
    }

    /// Reads a secret file, ignoring white space at its ends.
    pub fn read(path: &Path) -> io::Result<Self> {
        let content = std::fs::read(path)?;
        match content.trim_ascii() {
            bytes if bytes.len() >= SECRET_BYTES_MIN => Ok(Self::new(bytes)),
            bytes => {
                let fault = if bytes.is_empty() { "is empty" } else { "is short enough to be guessed" };
                let advice = "Make one with `head -c 32 /dev/urandom | base64`, and new tokens with that";
                let message = format!("the secret file {fault}: it needs {SECRET_BYTES_MIN} bytes. {advice}");
                Err(io::Error::new(io::ErrorKind::InvalidData, message))
            }
        }
    }

    /// A key for one purpose, which tells nothing about the keys for others.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        let mut key = [0; 32];
        let info = [purpose.as_bytes()];
        let derived = self.0.expand(&info, hkdf::HKDF_SHA256).and_then(|okm| okm.fill(&mut key));
        derived.expect("SHA-256 gives 32 bytes");
        key
    }
}

/// The cryptography behind all of tessera's TLS.
#[allow(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
pub fn crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // The first is the one that a handshake uses, and P-384 costs many times as much.
    provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    Arc::new(provider)
}

/// Both ends of mutual TLS.
pub(crate) struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(secret: &Secret) -> Self {
        Self::try_new(secret).expect("any 32 bytes are an Ed25519 key")
    }

    pub fn server_name() -> ServerName<'static> {
        ServerName::try_from(NODE_NAME).expect("the name is well formed")
    }

    fn try_new(secret: &Secret) -> Result<Self, Box<dyn std::error::Error>> {
        let pkcs8 = [PKCS8_PREFIX, &secret.derive_key("certificate authority")].concat();
        let authority_key = KeyPair::from_pkcs8_der_and_sign_algo(&pkcs8.into(), &PKCS_ED25519)?;
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, "tessera cluster");
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let mut roots = RootCertStore::empty();
        roots.add(authority.self_signed(&authority_key)?.into())?;
        let roots = Arc::new(roots);

        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let certificate = CertificateParams::new([NODE_NAME.to_owned()])?
            .signed_by(&key, &Issuer::new(authority, authority_key))?;
        let chain = vec![certificate.der().clone()];
        let key = PrivatePkcs8KeyDer::from(key.serialize_der());

        let provider = crypto_provider();
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key().into())?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain, key.into())?;
        server.send_tls13_tickets = 0;
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }
}
