# Making the source smaller

## The problem

The source (`git ls-files src | xargs cat | wc -l`) had 106,278 lines, and was to end under 92,000 with every feature. **That was missed: these cuts took out 199 lines.**

We expected thousands, left over from replaced designs: claims, lodging, the detection of private mode, untraced ranks and the copying of objects. That guess was wrong, since each
replacement had already deleted what it replaced. Of claims there remain a stored field's name and three fields of the API. Of copying there remain 13 lines, which saved ranks still call.

## How we searched

| search | what it found |
| --- | --- |
| `vulture`, at 60% confidence | 64 names. All but a few are commands, public calls, or fields of JSON. |
| mypy's type of every attribute access, so that a common name hides nothing | The same few. |
| Fields that nothing sets, defaults that nothing overrides, and functions that only forward | One unused interface, two setters and one argument. The unset fields are settings or stored formats. |
| Coverage of 1,689 quick tests of the controller, the runtime and the policies | Nine functions of `control/core` never ran. Each has a caller. It says nothing of code that only slow tests reach. |
| Runs of five like lines | 87 pairs, of which 81 are alike only in shape, as message classes are. |
| Pairs of functions that use the same rare names | One pair worth joining. The other true pairs are of about four lines. |
| Reading about a third of the lines | The untraced rank. We did not read `scheduler`, `store/servers`, the C, or most of `snapshot` and `control`. |

Of the 99,800 lines of Python, 17,600 are blank, 8,300 are imports, and 9,100 are docstrings and comments. Squeezing those would meet the number and help no reader.

## What went

| cut | lines | why it could go |
| --- | --- | --- |
| Untraced ranks | 159 | Only the build at submission used them, on a host with no `ptrace`. That is now a plain subprocess, since its supervisor already ends what it leaves. `Rank` lost its two cases in every method. |
| The interface for [a second runtime](job-lifecycle.md#the-runtime) | 26 | MPI programs run on the first one, so only a test had a second. |
| Two setters, an attribute and an argument | 8 | |
| Two ways to ask the simulated cloud from blocking code | 7 | |

The old rank was killed as a whole before its channel was read to the end. A subprocess may leave a forked child that holds the channel, so the submitter now shuts the socket down.

## What looked removable, and is not

| candidate | lines | why it stays |
| --- | --- | --- |
| The table of cores and its turns | 520 | It looks like a remnant of claims. But it hands out whole cores, and times a replay's sleeps. |
| Further hosts of the simulated cloud, beside `cloud/hosts` | 240 and more | Only they take injected faults and keep a bill on separate hosts. Their settings are documented. |
| `lab/workload/generate.py` | 150 | Only tests and benchmarks import it, but a release documented it. A move would break users and delete nothing. |
| Code for earlier releases | 800 | Nearly all of it reads what they stored, or serves ranks that they saved. `client/older_repeats.py` mends [a bug](bugs/upgrade-refuses-a-repeated-run.md). |
| `base/linux.py` and `cluster/processes.py`, for psutil | 350 | The latter already uses it. What remains is pidfds, `prctl`, and reads of `/proc` on a worker's timed path. |
| `job/loading/ignoring.py`, for pathspec | 97 | It already uses that for the patterns. |
| `client/transport.py`, for aiohttp | 250 | Every command would start more slowly. |

**The readers of old formats** are in `store/legacy` (391 lines), as far as the layers allow. Three files must stay above it, since they build on their own packages:
`client/sync/older.py`, `client/older_repeats.py` and `directory/older_jobs.py`. The other old formats are read by a field's default, or by a branch of a few lines beside the format's definition.
To move those would part each from the format that it explains.

## What 92,000 would cost

The gap is about 14,200 lines. Only dropping features closes it, and it takes all four of these.

| feature | lines in its own files |
| --- | --- |
| `simulate`, `replay`, `audit` and `estimate` | 5,900 |
| The second way to run a job: Python jobs' ranks, loading and check | 4,900 |
| `--replicated` | 2,900 |
| Fast copies | 1,400 |

A package of its own for the first would meet 5,900 of it on paper, and leave as much to maintain.
