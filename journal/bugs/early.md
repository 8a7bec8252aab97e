# Bugs

What was wrong, how it was found, and what changed.

- **A liar could stall a fetch for good** (review). Pulls were keyed by a tip's hash. A digest that
  listed a real hash at a lower height sorted first, took every turn, and had only its owner asked.
  Pulls are now keyed by hash and height.
- **A fork longer than one answer could never be finished** (review), once its first holder stopped:
  the next holder's answer had nothing new, which ended the pull, and a holder could not add to a
  stretch that another had supplied. A pull now goes on until its tip is held.
- **Liars that list a parcel and withhold it could each add a patience to the lag** (review): by the
  timers, 8 × 400 ms. After one lost turn, a digest or a listed parcel is now asked of f+1 holders.
- **Forged acks cost failed batches on the voting thread for every parcel** (review), because
  forgers were remembered parcel by parcel. They are now ignored for the epoch.
- **One liar could deny all receipts over slow links** (review). Its digest, sent as the epoch
  opened, made every parcel that waited 800 ms count as missed. That rule now applies only once our
  own digest is sealed.
- **A lane could keep a worker busy for ever** (review), by pushing one valid parcel with no
  predecessor again and again. Pushes now have a budget of one full lane an epoch.
- **An honest peer that pulled four full answers lost its votes and acks** (review) for the rest of
  the heartbeat, and liars can cause such pulls at the cutoff. Fetches now have an allowance of
  their own.
- **A liar could answer a request for batches with one real batch, repeated to fill a 64 MB packet**
  (review), and all copies were expanded before any was compared with the ledger. An answer larger
  than we would build is now refused unread.
- **Liars could stop the mesh for good** (simulator, once in the first 4,000 seeds of "pick one"). A
  validator voted 0 on the other picks as soon as it had itself decided 1 on one. Liars led two pairs
  to decide for different picks, and each pair voted 0 on the other's. The fifth honest validator had
  decided nothing, so it counted no 0, and neither agreement could end. A first-round 0 now counts for
  everyone, and only casting one waits for a winner ([common-subset.md](../common-subset.md)).
- **Reading old history could stop the mesh for good** (a fault script on real processes). A validator
  that met a damaged batch cut its archive there, and so had forgotten and sat out. But rot builds up
  unseen: three of four disks were damaged one at a time, each validator said that it was whole, and
  then one pass over the history made two of them forget together. An old batch is now fetched again
  by itself, and the validator goes on voting.
- **Liars that claim to be ahead could each hold up a catch-up for 800 ms** (review), and one that
  trickled batches kept its turn. Each miss now doubles the number asked, and only a full answer keeps
  a turn.
- **After a power cut, clients blamed live validators for dead connections** (25 separate machines). A
  machine that loses power closes nothing, so each old connection failed once at its next use, and the
  client backed off as if the mesh were still down. After an outage of 2 s, 1,026 submissions went
  15 s without a receipt. A request that fails on an old connection is now repeated once on a new one.
- **In the simulator: a calm with nobody asking** (2 seeds in a million). The gap after a storm's last
  request could be as long as the two epochs allowed for receipts to resume, so a mesh that was serving
  was charged with the silence. Clients now ask at the calm's own pace from its start. The limit is unchanged.
- **A liar could stop the mesh for good by relaying an honest digest** (simulator, 1 seed in a million).
  A validator asked for a digest's parcels only from whoever had sent it first, and those who vouched for
  it. A liar forked its lane, got an honest digest to another honest validator before its owner did, and
  withheld the fork. With the liar's own digest held back too, no quorum of digests could be gathered.
  Everyone whose copy is accepted, the owner included, now counts as a holder.
- **A restart after a failed sync could build on bytes that were never on disk** (failing syncs under real
  processes). If the cut that followed failed too, the next run found the frame in the cache and took it for
  synced. The anchor log confirmed a batch that a power cut would have taken, and a validator forgot. A start
  now writes again what is in doubt ([storage.md](../storage.md)).
- **A failed sync of a mended batch was only logged** (review), and the validator went on writing to that
  file. It now stops. And a new folder whose name could not be synced was left for the next run to trust.
- **Nobody could catch up past a batch of over 64 MiB, or be rescued past it** (review, then real processes).
  With a distinct hash an entry takes about 36 bytes, so ten of Quarry's 25 lanes, filled, are enough, and one
  lane at tenfold. Raising the limit would have let each liar make us hold gigabytes. Sending in pieces bounds
  the sender's memory too, but needs state on both sides and reads of part of a record. The batch's signed header
  now sets the limit, so a liar can cost no more than a batch that exists.
