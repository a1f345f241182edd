# The documents contradicted each other

Status: fixed

**Found by** an independent tester (a model), who listed every promise: seventeen places.

**Where the system now keeps the stronger statement,** the weaker one is gone: a job's files, one damaged object, a hung agent and
a dead reaper, claims after a declined move, costs after `down`, and the versions of records.

**Where it cannot,** the exception is stated once, in the README's known issues, and the promises link to it: the 10% bound, the
remaining leaks, the same bits, and a start at a full quota.

**Where one page said more than was meant,** it now agrees with the other: a drain needs somewhere to move to, keys are limited in
number too, a job with much output pauses without its store, waiting for a core is no stall, the table of credentials is not a
sandbox, and the steps of an upgrade are in the changelog alone.

**Test.** `tests/docs` checks the names, links and listings. Nothing checks the meaning.
