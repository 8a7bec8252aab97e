# A client gave up, waited too long or crashed

A server that was silent or odd was not passed over. Many were written twice, until [Python used the Rust client](../../python-binding.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [A fleet gave a counted vote up while its batch's only keeper was down](absent-keeper-ends-a-counted-vote.md) | a tester on real processes |
| [From one URL, `agreed` was unconfirmed in each epoch's last 2 s](agreed-from-a-url-is-unconfirmed.md) | a tester on real processes |
| [A Python program that crashed lost its votes' errors, if `atexit` closed its fleet](atexit-close-still-loses-errors.md) | a tester on real processes |
| [`tidemark batch --project` showed a result for a project that does not exist](batch-invents-a-project.md) | a tester on real processes |
| [One liar could crash the Python client with a reply that broke half way](broken-reply-crashes-python.md) | a tester on real processes |
| [A cancelled follower locked up its client](cancelled-follower-locks-up-its-client.md) | an independent test |
| [Without its block's time, a slow run votes in the next epoch](clock-moves-a-vote.md) | a review |
| [A vote that was given to a closed fleet aborted the program](closed-fleet-panics.md) | a tester on real processes |
| [A fleet called a vote that had counted too late](counted-vote-is-reported-too-late.md) | a tester on real processes |
| [Validators that were not yet upgraded refused every request that named its crowd](crowd-refused-by-older-validators.md) | a tester on real processes |
| [A fleet that was cut off or asleep failed a counted vote](cut-off-fleet-fails-a-counted-vote.md) | a tester on real processes |
| [A fleet believed a damaged store](damaged-store-is-believed.md) | a tester on real processes |
| [A client whose connections died in silence lost an epoch's votes](dead-connections-cost-an-epoch.md) | a tester on real processes |
| [Lines that were long dead made a fleet's timely votes late](dead-lines-make-votes-late.md) | a tester on real processes |
| [By default, every vote on an Ethereum block was late](default-founding-makes-every-vote-late.md) | a tester on real processes |
| [After the record's folder was deleted, a running client missed other processes' votes](deleted-record-is-read-from-the-middle.md) | a review |
| [A vote with a mistaken time barred the true vote of that epoch](early-vote-bars-its-epoch.md) | a tester on real processes |
| [A summary whose timing was edited moves a vote to another epoch](edited-summary-moves-a-vote.md) | a newcomer's trial |
| [A decimal comma and an empty cell moved a vote to another key](empty-cell-moves-a-vote.md) | a tester on real processes |
| [Honest snapshotters cancelled their own votes](epoch-from-the-clock-makes-conflicts.md) | a review, on real processes |
| [The example contract could be moved back to an older epoch](example-rolls-back.md) | a tester on real processes |
| [Saved votes vanished after a minute's downtime](expired-vote-vanishes.md) | a tester on real processes |
| [After one failed write, `outcomes` hung](failed-write-hangs-outcomes.md) | a tester on real processes |
| [Far from the servers, a run for each block still never tidied](far-short-runs-still-never-tidy.md) | a tester on real processes |
| [A clock that was briefly ahead locked a fleet's store](fast-clock-locks-the-store.md) | a tester on real processes |
| [A fleet called a vote too late when it could not learn its fate](fate-unproved-is-too-late.md) | a review |
| [A Python program that failed lost its votes' errors, if it closed its fleet in `finally`](finally-close-loses-errors.md) | a tester on real processes |
| [A client that started from an observer's URL never read from it](first-observer-is-never-asked.md) | a tester on real processes |
| [A fleet gave saved votes up at their cutoff](fleet-gives-up-at-the-cutoff.md) | a tester on real processes |
| [A fleet called a receipted vote failed, because an outage hid its fate](fleet-wait-fails-in-an-outage.md) | a newcomer's trial |
| [Python gave an epoch's first block to the epoch before](float-moves-a-block.md) | a tester on real processes |
| [`batch --follow` skipped batches if it was started during an outage](follow-begun-in-an-outage-skips-batches.md) | a tester on real processes |
| [`batch --follow` ended if every server was down for a moment](follow-ends-in-an-outage.md) | a tester on real processes |
| [`batch --follow` skipped batches if the anchor log was down too](follow-skips-if-the-log-is-down-too.md) | a tester on real processes |
| [A web page that followed a dozen projects could read nothing more](followers-block-a-pages-reads.md) | a tester on real processes, in Chromium |
| [A Python child hung if it was forked while a host's name was being looked up](fork-during-a-lookup-hangs-the-child.md) | a tester on real processes |
| [A child that was forked while a fleet opened kept its store locked](fork-while-opening-locks-store.md) | a tester on real processes |
| [A fleet aborted when the committee's size changed](handover-crashes-a-fleet.md) | a tester on real processes |
| [A vote that the registry refuses was held until its epoch](held-vote-fails-late.md) | a newcomer's trial |
| [Votes that waited for their epoch were lost in five ways](held-votes-are-lost.md) | a tester on real processes |
| [An anchor log that hung made votes late](hung-log-makes-votes-late.md) | a tester on real processes |
| [Validators that hung held up every command for 8 to 16 s](hung-validators-delay-commands.md) | a review |
| [A large fleet lost an epoch's votes when a firewall forgot its connections](large-fleet-dead-connections.md) | a review |
| [After an outage, a fleet's late votes kept its timely ones from counting](late-backlog-displaces-timely-votes.md) | a tester on real processes |
| [One liar could crash the Python client](liar-crashes-python.md) | a review |
| [A large fleet failed counted votes after a crash](many-counted-votes-are-too-late.md) | a tester on real processes |
| [With the log down, a `mesh.json` that named the newcomers could not find them](mesh-json-ignores-newcomers.md) | two testers on real processes, each alone |
| [A name could not be looked up in the first epochs of an outage](names-fail-in-a-short-outage.md) | a tester on real processes |
| [A new fleet's first vote by name was late, if the founders had left](new-fleet-waits-out-the-founders.md) | a tester on real processes |
| [A fleet died if it shared its log's pipe with a Node.js program](node-worker-kills-its-fleet.md) | a tester on real processes |
| [A client that started from an observer's URL did not ask it for batches](observer-is-not-asked-for-batches.md) | a tester on real processes |
| [A fleet sent again, all at once, every vote that an outage had failed](old-store-resends-an-outage.md) | a tester on real processes |
| [One validator that was down kept a fleet from ever deleting a vote](one-absentee-stops-tidying.md) | a tester on real processes |
| [One fate that could not be proved hid all those beside it](one-fate-fails-its-group.md) | a tester, by reading |
| [One key decides an open project if nobody else votes (not a bug)](one-key-decides-a-quiet-epoch.md) | a review |
| [Commands that read exited with 1 when every server was down](outage-exits-with-1.md) | a tester, by reading |
| [After an outage, a fleet's next run held its store for many blocks](outage-holds-the-next-run.md) | a tester on real processes |
| [The Rust client stopped waiting for a fate when every validator was `recovering` for a moment](outcomes-gives-up-at-once.md) | a test on a busy machine |
| [One liar could freeze a fleet with a padded parcel](padded-parcel-stalls-a-fleet.md) | a tester on real processes |
| [The status page called a sound validator unreachable, if its URL had a password](page-calls-a-sound-validator-unreachable.md) | a tester, in a browser against real processes |
| [In an outage, the TypeScript client could not read a project that was added after the genesis](page-denies-lookups-in-an-outage.md) | a tester, in a browser against real processes |
| [An odd list of URLs crashed the Python client](python-crashes-on-odd-urls.md) | a tester on real processes |
| [After a rescue, a running Python client sent one project's votes to another](python-keeps-a-replaced-name.md) | a tester on real processes |
| [The Python package had a name that is a stranger's on PyPI](python-name-is-a-strangers.md) | a review |
| [After `connect`, Python called project "7" unknown](python-number-as-text.md) | a tester on real processes |
| [One paused validator made Python's `outcomes` fail](python-reads-wait-for-a-paused-validator.md) | a tester on real processes |
| [Python's `result` failed while the validators were down, although the anchor log had it](python-result-ignores-the-log.md) | a tester on real processes |
| [A Python fleet that was run for each block sent an outage's votes again in every run](python-runs-carry-an-outage.md) | a tester on real processes |
| [In Python one unknown name lost every vote of a `submit_many`](python-unknown-name-loses-votes.md) | a tester on real processes |
| [Python's fleet forgot votes before `wait` had reported them](python-wait-loses-reports.md) | a tester on real processes |
| [Python's `result` waited 15 s for silent validators before it asked the anchor log](python-waits-before-asking-the-log.md) | a tester on real processes |
| [A fleet that was quiet through a handover could still vote late](quiet-fleet-is-still-late-by-name.md) | a tester on real processes |
| [A fleet that was quiet during a handover made its next vote late](quiet-fleet-misses-handover.md) | a tester on real processes |
| [A fleet reported counted votes as failed](receipted-vote-is-reported-failed.md) | a tester on real processes |
| [One retired project cost a fleet its other votes, if it started from a URL](refusals-stall-a-url-client.md) | a tester on real processes |
| [A second hash that a fleet had refused was signed by its next run](refused-second-hash-is-signed-later.md) | a tester on real processes |
| [A relay accepted a back-doored copy of the contract](relay-accepts-other-code.md) | a review |
| [A relay posted nothing while it read old gaps](relay-blocked-by-old-gaps.md) | a tester on real processes |
| [A relay whose delay outlasted its window posted only handovers](relay-delay-over-catch-up.md) | a review |
| [A key file was refused without saying which form was wanted](relay-key-refusal-names-no-cause.md) | a tester on real processes |
| [After a pause, a relay paid to post batches far older than `--catch-up`](relay-posts-past-its-catch-up.md) | a tester on real processes |
| [A relay never posted again what a reorganisation had taken](relay-skips-after-reorg.md) | a tester on real processes |
| [A relay stopped for good after its endpoint had refused transactions](relay-stalls-after-refused-sends.md) | a tester on real processes |
| [A relay stalled if its endpoint had no `eth_feeHistory`](relay-stalls-without-fee-history.md) | a tester on real processes |
| [A relay that started during an outage posted no earlier batch](relay-started-in-an-outage.md) | a tester, by reading |
| [A relay posted nothing under a provider's limit for each second](relay-starved-by-rate-limit.md) | a tester on real processes |
| [A relay's tip froze far below its limit](relay-tip-frozen-at-cap.md) | a tester on real processes |
| [A relay pays its whole limit after an endpoint has swallowed its transactions](relay-tips-its-whole-cap.md) | a tester on real processes |
| [After a rescue swapped two keys' numbers, a quiet fleet refused their votes](renumbered-keys-lose-votes.md) | a tester, by reading, and then shown on real processes |
| [Repeated lines used up a key's allowance](repeated-lines-make-votes-late.md) | a tester on real processes |
| [A replaced key overwrote the saved vote of the key in force](replaced-key-overwrites-a-saved-vote.md) | a tester on real processes |
| [After a rescue, a fleet reported another key's receipts](rescue-gives-anothers-receipt.md) | a tester on real processes |
| [Python's `result("latest", …)` hung](result-of-latest-hangs.md) | a review |
| [A client signed a second hash for a vote that its fleet had resumed](resumed-vote-gets-a-second-hash.md) | a tester on real processes |
| [After a rescue, a Rust submitter kept a number that was no longer its own](rust-keeps-a-replaced-number.md) | a review |
| [A fleet could delete a receipt that it had saved for a later run to report](settled-receipt-is-tidied-unreported.md) | a tester on real processes |
| [A fleet that voted no more after a rescue never handed in its receipts](stopped-fleet-never-redeems.md) | a tester on real processes |
| [`submit --keys`, run once for each block, never tidied its store](short-runs-never-tidy.md) | a tester, by reading, and then another on real processes |
| [Silent name servers stopped a fleet from saving votes](silent-dns-stops-saving.md) | a tester on real processes |
| [A silent validator made a vote late that was sent 5 s early](silent-validators-make-a-vote-late.md) | the model of failover |
| [A fleet that restarted with its clock behind deleted its saved votes](slow-clock-drops-saved-votes.md) | a tester on real processes |
| [A slow anchor log moved a hash into the next epoch](slow-log-moves-a-hash.md) | a review |
| [On a slow uplink a client gave up sound connections](slow-uplink-loses-its-connections.md) | a tester on real processes |
| [A store that went to `30db6329` and back ended saved votes with no report](stale-undecided-rows-swallow-errors.md) | a tester on real processes |
| [A fleet's store grew without end if the servers kept fewer epochs than it did](store-grows-if-servers-prune.md) | a review |
| [A fleet deleted a receipt whose promise a rescue then broke](tidying-deletes-evidence.md) | a tester on real processes |
| [A counted vote failed if the store was tidied before its report](tidying-fails-an-unreported-vote.md) | a tester on real processes |
| [A fleet and `submit --key` cancelled each other's vote](fleet-and-submit-cancel-a-vote.md) | a tester on real processes |
| [`submit --out` voted and saved nothing](submit-out-loses-its-receipt.md) | a tester on real processes |
| [A spreadsheet's order changed another submitter](spreadsheet-order-moves-another-submitter.md) | a tester on real processes |
| [`score` counted a vote twice](score-counts-a-vote-twice.md) | a tester on real processes |
| [Python's `to_cid` made malformed CIDs](to-cid-takes-any-length.md) | a tester on real processes |
| [Each try on a full disk left one more unfinished file](full-disk-collects-unfinished-files.md) | a tester on real processes |
| [One lying gateway made `agreed` exit as if there were no hash](one-gateway-makes-agreed-say-none.md) | an independent test |
| [A relay took an orphaned block for an ancestor](relay-keeps-an-orphaned-posting.md) | an independent test |
| [A relay that posted nothing said that all was well](relay-says-all-is-well.md) | an independent test |
| [A retired committee's keys gave receipts for today's votes](retired-keys-receipt-todays-votes.md) | an independent test |
| [After a handover, `submit` threw away honest receipts](submit-disbelieves-honest-validators.md) | an independent test |
| [Python's `to_cid` named another object](to-cid-names-another-object.md) | a review |
| [Hundreds of TypeScript votes at once were late](ts-burst-is-late.md) | [a benchmark](../../building-on-it.md) |
| [A TypeScript burst failed every vote that began at a hung validator](ts-burst-never-fails-over.md) | a tester on real processes |
| [Of two held hashes, TypeScript signed either at random](ts-draws-lots-after-a-reorg.md) | a tester on real processes |
| [A liar's reply could still cost a TypeScript client 450 MB, or seconds](ts-flat-lie.md) | a review |
| [TypeScript's `followProject` ended in an outage at a handover](ts-follow-by-name-ends-in-an-outage.md) | a tester on real processes |
| [TypeScript's `follow` hung at a batch that it could never get](ts-follow-hangs-on-large-batch.md) | a tester on real processes |
| [TypeScript's `follow(2)` began at the present](ts-follow-ignores-a-bare-epoch.md) | a tester on real processes |
| [A restarted TypeScript client cancelled its own vote](ts-forgets-what-it-signed.md) | a tester on real processes |
| [One reply could freeze a TypeScript client for over a minute](ts-frozen-by-one-reply.md) | a tester on real processes |
| [A TypeScript submitter on a slow link could never vote](ts-hedging-floods-slow-link.md) | a tester on real processes |
| [While agreements lagged, TypeScript sent nothing for the last open epoch](ts-misses-the-last-open-epoch.md) | a review |
| [TypeScript's `lastAgreed` confirmed an old hash once `maxLagMs` was raised](ts-stale-hash-confirmed.md) | a tester on real processes |
| [The TypeScript client stayed with a liar that made every vote late](ts-stays-with-a-liar.md) | a review |
| [The TypeScript client trusted its clock too far](ts-trusts-its-clock.md) | a review, after the same bugs in Rust |
| [Two tests of the clients timed the machine](two-tests-timed-the-machine.md) | CI on a starved machine |
| [A program that wrote many lines before reading hung its fleet](unread-output-stops-a-fleet.md) | a tester on real processes |
| [Replies that were left unread stalled all of a client's other requests to that server](unread-replies-stall-a-client.md) | a review |
| [A Python fleet that never called `wait` grew without end](unwaited-votes-fill-the-store.md) | a tester on real processes |
| [`verify` spoke of a bad proof when no validator could tell, and `--wait` gave up in an outage](verify-blames-the-proof.md) | a tester on real processes |
| [`verify` exited with 1 on a good receipt when no validator answered](verify-fails-when-no-validator-answers.md) | a tester on real processes |
| [`verify --wait` did not wait for an anchor log that was down](verify-wait-skips-the-log.md) | a newcomer's trial |
| [After a rescue, a fleet answered with a void receipt](void-receipt-is-reported.md) | a tester on real processes |
| [`--wait` failed on a kept receipt while validators had yet to fetch its batch](wait-gives-up-on-validators-that-lag.md) | a tester on real processes |
| [A `mesh.json` that named the next committee too early made good votes fail](waiting-newcomers-fail-votes.md) | a tester on real processes |
| [A client that awaited many fates could send no votes](waits-block-votes.md) | a tester on real processes |
| [Two silent validators delayed an outcome by over 12 s](two-silent-validators-delay-an-outcome.md) | a fault test |
| [With a fast clock, a large fleet resends its held votes until its due ones are refused](fast-clock-makes-a-fleet-flood-itself-out.md) | an independent test of gateways, voting clients and orders |
| [With a fast clock, an outage or a new key ends a held vote for good](fast-clock-ends-the-hold-for-good.md) | an independent test of gateways, voting clients and orders |
| [With a fast clock, `submit --key` loses a held vote to a handover](fast-clock-loses-a-vote-to-a-handover.md) | an independent test of gateways, voting clients and orders |
| [With a fast clock, TypeScript loses the vote of a key that an amendment added](fast-clock-fails-an-added-key-in-typescript.md) | an independent test of gateways, voting clients and orders |
| [One validator's fast clock fails a new key's vote in TypeScript](one-validators-date-fails-a-new-keys-vote.md) | an independent test of gateways, voting clients and orders |
| [The hash that was meant to cancel a held vote was counted in its place](withdrawn-held-vote-counts.md) | an independent test of the clients |
| [A crowd's member with a fast clock leaves its vote at a frozen validator](fast-member-stays-at-a-frozen-validator.md) | an independent test of the crowd's rules |
| [An old proof of an outage keeps a crowd's member from the quorum](old-proof-keeps-a-member-from-the-quorum.md) | an independent test of the crowd's rules |
| [After the whole mesh had frozen, a crowd's member asked only two validators](member-asks-only-two-after-a-freeze.md) | an independent test of the crowd's rules |
| [A crowd's member that met several frozen validators waited minutes for its outcome](member-stranded-among-the-frozen.md) | runs in the field |
| [One passing refusal delayed a crowd's outcomes by over an epoch](passing-refusal-delays-an-outcome.md) | a review |
| [Members of a crowd that shared a client closed each other's connections](members-close-shared-connections.md) | a run of an overload |
| [A proxy's maintenance page passed for the answer "none"](maintenance-page-means-none.md) | a tester on real processes |
| [A founder's URL in `mesh.json` was ignored once an amendment had moved it](moved-founders-url-is-ignored.md) | an independent test of plain use |
| [A relay falls behind a quick chain for good](relay-falls-behind-a-quick-chain.md) | an independent test of the clients and connectors |
| [A saved submission is sent without asking to keep the first hash](saved-submission-cancels-the-first-hash.md) | an independent test of the clients and connectors |
| [A hash was confirmed as the last, although a final batch had a later one](superseded-hash-is-confirmed.md) | the outside checker's scene `agreed` |
| [A TypeScript submitter loses the votes of the epoch in which a long outage ends](ts-gives-up-as-an-outage-ends.md) | a tester on real processes |
| [Near a handover, TypeScript chose the committee by its clock](typescript-asks-the-next-committee-too-soon.md) | a review |
| [The hash that was meant to cancel a vote was counted, if TypeScript was holding that vote](typescript-held-vote-is-not-withdrawn.md) | an independent test of the clients |
| [A TypeScript member of a crowd settled for a late receipt](typescript-member-settles-for-a-late-receipt.md) | an independent test of the clients |
| [A TypeScript member's round outlasts its patience](typescript-members-round-outlasts-its-patience.md) | an independent test of the clients and connectors |
| [While agreements are slow, a TypeScript worker's votes are all late](typescript-votes-late-in-a-slow-spell.md) | an independent test of slow agreements |
| [An honest `unbundle` uses up a member's round](unbundle-uses-up-a-members-round.md) | an independent test of the clients and connectors |
| [Waits never ended while the anchor log was cut off](waits-for-a-cut-off-log.md) | an independent test of the clients |
