//! A table of round trips between regions, such as `data/world-rtt.csv`.

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// Round trips between every two regions.
#[derive(Clone, Debug)]
pub struct RoundTrips(Vec<Vec<Duration>>);

impl RoundTrips {
    /// Reads a CSV file: a header, then for each region its name and its round trips in ms.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || std::fs::read_to_string(path)?.parse::<Self>();
        read().with_context(|| format!("cannot read round trips from {}", path.display()))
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
        let cell = |cell: &str| {
            let ms = cell.trim().parse::<f64>().ok();
            ms.and_then(|ms| Duration::try_from_secs_f64(ms / 1000.0).ok())
                .with_context(|| format!("{cell:?} is not a time in milliseconds"))
        };
        let lines = text.lines().skip(1).filter(|line| !line.trim().is_empty());
        let rows: Vec<Vec<_>> = lines
            .map(|line| line.split(',').skip(1).map(cell).collect())
            .collect::<Result<_>>()?;
        let square = !rows.is_empty() && rows.iter().all(|row| row.len() == rows.len());
        ensure!(
            square,
            "the table needs one row and one column for each region"
        );
        Ok(Self(rows))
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

    #[test]
    fn ragged_empty_and_negative_tables_are_refused() {
        for table in ["region,a,b\na,1,2\nb,1", "region", "region,a\na,-1"] {
            assert!(table.parse::<RoundTrips>().is_err(), "{table}");
        }
    }
}
