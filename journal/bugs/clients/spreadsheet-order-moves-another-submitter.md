# A spreadsheet's order changed another submitter

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With a no-break space between thousands, `assign 1 203 7 8` replaced the projects of submitter 1. With an empty cell for the submitter, the first project's number was taken for it.

**Cause.** Orders were split at any run of Unicode's spaces. So were vote lines with tabs.

**Fix.** Both use `files::fields`, which splits a line at one kind of separator, and refuses a field that is empty or has a space inside. A cell such as `#N/A` is refused too, since it would pass for a comment and take a submitter's projects away. `registry apply` names the first ten submitters that it changes.

**Options.** We could read `1 203` as 1203, but it could as well be two projects in one cell.

**Cost.** A line that mixes tabs and spaces as separators must be edited. With plain spaces throughout, `assign 1 203 7` is a valid order for submitter 1, and only the summary shows the slip.

**Tests.** `a_spreadsheets_order_changes_the_submitter_that_it_names_or_none`, the seeded tests in `crates/types/src/files/fields.rs`, and the fuzz target `fields`.