- **After a rescue the mesh could stall for good** (review, then real processes), if some validators had a recent
  batch hollow and others whole. Given one of its submissions again, the first listed it as late and the second
  left it out, and neither batch had a quorum. Fetching the entries and signing again could have made two final
  batches, and leaving out all old submissions would have broken receipts. Now nobody goes by a batch from before
  the rescue, at the price of a second, late listing.
- **Anyone could put receipts and batches five seconds late, without a key** (attacking a loaded mesh). Full
  requests of forgeries filled every desk, and the workers that also check peers' parcels. Wasted work is now
  [rationed](../wasted-work.md).
- **The first ration let a flood of single forgeries starve honest newcomers** (the same, once it had clients
  without credit), because the smallest request went first. Small requests now rank alike, and addresses break ties.
- **In the second checker: damage that harmed nothing** (25 validators, seed 4). Two of eight damaged validators
  mended their archives and never said `recovering`. The journal reuses its files, and a flip in their dead
  bytes goes unnoticed (2 of 2, against 0 of 24 in live ones). The scene now also flips one that the journal has just written. The check is unchanged.
- **In the second checker: an overload judged by who was refused** (review). It wanted its own clients
  refused, which fails a mesh that serves them and refuses only the flood. It now reads the validators' counts, and
  also wants batches and receipts meanwhile.
- **A flood could be held back and never refused** (second checker, 4 validators), when reading it was what the
  validators were slowest at. Requests that have gone stale in their socket are now refused.
- **Overload stopped all batches** (200,000 a second on separate machines). Desks took minutes of work before
  they refused any. They now [take only what is acked promptly](../overload.md).
- **A lagging validator pulled each gap dozens of times** (studying that), which kept the mesh down for over a
  minute after the load had ended. A congested lane now has one stream.
- **Under a flood, other clients hung, and for 11 s after it** (second checker). The server read requests faster
  than it could refuse them. Backlogged connections are now read in turns.
- **An oversized request could be told `busy`** (second checker), and so to come back. It now gets its real error.
- **Eight liars could hold a congested validator up for 32 s** (review), by sitting out the turns of its growing
  backoff. It now asks a lane's owner.
