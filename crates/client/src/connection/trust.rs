//! Which certificate authorities are trusted.

use std::sync::LazyLock;

use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
use rustls_native_certs::{CertificateResult, load_native_certs};

/// The authorities in `SSL_CERT_FILE`, and what went wrong in reading them.
pub(super) static PRIVATE: LazyLock<CertificateResult> = LazyLock::new(|| {
    std::env::var_os("SSL_CERT_FILE").map_or_else(Default::default, |_| load_native_certs())
});

/// Trusts the built-in public authorities, which need no files, and these besides.
pub(super) fn trusting(private: &[CertificateDer]) -> ClientConfig {
    ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions of TLS")
        .with_root_certificates(authorities(private))
        .with_no_client_auth()
}

pub(super) fn authorities(private: &[CertificateDer]) -> RootCertStore {
    let mut roots = RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    roots.add_parsable_certificates(private.iter().cloned());
    roots
}
