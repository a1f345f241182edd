# A search for files that the constructor keeps unread finds nothing in a block

Status: fixed

**Found by** an independent tester (a model). With `self.files = Path("cases").glob("*.dat")`, the blocks looped over no file, and the job completed.
So did jobs that kept `iterdir`, `iglob`, `os.walk`, `os.scandir`, or a generator expression over `os.listdir`.

**Cause.** [Listed files are shipped](build-reads-a-file-that-blocks-lack.md) if the job's variables would differ without them. A generator lists nothing until it is read, and all generators had the same hash.

**First fix.** The build read each kept search, and shipped its matches. That missed a generator of the user's that had yet to begin its search, and any search in a hook.

**Fix.** [The job's whole folder is shipped](../whole-folder-and-confined-build.md), so nothing has to foresee a search.

**Cost.** Files that the job does not need go too, unless `.ebbtideignore` lists them, and a folder of over 1 GiB or 20,000 files is refused.

**Test.** `tests/job/test_first_build.py::test_a_search_finds_the_folders_files_whenever_it_begins`.