- **That backoff also grew through an outage** (review), to 76 s after an hour. It is now capped, and starts afresh.
- **Liars could narrow the gates** (review), by understating their distance and acking nothing, if one honest
  validator was very far off. The gate now [leaves room for a share of the rated load](../gate.md#room-for-the-rated-load). A rewrite
  once lost that cure and deleted its test, and 137 of 400 a second were then admitted.
- **Under a flood, a full request could be blamed as `too_slow`** (second checker). Each 4 KB of its body stood in
  line behind every flooding connection. Only a turn in which a request began is now followed by a wait.
- **Liars could stop the mesh for good while one honest validator was down** (review). They voted in every round of a
  decided agreement and never said DONE, until the repeated ballot outgrew a packet. A validator now
  [rests](../../docs/subset.md) after the second round that it wins, and a ballot has a greatest size.
- **A bad coin share was checked, and nobody was blamed** (review), so a liar could spoil every combination. And a forged
  quorum of endorsements was checked each time that it was sent. Each is now a fault, and is checked once an epoch.
- **In the audit: a batch that came before its cutoff looked perfect** (stepped clocks, on separate machines).
  Lag was clamped to zero, and no rule judged it. Lag is now signed, and `early_batch` is a violation.
- **In the audit: a hole in a validator's history could go unseen** (review). The read-back first waited up to 3 s for
  the last batch, which was time enough to mend an older one, and it took the answers `unreadable` and `recovering`
  for silence. It now asks for everything at once, and the first answer stands.
- **In the second checker: damage that missed older bytes, and could fail by chance** (review). It flipped a bit in
  the journal's last epoch only, and now and then in the last write, which looks like one torn by the kill and which
  nobody is bound to notice. It now finds the live frames by their checksums, waits until a quorum has heard of
  them, and damages fresh ones and older ones in two separate rounds.
- **In the load: one submitter that flooded delayed all the others** (a hostile trace). They shared its thread and
  its connections ([load-generator.md](../load-generator.md)).
- **One damaged index mark and one rotten record cut an archive of 10,000 records to 100** (review). Opening stopped reading
  marks at the first bad one, and took the next bad record for a torn end. It now trusts the last sound mark, and works out
  the damaged ones. If every later mark is lost too, rot still looks like a torn end, and peers refill what is cut.
- **A genesis could set limits that the documents called unsafe** (review), and the defaults did so above 420,000 submitters.
  Such a genesis is now refused, and the default lane shrinks to keep a batch under 4 GiB.
- **A favourite that showed its pick to only nine honest validators cost 1.8 s every epoch** (review). The pick was
  passed on before the others could tell that it had won, so they dropped it and waited for a repeat. A pick that is
  passed on is now kept, and the favourite's is passed on as soon as it is echoed.
- **False hints made a liar the favourite after 29 of 30 batches** (review). A hint now reports only the last
  favourite's lag, and the order goes by [handicaps](../favourite.md).
- **Liars could split the vote on an honest favourite, for epochs of up to 5 s** (a search of the subset's model), by
  hurrying the other picks along. Votes against a reachable peer's pick now wait for a clock.
- **The subset's latency limits held for 16 draws and not for 400** (review): 1,085 ms against 800, and 2,866 against
  2,000. The patience and the new order of coins cured both, and the tests now make 400 draws.
- **A lying first validator stretched the client's first hedge to 7 s** (review), by answering just before it each
  time. It now [takes f + 1 validators](../client-retries.md) to make a submitter more patient.
- **Python's `follow` never left a server that dripped bytes** (review). An overdue batch is now raced for.
- **Eight servers that hung held a Rust follower for 40 s, and a read for 4 s** (looking for more of the same).
  They are now waited for together.
- **One refusal could cost a client gigabytes** (the same search): its message, of up to 64 MiB, was copied for each
  of 256 submissions. Replies to a submit are now bounded by what was asked.
- **A liar's retry time was handed to the caller** (the same search). It is now the soonest given, and one epoch at most.
- **A client that had fallen behind asked f + 1 validators about each expired submission** (studying overload), and so
  fell further behind. It now believes one `too_late` if its own clock agrees.
- **At 0.5% packet loss the mesh collapsed** (separate machines). One TCP connection under CUBIC carried less than the busiest
  lane. Validators now use QUIC ([transport.md](../transport.md)), and `tests/lossy.py` runs a mesh on links that lose packets.
- **After a heal, one direction of a link could stay stuck for seconds** (the reconnection test, about one run in 24). An
  acknowledgement from before the cut made the old connection look sound, and its replacement was called off, while it
  still waited to resend. Only newly acknowledged bytes now count as life, and a connection that was silent is replaced
  if a brief call succeeds.
- **Anyone could exhaust a validator's memory by reading** (review). Requests held expanded batches while they waited,
  connections were not charged, and the allocator kept it all. There is now [one budget](../read-budget.md).
- **A flood of requests for `/metrics` held a receipt for 4.3 s** (the test of that budget). Sockets were read faster than
  their requests could start. Turns now wait for that queue.
- **One liar with 32 submitter keys filled every honest lane, and its hash won** (review). Each bad certificate that it lent made its
  victim pack a parcel off the beat. A lane is now packed once a beat, and a bad certificate mutes its sender.
- **Liars starved a validator's catch-up** (review), because answers that came during a check were dropped; and one that padded a single
  batch kept its turn for ever. Every answer that was asked for is now checked in a job of its own, and holders take turns.
- **Stepping clocks closed epochs before they began** (separate machines). Epochs now close by [a clock that f cannot move](../clock.md).
- **Putting a slow clock right turned clients away for 30 s** (the same runs). The old correction outlived the error. There is no correction now.
- **Liars that kept their lanes "being checked" cost 3.7 s an epoch** (review). The fetcher's timeouts no longer look at anything that a peer sends.
- **Bad endorsements filled one victim's voting thread, for 2.7 s an epoch** (review). Each message is now charged, and the first bad one mutes.
- **Muted liars could still answer pulls with forgeries** (review), which took receipts from 0.2 s to 4.8 s. A muted peer is now never asked or read.
- **An 8 MiB packet decoded to 319 MB** (review). Each kind of message now has a greatest size, which is checked before it is decoded.
- **Evidence could name epoch 2^60, and its bar then sat in every header** (review). Evidence for an epoch that is not yet open is ignored.
- **Two liars could form a victim's crowd, and make its votes late** (review). Nobody waits for a crowd past the cutoff, or twice for one lane.
- **Liars could hand one validator a whole lead each just before the cutoff, for 7.7 s an epoch** (the simulator, once it charged for bytes).
  A validator now accepts only [a tail that the lane has earned](../liars-costs.md).
- **After a restart, a validator that had sealed its digest waited for ever for a silent liar's pick** (the simulator, 1% of seeds, never released).
  The patience ran from the moment that its lane closed, and the restart had not noted one.
- **Crowds that liars made up still slowed receipts, to a p99 of 873 ms** (the simulator), for clients that do not say `sole`.
  Only one submission in 256 now waits for a crowd that has not [proven itself](../simulated-costs.md).
- **A holder answered a pull in full again at each timeout** (the simulator, never released). With sixteen peers pulling a long tail,
  the lag grew to 29 s. It now sends nothing again while the first copy may still be queued.
- **One missed heartbeat could stop the mesh for hours, with f liars** (a hostile review). While an honest peer is out of
  reach, the round trip to a quorum is a liar's, and the wait for open lanes was fixed from it once and for all. It is now
  read afresh at each step.
- **A stranger with 36 keys held up every receipt for the last 2 s of each epoch** (a hostile review; plan `swamp`). Its
  2,304 submissions made a tail that no peer would ack. Past its first five, a submitter now waits while the lane's tail is
  long. The receipt p99 fell from 2,223 ms to 310.
- **Replays made each validator check a certificate for every parcel of the epoch, at the cutoff** (a hostile review; plan
  `borrow-all`). The desk now asks for 32 certificates of old parcels a beat. The median lag fell from 1,840 ms to 494.
- **One batch signature, repeated 2,048 times in a message, was checked 2,048 times** (a hostile review), on the voting
  thread and without blame. It is now checked once.
- **A liar could have its own padded digest sent back to it 500 times a second** (a hostile review), which is 30 Mbit/s for
  each liar. Digests that are asked for are now charged by their size.
- **Under overload, a request that had been sent whole could still be blamed as `too_slow`** (second checker, once). The body's 10 s
  ran on while the server itself put off reading, for turns or for memory. It is now too slow only if the server has read all that came.
- **A validator that was far behind pulled the same large gap for every digest**, one patience after the first pull (comparing a
  rewritten test with the old one, never released). While its own link is full, it now pulls such a gap for one tip at a time.
- **The gate opened in the middle of an overload** (separate machines). The API's door refused on its behalf, so a round seemed
  to have refused nobody, and the busiest validator let 16,000 wait. The limit now stays for an epoch after any slow round.
- **That held limit then refused the retries that follow an overload** (the checker's `overload_ends_with_the_load`). It had been
  measured while the flood took the processor. It now doubles with each calm round.
- **A liar's copy of a submission could hide a certified one** (a hostile review, by reading). Only the first copy was remembered, so
  liars without any submitter's key could have every honest lane pack the same replays at the cutoff. Each lane's copy is now remembered.
- **A validator with the wrong genesis could log nothing but `starting`** (a first use). Only the side that makes a call learns why
  a handshake failed, and the last validator in the genesis calls nobody. Any validator without a quorum after 15 s now says what to check.
- **A second process with a stolen key went unnoticed for 75 s** (a first use). Only the peers could see it. They now tell the
  process whose connection it replaces: see [first-use.md](../first-use.md).
- **A body over the limit usually got a broken connection** (a first use), because the server closed while the client was still
  sending. It now reads the rest, up to 64 MiB, before it answers `too_large`.
- **`tidemark verify` rejected the proof that the status page links to** (a first use). The proof did not name its claim. It now does.
- **`promtool check metrics` failed on every counter** (a first use), because it cannot read OpenMetrics. Validators now serve
  Prometheus's own format.
- **One rotten record cost an archive everything after it, if every later mark was lost too** (by reading; 900 of 1,000
  records in the test). Opening took the rot for a torn append. An append now syncs every 128 records, so a sound record 128
  further on proves that the rotten one was synced. Rot in a record's length still cuts there, since the next cannot be found.
- **Validators went on serving clients that had gone** (the independent checker). After a flood they spent seconds on the unread
  requests of dead connections, and the stale backlog behind those got fresh requests refused. See [gate.md](../gate.md).
- **On slow links the gate took over a minute to open again** (the test of a 15 s agreement, on another machine). It measured in
  rounds, and each lasted a round trip. Each receipt now measures.
- **One key could fill every lane, if the genesis let a quota be as large as a lane** (the simulator, seeds 18, 336, 369 and 622). Honest
  clients were then refused for ever. A submitter now gets no more places in a lane than are left for the others.
- **A sound favourite gave its seat to the second every other epoch, however remote or faulty that one was** (the subset's model).
  A favourite whose epochs are fair now [keeps it](../favourite.md).
- **Liars that never checked a parcel were chosen as checkers** (the simulator), for receipts of 630 ms in the first epochs. Only a peer that
  has checked is chosen now.
- **Liars' picks could make a validator pull 5,000 made-up tips, and look at each in every step** (a hostile review, by reading). A peer
  is now asked for about one tip a lane at a time, beyond those of its own digest.
- **A fork was accepted whatever its length** (the same review), so a favourite could pick a digest that listed a whole lead which only it
  held. A fork now has the same allowance as any tail.
- **Liars that withheld a parcel became suspects only one or two an epoch** (the simulator), since nobody noticed their silence once another
  holder had delivered. It is now noticed when the epoch ends.
- **A client waited 700 ms each time that it went back to a silent validator** (real processes). It now asks another at the same moment.
- **A new client could not look up a name or a key once the founding validators had all left** (real processes). It asked only them.
  Both clients now learn the committee first.
- **The line of connections that wait to be read had no bound** (by reading). A closed connection kept its place until it was
  called, so connections that came and went could lengthen it. It now holds twice as many as can be open.
- **A new disk sometimes asked for epoch 0 and not for the last batches** (its first test on real processes, never released). It had
  heard one heartbeat, which is too few to choose where to skip to. It now waits for f + 1.
- **A liar could fill a gap, or replace a damaged batch, with a batch that a rescue had replaced** (an independent reading, never
  released). It was served for ever. Old batches are now kept only if a later batch in the archive, or the anchor log, vouches for them.
- **A validator that keeps less could drop batches that were not anchored, or call its history complete without them** (the same
  reading). It now keeps, and fetches, everything from where the anchor log stands.
- **A few hundred forgeries a second could make an idle validator sign that it was jammed** (a hostile review), since any refusal
  renewed a jam. With that proof, liars could make clients give up. It now signs only if a receipt has lately been slow.
- **No proof of a jam verified by the published format, or in the Python client** (the second checker, never released). Validators
  left `tidemark/v1/` out of the hash's tag, and each client had been tested only with proofs of its own making.
- **After a partition, every epoch took twice as long for minutes** (25 separate machines). The far side pulled what an honest lane had
  packed during the outage, which looks like a liar's glut, so the lane lost its long tail for 12 epochs. Nothing counts now in an
  epoch in which the quorum was lost, and a first offence before the cutoff earns only a warning.
- **Submissions that were held back for a long tail were left out at the cutoff, though there was room** (the simulator, under
  `cutoff`: 0.2% of the last moment). The desk kept half of its peers' allowance free for clients who could no longer come.
- **Replays at the cutoff gave any submitter a crowd that needed no trial** (the simulator, `borrow-all`: receipt p99 634 ms). Every
  lane packed them, so the submitter's next requests waited in vain for another lane. Copies now teach nothing if they come after the cutoff,
  in a later epoch, or after the first copy's certificate.
- **One liar could halt a new committee for good** (by reading, never released). A newcomer took whichever batch a server gave it, and skipped there.
  After a skip to the old era's last batch it lacked those before, and never served. A skip now lands `late_window` before a verified header, and
  a silent server holds a newcomer up for a quarter of a second, and not for eight.
- **A key with assignments was refused `lane_full` while the lane still had 60 places** (by reading, never released). Its share was counted from
  `submitter_quota`, and not from its smaller allowance.
- **One liar of a retired committee could keep a Rust client from the present one** (by reading, never released). The client asked the anchor log only
  if nobody at all had answered. It now asks when more than f have not.
- **A liar could make a client fetch and parse 64 MB with every receipt** (by reading, never released). It had only to name an era that does not
  exist. Both clients now read 1 MB at most, one request at a time, and disbelieve such a server for 20 s.
- **After a committee grew, Rust submitters all went to as many validators as the genesis had** (by reading, never released). They now draw from the
  committee in office.
- **A trickle of forgeries could keep a quiet gate jammed for ever after one slow receipt** (a hostile review). Each refusal renewed the
  jam. A refusal now counts only while receipts have lately been slow.
- **A liar could make any validator that was behind or had no quorum parse 64 MB on the thread that serves its peers** (by reading, never released).
  Such a validator asks a peer's API for handovers each second. Replies with headers or handovers are now read up to 1 MB.
- **A committee of newcomers could be left for good without the registry** (by reading, never released). Of the amendments that a process fetched over HTTP,
  its seat took only the one that it was waiting for, and the fetching stopped once the old era was final. Peers that are all new cannot fill the gap.
- **After a rescue, one liar could split the mesh with a batch that the rescue had replaced** (by reading, never released). Catching up trusted
  a quorum's signatures, which such a batch has. A rescued validator now wants f + 1 peers' word or its own new signature, and a newcomer asks the anchor log.
- **After a rescue, one liar could keep every validator from serving** (by reading, never released). It showed a replaced header as its latest, and
  each validator waited to catch up with it. A validator no longer waits for such a header just after a rescue, or once it is past that epoch.
- **A dishonest registrar could exhaust every validator's memory for good** (by reading, never released), at about 2.5 GB an hour, even with
  amendments that were never applied. Each kind now has 512 MiB, and more only when the committee names a new registrar. A liar could also pad a
  fetched amendment to 1 MB with signatures, which its hash does not cover.
- **A registry amendment was lost if the whole committee was being replaced** (the second checker, never released). The old committee could no longer
  apply it, and nobody gave it to the new one. The client now hands it in again whenever another committee takes office.
- **After a lost disk or a missed handover, a validator refused every amendment as `recovering`, for good** (the second checker, never released). It
  never fetched the committee's amendment, which voting does not need. It now fetches whatever a header names and it lacks.
- **A process with no seat called an old batch the latest while it caught up** (the second checker, never released), and told clients that it was not in the
  committee before it could know. It is now `behind` while two batches or more are overdue.
- **After a rescue, one liar could still split the mesh, with old endorsements** (a hostile review, never released). They delivered the favourite's old pick
  to one validator, which signed the replaced batch, and so took it from the liar. Rescued epochs now use neither endorsements nor early signatures.
- **A call that came during a flood of other calls was sometimes never answered** (`strangers_that_hold_every_slot_do_not_keep_a_peer_out` failed
  in 2 runs of 24). The QUIC library's default connection IDs have 24 random bits, and it does not check that the one it hands out in a retry is
  unused. Ours now have 64. A validator would only have called again.
- **One submitter could keep all others waiting for two epochs** (9 of a million seeds), under limits so tight that a lane carries one submission in each
  beat. The desk packed in order of arrival, and a liar's key always had some waiting. When room is short, it now packs first for those with least in the lane.
- **The audit took a receipt for one given without a quorum** (1 of a million seeds), when the submission was sent and acked in the millisecond in which the
  quorum was lost. Work must now begin after that millisecond.
- **A deleted coin share could be rebuilt from the validator's lasting key and the ceremony's public files** (a hostile review, never released).
  Each ceremony now has a random secret, which is erased when the share is written.
- **`amend sign` as root wrote a share that the validator could not read, and the mesh stopped at the handover with no word of why** (a hostile
  review, never released). The command checked the file itself. It now gives the file to the key's owner, and signs only if the running validator
  lists that share's fingerprint. The validator names a file that it cannot read, and says `benched`, where it said that it was not in the committee.
- **Submitting with the fewest signatures benched the other validators in silence** (the same review). `amend submit` now asks them first.
- **With the anchor log down, a client that had missed a handover believed names from f+1 retired URLs** (by reading). It now takes their word
  only if a recent header shows them in office, and otherwise looks in the amendments. In Python, a URL with no name has no say after era 0.
- **After a change of committee, a good receipt was "not valid" offline** (a new user). Acks do not name their era, so `verify --offline` and the Python
  package now say which era they know, and how to give them the handovers.
- **A rescue whose last header had no open epoch would have crashed whoever followed it** (`no_field_of_a_rescue_makes_a_reader_panic`, never released).
  It took a quorum's signatures. Such a rescue is now refused.
- **A finished era could be revived** (a hostile review, never released). A validator on an empty or old disk took its old seat again, and with a removed liar
  and a sleeper it signed a second batch for an epoch. The end of an era is now recorded beside the key: `a_validator_with_a_new_disk_signs_nothing_more_in_an_era_that_is_over`.
- **A batch that a rescue had replaced could fool the anchor log, observers and wiped validators** (by reading, never released), since its signatures still
  verified. A rescue now begins a new era: `a_rescue_that_replaces_a_handover_is_followed_by_those_who_held_it`.
- **A newcomer was `ready` before its era began** (a hostile review, never released). It made a timely vote late, and refused a valid one as `too_late`. It now
  observes until then: `a_newcomer_takes_no_vote_and_reports_no_seat_before_its_era_begins`.
- **One liar could choose where a sleeper skipped to, and so stop the mesh for good** (a hostile review, never released). A signed header does not show that an honest
  validator holds the batches before it. A process now skips only to a floor: `gaps_that_only_a_liar_holds_do_not_strand_a_validator_that_is_far_behind`.
- **A validator that kept little deleted batches that its peers still needed** (21 of a million seeds, with the stalls after a rescue). Nothing at or above the floor
  is deleted now: `a_validator_that_keeps_little_keeps_the_gaps_that_its_peers_still_need`.
- **At any time after a rescue, one liar could stop the mesh with positions from before it** (a hostile review, never released). They no longer verify:
  `positions_from_before_a_rescue_do_not_stop_the_mesh_long_after_it`.
- **A validator said that it had recovered, and then sat out again in the next era** (a hostile review, never released), so an operator who followed the guide lost
  the quorum: `a_validator_that_says_it_has_recovered_just_before_a_new_era_votes_in_that_era`.
- **Only the data folder remembered that an era was over** (a hostile review, never released). With every backup copied back, four validators were
  `ready` in era 0 again. The end of an era is now recorded beside the key, and its share is erased.
- **One liar could pin 2.2 GB in a validator in 7 s** (a hostile review). Each of its 512 calls was sent a whole window, and never opened its second
  stream. A call now has a window of 32 KiB until it becomes a link.
- **Any caller could make a validator keep its closed connections for 98 s** (by reading the QUIC library), outside every limit and with all that they had
  buffered. A connection is now freed 100 ms after we drop it.
- **A validator that missed a handover could be found only through `directory` or the anchor log** (a hostile review). Its peers now
  [introduce](../introductions.md) themselves.
- **The alerts for a lost quorum and for no margin, and the dashboard's "validators to spare", counted recovering validators as if they voted** (a hostile
  review). They now use `tidemark_validators_voting`.
- **A validator waited 14 s for a batch that its peers held** (2 of the first 1,000 seeds with the follower, never released). It had set its timeout by round
  trips that it measured in the storm. A search's wait is now never longer than one that began at this moment would be.
- **Anyone with 400 submitters' keys could stall honest lanes for an epoch's last 2 s** (a hostile review; plan `swamp-thinly`). Five submissions
  from each key made a longer tail than peers would ack near the cutoff. They now ack [what nearly all have stored](../liars-costs.md#long-tails-near-the-cutoff).
- **Eight liars with no submitter's key could hold every epoch for 5 s or more** (the same review; plan `clog`). The checks that a validator must
  make before it seals waited behind the liars' long answers, which connected to nothing. Those checks now go first, earliest epoch first.
- **One liar could get an honest lane penalised for 12 epochs** (the same review; plan `outrun`). It claimed to be ahead, and answered each pull with
  the owner's newest parcel. Before we seal, a running stream is now pulled only on the word of f + 1, and what the owner has pushed never counts against it.
- **An ack for a parcel that did not exist earned the checker's job** (the same review; plan `false-checkers`: receipt p99 573 ms). The ack is now
  verified first. A liar can still earn the job with one genuine ack.
- **The backfill never took a whole batch that lay among hollow ones** (1 of 3,000 seeds, never released), since it dropped every answer that began with a
  hollow batch. It now takes the first stretch that it can use.
- **One flipped bit in the anchor log's handovers stopped all anchoring, in silence** (a hostile review, never released). The store took the damage for a torn
  append, and cut it off. It is now sealed after each write. The log stops with a sentence, and a validator learns the handover again:
  `an_anchor_log_with_a_damaged_handover_stops_with_a_sentence_that_says_how_to_mend_it`, `a_validator_with_a_damaged_handover_says_so_and_learns_it_again`.
- **Without `directory`, a new disk never served the registry after a handover** (the same review). It waited for the committee's amendments, which only an API
  could give it. A server now takes the council from the handover: `a_new_disk_serves_the_registry_again_after_a_handover_although_it_has_no_directory`.
- **A rescued validator with an empty disk said `ready`, with a complete history, until the first new batch** (the tests on real processes, never released). Only holes
  before the archive's end counted as missing: `an_archive_that_ends_before_a_rescue_is_not_complete_until_it_reaches_it`.
- **A new observer said that it was ready before it could answer** (by reading, and the tests on real processes; never released). It might lack the registry, or the
  only batch that there was: `an_observer_is_not_current_until_it_has_the_registry`, `an_observer_with_no_batch_is_not_current_although_there_is_only_one`.
- **One liar could feed a validator that was behind one batch for each timeout** (a hostile review, never released): 80 batches took 16 s. A batch that came just ahead of an honest answer voided
  all of it, and the liar was then always asked first. `a_liar_that_gives_one_batch_just_ahead_of_an_honest_answer_does_not_void_it`, `a_liar_that_was_once_the_first_to_answer_does_not_set_the_pace`.
  The backfill had the same fault, and took 221 s for 90 batches: `one_old_batch_from_a_liar_neither_voids_an_honest_answer_nor_keeps_the_liar_first`.
- **After a rescue, one liar could break a receipt whose parcel had survived** (the same review). It seemed the nearest holder, and each useless answer began the wait afresh, so nobody
  asked the real one: `a_liar_cannot_keep_the_others_from_pulling_a_parcel_that_survived`.
- **A leaver that restarted during a handover fetched nothing until it reached a server** (the same review), and the mesh waited for it. It counted only peers of the newest era,
  and it has none: `a_leaver_that_restarts_during_the_handover_catches_up_without_any_server`.
- **After an outage that spanned a handover, the last sound validator stayed `starting` for an epoch or more** (a hostile review). It asked one random
  validator at a time for handovers, and each that was frozen cost it 9 s. With the anchor log and two of ten validators frozen, it took 10 s and 20 s in
  two runs of six. It now asks all servers at once, and its peers introduce themselves: twelve such runs took under 0.5 s. The review kept no script, so this may not be the stall that it
  saw: 59 runs with other liars and outages showed none over 3 s.
- **Links that suddenly took 1.5 s could make a quorum sign that it was jammed** (the second checker, on a very busy machine), so clients gave up for 6 s.
  The usual round trip takes about 2.2 s to follow such a rise, and a jam is signed after 2.4 s. None is now signed while heartbeats take over 1 s and are as slow as receipts.
- **A validator that keeps little fetched the whole history again if it started while the anchor log was down** (a hostile review, never released):
  `a_validator_that_restarts_while_the_anchor_log_is_down_does_not_fetch_what_it_had_deleted`.
- **A second rescue could bring back parcels that the first had replaced** (by reading, never released), which nobody else could verify:
  `a_second_rescue_does_not_bring_back_the_parcels_that_the_first_replaced`.
- **`rescue submit` said that a second rescue had happened when it had not** (an outside review, never released), if one operator's file was left over from the first. Any file of a
  rescue that the log held counted as success: `a_file_from_the_first_rescue_does_not_pass_for_the_second`.
- **`rescue sign` signed a rescue into an era that its key folder said was over** (the same review), if the data folder and the anchor log were both lost, and even advised the lower
  `--number`. Only the data folder was consulted: `nobody_signs_a_rescue_into_an_era_that_their_key_folder_says_is_over`.
- **A validator that was catching up could ask only a liar, and then wait 6 s** (simulator, 1 seed in 812,500, never released), while the mesh waited for it. The last wave of
  a round held only those not yet asked. It is now filled up: `no_wave_but_the_first_asks_so_few_that_all_may_be_liars`.
- **Two false alarms of the simulator** (7 seeds in 812,500). A rescued mesh that was split before it had gathered its parcels resumed 9 to 10 s after the healing, of 12 s allowed,
  but no client asked in time: `some_client_submits_just_before_the_mesh_must_have_resumed`. And a rescue renewed a committee with a liar and a lost disk that had not signed,
  which is more than f: `a_lost_disk_signs_a_rescue_that_renews_a_committee_which_cannot_do_without_it`.
- **The anchor log forgot a rescue that it had confirmed,** if its handovers were deleted or cut short before the next batch. It now keeps a tally of its rescues in a
  file of its own, and does not start with fewer: `so_does_a_rescue_that_is_gone_or_cut_short`.
- **A new committee never began, if it lacked an amendment that the old one had fetched** (simulator, 1 seed in a million). A process with a seat in each
  fetched the amendment from the old seat's peers and stored it. So the follower saw nothing to fetch, and nobody told the new seat. The follower now hands
  every seat what the chain names: `a_seat_is_given_the_amendments_that_another_seat_has_fetched`.
