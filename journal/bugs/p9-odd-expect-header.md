# An `Expect` header that is not UTF-8 got a 500

Status: fixed

**Found by** the API's fuzzer, which then excused it.

**Cause.** aiohttp answers that header before any middleware runs, and fails to encode its own refusal.

**Fix.** The server's handler refuses any value but `100-continue` first, with a 400.

**Test.** `tests/control/test_shell.py::test_an_odd_expect_header_is_a_malformed_request`. The fuzzer has no excuse now.

**Cost.** It was not measured, beyond any figures above.
