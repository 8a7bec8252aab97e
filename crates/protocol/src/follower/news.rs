//! Takes in a source's *news*, which is its handovers and its latest header, as far as that is proved.

use tidemark_types::{Epoch, Invalid, News, SignedHeader, Teller};

use super::Follower;
use crate::Now;
use crate::query::{Asked, Source};

impl Follower {
    /// Takes in a source's news, or a stranger's if there is no source. Returns the epoch after its
    /// header, unless the news is false or was not asked for.
    pub fn on_news(&mut self, now: Now, from: Option<Source>, news: &News) -> Option<Epoch> {
        if from.as_ref().is_some_and(|it| !self.sources.admit_news(it)) {
            return None;
        }
        let taken = self.take_news(news, from == Some(Source::LOG));
        if let Some(from) = &from {
            let warns = self.unknown_rescue(news).is_some();
            self.sources.note_warning(from, warns);
        }
        match (taken, from) {
            (Ok(end), Some(server @ Source::Server(_))) => {
                self.sources.hear(now.steady_ms, server, end)
            }
            (Err(why), Some(from)) => self.blame(from, why),
            _ => {}
        }
        taken.ok()
    }

    /// Takes in the news of a server that calls its header the latest.
    pub fn on_confirmed_news(&mut self, now: Now, asked: Asked, news: &News) {
        let from = Source::Server(asked.server);
        if let Some(end) = self.on_news(now, Some(from.clone()), news) {
            self.note_news(now, &from, Some(end), asked.at);
        }
    }

    /// Takes in the news of a server that may be behind. It does not count as heard. But its header
    /// proves itself, and it can be asked for batches.
    pub fn on_doubtful_news(&mut self, now: Now, asked: Asked, news: &News) {
        let from = &Source::Server(asked.server);
        _ = self.take_news(news, *from == Source::LOG);
        let warns = self.unknown_rescue(news).is_some();
        self.sources.note_warning(from, warns);
        self.sources.note_running(now.steady_ms, from);
        self.note_news(now, from, None, asked.at);
    }

    /// Takes in a header of the anchor log's that is not the archive's for that epoch. Retired keys
    /// must not be able to stop the mesh with one.
    pub fn on_rival(&mut self, theirs: &SignedHeader) {
        self.horizon.has_rival |=
            theirs.header.epoch >= self.retired_before() && theirs.verify(&self.genesis).is_ok();
    }

    /// Believes as much of some news as is proved, and returns the epoch after its header.
    pub(super) fn take_news(&mut self, news: &News, is_log: bool) -> Result<Epoch, Invalid> {
        let latest = news.latest.as_deref();
        let is_hearsay = is_log && self.is_rescued_by_hearsay(news);
        let teller = if is_log && !is_hearsay {
            Teller::Log
        } else {
            Teller::Other(latest)
        };
        let handovers = self.without_doubtful_rescue(news, teller);
        if !is_log && self.is_rescue_proved_by_members(news) {
            self.learn(handovers, Teller::Log);
        }
        self.learn(handovers, teller);
        self.horizon.is_disputed =
            is_hearsay || !is_log && (self.horizon.is_disputed || self.is_disputed_by(news));

        let end = latest.map_or(Epoch(0), |it| it.header.epoch.next());
        // Batches and shares are deleted by the log's header, so even an old one is verified.
        if let Some(latest) = latest.filter(|_| is_log || end > self.known_end()) {
            latest.verify(&self.genesis)?;
        }
        if end > self.known_end() {
            self.shown.clone_from(&news.latest);
        }
        if is_log {
            if end > self.once_anchored {
                (self.once_anchored, self.horizon.anchored) = (end, news.latest.clone());
            }
            self.horizon.awaits_log = false;
            let is_rival = latest.is_some_and(|it| self.ledger.contradicts(&it.header));
            if !is_rival && !self.horizon.has_rival {
                self.anchored = Some(end);
            }
        }
        self.timers.step = 0;
        Ok(end)
    }
}
