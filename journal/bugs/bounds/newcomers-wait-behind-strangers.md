# A flood from many addresses can delay a newcomer's introduction

**Status:** open.  **Found by:** a review.

**How it showed.** Strangers call a validator's peer port from over 512 addresses. A newcomer's news of a handover then takes about 8 s to be
heard, and now and then over 30 s. It calls until it is.

**Cause.** The listener has missed the handover, so it cannot tell the newcomer's key from a stranger's until it has checked the news.

**What was tried.** [Keys that it knows](introductions-wait-behind-strangers.md) now pass the strangers. So one validator that stayed is enough to
bring the news, and so is the anchor log.

**Test.** `nor_does_a_newcomer_wait_behind_strangers`, in `crates/node/src/peers/crowds.rs`, is expected to fail.
