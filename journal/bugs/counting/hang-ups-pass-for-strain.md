# A stranger's hang-ups passed for strain

**Found by** an independent test of troubled epochs, before they were released.

**How it showed.** 90 malformed requests to each of f + 1 validators took an epoch's small results away.

**Cause.** The rate limit took whatever came back to it for useful work. The deposit of a client that has hung up comes back too.

**Fix.** Only genuine, new votes count as useful. That costs one more atomic addition for each borrowed deposit.

**Test.** `a_refusal_is_a_sign_if_useful_work_has_taken_the_deposits_and_not_if_junk_has`.
