//! A new value for one of the [`Limits`], as a command line gives it.

use std::str::FromStr;

use serde_json::{Map, Value};

use crate::Limits;

/// A limit's name and its value, written as in `submitter_quota=16`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LimitSetting {
    name: String,
    value: u32,
}

impl FromStr for LimitSetting {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, value) = text.split_once('=').ok_or("expected NAME=N")?;
        let known = Limits::for_submitters(0).by_name();
        if !known.contains_key(name) {
            let names = Vec::from_iter(known.keys().map(String::as_str)).join(", ");
            return Err(format!("there is no limit named {name}, only {names}"));
        }
        let not_a_number = |_| format!("N must be a whole number from 0 to {}", u32::MAX);
        Ok(Self {
            name: name.into(),
            value: value.parse().map_err(not_a_number)?,
        })
    }
}

impl Limits {
    /// These limits with some changed. A genesis or an amendment checks that they fit together.
    #[must_use]
    pub fn with(self, settings: &[LimitSetting]) -> Self {
        let mut limits = self.by_name();
        limits.extend(settings.iter().map(|it| (it.name.clone(), it.value.into())));
        serde_json::from_value(limits.into()).expect("each setting names a limit")
    }

    fn by_name(self) -> Map<String, Value> {
        let named = serde_json::to_value(self).and_then(serde_json::from_value);
        let mut named: Map<_, _> = named.expect("limits are a struct");
        // JSON leaves this one out when it is 0.
        named.insert("compute_ms".into(), self.compute_ms.into());
        named
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setting_changes_the_limit_that_it_names_and_no_other() {
        let usual = Limits::for_submitters(0);
        let changed = usual.with(&["submitter_quota=16".parse().unwrap()]);
        assert_eq!(
            changed,
            Limits {
                submitter_quota: 16,
                ..usual
            }
        );
        for bad in ["window", "windows=3", "window=-1", "window=4294967296"] {
            assert!(bad.parse::<LimitSetting>().is_err(), "{bad}");
        }
    }
}
