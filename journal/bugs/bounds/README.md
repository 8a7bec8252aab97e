# Something had no bound, or the wrong one

A stranger or a liar could take memory, files or places that honest parties needed, or a legal size did not fit. See [hostile clients](../../hostile-clients.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [A few hundred followers who were catching up evicted each other without end](catching-up-followers-evict.md) | a tester on real processes |
| [A stranger who kept asking for a damaged batch filled the anchor log's standard error](damaged-batch-fills-the-log.md) | a review |
| [One vote over the allowance cost every second epoch](debt-is-rounded-up.md) | a tester on real processes, and a review |
| [A key was refused for a debt that its new allowance should have tolerated](debt-outlasts-a-larger-allowance.md) | the simulator |
| [A tolerated debt locked a key out once it was assigned fewer projects](fewer-projects-multiply-a-debt.md) | a tester on real processes |
| [Liars that filled their lanes and then flooded the links made resuming take 30 s](flooded-links-slow-resuming.md) | the simulator |
| [Followers that merely stayed were evicted, because their pings added up](followers-age-into-eviction.md) | a tester on real processes |
| [Past about 4,000 followers of the stream, they evicted each other without end](followers-evict-each-other.md) | a tester on real processes |
| [Liars' forks could fill a validator's memory and its write-ahead log](forks-fill-memory.md) | a review |
| [Liars' forks in a partition made resuming take over two minutes](forks-in-a-partition.md) | a review |
| [Liars that filled their lanes while a validator was away made resuming take minutes](full-lanes-slow-resuming.md) | a review |
| [One client could make any server hold 1.15 GB](headers-keep-their-buffers.md) | a tester on real processes |
| [A bundle multiplied each time that it was routed again](hedged-bundle-multiplies.md) | a review |
| [One large but legal limit aborted every validator for good](huge-lane-parcels.md) | a tester on real processes |
| [A flood from many addresses could keep a validator's introductions out for half a minute](introductions-wait-behind-strangers.md) | a run of the tests |
| [A batch that took over 8 s to upload was never anchored, and nor was any after it](large-batch-on-a-slow-link-to-the-log.md) | a review |
| [Strangers who sent many large bodies took the anchor log past its stated memory](large-bodies-exceed-the-logs-memory.md) | a tester on real processes |
| [Neither client could read the results of the largest batch](largest-batch-cannot-be-read.md) | a review |
| [A batch with over 745,000 results could never be anchored](largest-batch-not-anchored.md) | a review |
| [Validators that had joined since a listener's start waited behind strangers](later-validators-wait-behind-strangers.md) | a review |
| [One liar could make the Rust client, an observer or a validator take 500 to 800 MB](liar-bloats-rust-client.md) | a review |
| [One liar could make a client take 4 MiB for each fate that it awaited](liar-fills-client-memory.md) | a tester on real processes |
| [One liar could freeze the Python client for 50 s, or make it take gigabytes](liar-freezes-python.md) | a review |
| [One liar could take 3 GB of a validator's memory by sending it 19 MB](liars-link-pins-gigabytes.md) | a tester on real processes, after a review had suspected it |
| [A stranger with many addresses could evict honest clients](many-addresses-evict-clients.md) | a review |
| [A stranger with many addresses could keep a validator from introducing itself](many-addresses-evict-validators.md) | a review |
| [A stranger's two offers grew the anchor log by 700 MB](offers-unfold.md) | a review |
| [With a very large `lane_parcels`, the anchor log decoded lists of parcels of any length](parcel-list-check-ignores-the-cap.md) | a tester on real processes |
| [Strangers' lists of parcels took the anchor log to 480 MB](parcels-bloat-the-log.md) | a tester on real processes |
| [A caller with no key could exhaust a validator's memory through the peer port](peer-port-keeps-whole-datagrams.md) | a tester on real processes |
| [Connections that kept making requests were charged more and more memory](pollers-age.md) | a review of an earlier fix |
| [Requests that queued for the fund took a validator past 300 MB](queued-submissions-pass-the-budget.md) | a tester on real processes |
| [Readers took the open files that the disk needs](readers-take-the-open-files.md) | a review |
| [Each restart in an open epoch let liars fill memory and disk with more forks](restarts-add-forks.md) | a review |
| [Six connections could make every receipt take two seconds](settings-frames-stall-the-api.md) | a tester on real processes |
| [A small flood still kept out honest clients that shared one address](small-flood-keeps-out-a-shared-address.md) | a tester on real processes |
| [A stranger with no key kept out every request of over 8 submissions that came on a new connection](small-flood-keeps-out-large-requests.md) | a review |
| [A stranger could fill a server's log](stranger-fills-the-log.md) | a review |
| [One liar, or a stranger, could halt the mesh with 3 Mbit/s to each validator](tiny-frames-halt-the-mesh.md) | a tester on real processes |
| [A stranger's megabyte shut out new connections for up to 104 s](tiny-items-empty-the-fund.md) | a review |
| [Unsent replies escaped the memory budget, into the kernel](unsent-replies-escape-the-budget.md) | a tester on real processes |
| [A flood of the peer port dropped peers' packets](flood-of-the-peer-port.md) | a review |
| [At a full server, followers took the places of voters](followers-evict-voters.md) | an independent test of the core |
| [A proxy's headers got waiting submitters evicted](forwarding-headers-evict-submitters.md) | a trial behind a CDN and an ingress |
| [A flood from many addresses delayed a newcomer's introduction](newcomers-wait-behind-strangers.md) | a review |
| [An honest peer that read very many small messages slowly lost its link](slow-reader-loses-its-link.md) | a review of the tests that had changed |
| [Submitters' connections take memory outside the budget](submitters-pass-the-budget.md) | a review |
