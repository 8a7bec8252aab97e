//! The encoding of records in the write-ahead log, where a parcel has a short list as it does on a
//! link. All lanes share one table, so the log is a little smaller than what arrived.
//!
//! A *group* holds the records of one sync, in one of two forms. A *plain* group is the usual
//! encoding of their list, and is all that formats before `validator 6` know. A *short* group begins
//! with [`SHORT`], and then has each record in one of two ways:
//!
//! | first byte | then |
//! |---|---|
//! | [`RECORD`] | the record's usual encoding |
//! | [`PARCEL`] | the era, the signed header, the certificate shown, and a short list |
//!
//! A short list relies on those before it, back to the first that its [`LogEncoder`] wrote. So a new
//! encoder must begin at each place from which the log may later be read.

use std::sync::Arc;

use tidemark_types::{Limits, Parcel, decode};

use super::fields::{Malformed, put, put_number, take, take_number};
use super::table::Table;
use crate::Record;

/// No plain group begins so, since that would be its count of records.
const SHORT: [u8; 4] = [0xff; 4];
const RECORD: u8 = 0;
const PARCEL: u8 = 1;

/// Writes short groups.
#[derive(Default)]
pub struct LogEncoder(Table);

impl LogEncoder {
    /// The group for these records. It can be read only after all the earlier ones of this encoder.
    pub fn group<'a>(&mut self, records: impl IntoIterator<Item = &'a Record>) -> Vec<u8> {
        let mut out = SHORT.to_vec();
        for record in records {
            match parcel_in(record) {
                Some((era, parcel)) => {
                    out.push(PARCEL);
                    put_number(era, &mut out);
                    put(&(&parcel.signed, &parcel.shown), &mut out);
                    self.0.shorten(&parcel.submissions, &mut out);
                }
                None => put(&(RECORD, record), &mut out),
            }
        }
        out
    }
}

/// The era and the parcel, if the record is a parcel that a short list is sure to give back.
fn parcel_in(record: &Record) -> Option<(u64, &Parcel)> {
    let (era, inner) = match record {
        Record::InEra(era @ 1.., inner) => (*era, &**inner),
        _ => (0, record),
    };
    let Record::Parcel(parcel) = inner else {
        return None;
    };
    (parcel.submissions.len() <= Limits::LARGEST_PARCEL as usize).then_some((era, parcel))
}

/// The records in a log's groups, which may be of both forms and from any number of encoders.
pub fn read_log(
    groups: impl IntoIterator<Item = impl AsRef<[u8]>>,
) -> Result<Vec<Record>, Malformed> {
    let (mut table, mut records) = (Table::default(), Vec::new());
    for group in groups {
        let Some(mut rest) = group.as_ref().strip_prefix(&SHORT) else {
            records.extend(decode::<Vec<Record>>(group.as_ref()).map_err(|_| Malformed)?);
            continue;
        };
        while !rest.is_empty() {
            records.push(take_record(&mut table, &mut rest)?);
        }
    }
    Ok(records)
}

fn take_record(table: &mut Table, rest: &mut &[u8]) -> Result<Record, Malformed> {
    match take(rest)? {
        RECORD => take(rest),
        PARCEL => {
            let (era, (signed, shown)) = (take_number(rest)?, take(rest)?);
            let mut usual = Vec::new();
            table.expand(rest, &mut usual)?;
            let parcel = Parcel {
                signed,
                shown,
                submissions: take(&mut &usual[..])?,
            };
            Ok(Record::Parcel(Arc::new(parcel)).in_era(era))
        }
        _ => Err(Malformed),
    }
}
