//! The files of a ceremony: the public ones that operators exchange, and the secrets that each keeps
//! beside its key.

use std::fmt::Display;
use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_ceremony::proposed::{Outcome, Transcript};
use tidemark_ceremony::{Card, CeremonySecret, LetterBody, Operator, Roster};
use tidemark_client::printable;
use tidemark_types::files::{
    FileError, erase_secret, folder_of, is_written, make_durable, make_folder, read_json_text,
    read_key, read_secret, write_secret, write_whole,
};
use tidemark_types::{Hash, Member, SecretKey, decode, encode};

use crate::output::read;

pub const PROPOSAL: &str = "proposal.json";
const SECRET: &str = "secret";
const ENDORSED: &str = "endorsed";
const TRANSCRIPT: &str = "transcript";

/// The folder of a ceremony's public files.
#[derive(Clone, Copy)]
pub struct PublicFiles<'a>(pub &'a Path);

impl PublicFiles<'_> {
    pub fn roster(self) -> Result<Roster> {
        let (dir, mut cards) = (self.0.display(), Vec::new());
        for entry in fs::read_dir(self.0).with_context(|| format!("cannot read {dir}"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == "card") {
                cards.push(read_json(&path, "a card")?);
            }
        }
        ensure!(
            !cards.is_empty() || !self.0.join(PROPOSAL).exists(),
            "{dir} is a proposal's folder: give it to `tidemark ceremony join`"
        );
        Roster::new(cards).with_context(|| format!("cannot use the cards in {dir}"))
    }

    pub fn letters<M: LetterBody>(self, roster: &Roster) -> Result<Vec<M>> {
        let files = roster
            .cards()
            .iter()
            .map(|card| self.file(&card.name, M::FILE));
        let letters = files.map(|file| file.exists().then(|| read(&file)).transpose());
        Ok(roster.open(&letters.collect::<Result<Vec<_>>>()?)?)
    }

    /// The validators and the coin of a ceremony in which everyone has taken the `close` step.
    pub fn outcome(self) -> Result<(Vec<Member>, Vec<u8>)> {
        let roster = self.roster()?;
        Ok((roster.members(), roster.coin(&self.letters(&roster)?)?))
    }

    pub fn file(self, name: &str, kind: &str) -> PathBuf {
        self.0.join(name).with_extension(kind)
    }
}

/// Reads a file that should hold `what`, such as "a card".
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    // The parser's error may quote what another operator wrote.
    serde_json::from_str(&read_json_text(path)?).map_err(|why| {
        anyhow!(
            "{} is not {what}: {}",
            path.display(),
            printable(&why.to_string())
        )
    })
}

/// Writes a file so that a crash leaves all of it, or what was there before.
pub fn write_json_whole(path: &Path, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_string_pretty(value)? + "\n";
    Ok(write_whole(path, json.as_bytes())?)
}

/// One operator's key, and the secrets that lie beside it.
pub struct PrivateFiles<'a> {
    key_file: &'a Path,
    key: SecretKey,
}

impl<'a> PrivateFiles<'a> {
    pub fn beside(key_file: &'a Path) -> Result<Self> {
        let key = read_key(key_file)?;
        make_durable(key_file)?;
        Ok(Self { key_file, key })
    }

    /// This operator's card for a ceremony: the one in that folder, or else a new one with a new
    /// secret.
    pub fn card(&self, public: PublicFiles, name: &str) -> Result<Card> {
        let secret = CeremonySecret(rand::random());
        let card = Card::new(name, &self.key, &secret)?;
        let (dir, file) = (public.0.display(), public.file(name, "card"));
        if is_written(&file) {
            let card: Card = read_json(&file, "a card")?;
            ensure!(
                card.key == self.key.public(),
                "another key has the name {name} in {dir}"
            );
            self.secret(&card)?;
            return Ok(card);
        }
        make_folder(public.0).with_context(|| format!("cannot make {dir}"))?;
        self.check_apart_from(public.0)?;
        self.write(&self.file(card.sealing_key, SECRET), &secret.0)?;
        Ok(card)
    }

    /// Refuses a folder that will be passed to others, if our secrets would go with it.
    pub fn check_apart_from(&self, public: &Path) -> Result<()> {
        ensure!(
            !folder_of(self.key_file)
                .canonicalize()?
                .starts_with(public.canonicalize()?),
            "{} is for public files, and your key is in it: choose another folder",
            public.display()
        );
        Ok(())
    }

