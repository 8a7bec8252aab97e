//! A trace is the traffic for one run. It is either generated from a seed, or read from a folder
//! with `workload.json` and `trace.csv`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use tidemark_types::Charter;
use tidemark_types::files::read_text;

use super::generate::{Assignments, Generator, Row};
use super::{Spec, Workload};
use crate::sheet::Sheet;

const SPEC_FILE: &str = "workload.json";
const ROWS_FILE: &str = "trace.csv";
const COLUMNS: [&str; 7] = [
    "at_ms",
    "submitter",
    "project",
    "epoch",
    "variant",
    "validator",
    "forged",
];

/// Traffic to replay.
#[derive(Clone, Debug)]
pub struct Trace {
    /// Its size and its faults. Lowering `epochs` cuts the trace short.
    pub spec: Spec,
    /// The share of the submitters that send in each epoch, counting from submitter 0. The last
    /// share holds for all later epochs. If there is none, everyone sends.
    pub shares: Vec<f64>,
    source: TraceSource,
}

#[derive(Clone, Debug)]
enum TraceSource {
    Generated {
        workload: Workload,
        seed: u64,
        assignments: Assignments,
    },
    File {
        path: PathBuf,
        epochs: u64,
    },
}

impl Trace {
    /// A named workload at the size of `spec`. One seed always gives the same rows.
    pub fn generate(workload: Workload, spec: Spec, seed: u64) -> Self {
        Self {
            spec,
            shares: Vec::new(),
            source: TraceSource::Generated {
                workload,
                seed,
                assignments: [].into(),
            },
        }
    }

    /// The same for a mesh that may have been founded for another workload or size. A submitter
    /// sends for the projects that it is assigned to there. A trace from a folder is left as it is.
    #[must_use]
    pub fn assigned_by(mut self, charter: &Charter) -> Self {
        if let TraceSource::Generated { assignments, .. } = &mut self.source {
            *assignments = charter.assignments.as_slice().into();
        }
        self
    }

    /// A trace that is quick to read, and in which everyone sends who ever does in this one.
    pub(crate) fn with_everyone(&self) -> Self {
        let mut trace = self.clone();
        trace.shares.clear();
        if let TraceSource::Generated { .. } = trace.source {
            trace.spec.epochs = 1;
        }
        trace
    }

    /// The projects that each submitter sends for. A trace from a folder does not say.
    pub fn assignments(&self) -> Result<Option<Assignments>> {
        self.spec.check()?;
        let TraceSource::Generated {
            workload,
            seed,
            assignments,
        } = &self.source
        else {
            return Ok(None);
        };
        Ok(Some(
            Generator::new(*workload, self.spec.clone(), *seed, assignments.clone()).assignments(),
        ))
    }

    /// The trace kept in `folder`.
    pub fn open(folder: &Path) -> Result<Self> {
        let spec_path = folder.join(SPEC_FILE);
        let text = read_text(&spec_path)?;
        let read_spec = || -> Result<Spec> {
            let mut spec: Spec = serde_json::from_str(&text)?;
            spec.check()?;
            spec.faults.sort_by_key(|fault| fault.at_ms);
            Ok(spec)
        };
        let spec = read_spec().with_context(|| format!("can't read {}", spec_path.display()))?;
        let source = TraceSource::File {
            path: folder.join(ROWS_FILE),
            epochs: spec.epochs,
        };
        let trace = Self {
            spec,
            shares: Vec::new(),
            source,
        };
        // A missing file or a wrong header should be reported before a mesh is started for it.
        trace.rows()?.next().transpose()?;
        Ok(trace)
    }

    /// Writes the trace to `folder`, for [`Trace::open`].
    pub fn save(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        fs::write(
            folder.join(SPEC_FILE),
            serde_json::to_vec_pretty(&self.spec)?,
        )?;
        let mut file = csv::Writer::from_path(folder.join(ROWS_FILE))?;
        for row in self.rows()? {
            file.serialize(row?)?;
        }
        Ok(file.flush()?)
    }

