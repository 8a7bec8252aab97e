//! What earlier requests have taught, which decides how long the next one waits and for whom.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_types::{ValidatorId, ValidatorSet};
use tokio::time::Instant;

/// What one submitter has learned: the validators that let it down the last time it asked them.
#[derive(Debug, Default)]
pub struct Suspects(pub(crate) Mutex<Letdowns>);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Letdowns {
    /// Those that were down, or lied. Finding that out again costs little, so they are only chosen last.
    pub failed: ValidatorSet,
    /// Those that kept it waiting while another was prompt. They are not waited for either.
    pub silent: ValidatorSet,
    /// Until then a validator that says it is busy is believed, because f + 1 lately said so.
    pub swamped_until: Option<Instant>,
}

impl Letdowns {
    pub fn answered(&mut self, validator: ValidatorId, soundly: bool) {
        let one = ValidatorSet::of(validator);
        self.silent = self.silent - one;
        self.failed = if soundly { self.failed - one } else { self.failed | one };
    }
}

/// How many times longer than usual to wait before asking another validator as well.
///
/// Hedging helps only if someone else would be quicker. When the whole mesh is slow it multiplies
/// the load, and so keeps the mesh slow. The measure is therefore how slow the *quickest* tenth of
/// receipts are, which neither hung validators nor dawdling liars can move.
pub(crate) struct Congestion(Mutex<f32>);

impl Congestion {
    /// The quickest receipts of a healthy mesh across the world take less than this.
    const USUAL: Duration = Duration::from_millis(280);
    const WORST: f32 = 10.0;

    pub fn new() -> Self {
        Self(Mutex::new(1.0))
    }

    pub fn factor(&self) -> f32 {
        *self.0.lock()
    }

    /// Notes how long one validator took over a receipt. One step down undoes about ten up.
    pub fn observe(&self, took: Duration) {
        let mut factor = self.0.lock();
        let step = if took > Self::USUAL.mul_f32(*factor) { 1.02 } else { 0.8 };
        *factor = (*factor * step).clamp(1.0, Self::WORST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(congestion: &Congestion, waits_ms: &[u64], rounds: usize) -> f32 {
        for &ms in waits_ms.repeat(rounds).iter() {
            congestion.observe(Duration::from_millis(ms));
        }
        congestion.factor()
    }

    #[test]
    fn a_mesh_that_is_slow_all_over_stretches_the_waits_until_it_is_quick_again() {
        let congestion = Congestion::new();
        assert!(after(&congestion, &[2_000, 3_000], 100) > 5.0);
        assert_eq!(after(&congestion, &[100], 12), 1.0);
    }

    #[test]
    fn slow_answers_stretch_nothing_while_a_fifth_are_quick() {
        assert!(after(&Congestion::new(), &[250, 9_000, 9_000, 9_000, 9_000], 100) < 1.1);
    }
}
