# An amendment did something other than what was ordered

Commands were not safe to run twice, orders in one file undid each other, or signatures were not kept. See [amendments](../../amendments.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [A repeated `add` took a submitter's assignments away](add-drops-assignments.md) | a tester on real processes |
| [A later `add` undid a revocation in the same file, and the command reported success](add-undoes-a-revocation.md) | a tester on real processes |
| [A client that was cut off called its own applied amendment stale, and `registry apply` applied it again](amend-calls-its-own-amendment-stale.md) | a tester on real processes |
| [`registry apply` failed in a short outage, and its amendment took effect all the same](amend-gives-up-in-an-outage.md) | a tester on real processes |
| [`amend show` did not list an address that an amendment dropped](amend-show-hides-a-dropped-address.md) | a tester on real processes |
| [`amend sign` failed if its validator had just stalled](amend-sign-fails-at-a-hiccup.md) | a run of the tests |
| [`amend submit` failed when it was run again](amend-submit-cannot-be-run-again.md) | a review |
| [A command waited for an amendment that no running validator had](amendment-handed-in-once.md) | a tester on real processes |
| [No validator took an amendment during an outage](amendment-refused-in-an-outage.md) | a test |
| [A change was reported as done while a rescue could still undo it](applied-before-anchored.md) | a review |
| [`registry submit` called a revocation applied that never was](draft-passes-for-applied.md) | a tester on real processes |
| [An expired draft was called ready while the anchor log was down](expired-draft-passes-for-good.md) | a tester on real processes |
| [A liar could have a validator keep an amendment without its signature](fetched-amendment-is-unsigned.md) | a review |
| [The amendment of an interrupted `registry apply` could undo what the next run reported](interrupted-amendment-undoes-a-revocation.md) | a tester on real processes |
| [The anchor log kept an amendment with too few signatures](log-keeps-stripped-amendment.md) | a tester on real processes |
| [A long file of orders had the minority's hash signed](long-orders-elect-the-minority.md) | an independent test |
| [`registry apply` reported success for orders that it had not read](orders-behind-a-comment.md) | a review, on real processes |
| [`registry apply` could not be run again](orders-cannot-be-run-again.md) | a review |
| [The README did not say that one registrar's key can decide every result](readme-hides-whom-to-trust.md) | a review |
| [The registry's commands failed at once if no server called its last batch the latest](registry-unreadable-in-an-outage.md) | a review |
| [A key that a file of orders had replaced could be registered again](replaced-key-registers-again.md) | a tester on real processes |
| [A rerun of `registry apply` made an amendment that nobody had ordered](rerun-sends-an-empty-amendment.md) | the outside check |
| [`registry submit`, run again, did not wait for the change to be safe](resubmitted-draft-is-not-awaited.md) | an independent test |
| [`registry review` named keys that never signed](review-names-keys-that-never-signed.md) | an independent test |
| [A revocation that was run again destroyed the key that had replaced it](revocation-destroys-its-replacement.md) | a tester on real processes |
| [A key that one file brought in and revoked could be added later](revoked-key-can-be-added.md) | a tester on real processes |
| [`registry apply` said that a key was revoked while it was alive](revoked-key-is-alive.md) | a review |
| [Two amendments at once blocked every change of committee for a day](rival-amendments.md) | a tester on real processes |
| [The registrar's copy of a large amendment could not be handed to a validator](saved-amendment-is-too-large.md) | a tester on real processes |
| [A second copy of the registrar's key undid a confirmed revocation](second-key-copy-undoes-a-revocation.md) | a tester on real processes |
| [Short answers ended the search for a signed copy of an amendment](short-answers-end-the-search-for-signatures.md) | a review |
| [A signed draft undid a revocation that `registry apply` had confirmed](sign-leaves-note-stale.md) | a tester on real processes |
| [A stranger could replace the signatures on the anchor log's amendments](stranger-rewrites-amendments.md) | a tester on real processes |
| [If only peers had an unsigned amendment, new disks and a rescued mesh still halted](unsigned-amendment-from-peers.md) | a tester on real processes |
| [One liar could make an amendment's signature vanish](unsigned-amendment-strands-the-log.md) | a review, and then a tester on real processes |
| [If no copy of an amendment had its signature, new disks never caught up](unsigned-amendments-halt-an-upgrade.md) | a tester on real processes |
| [An old file that revoked and then replaced took a later key away](revoke-then-replace-passes-both-guards.md) | an independent test of gateways, voting clients and orders |
| [A full registry could not revoke a stolen key](full-registry-cannot-revoke.md) | a tester on real processes |
