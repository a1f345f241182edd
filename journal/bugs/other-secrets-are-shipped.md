# `run` ships a `.env` or a private key that lies in the directory

Status: fixed

**Found by** an independent tester (a model), from what [the manual](../../docs/files.md#what-is-shipped) admits. It has been reproduced.

**How it shows.** `.env`, `server.pem` and `id_ed25519` go to the store and to each of the job's machines, where [other jobs can read them](jobs-are-not-isolated.md).

**Cause.** Only a cluster's own files and a fixed list of names, such as `.ssh`, are left out.

**Fix.** A file of under 64 KiB stays behind, and is named, if it has a private key. So does a hidden file or a `*.env` with a setting that would be left out of the environment. It goes if `--include` spells its name.
The same holds in a Python job's folders and packages.

A link takes its place, so that a pattern or `[ -f .env ]` still finds it. A rank that opens the link is stopped, and the file is named. A Python job in shared mode, whose reads are not traced, gets `FileNotFoundError` instead.
On a host without tracing the link leads to the host's own file, and the job fails if there is none.

An independent tester (a model) found that the first version showed the link as a link: `find -type f` passed it over, and `cp -a` put it over a real file elsewhere. It now looks like a plain file, and renaming it stops the job too.
Settings such as `N_PASS=3` and `SORT_KEY=energy`, and code in hidden folders, were also taken for secrets, and no longer are.

Leading every rank to the machine's own file was rejected: a queued job would read a later version. Refusing the submission would stop the many jobs that never read the file.

**Cost.** Choosing among 3,000 small files takes 0.51-0.54 s of processor time, against 0.31-0.33 s (three runs each, in turn).
A program that reads such a file, even with `grep -r`, or appends to it, now needs `--include` or a line in `.ebbtideignore`. No rule can know every secret by its looks, so a password in an ordinary file still goes.

**What the fix broke.** An independent tester (a model) found that a withheld file's size read as 1, and that changing its mode or time, or replacing it, failed the job.
The link now holds the size and mode, and only a call that needs the contents stops the rank (`snapshot/withheld.py`). A new mode, time or version comes back.
The replaced secret is kept as `.NAME.JOB`, since the job may have moved its folder first, and has had no copy to move.
Another tester found that a path below such a file, as in `[ -f .env/bin/activate ]`, counted as the file itself. It is now missing.

**Tests.** `tests/programs/test_shipping.py`, `tests/programs/test_run.py` and `tests/job/test_first_build.py`.
