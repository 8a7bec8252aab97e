//! The files of a ceremony: the public ones that operators exchange, and the secrets that each keeps
//! beside its key.

use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidemark_ceremony::{Card, CeremonySecret, LetterBody, Operator, Roster};
use tidemark_types::files::{
    FileError, erase_secret, folder_of, is_written, read_key, read_secret, sync_folder_of,
    write_secret,
};
use tidemark_types::{Member, SecretKey};

use crate::output::read;

/// The folder of a ceremony's public files.
#[derive(Clone, Copy)]
pub struct PublicFiles<'a>(pub &'a Path);

impl PublicFiles<'_> {
    pub fn roster(self) -> Result<Roster> {
        let (dir, mut cards) = (self.0.display(), Vec::new());
        for entry in fs::read_dir(self.0).with_context(|| format!("cannot read {dir}"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == "card") {
                cards.push(read_card(&path)?);
            }
        }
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

fn read_card(path: &Path) -> Result<Card> {
    serde_json::from_slice(&read(path)?)
        .with_context(|| format!("{} is not a card", path.display()))
}

/// One operator's key, and the secrets that lie beside it.
pub struct PrivateFiles<'a> {
    key_file: &'a Path,
    key: SecretKey,
}

impl<'a> PrivateFiles<'a> {
    pub fn beside(key_file: &'a Path) -> Result<Self> {
        let key = read_key(key_file)?;
        Ok(Self { key_file, key })
    }

    /// This operator's card for a ceremony: the one in that folder, or else a new one with a new
    /// secret.
    pub fn card(&self, public: PublicFiles, name: &str) -> Result<Card> {
        let secret = CeremonySecret(rand::random());
        let card = Card::new(name, &self.key, &secret)?;
        let (dir, file) = (public.0.display(), public.file(name, "card"));
        if is_written(&file) {
            let card = read_card(&file)?;
            ensure!(
                card.key == self.key.public(),
                "another key has the name {name} in {dir}"
            );
            self.secret(&card)?;
            return Ok(card);
        }
        fs::create_dir_all(public.0).with_context(|| format!("cannot make {dir}"))?;
        ensure!(
            !folder_of(self.key_file)
                .canonicalize()?
                .starts_with(public.0.canonicalize()?),
            "{dir} is for public files, and your key is in it: choose another --dir"
        );
        self.write(&self.secret_file(&card), &secret.0)?;
        Ok(card)
    }

    pub fn operator<'r>(&self, roster: &'r Roster) -> Result<Operator<'r>> {
        let (_, card) = roster.card_of(&self.key.public())?;
        Ok(Operator::new(roster, &self.key, &self.secret(card)?)?)
    }

    /// Writes this operator's share of a closed ceremony's coin to `file`, and erases the secret that
    /// it came from. It can be repeated, even after a crash.
    ///
    /// The share gets its name only when the secret is gone. So whenever a validator erases a share,
    /// nothing is left from which to compute it again.
    pub fn keep_share(&self, public: PublicFiles, file: &Path) -> Result<()> {
        let roster = public.roster()?;
        let (_, card) = roster.card_of(&self.key.public())?;
        let (secret, unfinished) = (self.secret_file(card), file.with_extension("unfinished"));
        if secret.exists() || !(unfinished.exists() || file.exists()) {
            let operator = self.operator(&roster)?;
            let share = operator.finish(&public.letters(&roster)?, &public.letters(&roster)?)?;
            if file.exists() && read_secret(file)? != share {
                return Err(FileError::Taken(file.into()).into());
            }
            erase_secret(&unfinished)?;
            self.write(&unfinished, &share)?;
            erase_secret(&secret)?;
        }
        if unfinished.exists() {
            let renamed = fs::rename(&unfinished, file).and_then(|()| sync_folder_of(file));
            renamed.map_err(|why| FileError::Write(file.into(), why))?;
        }
        self.give_to_the_keys_owner(file)
    }

    fn secret(&self, card: &Card) -> Result<CeremonySecret> {
        let file = self.secret_file(card);
        ensure!(
            file.exists(),
            "your card's secret, {}, is gone, as it is once your share has been written: restore \
             the share from your backup, or hold a new ceremony in a new folder",
            file.display()
        );
        let secret = read_secret(&file)?.try_into();
        Ok(CeremonySecret(
            secret.map_err(|_| FileError::NotSecret(file))?,
        ))
    }

    fn secret_file(&self, card: &Card) -> PathBuf {
        let name = card.sealing_key.to_string();
        self.key_file
            .with_file_name(format!("ceremony-{}.secret", &name[..8]))
    }

    fn write(&self, file: &Path, secret: &[u8]) -> Result<()> {
        write_secret(file, secret)?;
        self.give_to_the_keys_owner(file)
    }

    /// Root may run a command for a validator that runs as another user, who must read what it wrote.
    fn give_to_the_keys_owner(&self, file: &Path) -> Result<()> {
        lchown(file, Some(self.key_file.metadata()?.uid()), None)
            .with_context(|| format!("cannot give {} to the key's owner", file.display()))
    }
}
