# A key file was refused without saying which form was wanted

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A keystore, a line of a `.env` file and a quoted key each got the same few words.

**Cause.** One message served every file of secrets, and named no form.

**Fix.** That message names the form, for every command.

**Cost.** None.

**Test.** `tests/known/relay-key-refusal-names-no-cause.py`.
