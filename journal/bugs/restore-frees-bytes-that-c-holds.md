# A restore freed the bytes into which C kept a pointer

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** A constructor kept `self.name = text.encode()` and passed it to a library, which kept the `const char *`. After a move the answer was wrong, with no warning.

**Cause.** A restore replaced the new build's bytes with an equal copy, so the library read freed memory.

**Fix.** A block keeps the strings and bytes of its build alive: all small ones, and the large ones into which its C memory points.

**Test.** `test_bytes_into_which_c_keeps_a_pointer_outlast_a_restore`.
