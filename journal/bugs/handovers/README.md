# A change of committee left someone out, or a leaver was still believed

Keys and addresses outlive their committee, and newcomers may be absent. See [eras](../../eras.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [A benched validator stopped following the chain](benched-falls-behind.md) | a tester on real processes |
| [A client believed the URLs of validators that had just left](clients-believe-leavers-for-twenty-seconds.md) | a review |
| [An idle validator refused a competing change of committee as `busy`](competing-change-is-told-busy.md) | a tester on real processes |
| [A proposed council could outgrow its limit once it had its coin](council-outgrows-its-limit.md) | a review |
| [A validator that had been away refused good submissions for good, by its old registry](final-refusal-by-old-registry.md) | the outside check |
| [A client that started from a newcomer's URL could not find the committee without the log](first-url-is-not-asked-for-handovers.md) | a tester on real processes |
| [An amendment could give a validator a founder's address](founders-address-is-given-twice.md) | a tester on real processes |
| [Replacing disks in turn destroyed a handover's attestation](handover-attestation-lost.md) | a tester on real processes |
| [Any change of the council wiped out all debts](handover-forgives-debts.md) | a tester on real processes |
| [`join` handed over to validators that could not talk to each other](handover-to-another-release.md) | a tester on real processes |
| [`amend submit` handed over to validators that had lost their disks](handover-to-lost-disks.md) | a tester on real processes |
| [`amend submit` handed over to validators that had gone down since they signed](handover-to-signers-that-are-down.md) | a review |
| [A change of committee that was held back kept out any other](held-back-amendment-blocks.md) | a review of an earlier fix |
| [`join` halted a mesh by counting a cut-off validator as ready](join-counts-a-cut-off-validator.md) | a tester on real processes |
| [A change of committee was called expired, and then took effect](join-says-expired-then-applied.md) | a tester on real processes |
| [No program could open the data folder of a validator that had lost its key](keyless-leavers-history-is-locked.md) | a tester on real processes |
| [The last validator that kept everything left a young network with no warning](last-keeper-leaves-unwarned.md) | a tester on real processes |
| [Whoever has the URLs of validators that have just left is believed for 20 s](leavers-are-believed-for-twenty-seconds.md) | a review |
| [No program would open the folder that a leaver had been told to keep](leavers-kept-folder-cannot-be-opened.md) | a tester on real processes |
| [Once every founder had left, their URLs could refuse a new client's vote while the anchor log was down](leavers-refuse-while-the-log-is-down.md) | a review |
| [Whoever had the URLs of validators that had just left could give a name to another project](leavers-rename-a-project.md) | a review |
| [Leavers took an earlier handover's attestation with them](leavers-take-attestations.md) | a tester on real processes |
| [Leavers got their sign to stop before newcomers had the entries](leavers-take-the-entries.md) | a review, and then a tester on real processes |
| [Whoever had the URLs of validators that had left could hide the new committee from a client](leavers-urls-hide-a-handover.md) | a tester on real processes |
| [Whoever had the URLs of validators that had left could refuse a new client's vote for good](leavers-urls-refuse-for-good.md) | a tester on real processes |
| [A header that was made up with a retired committee's keys crashed `registry apply`](made-up-header-crashes-the-client.md) | a review |
| [A validator that stayed in the committee said `handed_over`](member-says-handed-over.md) | a tester on real processes |
| [A founder that moved by an amendment was never found again](moved-founder-not-found.md) | a tester on real processes |
| [A former validator's name could pass to another key](name-passes-to-another-key.md) | a tester on real processes |
| [A new key in an old key folder could never join](new-key-in-the-old-folder-never-joins.md) | a tester on real processes |
| [The mesh stopped for good if the newcomers were down while the old committee finished](newcomers-down-at-handover.md) | a review |
| [An observer that missed a handover believed whoever had the leavers' URLs](observer-believes-leavers.md) | a review |
| [An observer took the folder of a leaver that was still in office](observer-takes-a-sitting-leavers-folder.md) | a tester on real processes |
| [One character in a URL blocked every proposal, and the anchor log's recovery](odd-address-blocks-proposals.md) | a tester on real processes |
| [One vote for the old era got a whole request refused at a newcomer](old-item-spoils-a-request.md) | a review |
| [After a change of committee, an observer's status page accused an honest validator of forking](page-accuses-an-honest-validator.md) | a tester on real processes |
| [A proposer's hints could override addresses that the operators sign](proposer-overrides-a-signed-address.md) | a review |
| [Python let the liars of a larger next committee refuse a vote for good](python-counts-the-wrong-committee.md) | a tester on real processes |
| [Python took the word of validators that had left, if it was given their URLs without names](python-counts-unnamed-leavers.md) | a tester on real processes |
| [Python doubted the present committee, if it was given their URLs without names](python-doubts-the-present-committee.md) | a review, and a tester on real processes |
| [Python's `follow` waited for ever on validators that had left](python-follows-leavers.md) | a tester on real processes |
| [A new disk was ready before it had the old attestations](ready-before-attestations.md) | a tester on real processes |
| [After a mere restart, a validator stayed `voting` while a peer was down](restart-unready-while-a-peer-is-down.md) | a tester on real processes |
| [A retired coin could return, and the contract then shut out its first term](retired-coin-returns.md) | a tester on real processes |
| [A retired committee's keys can answer an empty anchor log's roll call before any validator does](retired-keys-answer-the-roll-call.md) | a review |
| [A retired committee's keys could fill an emptied anchor log with forged old batches](retired-keys-fill-the-log.md) | a review |
| [A retired committee's keys could plant a batch in an archive](retired-keys-plant-a-batch.md) | a review |
| [A retired validator on a new disk cannot be added again (not a bug)](retired-on-a-new-disk.md) | a tester on real processes |
| [The Rust follower waited for ever on validators that had left](rust-follower-waits-on-leavers.md) | a tester on real processes |
| [`amend show` passed a change that `amend submit` refused](show-passes-what-submit-refuses.md) | a tester on real processes |
| [A newcomer on a very slow link could not sign its handover](slow-newcomer-cannot-sign.md) | a tester's script, on real processes |
| [In a committee that had shrunk, a restarted validator warned for ever that it had no quorum](smaller-committee-warns-for-ever.md) | a tester on real processes |
| [An anchor log that was put back to the middle of a handover took forged last batches of the old committee](snapshot-of-the-log-takes-forged-last-batches.md) | a review |
| [A stranger who read the mailbox could halt a sound mesh for good](stranger-submits-held-back-handover.md) | a tester on real processes |
| [The validators' check of the next committee misjudged those who stay](survey-misjudges-those-who-stay.md) | a tester on real processes |
| [Epochs that can never be attested were asked for every 2 s, for ever](unattestable-epochs-are-polled.md) | a review |
| [A newcomer whose address was wrong could not be reached, and two such stopped the mesh](unreachable-newcomer.md) | a tester on real processes |
| [An amendment with URLs that led nowhere locked every client out](wrong-urls-lock-everyone-out.md) | a tester on real processes |
| [Every validator could be moved to a wrong URL, by one amendment each](wrong-urls-pass-one-at-a-time.md) | a tester on real processes |
| [A change of committee that only some validators held back kept out another](half-held-change-still-blocks.md) | a tester on real processes |
