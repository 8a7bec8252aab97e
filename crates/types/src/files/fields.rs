//! Splits a line that a person typed, or a spreadsheet saved, so that no field can move into another's place.

const SEPARATORS: [char; 3] = [';', ',', '\t'];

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
    #[error(
        "a # may be a spreadsheet's error, such as #N/A or ###: correct that cell. If it is a comment, put a space on each side of the #, and no other cell after it"
    )]
    DoubtfulComment,
}

/// A line's fields. Semicolons, commas, tabs or plain spaces separate them, but only one kind does
/// in a line. A field may be in double quotes. None is empty, or has a space of any kind inside.
pub fn fields(line: &str) -> Result<Vec<&str>, FieldError> {
    let line = line.trim();
    let cells = match separator_of(line) {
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

/// The [`fields`] of a line that may end with a comment, or be one.
///
/// A spreadsheet's errors begin with `#` too, and differ by language: `#N/A`, `#NV`, `#ИМЯ?`, `###`. None
/// has a space after it. So after a field, only a `#` that stands alone begins a comment, and only in the
/// last cell.
pub fn fields_before_comment(line: &str) -> Result<Vec<&str>, FieldError> {
    let Some((before, comment)) = line.split_once('#') else {
        return fields(line);
    };
    let is_break = |it: char| it.is_whitespace() || SEPARATORS.contains(&it);
    let has_later_cell = |separator: char| {
        let mut later = comment.split(separator).skip(1);
        later.any(|it| !unquoted(it).is_empty())
    };
    let is_comment = if before.trim().is_empty() {
        // People also write `#revoke 7` and `#######`. No error has a small letter.
        let (word, rest) = comment.split_at(comment.find(is_break).unwrap_or(comment.len()));
        let is_error = word.contains(char::is_alphabetic) && !word.contains(char::is_lowercase);
        let is_too_wide = !word.is_empty() && word.chars().all(|it| it == '#');
        !(is_error || is_too_wide && rest.starts_with(SEPARATORS) && !rest.chars().all(is_break))
    } else {
        before.ends_with(is_break)
            && comment.starts_with(' ')
            && !separator_of(before.trim_start()).is_some_and(has_later_cell)
    };
    match is_comment {
        true => fields(before),
        false => Err(FieldError::DoubtfulComment),
    }
}

/// What separates a line's cells, unless spaces do.
fn separator_of(line: &str) -> Option<char> {
    SEPARATORS.into_iter().find(|&it| line.contains(it))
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

    #[test]
    fn a_spreadsheets_error_in_any_cell_is_no_comment() {
        let errors = "#N/A #NV #REF! #DIV/0! #¡VALOR! #ИМЯ? #名前? #GETTING_DATA ### ########";
        let errors = Vec::from_iter(errors.split(' '));
        for (mut row, mut draw) in rows() {
            let at = draw.random_range(0..row.len());
            row[at] = errors.choose(&mut draw).unwrap();
            let mut lines = vec![saved_by_a_spreadsheet(&row, &mut draw)];
            if at == 0 && row[0].starts_with("##") {
                // With a space after it, this is how people write a heading.
                lines = vec![row.join("\t"), row.join(",")];
            } else {
                lines.push(row.join(" "));
            }
            for line in lines {
                assert!(fields_before_comment(&line).is_err(), "{line:?}");
            }
        }
    }

    #[test]
    fn a_comment_hides_no_cell() {
        for line in ["a,1,#,7", "a,1,#", "a;# of 3;7", "a\t# x\t7", "a 1# 7"] {
            let outcome = fields_before_comment(line);
            assert_eq!(outcome, Err(FieldError::DoubtfulComment), "{line:?}");
        }
    }

    #[test]
    fn comments_that_people_write_are_left_out() {
        for line in ["#", "# A, b", "#revoke 7", "#####,,", "## New", " #-- x"] {
            assert_eq!(fields_before_comment(line), Ok(vec![]), "{line:?}");
        }
        for line in ["a 1 # N/A, or; #2", "a 1\t# x, y", "a,1,,# x; y,,"] {
            assert_eq!(fields_before_comment(line), Ok(vec!["a", "1"]), "{line:?}");
        }
    }
}