    pub fn operator<'r>(&self, roster: &'r Roster) -> Result<Operator<'r>> {
        let (_, card) = roster.card_of(&self.key.public())?;
        Ok(Operator::new(roster, &self.key, &self.secret(card)?)?)
    }

    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    /// This operator's secret for a proposal's ceremony, which is made if there is none.
    pub fn secret_for(&self, proposal: Hash) -> Result<CeremonySecret> {
        let file = self.file_for(proposal, SECRET);
        if !is_written(&file) {
            self.write(&file, &rand::random::<[u8; 32]>())?;
        }
        make_durable(&file)?;
        Ok(CeremonySecret(read_32_bytes(&file)?))
    }

    /// The hash of the transcript that this operator has endorsed for a proposal.
    pub fn promised(&self, proposal: Hash) -> Result<Option<Hash>> {
        Ok(self.read_if_written(proposal, ENDORSED)?.map(Hash))
    }

    /// That transcript itself, unless an earlier release kept only its hash.
    pub fn endorsed(&self, proposal: Hash) -> Result<Option<Transcript>> {
        let file = self.file_for(proposal, TRANSCRIPT);
        let read = || Ok(decode(&read_secret(&file)?)?);
        is_written(&file).then(read).transpose()
    }

    /// Records both for good. Like a secret, neither is ever written over another.
    pub fn promise(&self, proposal: Hash, transcript: &Transcript) -> Result<()> {
        self.write(&self.file_for(proposal, ENDORSED), &transcript.hash().0)?;
        self.write(&self.file_for(proposal, TRANSCRIPT), &encode(transcript))
    }

    /// Writes this operator's share of a proposal's coin to `file`, in place of its secret.
    pub fn keep_share_of(&self, proposal: Hash, outcome: &Outcome, file: &Path) -> Result<()> {
        let written = || {
            let share = read_secret(file).ok();
            share.filter(|it| outcome.is_share_of(&self.key.public(), it))
        };
        let secret_file = self.file_for(proposal, SECRET);
        self.exchange_for_share(&secret_file, file, || {
            let secret = self.read_if_written(proposal, SECRET)?.map(CeremonySecret);
            let share = written().map_or_else(|| outcome.share(&self.key, secret.as_ref()), Ok);
            share.ok().with_context(|| secret_is_gone(&secret_file))
        })?;
        ensure!(written().is_some(), FileError::Taken(file.into()));
        Ok(())
    }

    /// The same for a ceremony by hand, in which everyone has taken the `close` step.
    pub fn keep_share(&self, public: PublicFiles, file: &Path) -> Result<()> {
        let roster = public.roster()?;
        let (_, card) = roster.card_of(&self.key.public())?;
        self.exchange_for_share(&self.file(card.sealing_key, SECRET), file, || {
            let operator = self.operator(&roster)?;
            Ok(operator.finish(&public.letters(&roster)?, &public.letters(&roster)?)?)
        })
    }

    /// Writes a share to `file`, and erases the secret that it came from. It can be repeated, even
    /// after a crash.
    ///
    /// The share gets its name only when the secret is gone. So whenever a validator erases a share,
    /// no secret is left from which to compute it again.
    fn exchange_for_share(
        &self,
        secret: &Path,
        file: &Path,
        compute: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Result<()> {
        let unfinished = file.with_extension("unfinished");
        if secret.exists() || !(is_written(&unfinished) || file.exists()) {
            let share = compute()?;
            if file.exists() && read_secret(file)? != share {
                return Err(FileError::Taken(file.into()).into());
            }
            erase_secret(&unfinished)?;
            self.write(&unfinished, &share)?;
        }
        if unfinished.exists() {
            // Even if it is gone, since an earlier try may have failed to sync that.
            erase_secret(secret)?;
            fs::rename(&unfinished, file).map_err(|why| FileError::Write(file.into(), why))?;
        }
        make_durable(file)?;
        self.give_to_the_keys_owner(file)
    }

    fn secret(&self, card: &Card) -> Result<CeremonySecret> {
        let file = self.file(card.sealing_key, SECRET);
        ensure!(file.exists(), secret_is_gone(&file));
        Ok(CeremonySecret(read_32_bytes(&file)?))
    }

    /// A file beside the key, for the ceremony that a card's key or a proposal's hash identifies.
    fn file(&self, ceremony: impl Display, kind: &str) -> PathBuf {
        self.key_file
            .with_file_name(format!("ceremony-{ceremony:.8}.{kind}"))
    }

    /// The same for a proposal. Its proposer can choose the first digits of its hash, and another key
    /// may lie beside ours. A ceremony that an earlier release began keeps its shorter names.
    fn file_for(&self, proposal: Hash, kind: &str) -> PathBuf {
        let name = format!("ceremony-{proposal}-{:.8}.{kind}", self.key.public());
        let short = Some(self.file(proposal, kind)).filter(|it| it.exists());
        short.unwrap_or_else(|| self.key_file.with_file_name(name))
    }

    fn read_if_written(&self, proposal: Hash, kind: &str) -> Result<Option<[u8; 32]>> {
        let file = self.file_for(proposal, kind);
        is_written(&file).then(|| read_32_bytes(&file)).transpose()
    }

    fn write(&self, file: &Path, secret: &[u8]) -> Result<()> {
        write_secret(file, secret)?;
        self.give_to_the_keys_owner(file)
    }

    /// Runs `write`, and lets the key's owner read those of these files that it creates, whatever the umask.
    pub fn creating<T>(&self, files: &[&Path], write: impl FnOnce() -> Result<T>) -> Result<T> {
        let absent = Vec::from_iter(files.iter().filter(|it| !it.exists()));
        let written = write();
        for file in absent {
            if file.metadata().is_ok_and(|it| it.mode() & 0o004 == 0) {
                self.give_to_the_keys_owner(file)?;
            }
        }
        written
    }

    /// Root may run a command for a validator that runs as another user, who must read what it wrote.
    pub fn give_to_the_keys_owner(&self, file: &Path) -> Result<()> {
        lchown(file, Some(self.key_file.metadata()?.uid()), None)
            .with_context(|| format!("cannot give {} to the key's owner", file.display()))
    }
}

fn read_32_bytes(file: &Path) -> Result<[u8; 32]> {
    let bytes = read_secret(file)?.try_into();
    Ok(bytes.map_err(|_| FileError::NotSecret(file.into()))?)
}

fn secret_is_gone(file: &Path) -> String {
    format!(
        "your card's secret, {}, is gone, as it is once your share has been written: restore the \
         share from your backup, or hold a new ceremony in a new folder",
        file.display()
    )
}
