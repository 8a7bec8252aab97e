//! Gets the genesis for a client that starts from a URL.
//!
//! A client that is given the hash of the summary needs nothing more. The genesis's own hash covers every
//! submitter's key, so all of it must then be read in order to trust any of it. A large one is therefore kept
//! in the user's cache folder, and checked against the hash at each start.

use std::fs;
use std::path::{Path, PathBuf};

use tidemark_types::api::{Problem, RequestCode};
use tidemark_types::{Genesis, Hash, Summary, files};

use crate::{Error, Server};

/// A smaller genesis is quick to fetch again.
const WORTH_KEEPING: usize = 1 << 20;

pub(crate) fn cache_folder() -> Option<PathBuf> {
    dirs::cache_dir().map(|it| it.join("tidemark"))
}

/// The summary or the whole genesis, whichever has this hash.
pub(crate) async fn named(server: &Server, hash: Hash) -> Result<Genesis, Error> {
    if !hash.0.starts_with(&Summary::MARK) {
        return obtain(server, hash, cache_folder().as_deref()).await;
    }
    let summary = match server.summary().await {
        Err(Error::Problem(it)) if it.is(RequestCode::NotFound) => {
            let advice = "This server gives no summary: check the URL, and if the server is of an \
                          older release, give the genesis's hash.";
            return Err(Problem::new(RequestCode::NotFound, advice).into());
        }
        summary => Some(summary?).filter(|it| it.hash() == hash),
    };
    let genesis = summary.and_then(|it| Genesis::from_summary(it).ok());
    genesis.ok_or_else(|| Error::OtherNetwork(server.url().into()))
}

/// The genesis with this hash, from the folder `cache`, or else from the server.
pub(crate) async fn obtain(
    server: &Server,
    network: Hash,
    cache: Option<&Path>,
) -> Result<Genesis, Error> {
    let file = cache.map(|folder| folder.join(format!("{network}.genesis")));
    let kept = file.as_ref().and_then(|it| fs::read(it).ok());
    if let Some(genesis) = kept.and_then(|it| Genesis::with_hash(&it, network)) {
        return Ok(genesis);
    }
    let bytes = server.charter().await?;
    let genesis = Genesis::with_hash(&bytes, network);
    let genesis = genesis.ok_or_else(|| Error::OtherNetwork(server.url().into()))?;
    if let Some((folder, file)) = cache.zip(file).filter(|_| bytes.len() >= WORTH_KEEPING) {
        // If this fails, the next start fetches it again.
        _ = fs::create_dir_all(folder).map(|()| files::write_whole(&file, &bytes));
    }
    Ok(genesis)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use bytes::Bytes;
    use http_body_util::Full;
    use hyper::Response;
    use hyper::server::conn::http2;
    use hyper::service::service_fn;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use tidemark_types::api::BINARY;
    use tidemark_types::{Charter, Limits, Member, PublicKey, SecretKey, encode};
    use tokio::net::TcpListener;

    use super::*;

    /// Half of its submitters' keys are unsound, so it is refused by whoever spends the time on them.
    fn large_charter() -> Charter {
        let mut keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]).public());
        keys.sort();
        let member = |key: PublicKey| Member {
            name: key.to_string(),
            key,
        };
        let submitter = |number: u32| PublicKey(Hash::of(&number.to_le_bytes()).0);
        Charter {
            start_ms: 0,
            epoch_ms: 1000,
            limits: Limits::for_submitters(0),
            validators: keys.map(member).into(),
            coin: Vec::new(),
            projects: 1,
            submitters: (0..40_000).map(submitter).collect(),
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        }
    }

    async fn serving(bytes: Vec<u8>) -> Server {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Server::at(&format!("http://{}", listener.local_addr().unwrap()));
        let answer = service_fn(move |_| {
            let reply = Response::builder().header("content-type", BINARY);
            let reply = reply.body(Full::<Bytes>::from(bytes.clone())).unwrap();
            async { Ok::<_, Infallible>(reply) }
        });
        tokio::spawn(async move {
            let socket = TokioIo::new(listener.accept().await.unwrap().0);
            (http2::Builder::new(TokioExecutor::new()).serve_connection(socket, answer)).await
        });
        server.unwrap()
    }

    #[tokio::test]
    async fn a_large_genesis_is_fetched_once_and_every_copy_is_checked_by_its_hash() {
        let (charter, folder) = (large_charter(), tempfile::tempdir().unwrap());
        let hash = Hash::tagged("tidemark/v1/genesis", &charter);
        let mut forged = charter.clone();
        forged.submitters.swap(0, 1);
        let (honest, liar) = (
            serving(encode(&charter)).await,
            serving(encode(&forged)).await,
        );
        let cache = folder.path().join("tidemark");
        let from = async |server| obtain(server, hash, Some(&cache)).await;

        assert!(matches!(from(&liar).await, Err(Error::OtherNetwork(_))));
        assert!(*from(&honest).await.unwrap().charter() == charter);
        assert!(*from(&liar).await.unwrap().charter() == charter);

        fs::write(cache.join(format!("{hash}.genesis")), encode(&forged)).unwrap();
        assert!(from(&liar).await.is_err());
        assert!(from(&honest).await.is_ok() && from(&liar).await.is_ok());
    }

    #[test]
    fn a_client_finds_every_founder_in_a_file_without_checking_their_keys() {
        let (mut charter, folder) = (large_charter(), tempfile::tempdir().unwrap());
        let directory = crate::Directory {
            genesis: folder.path().join("genesis.json"),
            validators: Vec::new(),
            anchor: String::new(),
            newcomers: Default::default(),
        };
        files::write_genesis(&directory.genesis, &charter).unwrap();
        let genesis = directory.read_genesis().unwrap();
        let number = |key| genesis.registry().submitter_with(key).unwrap().submitter.0;
        assert!(charter.submitters.iter().map(number).eq(0..40_000));
        assert!(files::read_genesis(&directory.genesis).is_err());

        charter.submitters.push(charter.submitters[7]);
        let repeated = Genesis::trusted(charter).err().unwrap().to_string();
        assert!(repeated.contains("before, for submitter 7"), "{repeated}");
    }
}
