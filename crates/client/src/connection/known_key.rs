//! Lets a validator prove the key that the committee lists for it, in place of a certificate.
//!
//! That makes a handshake a fraction of the size, and leaves one signature to check. A gateway may show
//! that key's voucher for its own. A proxy shows its certificate as usual. See journal/serving.md.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, CipherSuite, ClientConfig, DigitallySignedStruct, Error, SignatureScheme,
};
use tidemark_types::api::{Voucher, key_protocol};
use tidemark_types::{PublicKey, decode};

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

/// The key that is to sign the handshake for the validator with this `key`, and any voucher for it, unless
/// what is shown is a certificate.
pub(super) fn signer(
    key: PublicKey,
    shown: &CertificateDer,
) -> Option<(PublicKey, Option<Voucher>)> {
    if PublicKey::from_der(shown) == Some(key) {
        return Some((key, None));
    }
    let voucher = decode::<Voucher>(shown).ok()?;
    (voucher.validator == key).then_some((voucher.gateway, Some(voucher)))
}

impl KeyOrChain {
    fn check(&self, voucher: &Voucher, now: UnixTime) -> Result<(), CertificateError> {
        let terms = Voucher::terms(&voucher.gateway, voucher.until);
        let mut schemes = PROVIDER.signature_verification_algorithms.mapping.iter();
        let ed25519 = schemes.find(|it| it.0 == SignatureScheme::ED25519);
        (ed25519.expect("the provider has Ed25519").1[0])
            .verify_signature(&self.key.0, &terms, &voucher.signature.0)
            .map_err(|_| CertificateError::BadSignature)?;
        (now.as_secs() <= voucher.until)
            .then_some(())
            .ok_or(CertificateError::Expired)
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
        let Some((_, voucher)) = signer(self.key, shown) else {
            return (self.chains).verify_server_cert(shown, intermediates, name, ocsp, now);
        };
        voucher.iter().try_for_each(|it| self.check(it, now))?;
        Ok(ServerCertVerified::assertion())
    }

    /// A bare key or a voucher fails here, since it is no certificate.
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
        let Some((signer, _)) = signer(self.key, shown) else {
            return (self.chains).verify_tls13_signature(message, shown, signature);
        };
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &signer.to_der().into(), signature, algorithms)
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
