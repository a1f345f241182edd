# A Python job ships its whole folder, and is first built as a confined rank

**The problem.** `submit` worked out which files a Python job needs. It read the imports, and then [built the job in a copy](first-build-in-a-copy.md) in which files appeared as Python looked for them.
If the constructor listed a folder, it built the job up to twice more, and hashed its variables to see whether the listing had mattered. Each fix led to a further case, and two stayed open:

- [A search that began in a hook](bugs/kept-search-finds-nothing.md) silently found nothing. No look at a constructor can foresee a hook.
- [An absolute path](bugs/absolute-paths-escape-the-shipped-copy.md) led out of the copy, so a constructor could overwrite the user's file at `submit`, and a block could read an edit that was made while it waited.

Programs had neither fault, since they ship their whole folder, and the tracer [leads every path into it to the copy](mirrored-paths.md).

| Option | Verdict |
| --- | --- |
| Watch more of Python's calls | Compiled code, child programs and hooks stay unseen. Four such attempts at absolute paths are in the bug's entry. |
| Ship the whole folder, and build with no tracer | Closes the first bug only. |
| Do not build at submission | A typo would cost a boot, and the number of blocks and the inputs are needed before the job is queued. |
| Ship the whole folder, and build as a traced rank | Chosen. Both kinds of job now share one walk, one layout, one stand-in and one fence. |

We had rejected the whole folder before, as it may be a home directory, or hold terabytes of results. That is still so, but an error that says what to do is better than a guess.
The change removed 1,081 lines of source and added 697. We had hoped for 700 fewer; the traced build and its rank took 240.

## What had to be decided

**Inputs.** The manual tells users to keep large arrays beside the job, as `ebbtide.Input`. Those must neither be shipped twice nor count towards the limit, but only the build shows which files they are.
So the build first gets every file of over 4 MiB as a placeholder, and its inputs are read from the originals by the tracing process. If the tracer stops it at such a placeholder, it runs again with the real files.
Afterwards the inputs stay placeholders, and the limit applies to the rest. So an oversized folder is refused without a copy. And blocks may now find their inputs with `glob`, which used to be refused.

**What lies above the folder.** `../common/table` used to be shipped if the build read it. Under the programs' rule it is the machine's own file, so a block on another host could silently take a default.
Shipping it unasked would have kept the guessing. So a build that finds anything through `..` is stopped, and the user ships it or says that every machine has it. What only a hook seeks there
is each machine's own, as under `mpiexec`, and `result --files` names what the job missed.

**`PYTHONPATH`.** Shipping every folder on it would take along a site's software modules. The old rule for which folders belong to the project needs no look at the job, so it stays, and those now go whole.

**Script or module.** The file's own imports still decide whether `pkg/job.py` runs within its package. A rule by `__init__.py` alone, as pytest has, would silently change which module a neighbour's name means.

**The tracer has its own process.** The caller may be a notebook with threads and a handler for SIGCHLD, which a tracer cannot share a process with.

## The ignore file

