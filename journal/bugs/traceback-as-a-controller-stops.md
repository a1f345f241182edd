# A controller logged a traceback as it stopped

Status: fixed

**Found by** an independent tester (a model), once under load: aiohttp's "Unhandled exception", ending in "the handler is closed".

**Cause.** A stopping controller cancels the connections that it is still accepting. uvloop closes such a socket without telling its protocol, so
aiohttp answered a request that it had already read. We first suspected TLS, but the cluster had none. The client sees a closed connection
and retries, so only the log was wrong.

**Fix.** Services leave that one error of aiohttp's out of their logs. The connection is closed as before.

**Test.** `test_a_request_that_arrives_as_the_service_stops_logs_no_traceback`.
