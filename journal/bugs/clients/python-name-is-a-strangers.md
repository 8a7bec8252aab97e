# The Python package had a name that is a stranger's on PyPI

**Status:** fixed.  **Found by:** a review.

**How it showed.** `pip install --upgrade tidemark`, or a frozen list of requirements, would have fetched their code.
So would anyone who met `No module named 'tidemark'` and typed the obvious command, on a machine that holds submitters' keys.

**Cause.** The name was never checked.

**A fix that fell short.** We first renamed only the distribution, to `tidemark-mesh`, so that programs would keep working. But people take the name that they give to pip from the import.

**Fix.** The package is imported as `tidemark_mesh`, which pip reads as the same name. We keep no `tidemark` module that forwards to it, since every program that used one would still invite the mistake.

**Cost.** Each program changes its import. `import tidemark_mesh as tidemark` is enough.

**What is left.** The package is not published, so nothing reserves its name on PyPI. The docs install it only by its path.

**Tests.** `test_whoever_asks_pip_for_the_name_that_they_import_asks_for_this_package` and `test_the_package_does_not_have_the_name_of_a_strangers`, in `clients/python/tests/test_one_liar_more.py`.
