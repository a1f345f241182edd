# `run > out.log` replaces `out.log`, and loses the output

Status: open

**Found by** an independent tester (a model). A script ended with `chmod -R` or `mv *.log results`. None of its 22 MB of output was left, and the status was 0.

**Cause.** The empty `out.log` is shipped like any file. It was still empty when the files came back, so the job's copy took its place, and the output went to the file that had been removed.

**Fix.** A file that takes the command's output is never replaced or removed, also if pipes lead there, as with `| tee out.log`. It is kept and named, like one that has changed.

With `2>&1 | tee run.log`, the command's own remarks also changed the log while it was shipped, which refused 26 of 40 submissions. Such a file may now grow meanwhile, and counts as empty when a repeated submission is compared.

**Cost.** One look at each process's standard input at submission, and when the files come back; the time was not measured.

An independent tester (a model) found two faults in the first version, which are mended. A file that a pipe's reader had only inherited, such as a script's lock, or had open for reading too, counted as output. And a result that the job wrote to the output's own name came back beside it; if nothing has been printed there, it is now written into that file or replaces it, as the job did.

That left a script which read or moved the file with the version that was shipped, without the output.

**Rule.** The file is shipped as a placeholder, and nothing else is special about it. A script that moves or removes it makes the sync rename the user's file, to the new name or into `.ebbtide-kept`,
and the output follows the open file. A script that reads it is stopped by name. See [syncing](../syncing.md).

**Cost.** A right script that only runs `tar` over its folder now stops, until the output goes to a file elsewhere. That was the reason not to build this earlier; but no rule can tell such a script from one that needs the contents.

**Test.** `tests/programs/test_placeholders.py`, `tests/programs/test_run.py` and `tests/cli/test_odd_streams.py`.

**Open again.** An independent tester (a model) noted that the script with `tar` is right, and we reproduced its stop. If the output file is empty, `tar` itself fails with "file changed as we read it"; that cause was not traced. The expected failure is in `tests/known_issues/test_refused_jobs.py`.
