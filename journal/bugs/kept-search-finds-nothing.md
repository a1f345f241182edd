# A search for files that the constructor keeps unread finds nothing in a block

Status: partly fixed

**Found by** an independent tester (a model). With `self.files = Path("cases").glob("*.dat")`, the blocks looped over no file, and the job completed.
So did jobs that kept `iterdir`, `iglob`, `os.walk`, `os.scandir`, or a generator expression over `os.listdir`.

**Cause.** [Listed files are shipped](build-reads-a-file-that-blocks-lack.md) if the job's variables would differ without them. A generator lists nothing until it is read, and all generators had the same hash.

**Fix.** After the first build, each search of `glob`, `os` or `pathlib` that the variables hold is read, up to 20,001 names, and counts by what it gives. Any other generator is not run, and counts by its own variables.

**Cost.** `submit` looks through Python's objects once for such searches, and does each that it finds; the time was not measured. The user's filter on a kept search is not run, since it could do the job's work.
So all of the search's matches are shipped, and a large or secret one must be named, or listed in `.ebbtideignore`. That also holds for a search that the job keeps and never finishes.

**Still open.** A generator of the user's that has yet to begin its search is like a hook: it silently finds only the files that are shipped anyway. Running it at `submit` could do the job's work, or never end, so that was not built.

**Test.** `tests/job/test_first_build.py`. What is left is in `tests/known_issues/test_clients.py`.
