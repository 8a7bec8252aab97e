//! A table of round trips between regions, such as `data/world-rtt.csv`.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::sheet::Sheet;

/// A longer round trip is a mistake, and could overflow a clock.
const LONGEST: Duration = Duration::from_secs(24 * 3600);

/// Round trips between every two regions.
#[derive(Clone, Debug)]
pub struct RoundTrips(Vec<Vec<Duration>>);

impl RoundTrips {
    /// Reads a CSV file. Its header names the regions, and so numbers them. Each row, in any order,
    /// has a region's name and its round trips in milliseconds.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Self::parse(File::open(path)?);
        read().with_context(|| format!("cannot read round trips from {}", path.display()))
    }

    fn parse(source: impl Read) -> Result<Self> {
        let mut sheet = Sheet::open(source)?;
        let regions = sheet.header()[1..].to_vec();
        let mut rows = vec![None; regions.len()];
        while sheet.advance()? {
            let from = sheet.cell(0).to_lowercase();
            let place = regions.iter().position(|region| *region == from);
            let place = place.with_context(|| {
                format!("there is a row for {from:?}, but the first line names only {regions:?}")
            })?;
            let time = |(to, column)| {
                let cell = sheet.cell(column);
                let ms = cell.parse::<f64>().ok();
                let time = ms.and_then(|ms| Duration::try_from_secs_f64(ms / 1000.0).ok());
                time.filter(|time| *time <= LONGEST).with_context(|| {
                    format!("{cell:?}, from {from:?} to {to:?}, is not a time in milliseconds")
                })
            };
            let row: Vec<_> = regions.iter().zip(1..).map(time).collect::<Result<_>>()?;
            let is_new = rows[place].replace(row).is_none();
            ensure!(is_new, "there are two rows for {from:?}");
        }
        let present = |(row, region): (Option<_>, _)| {
            row.with_context(|| format!("there is no row for {region:?}"))
        };
        let rows = rows.into_iter().zip(&regions).map(present);
        rows.collect::<Result<_>>().map(Self)
    }

    /// How many regions there are.
    pub fn regions(&self) -> usize {
        self.0.len()
    }

    /// Half the round trip. Numbers past the last region wrap around.
    pub fn one_way(&self, from: usize, to: usize) -> Duration {
        self.0[from % self.regions()][to % self.regions()] / 2
    }
}

/// One region, with no delay inside it.
impl Default for RoundTrips {
    fn default() -> Self {
        Self(vec![vec![Duration::ZERO]])
    }
}

impl FromStr for RoundTrips {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::parse(text.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ninth_validator_shares_the_first_region_of_the_world() {
        let world: RoundTrips = include_str!("../../../../data/world-rtt.csv")
            .parse()
            .unwrap();
        assert_eq!(world.one_way(8, 1), Duration::from_millis(32));
    }

    fn saved(bytes: impl AsRef<[u8]>) -> Result<Vec<Vec<Duration>>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        RoundTrips::read(file.path()).map(|table| table.0)
    }

    #[test]
    fn a_table_is_read_by_its_labels_however_a_spreadsheet_sorted_and_saved_it() {
        let meant = [[1, 20], [30, 4]].map(|row| row.map(Duration::from_millis));
        for text in [
            "region,west,east\neast,30,4\nwest,1,20",
            "region,west,east\rwest,1,20\reast,30,4\r",
            "\u{feff},West,East,,\r\n,,,,\r\nwest , 1,20.0,,\r\nEAST,30,4,,\r\n,,,,\r\n",
            "to,\"west, US\",east\n\"west, US\",\"1\",20\neast,30,4",
        ] {
            assert_eq!(saved(text).unwrap(), meant, "{text:?}");
            let marked = format!("\u{feff}{}", text.trim_start_matches('\u{feff}'));
            let utf16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
            assert_eq!(saved(utf16).unwrap(), meant, "{text:?}");
        }
    }

    #[test]
    fn a_table_that_could_be_misread_is_refused_with_the_cause() {
        for (text, cause) in [
            ("r,a,b\na,1,2\nc,2,1", "a row for \"c\""),
            ("r,a,b\na,1,2\na,2,1", "two rows for \"a\""),
            ("r,a,a\na,1,2\na,2,1", "two columns are named \"a\""),
            ("r,a,b\na,1,2", "no row for \"b\""),
            ("r,a,b\na,1,2\nb,,1", "from \"b\" to \"a\""),
            ("r,a\na,1,5", "a comma in a number"),
            ("r,a\na,1e18", "not a time"),
            ("r;a\na;1,5", "semicolons"),
            (
                "Round trips,,\nr,a\na,1",
                "first line must name the columns",
            ),
        ] {
            let error = format!("{:#}", saved(text).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn ragged_empty_and_negative_tables_are_refused() {
        for table in ["region,a,b\na,1,2\nb,1", "region", "region,a\na,-1"] {
            assert!(table.parse::<RoundTrips>().is_err(), "{table}");
        }
    }
}