    /// The rows in order of time.
    pub fn rows(&self) -> Result<impl Iterator<Item = Result<Row>> + Send + use<>> {
        let sound = self.shares.iter().all(|share| (0.0..=1.0).contains(share));
        ensure!(sound, "a share of the submitters must be from 0 to 1");
        let (shares, spec) = (self.shares.clone(), self.spec.clone());
        let is_sent = move |row: &Row| {
            let share = shares
                .get((row.at_ms / spec.epoch_ms) as usize)
                .or(shares.last());
            share.is_none_or(|share| f64::from(row.submitter) < share * f64::from(spec.submitters))
        };
        Ok(self
            .all_rows()?
            .filter(move |row| row.as_ref().map_or(true, &is_sent)))
    }

    fn all_rows(&self) -> Result<Box<dyn Iterator<Item = Result<Row>> + Send>> {
        match &self.source {
            TraceSource::Generated {
                workload,
                seed,
                assignments,
            } => {
                self.spec.check()?;
                Ok(Box::new(
                    Generator::new(*workload, self.spec.clone(), *seed, assignments.clone())
                        .rows()
                        .map(Ok),
                ))
            }
            TraceSource::File { path, epochs } => {
                // A whole trace may end with stragglers, sent after its last cutoff.
                let end_ms = (self.spec.epochs < *epochs).then(|| self.spec.duration_ms());
                let past_end = move |row: &Row| end_ms.is_some_and(|end| row.at_ms >= end);
                let rows = read_rows(path.clone())?;
                Ok(Box::new(
                    rows.take_while(move |row| !row.as_ref().is_ok_and(past_end)),
                ))
            }
        }
    }
}

fn read_rows(path: PathBuf) -> Result<impl Iterator<Item = Result<Row>>> {
    let unreadable = |path: &Path| format!("can't read {}", path.display());
    let mut file = RowsFile::open(&path).with_context(|| unreadable(&path))?;
    let mut previous_ms = 0;
    let mut next = move || {
        let Some(row) = file.next_row().with_context(|| unreadable(&path))? else {
            return Ok(None);
        };
        ensure!(
            row.at_ms >= previous_ms,
            "line {} of {} goes back in time: sort it by at_ms",
            file.sheet.line(),
            path.display()
        );
        previous_ms = row.at_ms;
        Ok(Some(row))
    };
    Ok(std::iter::from_fn(move || next().transpose()))
}

/// An open `trace.csv`.
struct RowsFile {
    sheet: Sheet<File>,
    /// Where it has each of [`COLUMNS`].
    places: Vec<usize>,
}

impl RowsFile {
    fn open(path: &Path) -> Result<Self> {
        let sheet = Sheet::open(File::open(path)?)?;
        let place = |name| {
            let place = sheet.header().iter().position(|it| it == name);
            place.with_context(|| format!("its first line names no column {name}"))
        };
        let places = COLUMNS.into_iter().map(place).collect::<Result<_>>()?;
        Ok(Self { sheet, places })
    }

    fn next_row(&mut self) -> Result<Option<Row>> {
        if !self.sheet.advance()? {
            return Ok(None);
        }
        Ok(Some(Row {
            at_ms: self.number(0)?,
            submitter: self.number(1)?,
            project: self.number(2)?,
            epoch: self.number(3)?,
            variant: self.number(4)?,
            validator: self.number(5)?,
            forged: self.number(6)?,
        }))
    }

    fn number<T: FromStr>(&self, column: usize) -> Result<T> {
        let (cell, line) = (self.sheet.cell(self.places[column]), self.sheet.line());
        cell.parse().ok().with_context(|| {
            let name = COLUMNS[column];
            format!("line {line} has {cell:?} for {name}, which is not a whole number in its range")
        })
    }
}
