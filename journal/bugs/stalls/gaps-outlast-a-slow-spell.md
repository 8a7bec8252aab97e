# Gaps went on after a long spell of slow agreements had ended

**Status:** fixed, unless agreements took over 32 epochs.  **Found by:** reading [the rule that opens epochs ahead](../../void-epochs.md).

**How it showed.** In a scripted mesh, every agreement ended 45 s after its cutoff until epoch 40, and was then quick again. Votes counted in epochs 45 to 47, and
from 52 on. So it took 144 s until every epoch took votes. Nothing is lost: a vote for a gap is refused, or listed as late.

**Cause.** During the spell, digests ask for epochs that lie up to 60 s ahead, and those in between become gaps. That cannot be taken back. No agreement runs until the
first of those epochs ends. So the validators have no sign that the spell is over when they next choose an epoch, and skip ahead once more.

**Fix.** A slow mesh now [opens more epochs](../../open-epochs.md#slow-agreements-a-schedule-that-widens), and skips none.

*Wrong guess:* we had put the cost at 60 s, from the first cause alone.

**Test.** `votes_count_soon_after_a_long_spell_of_slow_agreements_has_ended`, in `crates/protocol/tests/counting/slow_agreements.rs`.
