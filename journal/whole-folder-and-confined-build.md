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
