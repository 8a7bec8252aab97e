//! A pool of clients that submitters share. It adds a client, with new connections, before any
//! becomes full.

use std::sync::Arc;

use anyhow::Result;
use tidemark_client::{Client, Directory};

/// Well under the number of unanswered requests past which a client takes a validator to be hung.
const REQUESTS_PER_CLIENT: usize = 512;

/// Clients of one mesh, each with its own connections. A request holds its client's `Arc` until it
/// is answered, so the count of references is the count of requests under way.
pub(super) struct ClientPool {
    directory: Directory,
    clients: Vec<Arc<Client>>,
    most_clients: usize,
}

impl ClientPool {
    /// A pool of up to `most_clients` siblings of `client`, which go by this directory.
    pub(super) fn new(client: &Client, directory: &Directory, most_clients: usize) -> Result<Self> {
        let clients = vec![Arc::new(client.sibling(directory)?)];
        Ok(Self {
            directory: directory.clone(),
            clients,
            most_clients,
        })
    }

    /// The least busy client, or a new one if all are busy and the pool may grow.
    pub(super) fn client(&mut self) -> Arc<Client> {
        let idlest = self
            .clients
            .iter()
            .min_by_key(|client| Arc::strong_count(client));
        let idlest = idlest.expect("a pool is never empty");
        if Arc::strong_count(idlest) <= REQUESTS_PER_CLIENT
            || self.clients.len() >= self.most_clients
        {
            return idlest.clone();
        }
        let added = self.clients[0].sibling(&self.directory);
        let added = Arc::new(added.expect("this directory has served before"));
        self.clients.push(added.clone());
        added
    }

    /// The client with which it began.
    pub(super) fn first(&self) -> Client {
        Client::clone(&self.clients[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mesh::Network;
    use crate::workload::Workload;

    #[test]
    fn a_pool_grows_with_the_unanswered_requests_up_to_its_limit() {
        let (folder, spec) = (tempfile::tempdir().unwrap(), Workload::Quarry.spec(4, 1));
        let network = Network::found(folder.path(), &spec.scaled(0.001), 1, || 0).unwrap();
        let directory = network
            .publish(&vec!["validator:1".into(); 4], "anchor:1")
            .unwrap();
        let mut pool = ClientPool::new(&Client::open(&directory).unwrap(), &directory, 3).unwrap();

        (0..10 * REQUESTS_PER_CLIENT).for_each(|_| drop(pool.client()));
        assert_eq!(pool.clients.len(), 1);
        let mut unanswered: Vec<_> = (0..=REQUESTS_PER_CLIENT).map(|_| pool.client()).collect();
        assert_eq!(pool.clients.len(), 2);
        unanswered.extend((0..10 * REQUESTS_PER_CLIENT).map(|_| pool.client()));
        assert_eq!(pool.clients.len(), 3);
    }
}
