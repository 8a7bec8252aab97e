# Past about 4,000 followers of the stream, they evicted each other without end

**Status:** fixed.  **Found by:** a tester on real processes.

**Cause.** A full server makes room by closing old connections. A stream never ends and its reader comes straight back, so each
return closed another. The newest batch's line was also charged whole to each follower, though all hold one buffer. So at 250 kB
a line, 560 followers on slow links would fill the budget.

**Fix.**

- A stream needs a place, and places may take seven eighths of the budget. Past that it is refused as `busy`, and clients ask
  another server. A newcomer takes the newest place of an address that holds more than its own, which evens out shares and then stops.
- A connection that was refused in that way is the first to be evicted.
- A buffer that replies share counts once. Its holders are ranked by equal parts of it, so one who hoards old lines still goes first.
- A follower in HTTP/1 is charged 20 KiB and not 30, and one in HTTP/2 is not charged for its acknowledgements as if they were headers.

Followers of an anchor log, each from its own loopback address, came back 500 ms after any refusal or close. Each row is one run of 23 s, on a busy machine.

| followers | streams cut, before | after | open at the end, before | after | memory after |
|---|---|---|---|---|---|
| 6,000 in HTTP/1 | 81,707 | 0 | 3,813 | 5,177 | 98 MB |
| 6,000 in HTTP/2 | 47,339 | 0 | 3,711 | 3,648 | 127 MB |
| 10,000 of one project, in HTTP/1 | not run | 0 | not run | 5,171 | 130 MB |

**A wrong guess.** At first the place was taken after the project's name had been looked up. With 10,000 followers of one project, those who
were to be refused piled up behind the others' proofs, and 3,386 streams were still cut. A place now comes first, and allows for that wait.

**Rejected, and not built.** Not charging followers for being open, like submitters, would serve 20,000. But anyone can follow, so
strangers could then make a server hold 550 MB more. Taking HTTP/1 sockets out of the library would make those nearly free, and
do nothing for our own clients, which use HTTP/2.

**That fix broke another promise.** With one stream at each of 5,000 addresses the shares are even, so every later reader was refused for good.
The outside scene `followers-many-addresses` showed it. Now such addresses take turns: one with no stream takes the oldest place. Three bounds keep the first fault away.

- A turn lasts at least 10 s, so a crowd that arrives together cuts nobody off.
- At most 20 turns end in a second, where 3,500 streams a second were cut at first.
- An address whose turn has ended can end no other's for five minutes. With the rate alone, those who come straight back would win nearly every turn.
  By calculation, 800 of them at two asks a second would leave a polite newcomer one chance in 80.

**Cost.** One server still serves only some thousands. Someone with over 11,000 addresses can use up every turn, and a newcomer then has
only the same chance as each of their asks. A flood of other connections can still evict followers.

**Tests.** `readers_past_the_limit_are_refused_and_evict_none_that_came_before`, in `crates/node/src/api/tests/reading.rs`, and those in
`crates/http/src/audience.rs` and `clients.rs`.
