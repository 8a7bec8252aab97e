# In Python one unknown name lost every vote of a `submit_many`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The call raised `unknown_project`, and sent nothing.

**Cause.** Every name was looked up before anything was sent, and the first failure ended the call.

**Fix.** A name that cannot be looked up gets its own exception in the answer, as the package's README says.

**Cost.** None.

**Test.** `test_an_unknown_name_fails_alone_among_many`, in `clients/python/tests/test_mesh.py`.
