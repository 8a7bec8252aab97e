# The gate took a wave before the cutoff for an overload, and refused votes that the mesh could carry

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two or four fleets sent a whole epoch's load, 120,000 votes, each through one validator, in a wave that ended 2 s before the cutoff.
On 25 real validators that shared a busy machine, as few as 43% of a wave were counted, and up to 11% had no receipt.

**Cause.** A wave makes receipts slow, so each client asks f more validators. Every gate took that for a jam within a second, and refused nearly all.
So late in the epoch a refused client has no time to come back. With the gate switched off, a run at the same load had no refusal and counted 99.5%.
A second cause met waves that came after an overload: the door went on refusing backlogged connections by that overload's limit, however long ago it was.

**Fix.** Trouble that begins only in an epoch's last third is taken for a wave, and until the cutoff only the bound on memory applies. An overload that
began earlier is shed as before. Retries that are left over from one wave do not count against the next. The door's limit does not apply to a backlog that begins over 2 s later.
(At first it forgot the limit altogether after 2 s, which [made overloads come back](overload-comes-back.md).)
These runs each had one steady epoch and then waves. Other work shared the 32 cores, so compare only rows with a like load average.

| wave | release | load average | counted | no receipt | worst lag |
|---|---|---|---|---|---|
| four fleets in 0.3 s | `4fea194` | 62 to 85 | 82.8% | 3 | 5.7 s |
| | before | 79 to 60 | 89.1% | 2,130 | 4.7 s |
| | after | 60 to 62 | 99.8% | none | 5.0 s |
| | after | 52 to 104 | 98.7% | none | 6.6 s |
| | after | 81 to 85 | 91.5% | 135 | 7.1 s |
| two fleets in 1 s | before | 41 to 45 | 88.1% | 3 | 2.0 s |
| | after | 37 to 34 | 100% | none | 1.2 s |

In the worse runs the clients themselves were half a second late. At a load average of about 120, where even a steady load failed, an early form of
this fix counted almost none of the waves. The old release still counted about half, so a starved mesh may now do worse. We have no run on an idle machine.

**Cost.** A wave's batch can be later, and has more copies: 42 deliveries a submission against 30. A true overload that begins in the last third is
not shed until the cutoff, and what was queued then slows the next epoch. In the simulator, the second epoch after such an overload was all counted.
[A wave that cannot even be read in time](late-wave-loses-votes.md) still loses votes.

**Test.** `a_late_wave_is_all_counted_if_its_validators_can_read_it_before_the_cutoff`, in `crates/sim/tests/sim/intake.rs`, and
`a_late_wave_is_taken_whole_in_every_epoch_but_an_overload_is_shed_to_the_end`, in `crates/admission/src/window/tests.rs`.
The door's test went [with the door](../../waiting-room.md).
