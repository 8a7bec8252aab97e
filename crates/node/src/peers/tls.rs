//! Has each side of a call prove its key, using TLS 1.3 with raw public keys (RFC 7250). So there
//! are no certificates to issue or to expire. Any key gets through the handshake, and whoever uses
//! the connection must then see [whose it is](key_of).
//!
//! The application protocol (ALPN) names the wire format's version, and either an era or the
//! network's introductions. Two sides that differ on these never finish a handshake.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};
use tidemark_types::{Genesis, PublicKey, SecretKey};

use crate::release::PEER_FORMAT;

/// The protocol of a call that only asks for the other side's format.
pub const WHICH_FORMAT: &[u8] = b"tidemark/which-format";

/// The protocol of the links in the era that `genesis` dereferences to.
pub fn links_in(genesis: &Genesis) -> Vec<u8> {
    format!("{PEER_FORMAT}/{}", genesis.editions().committee.hash).into()
}

/// The protocol in which the validators of that era ask each other where the rest are.
pub fn whereabouts_in(genesis: &Genesis) -> Vec<u8> {
    [&links_in(genesis)[..], b"/where"].concat()
}

/// The protocol of a network's introductions.
pub fn introductions_in(genesis: &Genesis) -> Vec<u8> {
    format!("{PEER_FORMAT}/news/{}", genesis.hash()).into()
}

/// The key that the other side of a connection has proved.
pub fn key_of(connection: &quinn::Connection) -> Option<PublicKey> {
    let keys = connection.peer_identity()?;
    let key = keys.downcast_ref::<Vec<CertificateDer>>()?.first()?;
    PublicKey::from_der(key)
}

/// One process's TLS settings, as both client and server.
#[derive(Clone)]
pub struct Tls(Arc<CertifiedKey>);

impl Tls {
    pub fn new(key: &SecretKey) -> Self {
        let secret = PrivatePkcs8KeyDer::from(key.to_der());
        let signer =
            aws_lc_rs::sign::any_eddsa_type(&secret).expect("any 32 bytes are a secret key");
        let public = key.public().to_der();
        Self(Arc::new(CertifiedKey::new(vec![public.into()], signer)))
    }

    /// The settings with which to answer calls for any of these protocols.
    pub fn server(&self, protocols: Vec<Vec<u8>>) -> ServerConfig {
        let identity = AlwaysResolvesServerRawPublicKeys::new(self.0.clone());
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(AnyKey))
            .with_cert_resolver(Arc::new(identity));
        server.alpn_protocols = protocols;
        server.send_tls13_tickets = 0;
        server
    }

    /// The settings with which to call for this protocol.
    pub fn client(&self, protocol: Vec<u8>) -> ClientConfig {
        let identity = AlwaysResolvesClientRawPublicKeys::new(self.0.clone());
        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(AnyKey))
            .with_client_cert_resolver(Arc::new(identity));
        client.alpn_protocols = vec![protocol];
        client.resumption = Resumption::disabled();
        client
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        #[cfg(fuzzing)]
        secure_random: &Zeros,
        ..aws_lc_rs::default_provider()
    })
}

/// A fuzzer's run must repeat, and TLS would put a hello's extensions in a random order.
#[cfg(fuzzing)]
#[derive(Debug)]
struct Zeros;

#[cfg(fuzzing)]
impl rustls::crypto::SecureRandom for Zeros {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), rustls::crypto::GetRandomFailed> {
        bytes.fill(0);
        Ok(())
    }
}

/// Accepts whichever key the other side shows, if it can sign with it.
#[derive(Debug)]
struct AnyKey;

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

impl ServerCertVerifier for AnyKey {
    ed25519_raw_keys_only!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for AnyKey {
    ed25519_raw_keys_only!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}
