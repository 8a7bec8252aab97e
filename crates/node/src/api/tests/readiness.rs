//! `ready` and `/readyz` mean that a validator can give receipts now.

use super::*;

impl Fixture {
    /// Opens three epochs from `first` on, with these lanes barred. Returns the state that the
    /// validator then reports, and the status of `/readyz`.
    async fn readiness(&self, first: u64, barred: ValidatorSet) -> (String, u16) {
        let terms = |epoch| Terms {
            epoch: Epoch(epoch),
            barred,
            editions: self.genesis().editions(),
        };
        self.enter_with(
            Phase::Serving,
            true,
            (first..first + 3).map(terms).collect(),
        );
        let ready = self.http.get(format!("{}/readyz", self.url)).send().await;
        let state = serde_json::json!(self.handle.status().state);
        (
            state.as_str().unwrap().into(),
            ready.unwrap().status().into(),
        )
    }
}

#[tokio::test]
async fn a_validator_whose_lane_is_barred_is_not_ready() {
    let (api, lane) = (Fixture::start(), |it| ValidatorSet::of(ValidatorId(it)));
    assert_eq!(api.readiness(0, lane(1)).await, ("ready".into(), 200));
    assert_eq!(api.readiness(0, lane(0)).await, ("barred".into(), 503));
}

#[tokio::test]
async fn a_validator_is_not_ready_while_the_chain_is_ahead_of_the_clocks() {
    let (api, none) = (Fixture::start(), ValidatorSet::EMPTY);
    assert_eq!(api.readiness(1, none).await, ("ready".into(), 200));
    assert_eq!(api.readiness(25, none).await, ("early".into(), 503));
}

/// The others' clocks are ahead, so one of them may have anchored that batch.
#[tokio::test]
async fn a_roll_call_is_told_of_a_signed_batch_whose_cutoff_our_own_clock_has_not_reached() {
    let api = Fixture::start();
    let now_ms = api.genesis().cutoff_ms(Epoch(0)) - 1;
    let told = || crate::anchoring::progress(&api.handle, (0, Epoch(0)), now_ms).next;
    assert_eq!(told(), Epoch(0));
    let mut process = api.process(Phase::Serving, true, Vec::new());
    process.seat.as_mut().unwrap().1.has_signed = true;
    api.handle.report.stands(api.genesis(), &process);
    assert_eq!(told(), Epoch(1));
}

#[tokio::test]
async fn and_of_a_whole_run_of_gaps_since_those_are_signed_at_once() {
    let api = Fixture::start();
    let mut batch = api.batch(&[], &[]);
    let open = &mut Arc::make_mut(&mut batch.signed).header.schedule.open;
    open.iter_mut().for_each(|it| it.epoch.0 += 50);
    api.archive(batch);
    let now_ms = api.genesis().cutoff_ms(Epoch(50));
    let told = crate::anchoring::progress(&api.handle, (0, Epoch(0)), now_ms);
    assert_eq!(told.next, Epoch(50));
}

#[tokio::test]
async fn a_validator_whose_lane_is_shut_is_not_ready() {
    let api = Fixture::start();
    let mut process = api.process(Phase::Serving, true, Vec::new());
    process.seat.as_mut().unwrap().1.is_shut = true;
    api.handle.report.stands(api.genesis(), &process);
    assert_eq!(api.request("/readyz").await.status(), 503);
}

#[tokio::test]
async fn nor_is_one_whose_quorum_has_stalled() {
    let api = Fixture::start();
    let mut process = api.process(Phase::Serving, true, Vec::new());
    for (is_stalled, status) in [(false, 200), (true, 503)] {
        process.seat.as_mut().unwrap().1.is_stalled = is_stalled;
        api.handle.report.stands(api.genesis(), &process);
        assert_eq!(api.request("/readyz").await.status(), status);
    }
}
