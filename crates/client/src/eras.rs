//! Keeps the eras that a client knows, and asks the anchor log for news of them.
//!
//! Every reply names the newest era that its server knows. If the client does not know that era, it
//! fetches the handovers from the same server before it reads the reply. So it can verify whatever
//! a server sends, and it usually knows the next committee several epochs in advance.
//!
//! A liar may keep quiet about a handover, whose leavers' keys it holds, or about a rescue that was a last
//! resort, which can replace [settled](crate::settled) batches. So the client also asks the anchor log
//! before it believes anything that is not [fresh](FRESH).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::RwLock;
use tidemark_types::{Epoch, Genesis, Handover, Rescue, Teller};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

use crate::crowd::Crowd;
use crate::timers::{FRESH, QUICK_LOOK};
use crate::{Error, Server, room, unix_ms};

/// The genesis, with the eras that have been learned so far.
pub(crate) struct KnownEras {
    genesis: RwLock<Arc<Genesis>>,
    log: Server,
    /// When the log was last asked by `ask_log_unless_lately`. It is locked during the asking.
    asked_at: Arc<Mutex<Option<Instant>>>,
    /// Whether it gave no answer then.
    pub is_log_silent: AtomicBool,
    /// The same, until the validators have been asked in its place.
    pub is_unanswered: Mutex<bool>,
    /// The era of a rescue that the log told of, and that was [called off](crate::called_off), or 0.
    called_off: AtomicU64,
    /// When a rescue's signers were last asked about it. It is locked during the asking.
    pub questioned_at: Mutex<Option<Instant>>,
    /// The era that a header last showed to be in office, and the epoch for which it did.
    pub in_office: RwLock<Option<(u64, Epoch)>>,
    /// Whether no request for receipts has ended yet, so that the committee may be long gone.
    pub is_untried: AtomicBool,
    /// The newest era that was known when a header was last verified, and the epoch after the newest such header.
    pub final_before: watch::Sender<(u64, Epoch)>,
    /// Roughly how many vote in an epoch. Until a batch shows that, it is how many keys there are.
    pub voters: AtomicU32,
    pub crowd: Crowd,
    /// The last epoch that no server could settle, and when. It is locked during a search.
    pub sought_in_vain: Mutex<Option<(Epoch, Instant)>>,
    /// The bytes that the client's [long replies](crate::room) may take together.
    pub long_replies: room::Budget,
}

impl KnownEras {
    pub fn new(genesis: Arc<Genesis>, log: Server) -> Arc<Self> {
        Arc::new(Self {
            voters: genesis.summary().submitters.into(),
            genesis: RwLock::new(genesis),
            log,
            asked_at: Arc::default(),
            is_log_silent: AtomicBool::new(false),
            is_unanswered: Mutex::default(),
            called_off: AtomicU64::new(0),
            questioned_at: Mutex::default(),
            in_office: RwLock::default(),
            is_untried: AtomicBool::new(true),
            final_before: watch::Sender::default(),
            crowd: Crowd::default(),
            sought_in_vain: Mutex::default(),
            long_replies: room::Budget::default(),
        })
    }

    pub fn genesis(&self) -> Arc<Genesis> {
        self.genesis.read().clone()
    }

    /// Notes how many voted in a verified batch. An outage's empty batches do not show that the crowd
    /// has gone, so the number falls only by a quarter for each.
    pub fn note_voters(&self, count: u32) {
        let kept = self.voters.load(Relaxed) / 4 * 3;
        self.voters.store(count.max(kept), Relaxed);
    }

    /// The number of the newest era.
    pub fn newest(&self) -> u64 {
        self.genesis.read().newest().number()
    }

    /// Follows as many handovers as may be believed, and returns whether any was new.
    pub fn believe(&self, handovers: &[Handover], teller: Teller) -> bool {
        let mut told = Genesis::clone(&self.genesis());
        let is_news = !told.believe(handovers, teller).is_empty();
        self.learn(Arc::new(told));
        is_news
    }

    /// Takes these eras, unless another task has learned more meanwhile.
    pub fn learn(&self, told: Arc<Genesis>) {
        let mut known = self.genesis.write();
        if told.newest().number() > known.newest().number() {
            *known = told;
        }
    }

    /// Forgets a rescue that has not happened. The log must then prove it, as any other server must.
    pub fn call_off(&self, rescue: &Rescue) {
        self.called_off.store(rescue.era, Relaxed);
        let mut known = self.genesis.write();
        *known = Arc::new(known.before_era(rescue.era));
        drop(known);
        self.final_before.send_replace(Default::default());
    }

    /// Whether the log has told of a rescue that was called off, and none has taken its place.
    pub fn has_log_lied(&self) -> bool {
        self.called_off.load(Relaxed) > self.newest()
    }

    /// Follows the log's next handovers, and returns whether any was new.
    async fn hear_log(&self) -> Result<bool, Error> {
        if !self.has_log_lied() {
            return Ok(self.believe(&self.log.handovers(self.newest()).await?, Teller::Log));
        }
        let (handovers, latest) = self.log.news_after(self.newest()).await?;
        Ok(self.believe(&handovers, Teller::Other(latest.as_ref())))
    }

    /// Learns all that the anchor log knows, and returns whether it answered in time.
    pub fn ask_log(&self) -> BoxFuture<'_, bool> {
        let learn = async {
            while let Ok(is_news) = self.hear_log().await {
                if !is_news {
                    return true;
                }
            }
            false
        };
        Box::pin(async {
            self.crowd.put_off_the_log(self.voters.load(Relaxed));
            let has_answered = timeout(QUICK_LOOK, learn).await.unwrap_or(false);
            // The log has no room for a crowd's idle connections.
            if self.crowd.is_member() {
                self.log.hang_up();
            }
            has_answered
        })
    }

    /// The eras against which to verify what was signed for an epoch.
    pub async fn to_verify(self: &Arc<Self>, epoch: Epoch) -> Arc<Genesis> {
        if !self.is_fresh(epoch) {
            self.ask_log_unless_lately().await;
        }
        self.genesis()
    }

    pub fn is_fresh(&self, epoch: Epoch) -> bool {
        let age_ms = unix_ms().saturating_sub(self.genesis().cutoff_ms(epoch));
        Duration::from_millis(age_ms) <= FRESH
    }

    /// Like [`to_verify`](Self::to_verify), but waits for our turn in the crowd before it calls the log.
    pub async fn in_turn(self: &Arc<Self>, epoch: Epoch) -> Arc<Genesis> {
        let is_due = |at: &Option<Instant>| at.is_none_or(|at| at.elapsed() > FRESH);
        if !self.is_fresh(epoch) && is_due(&*self.asked_at.lock().await) {
            self.crowd.turn_to_confirm(self.voters.load(Relaxed)).await;
        }
        self.to_verify(epoch).await
    }

    /// Asks the log, unless this has done so in the last [`FRESH`].
    pub async fn ask_log_unless_lately(self: &Arc<Self>) {
        let (known, mut asked_at) = (self.clone(), self.asked_at.clone().lock_owned().await);
        if asked_at.is_none_or(|at| at.elapsed() > FRESH) {
            // It has a task of its own, so that it ends even if every caller gives up on it.
            let _ = tokio::spawn(async move {
                let has_answered = known.ask_log().await;
                known.is_log_silent.store(!has_answered, Relaxed);
                *known.is_unanswered.lock().await = !has_answered;
                *asked_at = Some(Instant::now());
            })
            .await;
        }
    }
}
