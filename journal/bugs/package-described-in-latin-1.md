# A package that describes itself in Latin-1 kept jobs from running

Status: fixed

**Found by** an independent tester (a model), whose `submit` was refused.

**Cause.** `importlib.metadata` reads `PKG-INFO` as UTF-8. The search for small packages read every project's. We later found the same in the fingerprint:
with such a numerical library installed, no machine came up.

**Fix.** The search skips such a project, and the fingerprint reads the version from the bytes.

**Test.** `test_a_library_may_describe_itself_in_latin_1`, and a case in `tests/ranks/test_small_packages.py`.
