//! The rate limit on wasted work never owes more than it has lent, and a flood cannot take all of it.

use std::sync::Arc;
use std::time::Duration;

use axum::routing::get;
use axum::{Extension, Router};
use futures_util::FutureExt;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tidemark_api::{Deposit, Deposits};
use tidemark_http::{Account, ServerLimits};
use tidemark_types::{BusyReason, RefusalCode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

trait Judged {
    /// Ends a request of so many items. Those that are neither useful nor wasted were told `busy`.
    fn judged(self, items: usize, useful: usize, wasted: usize);
}

impl Judged for Deposit {
    fn judged(mut self, items: usize, useful: usize, wasted: usize) {
        self.covers(items);
        self.repay(useful);
        let mut answers = vec![Err(RefusalCode::Busy.into()); items - useful - wasted];
        answers.extend(vec![Err(RefusalCode::BadSignature.into()); wasted]);
        self.settle(&answers);
    }
}

/// A JSON request pays its deposit by its length, and a short one can still hold 256 items.
#[tokio::test(start_paused = true)]
async fn requests_with_more_items_than_their_bonds_do_not_keep_newcomers_out() {
    let (limit, stranger) = (Deposits::new(5000), Account::stranger([10, 0, 0, 1].into()));
    let mut deposits = Vec::new();
    for _ in 0..2048 {
        deposits.push(limit.take(&stranger, 2).await.unwrap());
    }
    deposits.into_iter().for_each(|it| it.judged(256, 0, 256));

    let (newcomer, mut seconds) = (Account::stranger([10, 0, 0, 2].into()), 0);
    while limit.take(&newcomer, 3).await.is_err() {
        seconds += 1;
    }
    assert!(seconds == 0, "a newcomer was refused for {seconds} s");
}

/// How much a limit that never refills can still lend.
async fn balance(limit: &Deposits) -> usize {
    let (account, mut deposits) = (Account::stranger([10, 0, 0, 9].into()), Vec::new());
    while let Ok(deposit) = limit.take(&account, 1).await {
        deposits.push(deposit);
    }
    let lent = deposits.len();
    deposits.into_iter().for_each(|it| it.judged(1, 0, 0));
    lent
}

#[tokio::test(start_paused = true)]
async fn a_loan_comes_back_once_and_only_as_far_as_its_work_was_useful() {
    let (limit, stranger) = (Deposits::new(0), Account::stranger([10, 0, 0, 1].into()));
    // A full fund would hide an overpayment.
    drop(limit.take(&stranger, 2000).await);
    let before = balance(&limit).await;

    let mut answered = limit.take(&stranger, 100).await.unwrap();
    answered.repay(60);
    assert_eq!(balance(&limit).await, before - 40);
    answered.repay(30);
    answered.settle(&vec![Err(RefusalCode::BadSignature.into()); 10]);
    assert_eq!(balance(&limit).await, before - 10);

    let mut dropped = limit.take(&stranger, 100).await.unwrap();
    dropped.repay(30);
    drop(dropped);
    assert_eq!(balance(&limit).await, before - 80);

    let mut overpaid = limit.take(&stranger, 100).await.unwrap();
    overpaid.repay(500);
    overpaid.judged(100, 100, 0);
    assert_eq!(balance(&limit).await, before - 80);
}

#[tokio::test(start_paused = true)]
async fn only_the_clients_own_faults_are_waste() {
    use RefusalCode::{BadSignature, Busy, NoQuorum, OverQuota, Recovering};
    let limit = Deposits::new(0);
    for (code, cost) in [
        (BadSignature, 1),
        (OverQuota, 1),
        (Busy, 0),
        (NoQuorum, 0),
        (Recovering, 0),
    ] {
        let before = balance(&limit).await;
        (limit.take(&newcomer(1), 1).await.unwrap()).settle(&[Err(code.into())]);
        assert_eq!(balance(&limit).await, before - cost, "{code:?}");
    }
}

/// Keeps so many requests of junk waiting from one address, each on a new connection.
fn flood(tasks: &mut JoinSet<()>, limit: &Arc<Deposits>, host: u8, requests: usize, size: usize) {
    for _ in 0..requests {
        let limit = limit.clone();
        tasks.spawn(async move {
            loop {
                let stranger = Account::stranger([10, 0, 1, host].into());
                drop(limit.take(&stranger, size).await);
            }
        });
    }
}

/// Sends requests of up to the largest size, each on a new connection.
async fn expect_large_requests_to_pass(limit: &Deposits) {
    for size in [9, 20, 256, 280] {
        sleep(Duration::from_millis(2_037)).await;
        let newcomer = Account::stranger([10, 0, 0, 2].into());
        let Ok(deposit) = limit.take(&newcomer, size).await else {
            panic!("a newcomer's request was refused: it had {size} submissions");
        };
        deposit.judged(size, size, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_small_requests_does_not_keep_out_a_larger_one_from_another_address() {
    for (per_second, requests) in [(1250, 2), (1250, 64), (5000, 64), (5000, 2000)] {
        let (limit, mut tasks) = (Arc::new(Deposits::new(per_second)), JoinSet::new());
        flood(&mut tasks, &limit, 0, requests, 8);
        expect_large_requests_to_pass(&limit).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_keep_out_many_clients_that_share_an_address() {
    let (limit, mut tasks) = (Arc::new(Deposits::new(5000)), JoinSet::new());
    flood(&mut tasks, &limit, 0, 8, 8);
    expect_a_shared_address_to_pass(&limit).await;
}

#[tokio::test(start_paused = true)]
async fn not_even_if_it_mixes_in_the_largest_requests() {
    let (limit, mut tasks) = (Arc::new(Deposits::new(5000)), JoinSet::new());
    flood(&mut tasks, &limit, 0, 8, 8);
    flood(&mut tasks, &limit, 0, 8, 512);
    expect_a_shared_address_to_pass(&limit).await;
}

/// Sixty clients behind one address start at once, and thirty more come each second.
async fn expect_a_shared_address_to_pass(limit: &Arc<Deposits>) {
    sleep(Duration::from_secs(3)).await;
    let mut requests = JoinSet::new();
    for client in 0..300 {
        let limit = limit.clone();
        requests.spawn(async move {
            let account = Account::stranger([10, 0, 0, 2].into());
            let deposit = limit.take(&account, 12).await.ok()?;
            sleep(Duration::from_millis(250)).await;
            deposit.judged(12, 12, 0);
            Some(())
        });
        if client >= 60 {
            sleep(Duration::from_millis(33)).await;
        }
    }
    let answers = requests.join_all().await;
    assert_eq!(answers.iter().filter(|it| it.is_none()).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_flood_from_two_hundred_addresses() {
    let (limit, mut tasks) = (Arc::new(Deposits::new(5000)), JoinSet::new());
    flood(&mut tasks, &limit, 0, 64, 8);
    for host in 1..200 {
        flood(&mut tasks, &limit, host, 1, 64);
        sleep(Duration::from_millis(5)).await;
    }
    expect_large_requests_to_pass(&limit).await;
}

#[tokio::test(start_paused = true)]
async fn two_thousand_addresses_keep_out_no_newcomer_once_each_has_wasted_a_loan() {
    for size in [1, 8, 64, 512] {
        let (limit, mut tasks) = (Arc::new(Deposits::new(5000)), JoinSet::new());
        for host in 0..2000_u32 {
            let limit = limit.clone();
            tasks.spawn(async move {
                loop {
                    let stranger = Account::stranger(host.to_be_bytes().into());
                    drop(limit.take(&stranger, size).await);
                }
            });
        }
        // Requests that are larger than a newcomer's are behind it anyway.
        sleep(Duration::from_secs(2 + size as u64 % 512)).await;
        expect_large_requests_to_pass(&limit).await;
    }
}

// Open bug: journal/bugs/bounds/many-addresses-keep-out-large-requests.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a newcomer's request was refused")]
async fn nor_does_a_flood_that_never_uses_an_address_twice() {
    let (limit, mut tasks) = (Arc::new(Deposits::new(5000)), JoinSet::new());
    for task in 0..64_u32 {
        let limit = limit.clone();
        tasks.spawn(async move {
            for host in (task..).step_by(64) {
                let stranger = Account::stranger(host.to_be_bytes().into());
                drop(limit.take(&stranger, 8).await);
            }
        });
    }
    sleep(Duration::from_secs(10)).await;
    expect_large_requests_to_pass(&limit).await;
}

fn newcomer(host: u8) -> Account {
    Account::stranger([10, 0, 0, host].into())
}

/// Wastes all that it can for ever, and counts it.
fn endless_flood(
    limit: &Arc<Deposits>,
    shared: Option<&Account>,
    size: usize,
) -> (JoinSet<()>, Arc<Mutex<usize>>) {
    let (mut tasks, wasted) = (JoinSet::new(), Arc::new(Mutex::new(0)));
    for _ in 0..100 {
        let (limit, shared, wasted) = (limit.clone(), shared.cloned(), wasted.clone());
        tasks.spawn(async move {
            loop {
                if limit
                    .take(&shared.clone().unwrap_or(newcomer(1)), size)
                    .await
                    .is_ok()
                {
                    *wasted.lock() += size;
                }
            }
        });
    }
    (tasks, wasted)
}

#[tokio::test(start_paused = true)]
async fn waste_is_bounded_however_many_connections_hang_up_and_return() {
    let (_flood, wasted) = endless_flood(&Arc::new(Deposits::new(1000)), None, 256);
    sleep(Duration::from_secs(10)).await;
    assert!((13_000..=14_096).contains(&*wasted.lock()));
}

#[tokio::test(start_paused = true)]
async fn small_requests_pass_a_flood_from_a_new_connection_or_from_the_flooding_one() {
    let (limit, proxy) = (Arc::new(Deposits::new(1000)), newcomer(1));
    let _flood = endless_flood(&limit, Some(&proxy), 256);
    for _ in 0..100 {
        sleep(Duration::from_millis(37)).await;
        for account in [&newcomer(1), &proxy] {
            let start = Instant::now();
            limit.take(account, 3).await.unwrap().judged(3, 3, 0);
            assert!(start.elapsed() < Duration::from_millis(10));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_the_smallest_requests_delays_only_its_own_address_and_starves_nobody() {
    let limit = Arc::new(Deposits::new(1000));
    let _flood = endless_flood(&limit, None, 1);
    sleep(Duration::from_secs(1)).await;
    for (host, within_ms) in [(2, 10), (1, 200)] {
        let start = Instant::now();
        limit
            .take(&newcomer(host), 3)
            .await
            .unwrap()
            .judged(3, 3, 0);
        assert!(start.elapsed() < Duration::from_millis(within_ms));
    }
}

#[tokio::test(start_paused = true)]
async fn a_useful_connection_needs_no_fund_although_some_of_its_items_are_bad() {
    let (limit, honest) = (Deposits::new(0), newcomer(1));
    limit.take(&honest, 256).await.unwrap().judged(256, 256, 0);
    drop(limit.take(&newcomer(1), 3584).await.unwrap());
    for _ in 0..1000 {
        limit
            .take(&honest, 256)
            .now_or_never()
            .unwrap()
            .unwrap()
            .judged(256, 200, 56);
    }
    let refusal = limit.take(&newcomer(1), 1).await.err().unwrap();
    assert_eq!(refusal.busy, Some(BusyReason::WastedWork));
}

/// A fleet sends 30,000 submissions at once over 20 new connections, and each receipt takes 250 ms.
#[tokio::test(start_paused = true)]
async fn a_wave_of_useful_requests_on_new_connections_is_not_refused() {
    let limit = Deposits::new(0);
    let accounts = Vec::from_iter((0..20).map(|_| newcomer(1)));
    let request = async |account| {
        let deposit = limit.take(account, 3).await.ok()?;
        sleep(Duration::from_millis(250)).await;
        deposit.judged(3, 3, 0);
        Some(())
    };
    let answers = join_all(accounts.iter().cycle().take(10_000).map(request)).await;
    assert_eq!(answers.iter().filter(|it| it.is_none()).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn what_fails_by_no_fault_of_the_client_costs_nothing() {
    let (limit, account) = (Deposits::new(0), newcomer(1));
    for _ in 0..1000 {
        limit
            .take(&account, 256)
            .now_or_never()
            .unwrap()
            .unwrap()
            .judged(250, 0, 0);
    }
}

/// Whether a connection is answered, if it has so many large requests held by a server with 1 MB for all.
async fn is_answered_with(requests: usize) -> bool {
    let limit = Deposits::new(0);
    let handler = async move |Extension(account): Extension<Account>| {
        join_all((0..requests).map(|_| limit.take(&account, 256))).await;
    };
    let listener = tidemark_http::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    let limits = ServerLimits {
        held_bytes: 1 << 20,
        ..ServerLimits::default()
    };
    let (router, never) = (
        Router::new().route("/", get(handler)),
        std::future::pending(),
    );
    tokio::spawn(tidemark_http::serve(
        listener,
        router,
        limits,
        |_| {},
        never,
    ));
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    socket.read_u8().await.is_ok()
}

#[tokio::test]
async fn requests_that_queue_count_against_the_budget_of_memory() {
    assert!(is_answered_with(50).await && !is_answered_with(300).await);
}
