# A spreadsheet's order changed another submitter

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With a no-break space between thousands, `assign 1 203 7 8` replaced the projects of submitter 1. With an empty cell for the submitter, the first project's number was taken for it.

**Cause.** Orders were split at any run of Unicode's spaces. So were vote lines with tabs.

**Fix.** Both use `files::fields`, which splits a line at one kind of separator, and refuses a field that is empty or has a space inside. `registry apply` names the first ten submitters that it changes.

**A failed cell** such as `#N/A` would pass for a comment, and take a submitter's projects away. We first refused what looked like an English error, which missed the German `#NV`, the `###` of a narrow column, and any error in a line with spaces.
No list of errors can be complete, so `fields_before_comment` says what a comment is instead: after an order, a `#` that stands alone, in the last cell. Vote lines have no comments, and look up each of their four fields, so they never had this fault.

**Options.** We could read `1 203` as 1203, but it could as well be two projects in one cell.

**Cost.** A line that mixes tabs and spaces as separators must be edited, and so must a comment such as `add KEY #alice`. With plain spaces throughout, `assign 1 203 7` is a valid order for submitter 1, and only the summary shows the slip.

**Tests.** `a_spreadsheets_order_changes_the_submitter_that_it_names_or_none`, `a_cell_that_failed_takes_no_assignment_away`, the seeded tests in `crates/types/src/files/fields.rs`, and the fuzz target `fields`.
