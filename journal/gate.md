# The gate

## The problem

The gate of [overload.md](overload.md) shrank a window while acks took 400 ms longer than heartbeats explained. That had three faults.
Heartbeats queue in a full uplink too, so the target rose with the queue. A slow disk or a longer link looked like overload, and the cure
was a floor of 1,024 waiting submissions. With that floor it could not hold a wait of 1 s at a capacity of 1,000 a second, and its
tests had been moved to 4,000.

## What we chose

The limit is not searched for but computed. By Little's law, the number that may wait is the rate at which they are being answered times
the wait that we want. One round gives it, and it is right whether the bottleneck is a processor or an uplink.

The hard part is to know the wait when nothing queues. We considered three ways:

| option | why not, or why |
|---|---|
| the round trip of heartbeats | it includes the queue that we are trying to remove, and leaves out disks |
| the shortest wait of the last 10 s, as BBR does | under lasting overload the queue never drains, so this climbs by the slack every 10 s |
| the shortest wait ever, raised when halving the intake does not shorten it (kept) | it costs three or four round trips of refusals when links really do get slower |

In the model, five times too much is shed at capacities of 1,000, 4,000 and 40,000 a second, with over 90% of the capacity used and no
wait over 1 s. The floor is now one request, 256 submissions.

## Wrong guesses

- A round first lasted as long as the last wait. At the start of an overload the wait grows, so the rounds grew too, and the gate let in
  15 s of work before it shut. Rounds are now 400 ms until there is a limit.
- Two slow rounds were not enough to tell overload from a burst, whose queue takes longer than that to drain. The queue must also not be shrinking.
- Raising the goal and letting the limit grow back by itself was too slow: at a 2 s round trip the gate stayed at its floor. The limit now
  goes straight back to what it was before the cuts.
- On separate machines, with 2.9 s more on every link, only 7% were receipted in the second slow epoch, and all from the sixth. That is the
  price of finding out by trying.

## Retries after an overload

Clients' pauses double, so their retries are still coming back 5 to 8 s after an overload has ended. On a machine with little to spare they
make a short queue, which the gate can take for a new overload. The independent checker saw that in three runs before the limit widened with
calm, and in none of four since. We also tried never shutting the gate on a queue of under 1,536. It failed the checker in both of its runs,
on busy machines, once with lags of 7 s: the bottleneck is shared, so every validator's short queue adds up to a long one.
