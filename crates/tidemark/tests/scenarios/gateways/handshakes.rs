//! What a gateway shows in TLS.

use rustls::crypto::aws_lc_rs::{default_provider, kx_group::X25519};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use tidemark_types::ValidatorId;
use tidemark_types::api::key_protocol;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{settings, start_with, until};
use crate::harness::clear_away;

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_spares_the_chain_to_clients_that_know_its_validator_and_they_believe_it() {
    let (mesh, _) = start_with("gateway-vouched", 1, 1, true).await;
    let address = settings(&mesh, 0).tls.unwrap().listen;
    let reply_bytes = async |validator| {
        let mut provider = default_provider();
        provider.kx_groups = vec![X25519];
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        let key = mesh.network.genesis.validator_key(ValidatorId(validator));
        config.alpn_protocols = vec![b"h2".into(), key_protocol(key.unwrap())];
        let (call, mut hello) = (
            ClientConnection::new(config.into(), address.ip().into()),
            Vec::new(),
        );
        call.unwrap().write_tls(&mut hello).unwrap();
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(&hello).await.unwrap();
        socket.read(&mut [0; 4096]).await.unwrap()
    };
    let is_short = async || (300..500).contains(&reply_bytes(0).await);
    until("it shows a voucher", is_short).await;
    assert!(reply_bytes(1).await > 1000);
    let client = mesh.client().unwrap();
    client.validator(ValidatorId(0)).status().await.unwrap();
    clear_away(mesh);
}
