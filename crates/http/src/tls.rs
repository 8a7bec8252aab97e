//! A server's certificate: the settings that name it, and reading it from its files.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::{ClientHello, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer, SigningKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{
    DEFAULT_VERSIONS, NamedGroup, ServerConfig, SignatureScheme, SupportedProtocolVersion,
};
use serde::{Deserialize, Serialize};
use tidemark_types::api::{Voucher, key_protocol};
use tidemark_types::files::{FileError, read_certificates, read_text};
use tidemark_types::{PublicKey, SecretKey, Signature, encode};

use crate::timers::VOUCHER_LIFE;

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
    pub fn read(&self) -> Result<Certificate> {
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

        let provider = aws_lc_rs::default_provider();
        let certified = match CertifiedKey::from_der(chain, key, &provider) {
            Err(rustls::Error::InconsistentKeys(_)) => {
                bail!("the key in {key_file} is not that of the first certificate in {chain_file}")
            }
            it => it.with_context(|| format!("cannot use {chain_file} and {key_file}"))?,
        };
        let shown = Arc::new(SingleCertAndKey::from(certified));
        Ok(Certificate {
            usual: for_http(without_p384(), DEFAULT_VERSIONS, shown.clone()),
            with_p384: for_http(provider, DEFAULT_VERSIONS, shown),
        })
    }
}

/// A certificate that is ready to be shown.
#[derive(Clone)]
pub struct Certificate {
    usual: Arc<ServerConfig>,
    with_p384: Arc<ServerConfig>,
}

impl Certificate {
    pub(crate) fn settings_for(self, hello: &ClientHello<'_>) -> Arc<ServerConfig> {
        let groups = hello.named_groups().unwrap_or_default();
        match groups.contains(&NamedGroup::X25519) || groups.contains(&NamedGroup::secp256r1) {
            true => self.usual,
            false => self.with_p384,
        }
    }
}

/// The library would make every client that knows of P-384 begin again with that, which costs a round
/// trip and slower arithmetic.
fn without_p384() -> CryptoProvider {
    let mut provider = aws_lc_rs::default_provider();
    (provider.kx_groups).retain(|it| it.name() != NamedGroup::secp384r1);
    provider
}

fn for_http(
    provider: CryptoProvider,
    versions: &[&'static SupportedProtocolVersion],
    shown: Arc<SingleCertAndKey>,
) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(versions)
        .expect("the provider has every version")
        .with_no_client_auth()
        .with_cert_resolver(shown);
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into(), b"http/1.0".into()];
    // Clients connect all at once after a restart, when no session could be resumed anyway.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

/// A validator's key or its voucher, as a tiny certificate for the clients that know that key from the committee.
#[derive(Clone)]
pub struct KeyProof {
    protocol: Vec<u8>,
    config: Arc<ServerConfig>,
}

impl KeyProof {
    pub(crate) fn own(key: &SecretKey) -> Self {
        Self::new(&key.public(), key.public().to_der(), key)
    }

    /// The proof of a gateway that has this key, and this voucher for it.
    pub fn vouched(key: &SecretKey, voucher: &Voucher) -> Self {
        Self::new(&voucher.validator, encode(voucher), key)
    }

    fn new(validator: &PublicKey, shown: Vec<u8>, held: &SecretKey) -> Self {
        let proof = CertifiedKey::new(vec![shown.into()], for_tls(held));
        Self {
            protocol: key_protocol(validator),
            // In TLS 1.2 the key would sign bytes that begin as the client chooses, and so could be made to vote.
            config: for_http(without_p384(), &[&TLS13], Arc::new(proof.into())),
        }
    }

    pub(crate) fn if_asked_by(&self, hello: &ClientHello<'_>) -> Option<Arc<ServerConfig>> {
        let is_asked = hello.alpn()?.any(|it| it == self.protocol);
        is_asked.then(|| self.config.clone())
    }
}

fn for_tls(key: &SecretKey) -> Arc<dyn SigningKey> {
    aws_lc_rs::sign::any_eddsa_type(&key.to_der().into()).expect("any 32 bytes are a secret key")
}

/// Signs vouchers for the gateways that a validator's operator has listed. Anyone may ask for one, since
/// it is of no use without the gateway's secret key.
pub(crate) struct Vouching {
    validator: PublicKey,
    signer: Box<dyn Signer>,
    gateways: Vec<PublicKey>,
    pub clock: Box<MeshClock>,
}

/// The time of day in milliseconds, as the validator's peers agree on it. It is `None` until they have.
pub(crate) type MeshClock = dyn Fn() -> Option<u64> + Send + Sync;

impl Vouching {
    pub fn new(key: &SecretKey, gateways: &[PublicKey], clock: Box<MeshClock>) -> Self {
        let signer = for_tls(key).choose_scheme(&[SignatureScheme::ED25519]);
        Self {
            validator: key.public(),
            signer: signer.expect("that is its scheme"),
            gateways: gateways
                .iter()
                .copied()
                .filter(PublicKey::is_sound)
                .collect(),
            clock,
        }
    }

    pub fn vouch_for(&self, gateway: PublicKey, now_ms: u64) -> Option<Voucher> {
        self.gateways.contains(&gateway).then_some(())?;
        let until = now_ms / 1000 + VOUCHER_LIFE.as_secs();
        let signature = self.signer.sign(&Voucher::terms(&gateway, until)).ok()?;
        Some(Voucher {
            validator: self.validator,
            gateway,
            until,
            signature: Signature(signature.try_into().ok()?),
        })
    }
}
