# A dead machine was billed until its loss was noticed

Status: fixed

**Found by** a model's check of the promises under faults: `cost` said 76 machine-minutes where the cloud billed 71, and once 94 for 87.

**Cause.** The cloud was asked when a machine had ended only after an outage of the controller. The seconds until a loss is noticed often begin another minute.

**Fix.** It is asked about every machine that was not released alive. So a running bill can fall by a minute. The metric never does, since Prometheus would take that for a reset.

**Test.** `tests/control/test_outages.py::test_a_dead_machine_is_billed_until_it_died_and_not_until_that_was_noticed`
