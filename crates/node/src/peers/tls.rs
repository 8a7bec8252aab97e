//! Authenticates validators to each other, using TLS 1.3 with raw public keys (RFC 7250). Each side
//! proves that it holds the key of a member of the committee, so there are no certificates to issue
//! or to expire.
//!
//! The application protocol (ALPN) names the wire format's version and the era. An era is named by
//! the hash of the amendment that began it, or of the genesis. Two sides that differ on either
//! never finish a handshake.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use tidemark_types::{Genesis, SecretKey, ValidatorId};

/// The version of the framing and of the packets. Raise it with any change to either.
const FORMAT: u32 = 2;

/// What DER puts before the 32 bytes of an Ed25519 public key, and of a secret one (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// One validator's TLS settings for one era, as both client and server.
pub struct Tls {
    members: Arc<Members>,
    identity: Arc<CertifiedKey>,
    pub protocol: Vec<u8>,
}

impl Tls {
    pub fn new(genesis: &Genesis, key: &SecretKey) -> Self {
        let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, &key.seed()].concat());
        let signer =
            aws_lc_rs::sign::any_eddsa_type(&secret).expect("any 32 bytes are a secret key");
        let public = [PUBLIC_PREFIX, &key.public().0].concat();
        let identity = Arc::new(CertifiedKey::new(vec![public.into()], signer));
        let keys = genesis
            .council()
            .validators
            .iter()
            .map(|member| [PUBLIC_PREFIX, &member.key.0].concat());
        let members = Arc::new(Members(keys.collect()));
        let protocol =
            format!("tidemark/{FORMAT}/{}", genesis.editions().committee.hash).into_bytes();
        Self {
            members,
            identity,
            protocol,
        }
    }

    /// The server's settings, which accept calls for all of these eras. Returns `None` if there are
    /// no eras.
    pub fn server(eras: &[&Self]) -> Option<ServerConfig> {
        let identity = AlwaysResolvesServerRawPublicKeys::new(eras.first()?.identity.clone());
        let members = Members(eras.iter().flat_map(|era| era.members.0.clone()).collect());
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(members))
            .with_cert_resolver(Arc::new(identity));
        server.alpn_protocols = eras.iter().map(|era| era.protocol.clone()).collect();
        server.send_tls13_tickets = 0;
        Some(server)
    }

    /// The client's settings.
    pub fn client(&self) -> ClientConfig {
        let identity = AlwaysResolvesClientRawPublicKeys::new(self.identity.clone());
        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.members.clone())
            .with_client_cert_resolver(Arc::new(identity));
        client.alpn_protocols = vec![self.protocol.clone()];
        client.resumption = Resumption::disabled();
        client
    }

    /// The validator whose key the other side of a handshake has proved.
    pub fn validator_with(&self, key: &CertificateDer) -> Option<ValidatorId> {
        self.members.find(key).ok()
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

/// The validators' keys as TLS presents them, in the order of the committee.
#[derive(Debug)]
struct Members(Vec<Vec<u8>>);

impl Members {
    fn find(&self, key: &CertificateDer) -> Result<ValidatorId, Error> {
        let index = self.0.iter().position(|member| member == key.as_ref());
        Ok(ValidatorId(
            index.ok_or(CertificateError::UnknownIssuer)? as u8
        ))
    }
}

/// The methods that the verifiers of clients and of servers have in common.
macro_rules! ed25519_raw_keys_only {
    () => {
        fn requires_raw_public_keys(&self) -> bool {
            true
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms;
            let key = key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &key, signature, &algorithms)
        }
    };
}

impl ServerCertVerifier for Members {
    ed25519_raw_keys_only!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.find(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Members {
    ed25519_raw_keys_only!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find(key).map(|_| ClientCertVerified::assertion())
    }
}
