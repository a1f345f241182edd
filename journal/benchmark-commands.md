# A few benchmark commands, and charts from a library

## The benchmarks

**The problem.** `benchmarks/` had over 30 entry points in 8,106 lines of Python. Most had been written to settle one decision, and each had
its own copy of starting a cluster, waiting and printing percentiles. Every rename in the product had to be carried through all of them, and
nothing ran most of them. When we did run `benchmarks.resize`, the source of a headline figure, it printed no pauses at all: its
job kept a flag in `block.cache`, which had begun to move with the block.

**The rule.** A benchmark stays if the manual gives a figure from it. A program that passes or fails is a test, and lives in `tests/`.
The rest are deleted. `tests/benchmarks` now runs the resize benchmark's core at a small size, beside the fleet and two scenarios of the controller.

| was | is |
| --- | --- |
| `slow_network`, `checkpoints`, `wide_jobs`, `agent` | rows and options of `benchmarks.resize` |
| `stampede`, `stampede_peak`, `controller_scale`, `allocator` | `benchmarks.controller_scale stampede`, `peak`, `load`, `allocator` |
| `stores`, `bulk_data` | `benchmarks.stores records`, `blobs`, `bulk` |
| `faults*`, `store_soak` | `tests.campaign`, `tests.campaign.store_soak` |

**Deleted.** The last commit at which all of these are in place is 608ed4d. Check it out to run one, since they import the old module names.

| script | its results |
| --- | --- |
| `archive`, `charges` with `large-state.json`, `engine`, `solvers.footprint`, the `takeover` and `outage` parts of `stores` | [measurements](measurements.md) |
| `cloud_hosts` | [the cloud's hosts](simulated-cloud-hosts.md) |
| `collectives` | [collectives](collectives.md) |
| `kernels` | [unlike machines](unlike-machines.md) |
| `links` | [links](links.md) |
| `replayed_job` | [the replayed job](replayed-job.md) |
| `save_interval` | [the save interval](save-interval.md) |
| `shared_cores` | [the core scheduler](core-scheduler.md) |
| `faults_audit` | [checking saved work](checking-saved-work.md) |
| the peers' Dask job, shell scripts and report | no figure of theirs is in the manual or the journal |

**What did not shrink.** The aim was 3,300 lines, and 4,698 remain, in nine commands; about 1,900 more moved to `tests/campaign`. Of those, 961 are `fleet` and `yardstick.py`, and 342 are the seven solvers. `controller_scale load` still
has a rig of its own, with an asynchronous client and a stand-in cloud. Moving it to the stampede's rig would have changed what its figures measure.
For the same reason `resize` keeps two ways of charging time to checkpoints.

The trimmed `resize idle` gives 10.6 MiB for an idle worker, and the old `agent` at 608ed4d gives 10.5 on the same host. The manual's 8.6 was of 0.3.0.

## The charts

`plot.js` drew its own axes, ticks, bands, legend and cursor in 149 lines of SVG code. The page must fetch nothing, and the page that compares
policies is one file, so a library has to be vendored and inlined. uPlot 1.6.32 is 51 kB, has no dependencies, and runs under the pages' content security
policy as it was. We tried no other. `chart.js` is now 66 lines of options, and the pages gained hiding a line by its legend and, when comparing, zooming.

A canvas costs two things that SVG gave for nothing. It cannot use CSS variables, so colours are looked up at each draw and redrawn when the colour
scheme changes. And a test cannot count its lines, so the browser test looks for coloured pixels and reads the legend under the pointer.
