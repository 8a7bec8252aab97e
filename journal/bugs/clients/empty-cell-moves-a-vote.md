# A decimal comma and an empty cell moved a vote to another key

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `1799444825,5;3;;HASH` made key 5 vote for project 3.

**Cause.** Every separator counted at once, and empty fields were dropped.

**Fix.** A line has one kind of separator. An empty field, or one with another separator or a stray quote in it, is refused.

**Cost.** A line that mixes separators is refused.

**Tests.** `a_decimal_comma_and_an_empty_cell_never_make_another_vote`.