We had dropped `pathspec` because [it matches a pattern against a path's folders too](bugs/ignore-file-unlike-git.md), and so lost an input. Version 1.1 marks such a match with a group in its expression, so each line can be matched against one name, as git's walk does.
All 300 drawn ignore files then gave git's list. It knows neither `[[:digit:]]` nor `\/`, so those are refused by name. It reads `da**/x` as git's manual does, and we no longer also compute older git's reading:
an ignored name is now a placeholder, so a job that needs it stops. With a byte order mark, other line ends or stray spaces, the file gave the same list.

## Costs

[Since lowered](sweeps-and-large-cases.md), and the limit is now 500,000 files.

Preparing a submission, with no upload; the worst of three runs, on a busy host:

| Folder | Before | Now |
| --- | --- | --- |
| One file | 0.35 s | 1.0 s |
| One file that imports parts of SciPy | 1.1 s | 2.1 s |
| Beside an input of 2 GiB | 0.35 s | 1.6 s |
| Beside 5,000 small files that it does not need | 0.39 s | 5.5 s |
| Beside an old result of 5 GiB | 0.31 s | refused in 1.1 s |
| Beside 21,000 files | 0.34 s | refused in 2.5 s |

Most of the first row's rise is a second Python, which imports the tracer. Each member of an array pays it. A submission id that an earlier release used for a Python job can no longer be repeated, since only the deleted code could make the same bundle; the refusal names the job.

**Wrong guesses.** We gave the stand-in the working directory as the project's root, which holds only for a script, so jobs in packages lost their absolute paths. And `--from` moved the whole tree with the working directory,
though a further shipped folder is named by its real path. Both have tests in `tests/job/test_first_build.py`.

## As built for 0.6.0: what is shipped

The ranks run in a copy of the current directory, with its modes, times and links. What a link leads to outside the directory
is shipped too, once, and comes back like the rest.

| | |
| --- | --- |
| Left out | What `.ebbtideignore` lists, in the syntax of `.gitignore` without classes such as `[[:digit:]]`, which the job sees as [placeholders](../docs/files.md#what-is-shipped). It does not see virtual environments, nor `.ebbtide-kept`, `.git`, `.hg`, `.svn`, `__pycache__`, `.pytest_cache`, `.mypy_cache`, `.ruff_cache`, `.hypothesis`, `.ssh`, `.aws`, `.azure`, `.kube`, `.gnupg`, `.netrc`, `.git-credentials`, `.pgpass`, `.pypirc` and `.vault-token`, unless `--include` or a line such as `!.git` spells the name. A cluster's files, its store, client files and a cluster file with keys are never shipped. |
| Secrets | A file with a private key stays behind, and so does a hidden file or `*.env` with a setting that looks like a credential, unless `--include` or a line such as `!.env` spells its name. It is a placeholder too. |
| Limit | 1 GiB and 500,000 files. Each 100,000 files add 15 to 20 s to every start on a machine. `--include PATH` ships a file, folder or pattern, even one outside the directory, whatever the limit and the ignore file say. |
| The program | It is looked for on `PATH` and then in the directory. One outside the directory must have the same path on every machine. |
| Python | Packages are not shipped. If the program's Python is the one in which Ebbtide is installed, the submission names imported packages that differ on the machines, and a machine that lacks that Python uses its Ebbtide's. For any other Python, the job's log names them. |
| Arguments | A path that would mean another file in the copy is refused: one that climbs out with `..`, one to a file that is left out, or one from `<(...)`. |
| Absolute paths | A path into the directory means the copy, whether it is in an argument, a script, a deck or `LD_LIBRARY_PATH`. One to something that was left out, such as a virtual environment, means the machine's own file. A name that the directory gets after the submission is not seen; [`put`](../docs/files.md#steering-a-running-job) it. |
| `..`, and links to what was left out | They reach the machine's own file, if it has one, which the job [may not change](../docs/files.md#where-a-job-may-write). A new name above the directory is made in the copy, and comes back. If the program misses a file above the directory that you have, even in a listing, `run` and `result --files` name it and exit with 74. |
| `$PWD` | It and `getcwd` give the copy's own path, which is `/ebbtide-rank/job/_` and then the directory's. A link to that path is mended when it comes back; text in a file is not. |
| `TMPDIR` | Each rank has its own, which does not come back. A rank may pass another the full path of a file there. That works only if the ranks have [one directory](../docs/files.md). For one common folder, run `env TMPDIR=. ./solver`. |
| Limits | The ranks get your umask, and your stack limit as far as their host allows. Set other limits in a script. |
| Libraries | Those in the directory go with it. The submission says where the others are, but for those of C and C++. If a machine lacks one, the loader names it, and the status is 127. Replacing a library does not change a job that has loaded it. |

## As built for 0.6.0: what is shipped

A job's whole folder goes with it, by [the same rules as a program's](../docs/files.md#what-is-shipped): `.ebbtideignore` leaves files out, secrets stay behind,
the limit is 1 GiB and 500,000 files, and every path into the folder means the job's copy. Installed packages are not shipped.

| Target | Runs as under | Its folder |
| --- | --- | --- |
| `job.py:Solve` | `python job.py` | The file's. If that is a link, the real file's goes too. |
| `pkg.job:Solve`, or `pkg/job.py:Solve` if it imports from its own package | `import pkg.job` | The one that holds `pkg`; or `pkg` alone, if pip has installed it. |

- **A folder on `PYTHONPATH`** goes whole too, by its own `.ebbtideignore`, if it lies in the current folder, or in or beside the job's. One that pip has filled,
  or that only shares your home with the job, is the machine's own.
- **`--include PATH`** ships a further file, folder or pattern, such as `../lib`. It starts from the folder of the job's file.
- **The files of [inputs](../docs/jobs.md#grids-and-large-arrays)** are uploaded as inputs, and do not count towards the limit. Blocks see their names, but can open them only if `--include` names each.

`submit` first builds the job on your host, as a rank in a copy under `TMPDIR`, so a constructor changes none of your files. As on a cluster, it is stopped by name
if it would change anything outside the copy, other than what `--unsaved` names. It is also stopped if it finds something through `..` that is not shipped:
name that with `--include`, or in `.ebbtideignore`, as in `../common`, if every machine has it. On a host that allows no tracing, only relative paths are confined.
