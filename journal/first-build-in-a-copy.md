# The first build runs in a copy

Superseded by [the whole folder and a confined build](whole-folder-and-confined-build.md).

`submit` builds a Python job once, to find its mistakes, modules and inputs. It did so in the user's folder, and
[destroyed files there](bugs/submit-runs-the-constructor-on-the-users-files.md).

| Option | Verdict, from reasoning; only the last was built |
| --- | --- |
| Compare the folder before and after | The bytes are gone by then. |
| Copy the whole folder | It may be a home directory, or hold terabytes of results. |
| Copy only what is known to be shipped | A job that lists its plugins would silently find none. |
| Link to the other files | Compiled code, such as HDF5, would write through the links. |
| An overlay mount | It needs user namespaces, which a submitter's host need not have. |
| Copy what is shipped, and let other files appear when Python looks for them | Chosen. |

The copy has no links, so no relative path, and none that starts from `__file__`, leads to a file of the user's. Audit events and
wrappers of `os.stat` show what the job looks for. A listed file is sparse until it is opened. Inputs are read from the originals.

Since every module of the project must be brought into the copy to be loaded, what was brought is what is shipped. The same
watch shows which data files the build has read without shipping them. Those are [shipped too](bugs/build-reads-a-file-that-blocks-lack.md), unless they may be secret.

**Costs.** `TMPDIR` needs room for the shipped files. Compiled code and child programs see only what is shipped or has appeared, as in a block.

**What the first version broke,** as an independent tester (a model) found. Each has a test in `tests/job/test_first_build.py`.

- A module from `PYTHONPATH` no longer found the files around it, and silently took a default. Its code still comes from the copy, but its
  `__file__` names the original wherever that exists. So what it reads or writes by that path is live, like any file outside the job's directory.
- An installed job took all of `site-packages` for its project.
- Old files appeared in a folder that the job had removed and made again.
- A `BUNDLE` that was imported, or that meant something else, was refused.
