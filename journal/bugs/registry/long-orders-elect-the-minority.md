# A long file of orders had the minority's hash signed

**Status:** fixed.  **Found by:** an independent test of the operator's tools, on real processes.

**How it showed.** One file assigned 40,000 submitters to an open project and restricted it. For two epochs, eight of ten voters got `not_assigned`, and the other two decided the result. An interrupted command would have left it so.

**Cause.** The file took three amendments, and every project's record went in the first.

**Fix.** `registrar/stages.rs` orders the records so that, after any number of them, whoever may vote both before and after the file may vote, and whoever may do neither may not.

The plain cure, to send restrictions last, keeps only the first half. The file's new submitters could then vote for a project that is about to be closed to them, and revoked keys for one that has just been opened.
So revocations go first, and newcomers after the restrictions.

Those whose right to vote the file does change still get or lose it an amendment at a time. To avoid that, a whole file would have to come into force at once, which amendments cannot express.

**Cost.** A submitter that is both revoked and reassigned may be in two amendments. A file that fits in one gives the same amendment as before.

**Test.** `no_part_of_a_change_shuts_a_voter_out_or_lets_a_stranger_in`, on 500 random changes, and `a_long_file_restricts_a_project_only_once_it_has_assigned_its_voters`.
