# If only peers had an unsigned amendment, new disks and a rescued mesh still halted

**Status:** fixed.  **Found by:** a tester on real processes.

**Superseded.** No unsigned copy is taken now, and the tests of taking one have become tests of refusing it. [Why](unsigned-amendments-halt-an-upgrade.md#the-last-resort-is-gone).

**How it showed.** [Every copy of an amendment had lost its signature](unsigned-amendments-halt-an-upgrade.md), the validators had no `directory`,
and the anchor log was down or had a new disk. A validator with a new disk stayed `behind`, although all its peers held the amendment.
After a rescue, the whole mesh stayed stopped.

**Cause.** Our first fix let a process take an unsigned copy only from a server, and such a validator's only server is the log. It still refused
its peers' copies for ever.

**Fix.** A validator takes a peer's unsigned copy once f + 1 peers have given one. After a rescue fewer may hold it, so it also takes one
15 s after the first. As before, the copy must have the hash that a final header names, so no number of liars can change its contents.

**Cost.** A rescued mesh in which at most f disks hold the amendment resumes at least 15 s later. A liar can have a validator keep a copy without its signature, if no
honest peer gives a signed one for 15 s. An emptied anchor log still takes no unsigned copy, since anyone may offer one. Unless it is given a signed one, it
anchors as usual but answers `recovering` about the registry, which readers must then get from validators.

**Test.** `but_a_new_disk_takes_an_unsigned_one_that_more_than_f_peers_give` and the two tests after it, in `crates/protocol/tests/eras/histories.rs`.
