# An operator who renewed their own token could be locked out

Status: fixed

**Found by** an independent tester (a model). The reply was lost, the retry got 401, and the old token was dead.

**Cause.** The token is checked before the request's key.

**Fix.** Such a renewal is refused. Letting the old token repeat the request would hand the new token to whoever had the leaked
one and could guess the key.

**Test.** `tests/control/test_rights.py`.

**Cost.** It was not measured, beyond any figures above.
