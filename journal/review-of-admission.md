# A hostile review of admission and bundles

Someone who wrote none of it read the window, the waiting room, the API's admission, bundles and the client's failover. The questions were
whether f liars or a stranger can lose a vote, close every window or take unbounded memory, and what each rule does to an honest wave.
Earlier reviews of bundles are in [bundles.md](bundles.md). No earlier review of the window or the room is recorded.

| finding | shown by | answer |
|---|---|---|
| Once a client of a busy mesh had asked everyone, it asked the dead validators again without a pause | a test: 94 further asks for one vote | Fixed. Only a validator that has yet to be asked takes a failed one's place |
| With 8 liars complaining, one honest peer's report of a holdup could narrow a window | reading a draft | Fixed. Only the quorum that complain least are heeded |
| A holdup also lengthened the queue that is foretold, and kept a slow disk's window at its narrowest | reading a draft | Fixed. It now only narrows the window |
| A connection's backlog had requests with no stated wait refused, although the room was empty | reading a draft | Fixed. Before the cutoff it ends only a stated wait |
| Longer gathering in the client could make last-moment votes late | reading a draft | Fixed. It stops near the cutoff |
| A stranger who reopened its own streams could always make an honest follower the oldest, and so the next to be cut | reading | Fixed. The stream is drawn by lot |
| A fleet's store deleted receipts by the clock, even if their batches were not final | reading | Fixed: see [building-on-it.md](building-on-it.md) |
| A link in a ceremony's folder, which comes from other operators, could make a step overwrite the validator's key | a test | Fixed. The file replaces the link |
| A liar with fresh bundles can still make requests without `sole` pause | reading | Open: see [crowds.md](crowds.md) |
| On very slow links, a lying first validator's notice doubles a failover's wait | reading | Open, on the same page |

Nothing new was found in bundles. A spacer stands for at least one malformed item, so it cannot take a request past its limit or its deposit.
In the room, nothing was found beyond [what is known](waiting-room.md#open).

## The gate's tests

The window's two tests of shedding had kept the gate's limits, but their model's clock stood still, so no cutoff ever came. It moves again, and both pass.
The test that the window reopens could have passed with a narrow window and a full room, so it now looks at the window.

Those two tests have clients that will not queue, as the gate's could not. With the default wait, the tighter limit was missed.
At 1.35 times the model's capacity a parcel took up to 612 ms, where the gate's limit was 600, and the wait in the room comes on top.
[That is fixed](bugs/load/queue-lengthens-the-flight.md).
