//! Remembers the numbers that amendments gave to names and keys, until a rescue.
//!
//! A rescue may replace such an amendment, and `window` epochs later the number may be another's. So
//! a client that has had no receipt for almost that long first makes sure that it has missed no rescue.

use std::collections::HashMap;

use futures_util::StreamExt;
use futures_util::future::{Either, ready};
use futures_util::stream::FuturesUnordered;

use crate::{Client, Error, unix_ms};

#[derive(Default)]
pub(crate) struct Numbers {
    /// Each number, by the route that gives it.
    by_route: HashMap<String, u32>,
    /// The era of the last rescue that was known when they were looked up.
    rescue: Option<u64>,
    /// When we last knew that there had been no further rescue.
    pub in_touch_ms: u64,
}

impl Client {
    /// The number that a route gave before, if it still holds, or else the one that `look_up` finds.
    pub(crate) async fn remembered(
        &self,
        route: &str,
        look_up: impl Future<Output = Result<Option<u32>, Error>>,
    ) -> Result<Option<u32>, Error> {
        if self.may_be_outdated(route) {
            Box::pin(self.get_in_touch()).await?;
        }
        let rescue = self.eras().last_restart().map(|it| it.era);
        {
            let mut numbers = self.numbers.lock();
            if numbers.rescue < rescue {
                (numbers.by_route, numbers.rescue) = (HashMap::new(), rescue);
            }
            if let Some(&number) = numbers.by_route.get(route) {
                return Ok(Some(number));
            }
            if numbers.by_route.is_empty() {
                numbers.in_touch_ms = unix_ms();
            }
        }
        let number = Box::pin(look_up).await?;
        let mut numbers = self.numbers.lock();
        if let Some(number) = number.filter(|_| numbers.rescue == rescue) {
            numbers.by_route.insert(route.into(), number);
        }
        Ok(number)
    }

    fn may_be_outdated(&self, route: &str) -> bool {
        let (charter, numbers) = (self.genesis().charter(), self.numbers.lock());
        let quiet_ms = u64::from(charter.limits.window - 1) * u64::from(charter.epoch_ms);
        unix_ms() > numbers.in_touch_ms + quiet_ms && numbers.by_route.contains_key(route)
    }

    /// Learns of any rescue, from the log or from a current header, whichever comes first.
    async fn get_in_touch(&self) -> Result<(), Error> {
        let (roster, now_ms) = (self.roster(), unix_ms());
        let (validators, epoch) = (self.shuffled_validators(), self.current_epoch());
        let asking = FuturesUnordered::from_iter([
            Either::Left(self.known.ask_log()),
            Either::Right(self.shows_in_office(validators, &roster, epoch)),
        ]);
        if !asking.any(ready).await {
            return Err(Error::NotInOffice);
        }
        self.numbers.lock().in_touch_ms = now_ms;
        Ok(())
    }
}
