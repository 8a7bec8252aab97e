//! Reads a CSV file as a spreadsheet may have saved it, one row at a time.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use csv::StringRecord;
use encoding_rs_io::DecodeReaderBytes;

/// A table with a header. Empty rows, and the spaces around a cell, are ignored.
pub(crate) struct Sheet<R> {
    reader: csv::Reader<DecodeReaderBytes<R, Vec<u8>>>,
    header: Vec<String>,
    row: StringRecord,
    /// The present row's number. As in a spreadsheet, the first is 1.
    line: u64,
}

impl<R: Read> Sheet<R> {
    /// Reads the header, which must have two columns or more.
    pub fn open(source: R) -> Result<Self> {
        let mut sheet = Self {
            reader: csv::ReaderBuilder::new()
                .has_headers(false)
                .flexible(true)
                .from_reader(DecodeReaderBytes::new(source)),
            header: Vec::new(),
            row: StringRecord::new(),
            line: 0,
        };
        let width = sheet.read_row()?.context("the file is empty")?;
        let header = Vec::from_iter((0..width).map(|column| sheet.cell(column).to_lowercase()));
        ensure!(
            !header.concat().contains('\0'),
            "it is not text in UTF-8, or in UTF-16 with a byte order mark"
        );
        ensure!(
            width > 1,
            "its first line must name the columns, with commas between them, and not semicolons or tabs"
        );
        for (column, name) in header.iter().enumerate() {
            let is_new = name.is_empty() || !header[..column].contains(name);
            ensure!(is_new, "two columns are named {name:?}");
        }
        Ok(Self { header, ..sheet })
    }

    /// The columns' names, in lower case.
    pub fn header(&self) -> &[String] {
        &self.header
    }

    /// Moves to the next row, and returns whether there was one.
    pub fn advance(&mut self) -> Result<bool> {
        let width = self.read_row()?;
        ensure!(
            width <= Some(self.header.len()),
            "line {} has more cells than the header: is there a comma in a number?",
            self.line
        );
        Ok(width.is_some())
    }

    /// A cell of the present row, which is empty if the row is too short.
    pub fn cell(&self, column: usize) -> &str {
        self.row.get(column).unwrap_or_default().trim()
    }

    /// The present row's number. Lines with nothing on them are not counted.
    pub fn line(&self) -> u64 {
        self.line
    }

    /// Reads the next row that is not empty, and returns its width up to its last filled cell.
    fn read_row(&mut self) -> Result<Option<usize>> {
        while self.reader.read_record(&mut self.row)? {
            self.line += 1;
            if let Some(last) = (0..self.row.len()).rfind(|&it| !self.cell(it).is_empty()) {
                return Ok(Some(last + 1));
            }
        }
        Ok(None)
    }
}
