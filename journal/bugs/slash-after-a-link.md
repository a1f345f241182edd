# A slash after a symbolic link led out of the job's copy

Status: fixed

**Found by** an independent tester (a model). A case had an absolute link `results` to one of its own folders. The job wrote three parts through it, and summed
`find results/ -name 'part-*'`: it printed 1, from the user's old folder, where `mpiexec` gives 61. `cp -a link/`, `du link/` and `rm -rf link/` went astray too, in both modes.

**Cause.** The tracer took `lstat("link/")` and `open("link/", O_NOFOLLOW)` to name the link. The kernel follows a link that a slash comes after, and did so by the link's untranslated text.
The tracer also took `O_EXCL` for not following, which holds only with `O_CREAT`, and knew nothing of `IN_DONT_FOLLOW`.

**Fix.** `path_calls._follows_last_link` has the kernel's rule. Calls that make or remove a name never follow, and all others follow after a slash.
A rewritten path now also keeps a last dot that has slashes after it. `rmdir("dir/./")` and `rename("dir/sub/..", x)` had acted on `dir`, where the kernel refuses.

**Cost.** None that can be measured: no system call is added.

**Test.** `tests/snapshot/test_path_endings.py` compares 15 calls on 9 endings with an untraced run.
