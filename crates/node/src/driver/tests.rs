//! Tests of what the driver gives the protocol from a real archive.

#[path = "../../../history/src/history/fixtures.rs"]
mod fixtures;

use std::sync::Arc;

use tidemark_client::Server;
use tidemark_history::History;
use tidemark_protocol::{HistorySetup, ProcessSetup, Seats, Tuning, VERSION};
use tidemark_types::FinalBatch;
use tokio::runtime::Builder;
use tokio::sync::mpsc;

use self::fixtures::Shelf;
use super::{Exits, drive};
use crate::Handle;
use crate::queries::Queries;
use crate::report::Report;

/// The epochs of the batches from which the driver builds the protocol.
fn given_to_the_protocol(shelf: &Shelf) -> Vec<u64> {
    let history = Arc::new(shelf.open(None));
    let setup = ProcessSetup {
        genesis: history.genesis(),
        key: None,
        shares: Vec::new(),
        ended_before: 0,
        history: HistorySetup::default(),
        version: VERSION,
        nonce: 0,
        workers: 1,
        tuning: Tuning::default(),
    };
    let handle = Handle {
        inbox: Arc::default(),
        report: Arc::new(Report::for_observer(history.genesis())),
        history,
    };
    // Nothing runs this runtime, so no query is sent.
    let runtime = Builder::new_current_thread().build().unwrap();
    let log = Server::at("http://127.0.0.1:1").unwrap();
    let exits = Exits {
        outbox: None,
        key_folder: None,
        queries: Queries::new(handle.clone(), runtime.handle().clone(), log, Vec::new()),
        old_batches: mpsc::channel(1).0,
    };
    handle.inbox.close();
    let mut given = Vec::new();
    let make = |recent: Vec<Arc<FinalBatch>>, records| {
        given.extend(recent.iter().map(|it| it.epoch().0));
        Seats::new(setup, recent, records, Box::new(|_, _, _| unreachable!()))
    };
    drive(&shelf.folder, &handle, &exits, 1, make).unwrap();
    given
}

/// A validator says that it keeps only the batches that it has seen. If too few say so, the rescued
/// mesh lists their submissions again.
#[test]
fn the_protocol_sees_the_batches_just_before_a_rescue_although_the_archive_lacks_the_last() {
    let shelf = Shelf::with_chain_of(10);
    let history = shelf.open(None);
    history.append(&shelf.chain[..9]).unwrap();
    history.handovers.add(&shelf.rescue_after(9)).unwrap();
    assert_eq!(given_to_the_protocol(&shelf), [8]);

    shelf.open(None).restore(&shelf.copies(9..10)).unwrap();
    assert_eq!(given_to_the_protocol(&shelf), [8, 9]);
}

#[test]
fn it_also_sees_those_that_were_cut_off_after_a_damaged_one() {
    let shelf = Shelf::with_chain_of(10);
    let history = shelf.open(None);
    history.append(&shelf.chain).unwrap();
    history.handovers.add(&shelf.rescue_after(9)).unwrap();
    shelf.damage(8);
    assert_eq!(given_to_the_protocol(&shelf), [9]);
}
