//! Splits a line that a person typed, or a spreadsheet saved, so that no field can move into another's place.

/// Why a line cannot be split. It quotes nothing, since the line may hold a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum FieldError {
    #[error("field {0} is empty: fill it in, or put only one separator between fields")]
    Empty(usize),
    #[error(
        "field {0} has a space, a tab, a comma or a quote inside: use one kind of separator in a line, and write numbers as 1203 or 60.5"
    )]
    Divided(usize),
}

/// A line's fields. Semicolons, commas, tabs or plain spaces separate them, but only one kind does
/// in a line. A field may be in double quotes. None is empty, or has a space of any kind inside.
pub fn fields(line: &str) -> Result<Vec<&str>, FieldError> {
    let line = line.trim();
    let cells = match [';', ',', '\t'].into_iter().find(|&it| line.contains(it)) {
        Some(separator) => Vec::from_iter(line.split(separator)),
        None => Vec::from_iter(line.split(' ').filter(|it| !it.is_empty())),
    };
    let mut fields = Vec::from_iter(cells.into_iter().map(unquoted));
    // A spreadsheet fills each row up to the width of its widest.
    while fields.pop_if(|it| it.is_empty()).is_some() {}
    for (number, field) in (1..).zip(&fields) {
        if field.is_empty() {
            return Err(FieldError::Empty(number));
        } else if field.contains([',', '"']) || field.contains(char::is_whitespace) {
            return Err(FieldError::Divided(number));
        }
    }
    Ok(fields)
}

fn unquoted(cell: &str) -> &str {
    let cell = cell.trim();
    let inside = cell.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    inside.unwrap_or(cell).trim()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Some rows, each with the generator that draws the rest of its case.
    fn rows() -> impl Iterator<Item = (Vec<&'static str>, StdRng)> {
        (0..5000).map(StdRng::seed_from_u64).map(|mut draw| {
            let words = ["assign", "1203", "60.5", "eth-usdc", "12:00:00Z", "Zoë"];
            let row = (0..draw.random_range(3..8)).map(|_| *words.choose(&mut draw).unwrap());
            (row.collect(), draw)
        })
    }

    fn saved_by_a_spreadsheet(row: &[&str], draw: &mut StdRng) -> String {
        let separator = [";", ",", "\t", "; ", ", ", " \t"].choose(draw).unwrap();
        let quotes_all: bool = draw.random();
        let cells = row.iter().map(|it| match quotes_all || it.contains(',') {
            true => format!("\"{it}\""),
            false => it.to_string(),
        });
        Vec::from_iter(cells).join(separator) + &separator.repeat(draw.random_range(0..3)) + "\r\n"
    }

    #[test]
    fn a_row_is_read_back_however_it_was_typed_or_saved() {
        for (row, mut draw) in rows() {
            let typed = format!("\t{} ", row.join(&" ".repeat(draw.random_range(1..4))));
            for line in [typed, saved_by_a_spreadsheet(&row, &mut draw)] {
                assert_eq!(fields(&line).as_ref(), Ok(&row), "{line:?}");
            }
        }
    }

    #[test]
    fn a_cell_that_is_empty_or_has_grouped_digits_is_refused_by_its_number() {
        for (mut row, mut draw) in rows() {
            let at = draw.random_range(1..row.len() - 1);
            let cells = ["", "1 203", "1\u{a0}203", "1\u{202f}203", "1,203"];
            row[at] = cells.choose(&mut draw).unwrap();
            let line = saved_by_a_spreadsheet(&row, &mut draw);
            match row[at] {
                "" => assert_eq!(fields(&line), Err(FieldError::Empty(at + 1))),
                // Its comma can pass for the separator, and then an earlier field is blamed.
                "1,203" => assert!(fields(&line).is_err(), "{line:?}"),
                _ => assert_eq!(fields(&line), Err(FieldError::Divided(at + 1))),
            }
        }
    }
}
