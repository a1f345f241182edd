# A replaced leader went on answering

Status: fixed

**Found by** an independent tester (a model), with a link to etcd that turned slow and was then cut.

**Cause.** The leader counted its lease from a heartbeat's reply, and a standby from when the heartbeat landed.

**Fix.** The leader answers only within 95% of the lease from when it sent the last answered heartbeat. That holds for `/health`
and `/metrics` too. With SQLite it checks that its claim is the highest. It resigns no earlier than before, since writes are fenced.

**Cost.** In an etcd outage, requests get 503 up to a second sooner.

**Test.** `test_a_leader_whose_replies_come_late_stops_answering_before_a_standby_leads`.
