# A proposer's hints could override addresses that the operators sign

**Status:** fixed.  **Found by:** a review.

**How it showed.** A proposal could give a validator one address in the council, and another in the hints that go into a newcomer's settings, where it wins.

**Cause.** Nothing compared the two.

**Fix.** Such a second peer address is refused. A newcomer's `mesh.json` takes the council's URL where there is one.

**Cost.** None.

**Test.** `a_proposer_can_put_no_other_text_where_an_address_belongs` shows the refusal.
