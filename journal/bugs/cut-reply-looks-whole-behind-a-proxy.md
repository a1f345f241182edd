# A reply that is cut short looks whole behind a proxy

Status: fixed

**Found by** a reader of the manual (a model). The manual admitted it, for nginx without `proxy_http_version 1.1`.

**Cause.** Over HTTP/1.0 a streamed reply ends when its connection closes, so the proxy passes a part on as the whole.

**Fix.** A block's raw state, the only reply with neither a length nor an end mark, now has a length. The client asks again for JSON that does not end, and for an object that is shorter than it asked.

A refusal was at first not checked so. A 404 whose body was cut passed for a proxy's own, and stopped `run`. It is now asked for again too, which adds no work to an answer that succeeds.

**Test.** `tests/cli/test_cut_replies.py`.
