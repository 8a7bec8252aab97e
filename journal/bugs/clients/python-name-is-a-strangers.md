# The Python package had a name that is a stranger's on PyPI

**Status:** fixed, but for a name that is typed by hand.  **Found by:** a review.

**How it showed.** `pip install --upgrade tidemark`, or a frozen list of requirements, would have fetched their code.

**Cause.** The name was never checked.

**Fix.** The distribution is `tidemark-mesh`, which was free, and the docs install it only by path. It is still imported
as `tidemark`.

**Cost.** Whoever installed the old one must uninstall it first.

**What is left.** Whoever guesses `pip install tidemark` from the import still gets the stranger's package. None of our code runs in that command, so none can prevent it.
Another name for the import would make the guess less likely, but would break every program that follows the released docs.

**Test.** `test_whoever_asks_pip_for_the_name_that_they_import_asks_for_this_package` is expected to fail. The fix's test is `test_the_package_does_not_have_the_name_of_a_strangers`, in `clients/python/tests/test_one_liar_more.py`.
