# A test of blocking calls failed now and then, in its plain process

Status: fixed

**Found by** CI: the checksum of a long `splice` to a TCP socket was wrong in the reference process, which Ebbtide never touches.

**Cause.** The test's reader stopped once the call had returned and nothing had come for 0.2 s. TCP can hold the last bytes back for longer than that. The wrong checksum is that of all but the last 36,238 bytes.

**Fix.** The reader also waits for as many bytes as the call reported. No limit or assertion changed, and bytes that never come still fail the test.

**Test.** `tests/snapshot/test_blocking.py`. Run alone, 40 at a time, the old case gave that wrong checksum or another short one in 16 of 1,200 runs, and the new one in none.

**Cost.** None: only the test changed.
