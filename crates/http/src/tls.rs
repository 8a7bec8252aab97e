//! A server's certificate: the settings that name it, and reading it from its files.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::ServerConfig;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::NoServerSessionStorage;
use serde::{Deserialize, Serialize};
use tidemark_types::files::{FileError, read_certificates, read_text};

/// The `[tls]` table of a server's settings, which opens a second port for the public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsSettings {
    /// Where to listen.
    #[serde(default = "TlsSettings::default_listen")]
    pub listen: SocketAddr,
    /// A PEM file with the server's certificate, and then any intermediate ones.
    pub certificate: PathBuf,
    /// A PEM file with that certificate's private key.
    pub key: PathBuf,
}

impl TlsSettings {
    /// The port of `https` URLs, on every IPv4 address.
    pub fn default_listen() -> SocketAddr {
        ([0, 0, 0, 0], 443).into()
    }

    /// Reads both files. The PEM parser's errors are not passed on, since they may quote the key.
    pub fn read(&self) -> Result<Arc<ServerConfig>> {
        let is_key = |path: &Path| path.to_string_lossy().contains("PRIVATE KEY-");
        ensure!(
            !is_key(&self.certificate) && !is_key(&self.key),
            FileError::NotAPath
        );
        let (chain, whole) = read_certificates(&self.certificate);
        whole?;
        let key = read_text(&self.key)?.into_bytes();
        let (chain_file, key_file) = (self.certificate.display(), self.key.display());
        let key = PrivateKeyDer::from_pem_slice(&key).ok().with_context(|| {
            format!("{key_file} does not hold a private key in PEM, without a passphrase")
        })?;

        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = match ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
        {
            Err(rustls::Error::InconsistentKeys(_)) => {
                bail!("the key in {key_file} is not that of the first certificate in {chain_file}")
            }
            config => config.with_context(|| format!("cannot use {chain_file} and {key_file}"))?,
        };
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into(), b"http/1.0".into()];
        // Clients connect all at once after a restart, when no session could be resumed anyway.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }
}
