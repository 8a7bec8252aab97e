# The Python package had a name that is a stranger's on PyPI

**Status:** fixed.  **Found by:** a review.

**How it showed.** `pip install --upgrade tidemark`, or a frozen list of requirements, would have fetched their code.

**Cause.** The name was never checked.

**Fix.** The distribution is `tidemark-mesh`, which was free, and the docs install it only by path. It is still imported
as `tidemark`.

**Cost.** Whoever installed the old one must uninstall it first.

**Test.** `test_the_package_does_not_have_the_name_of_a_strangers`, in `clients/python/tests/test_one_liar_more.py`.
