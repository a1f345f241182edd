# Forking ranks from a template

## The problem

Each rank of a Python job imports the same libraries. In a prototype, eight executed ranks took 1.2 s on one core and 132 MiB, and eight forked ones
0.26 s and 44 MiB. Forking after the job's own import went wrong for 10 of 12 habits, and after the libraries alone for 2. So a template loads only a fixed list.

## How a fork gets its own namespaces

| option | outcome |
| --- | --- |
| Restore an image of the template for each rank | About 30 ms each, but no memory is shared, and all ranks have the same generators. Not built. |
| Inject a `clone` into the template | No fork handler runs, and glibc keeps the old thread id. Not built. |
| Have the template make namespaces and the filter in Python | A second copy of all that code. Not built. |
| **The template forks twice, and the tracer works in between** | Chosen. |

The tracer seizes the first child at a known `read`, and makes process 1 of it with the code that serves an executed rank. Process 1 then runs on into
its own `os.fork()`, so the handlers of Python and the libraries run as usual. At that fork the tracer parks it for good. The template is never traced,
and is executed with its own environment, so nothing of the worker is in it.

| ms until NumPy and SciPy are ready; three runs on a very busy host | executed | forked |
| --- | --- | --- |
| with namespaces | 272-351 | 17-26 |
| plain | 678-706 | 17-20 |

Templates run without address randomisation, where the host allows that. Only then are different workers' pages equal, and each worker's first
checkpoint stores 8.7 MiB in place of 31.

Once its ranks run, the template executes an empty interpreter. It first simply ended, but its ranks' process 1 then passed to the supervisor, and they
were no longer among their worker's descendants.

A restored rank shares no pages with the template or its neighbours, so a job's memory grows when it moves. Sharing them again was not tried.
