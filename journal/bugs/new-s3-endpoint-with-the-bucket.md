# An S3 endpoint that ended in the bucket's name passed `up`, and could not list

Status: fixed

**Found by** an independent tester (a model).

**Cause.** Reads and writes worked under a doubled prefix, and only listings failed.

**Fix.** A new cluster refuses such an endpoint by name. Other paths stay allowed, since some services have one.

**Test.** `test_an_endpoint_that_ends_in_the_bucket_is_refused`.
