//! Moves the log between its [states](crate::state), as validators answer the roll call.

use tidemark_store::Archive;
use tidemark_types::api::RollCallAnswer;
use tidemark_types::{Epoch, Genesis, decode, encode};

use super::{Log, LogWriter, Rejection};
use crate::batches::OURS;
use crate::pins::Pins;
use crate::roll_call::{Answer, RollCall};
use crate::spares::HOW_TO_MEND;
use crate::state::{State, Trust};

/// The archive in which a log notes that it holds replaced batches. No other log has it.
const REPLACED: &str = "replaced";

impl Log {
    /// Counts a validator's answer to the roll call.
    pub fn hear(&self, answer: &RollCallAnswer) -> Result<(), Rejection> {
        let Some(number) = self.roll_call() else {
            return Ok(());
        };
        let answer = Answer::verify(&self.eras(), number, answer);
        let answer = answer.ok_or(Rejection::UnsignedAnswer)?;
        self.write(|writer| {
            if !writer.answers.admits(&answer) {
                return Err(Rejection::UnsignedAnswer);
            }
            writer.answers.add(&self.eras(), answer);
            self.take_stock(writer)
        })
    }

    /// Stops waiting for validators to say that the log's own folder or saved handovers are old.
    pub fn end_wait(&self) -> Result<(), Rejection> {
        self.write(|writer| self.go_on_without_waiting(writer))
    }

    fn go_on_without_waiting(&self, writer: &mut LogWriter) -> Result<(), Rejection> {
        self.go_on_from(self.state().after_waiting(self.footing().trust()), writer)
    }

    /// Acts on the operator's word, and says whether it could.
    pub fn take_word(&self) -> Result<bool, Rejection> {
        self.write(|writer| {
            if self.state() == State::Ready {
                return Ok(true);
            }
            if !self.footing.lock().take_word() {
                return Ok(false);
            }
            tracing::info!("took the operator's word");
            self.eras.spares.begin()?;
            match self.state() {
                State::Starting => self.take_stock(writer)?,
                _ => self.go_on_without_waiting(writer)?,
            }
            Ok(true)
        })
    }

    /// Moves to the state that the roll call and the batches now allow.
    pub(super) fn take_stock(&self, writer: &mut LogWriter) -> Result<(), Rejection> {
        self.go_on_from(self.state(), writer)
    }

    fn go_on_from(&self, was: State, writer: &mut LogWriter) -> Result<(), Rejection> {
        let trust = self.footing().trust();
        if matches!(was, State::Ready | State::Replaced(_)) || self.awaits_operator() {
            return Ok(());
        }
        if let Some((first, era)) = self.learn_rescues(&writer.answers)? {
            writer.pins = None;
            self.enter(State::Replaced(first));
            return Ok(Archive::open(&self.folder, REPLACED)?.append(&[encode(&(first, era))])?);
        }
        let earlier = writer.pins.take();
        let Some(count) = writer.answers.count(&self.eras(), self.next()) else {
            self.enter(State::Disputed);
            return Ok(());
        };
        // A log that has merely restarted goes on as it would have, while the newcomers are away.
        let has_begun = count.has_begun.unwrap_or(trust != Trust::Folder);
        let pins = Pins::new(earlier, &count.eras, has_begun);
        let state = was.after(&count, pins.is_retired(self.next()), trust);
        if state == State::Ready {
            self.stamp.renew()?;
            writer.answers = RollCall::default();
        } else if state.takes_batches() {
            writer.pins = Some(pins);
        }
        self.enter(state);
        Ok(())
    }

    /// Stores the rescues that the roll call has shown. If one has replaced batches here, it stores
    /// none, and returns the first such epoch and the era that the last batch names.
    fn learn_rescues(&self, answers: &RollCall) -> tidemark_store::Result<Option<(Epoch, u64)>> {
        let mut eras = Genesis::clone(&self.eras());
        let missed = answers.missed_rescues(&eras);
        if missed.is_empty() {
            return Ok(None);
        }
        let follows = missed.iter().all(|it| eras.restore(it).is_ok());
        if let Some(last) = self.batches.last_sound()?
            && let Some(first) = eras.replaced_from(&last.header)
        {
            return Ok(Some((first, last.header.schedule.newest().era())));
        }
        if follows {
            missed.iter().try_for_each(|it| self.eras.add(it))?;
        }
        Ok(None)
    }

    /// Reads what an earlier roll call showed. A note has the first epoch that was replaced, and the era
    /// that the last batch named. A sound backup may have been copied over the folder since, and its
    /// batches from that epoch on name later eras.
    pub(super) fn recall_replaced(&self) -> tidemark_store::Result<()> {
        let file = self.folder.path().join(format!("{REPLACED}.records"));
        if !file.exists() {
            return Ok(());
        }
        let notes = Archive::open(&self.folder, REPLACED)?;
        let last = self.batches.last_sound()?.map(|it| it.header);
        for number in 0..notes.count() {
            let note = notes.read(number)?.expect("it was counted");
            let (first, era): (Epoch, u64) = decode(&note).expect(OURS);
            if let Some(last) = &last
                && last.epoch >= first
                && last.schedule.newest().era() <= era
            {
                self.enter(State::Replaced(first));
            }
        }
        Ok(())
    }

    fn enter(&self, state: State) {
        if self.state.send_replace(state) == state {
            return;
        }
        tracing::info!(?state, next = self.next().0, "changed state");
        match state {
            State::Disputed => {
                tracing::error!("the roll call shows rival handovers: {HOW_TO_MEND}")
            }
            State::Replaced(_) => {
                tracing::error!("a rescue replaced batches here: start again on an empty folder");
            }
            _ => {}
        }
    }
}
