//! Lets a validator prove the key that the committee lists for it, in place of a certificate.
//!
//! That makes a handshake a fraction of the size, and leaves one signature to check. A proxy or a gateway
//! has no such key, and shows its certificate as usual. See journal/serving.md.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CipherSuite, ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use tidemark_types::PublicKey;
use tidemark_types::api::key_protocol;

/// A post-quantum exchange would take over a kilobyte each way, to hide votes that are about to be published.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = default_provider();
    // It is not enough to list that last, since both ends choose it whenever it is listed.
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    // The hash of the default suite, SHA-384, has no help from most processors.
    (provider.cipher_suites).sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider.into()
});

/// The settings for HTTP/2 to a server that has this key, or else a certificate that `chains` accepts.
pub(super) fn expecting(key: PublicKey, chains: Arc<WebPkiServerVerifier>) -> ClientConfig {
    let mut tls = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions of TLS")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(KeyOrChain { key, chains }))
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"h2".into(), key_protocol(&key)];
    tls.resumption = Resumption::disabled();
    tls
}

#[derive(Debug)]
struct KeyOrChain {
    key: PublicKey,
    chains: Arc<WebPkiServerVerifier>,
}

impl KeyOrChain {
    fn is_key(&self, shown: &CertificateDer) -> bool {
        PublicKey::from_der(shown) == Some(self.key)
    }
}

impl ServerCertVerifier for KeyOrChain {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.is_key(shown) {
            true => Ok(ServerCertVerified::assertion()),
            false => (self.chains).verify_server_cert(shown, intermediates, name, ocsp, now),
        }
    }

    /// A bare key fails here, since it is no certificate.
    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.chains).verify_tls12_signature(message, shown, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        if !self.is_key(shown) {
            return (self.chains).verify_tls13_signature(message, shown, signature);
        }
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &shown.as_ref().into(), signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chains.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rustls::ClientConnection;

    use super::*;
    use crate::connection::trust::trusting;

    #[test]
    fn the_hello_takes_a_fraction_of_a_packet() {
        let key = tidemark_types::SecretKey::from_seed([1; 32]).public();
        let tls = expecting(key, trusting(&[]).chains).into();
        let mut call = ClientConnection::new(tls, "ash.example.org".try_into().unwrap()).unwrap();
        let bytes = call.write_tls(&mut Vec::new()).unwrap();
        assert!(bytes < 400, "{bytes}");
    }
}
