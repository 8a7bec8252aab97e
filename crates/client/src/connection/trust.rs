//! Which certificate authorities are trusted.

use std::env;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
use rustls_native_certs::load_certs_from_paths;
use tidemark_types::files::read_certificates;

/// The public authorities, and those in `SSL_CERT_FILE` and `SSL_CERT_DIR`.
pub(super) static TRUST: LazyLock<Mutex<Trust>> = LazyLock::new(|| {
    let file = env::var_os("SSL_CERT_FILE").filter(|it| !it.is_empty());
    Trust::new(file.map(Into::into)).into()
});

/// Has every client in this process take this PEM file in place of the one that `SSL_CERT_FILE` names.
pub fn trust_authorities_in(file: &Path) {
    *TRUST.lock() = Trust::new(Some(file.into()));
}

/// Whether a new connection may resume the TLS session of an earlier one in this process.
pub(super) static RESUMES: AtomicBool = AtomicBool::new(true);

/// Has every new connection of this process make a full TLS handshake. It is for a program that plays
/// many clients, such as a benchmark, whose clients would otherwise resume each other's sessions.
pub fn resume_no_tls_sessions() {
    RESUMES.store(false, Relaxed);
}

/// The settings for TLS, and the judge of certificates that they hold.
#[derive(Clone)]
pub(super) struct Tls {
    pub config: Arc<ClientConfig>,
    pub chains: Arc<WebPkiServerVerifier>,
}

pub(super) struct Trust {
    file: Option<PathBuf>,
    /// The file's length and times when it was last read.
    stamp: Option<Stamp>,
    /// The authorities of the last file that had no fault.
    private: Vec<CertificateDer<'static>>,
    tls: Option<Tls>,
    /// What is wrong with the file.
    pub fault: Option<String>,
}

type Stamp = (u64, [Option<std::time::SystemTime>; 2]);

fn stamp(file: &Path) -> Option<Stamp> {
    let it = file.metadata().ok()?;
    Some((it.len(), [it.modified().ok(), it.created().ok()]))
}

impl Trust {
    pub fn new(file: Option<PathBuf>) -> Self {
        Self {
            file,
            stamp: None,
            private: Vec::new(),
            tls: None,
            fault: None,
        }
    }

    /// The settings for a new connection, by the file as it is now. A broken file takes no authority away.
    pub fn tls(&mut self) -> Tls {
        if let Some(file) = &self.file {
            let has_changed = std::mem::replace(&mut self.stamp, stamp(file)) != self.stamp;
            // A fault can go although the file stays the same, as when it is made readable.
            if has_changed || self.fault.is_some() || self.stamp.is_none() {
                let (mut private, whole) = read_certificates(file);
                let fault = whole.err().map(|it| it.to_string());
                match fault {
                    Some(_) => private.extend_from_slice(&self.private),
                    None => self.private.clone_from(&private),
                }
                if has_changed || fault != self.fault {
                    (self.tls, self.fault) = (Some(trusting_folders_and(private)), fault);
                }
            }
        }
        let tls = (self.tls).get_or_insert_with(|| trusting_folders_and(Vec::new()));
        tls.clone()
    }
}

fn trusting_folders_and(mut private: Vec<CertificateDer<'static>>) -> Tls {
    let folders = env::var_os("SSL_CERT_DIR");
    for folder in folders.iter().flat_map(env::split_paths) {
        private.extend(load_certs_from_paths(None, Some(&folder)).certs);
    }
    trusting(&private)
}

/// Trusts the built-in public authorities, which need no files, and these besides.
pub(super) fn trusting(private: &[CertificateDer]) -> Tls {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let roots = authorities(private).into();
    let chains = WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build();
    let chains = chains.expect("there are public authorities");
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions of TLS")
        .with_webpki_verifier(chains.clone())
        .with_no_client_auth()
        .into();
    Tls { config, chains }
}

pub(super) fn authorities(private: &[CertificateDer]) -> RootCertStore {
    let mut roots = RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    roots.add_parsable_certificates(private.iter().cloned());
    roots
}
