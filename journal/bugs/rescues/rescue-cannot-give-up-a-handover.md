# A rescue that must give up a change of committee can be refused for ever

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A limit was changed while the anchor log was down, and then every validator lost its data folder. `--give-up-before` did not help, in two ways.
Nothing more was lost, but the mesh stayed stopped.

1. The log restarted on its own folder. Every `rescue sign` said to sign again once the others had tried.
2. The log was restored, with handovers that had been saved after the change. All signed, but `rescue submit` always said to sign afresh.

**Cause.** In the first, each signer answers the roll call with the era that its key folder records. The log does not count an answer from an era that nobody can
show it. In the second, the log takes no rescue while it knows of a handover that its batches have yet to reach.

**Fix.** Both rules keep a retired committee from undoing what came after it, so each yields only to those who may give the change up.

1. A signer whose `--give-up-before` covers all that was final there answers with the log's era. It never does so if it knows of a rescue that the log lacks. A forger
   gains nothing, since it could always name any era. Once a quorum has answered, the log takes batches, so a copy that is in reach is still anchored and not given up.
2. The log takes a rescue that drops a handover once a quorum of the *newest* committee has told the roll call that it has no batch from that handover on.
   Retired keys cannot say that. The earlier committee is then in office again, so the batches of it that are left need only their signatures.

**A wrong first try.** The log counted the lowest epoch that each validator had named, as it does to get ready. But newcomers name a low one
until they have caught up. A log that had heard them then went on taking the retired committee's batches on their signatures alone, long after the newcomers had begun.
It now counts each one's last answer: `newcomers_who_were_only_slow_to_catch_up_have_not_given_up_their_handover`.
That was not enough either, since whoever had recorded the first answers could play them back. We next let an answer take a validator back only if it was
lower than all its others (`0b89dde`). That still fell to a delayed answer, and refused real rescues, whose newcomers fall back to an epoch that they have named before.
So each answer now signs its time (`nor_have_they_if_their_first_answers_come_last`). A validator whose clock has been put back is heard after a restart of the log.

At first, too, a newcomer gave its word only while the log wanted headers. It wants none if the handover is the very next batch, so
a wholly new committee could not give that one up. A newcomer now gives its word once it has looked for copies.

**What else was considered.** The log could forget the handover once it is given up. But a roll call would then erase something for good, before any rescue had happened.

**Test.** Those in `crates/tidemark/tests/disks/lost_handover.rs`, and `a_rescue_undoes_a_handover_only_once_a_quorum_of_the_new_committee_has_given_it_up`, in
`crates/anchor/tests/anchor_log/retired.rs`.
