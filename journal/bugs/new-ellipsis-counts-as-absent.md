# `ebbtide.run` took a value of `...` for an absent one

Status: fixed

**Found by** reading the code. A constructor that replaced a global's `...` could not be repeated, so all blocks got one draw.

**Cause.** `job/ranks/effects.py` marked an absent entry with `...`. **Fix.** It has a mark of its own.

**Test.** `tests/ranks/test_ellipsis.py`.
