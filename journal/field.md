# A tenfold wave in the field

## The questions

A wave at the brief's load already fills one 32-core machine, which then runs its load too late to trust. So these need more machines.

1. With bundles, merging and links on several threads, what stops a tenfold wave: the clients' machines, a validator's processor, its
   uplink, or our own rules? The answer decides which step matters most.
2. What share is counted once clients spread, tails are flat and requests wait, and what if the 8 busiest fail at a crest?
3. What steady rate holds, and what fills first above it?
