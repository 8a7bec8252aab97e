# A dishonest registrar can take 1 to 4 GiB of each validator's memory

**Status:** open.  **Found by:** a review.

**How it shows.** Validators hold every amendment in memory. Applied ones may weigh 512 MiB, and expired ones as much again. Signatures weigh nothing, so tiny amendments with 32 each take four times their weight, though filling the room with those takes months.

**What was tried.** Nothing in code. The cure is to read old amendments from disk, and the protocol reads none. A smaller room, or a weight for signatures, could refuse what running networks have applied. The committee can replace the registrar at any time.

**Test.** `an_amendments_weight_covers_its_signatures`, in `crates/types/src/membership/tests.rs`, is expected to fail. It shows the factor of four.
