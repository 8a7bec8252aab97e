# Root ran a file of the validator's user before it was refused

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With an upgrade scheduled, root started the validator by hand. The refusal came from the copy in the user's data folder, which was by then running as root.

**Cause.** The start handed over before it checked who owns the key.

**Fix.** That check comes first. Root also refuses a copy if it, or either folder above it, is another user's, since the key may be root's own.

**Cost.** A validator that runs as root cannot schedule an upgrade in a data folder that another user owns.

**Test.** `root_runs_no_file_of_the_validators_user`, in `crates/tidemark/tests/upgrades/mishaps.rs`.
