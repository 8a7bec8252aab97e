//! Which refusals by the rate limit show that honest votes are being kept out.

use std::time::Duration;

use tidemark_api::{Deposit, Deposits};
use tidemark_http::Account;
use tokio::time::sleep;

/// Empties the limit, and has a second request from one address wait in vain, while smaller ones from
/// there go ahead of it, and come to this `end`. Returns whether its refusal was a sign.
async fn is_sign(end: fn(Deposit)) -> bool {
    let (limit, caller) = (Deposits::new(1000), || {
        Account::stranger([10, 0, 0, 1].into())
    });
    let mut unchecked = vec![limit.take(&caller(), 3084).await.unwrap()];
    unchecked.push(limit.take(&caller(), 500).await.unwrap());
    let others = async {
        loop {
            sleep(Duration::from_millis(20)).await;
            unchecked.pop().into_iter().for_each(end);
            unchecked.extend(limit.take(&caller(), 500).await);
        }
    };
    let refused = caller();
    tokio::select! {
        outcome = limit.take(&refused, 2000) => assert!(outcome.is_err()),
        () = others => {}
    }
    refused.strain().last() != [None; 2]
}

#[tokio::test(start_paused = true)]
async fn a_refusal_is_a_sign_if_useful_work_has_taken_the_deposits_and_not_if_junk_has() {
    assert!(is_sign(|mut it| it.repay(500)).await);
    assert!(!is_sign(drop).await);
    // That is what becomes of the deposit of a client that has hung up.
    assert!(!is_sign(Deposit::refund).await);
}

#[tokio::test(start_paused = true)]
async fn it_is_a_sign_if_even_a_newcomer_alone_at_its_address_finds_no_deposit() {
    let (limit, flooder) = (Deposits::new(0), Account::stranger([10, 0, 0, 1].into()));
    while limit.take(&flooder, 8).await.is_ok() {}
    assert_eq!(flooder.strain().last(), [None; 2]);
    let newcomer = Account::stranger([10, 0, 0, 2].into());
    assert!(limit.take(&newcomer, 3).await.is_err());
    assert_ne!(newcomer.strain().last(), [None; 2]);
}
