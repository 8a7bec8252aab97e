//! Gives a test network's servers ports for TLS, with a certificate from an authority of its own.
//!
//! Its `mesh.json` then names those ports. The validators go on calling each other by the URLs in
//! `plain.json`, so they need not be told of the authority.

use std::fs;
use std::net::SocketAddr;

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, CustomExtension, DnType, IsCa, KeyPair,
    PKCS_ECDSA_P256_SHA256,
};
use tidemark_client::Directory;

use super::{Network, Node};
use crate::authority::{AUTHORITY_FILE, read_directory};

/// A public authority's certificates also carry policies, URLs and proofs of logging. This much
/// padding in each stands for those, so that a handshake costs about what a real one does.
const PADDING_BYTES: usize = 450;
/// The enterprise number that RFC 5612 sets aside for examples.
const PADDING_OID: &[u64] = &[1, 3, 6, 1, 4, 1, 32473, 1];

/// One server's port for TLS.
pub(crate) struct TlsPort {
    pub listen: SocketAddr,
    /// The name or address by which clients reach it.
    pub host: String,
}

impl Network {
    /// Adds these ports to a network that has been configured and published, and returns its new
    /// directory. The certificate is also good for `other_hosts`.
    pub(crate) fn serve_tls(
        &self,
        port_of: impl Fn(Node) -> TlsPort,
        other_hosts: impl IntoIterator<Item = String>,
    ) -> Result<Directory> {
        let hosts = self.nodes().map(|node| port_of(node).host);
        let other_hosts = Vec::from_iter(other_hosts);
        let root = CertifiedIssuer::self_signed(authority("root"), new_key()?)?;
        let issuer = CertifiedIssuer::signed_by(authority("issuer"), new_key()?, &root)?;
        fs::write(self.folder.join(AUTHORITY_FILE), root.pem())?;
        for (node, host) in self.nodes().zip(hosts) {
            let (file, key) = (self.config(node), new_key()?);
            let names = CertificateParams::new([&[host], &other_hosts[..]].concat())?;
            let chain = padded(names).signed_by(&key, &issuer)?.pem() + &issuer.pem();
            fs::write(file.with_file_name("tls.pem"), chain)?;
            fs::write(file.with_file_name("tls.key"), key.serialize_pem())?;

            let mut config: toml::Table = fs::read_to_string(&file)?.parse()?;
            let listen = port_of(node).listen.to_string();
            let tls = toml::toml! { listen = listen certificate = "tls.pem" key = "tls.key" };
            config.insert("tls".into(), tls.into());
            if let Some(directory) = config.get_mut("directory") {
                *directory = "../plain.json".into();
            }
            fs::write(file, config.to_string())?;
        }

        let file = self.directory_file();
        fs::copy(&file, self.folder.join("plain.json"))?;
        let url = |node| {
            let TlsPort { listen, host } = port_of(node);
            format!("https://{host}:{}", listen.port())
        };
        let validators = (0..self.size()).map(Node::Validator).map(url).collect();
        self.publish_urls(validators, url(Node::Anchor))?;
        read_directory(&file, true)
    }
}

/// The library's default is P-384, which makes a handshake several times as costly.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

fn authority(name: &str) -> CertificateParams {
    let mut params = padded(CertificateParams::default());
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    (params.distinguished_name).push(DnType::CommonName, format!("Tidemark test {name}"));
    params
}

fn padded(mut params: CertificateParams) -> CertificateParams {
    let padding = CustomExtension::from_oid_content(PADDING_OID, vec![0; PADDING_BYTES]);
    params.custom_extensions.push(padding);
    params
}

#[cfg(test)]
mod tests {
    #[test]
    fn certificates_have_the_curve_that_the_benchmark_names() {
        let key = super::new_key().unwrap();
        // An uncompressed point is a tag and two coordinates.
        assert_eq!(key.public_key_raw().len(), 1 + 2 * 256 / 8);
    }
}
