# `--from` cannot join what a new build and the old steps wrote in one file

Status: open

**Found by** an independent tester (a model), who extended jobs by more steps. The database turned up while we mended those.

**How it shows.** The job stops and asks for `--variables` if a new parameter goes into an HDF5 or JSON file that the steps also write, or into a file
that `constant` writes. 0.4.0 completed the first two. A SQLite database of that kind is silently replaced, so the job reads the old setting.
So is a log whose heading holds the parameter.

**Cause.** A checkpoint has the file as the steps left it. It records neither what the build had put there, nor that `constant` alone wrote it.

**Why it is open.** A right answer needs that record, and a merge for each format. We weighed stopping whenever the saved database lacks a row of the
new build's. That would refuse jobs that are right today, whose steps update or delete such a row. Comparing headings would refuse those that print the time there.

**Test.** `Coefficients`, `Metadata`, `Input`, `Database` and `Heading` in `tests/known_issues/test_files_from_another_job.py`.

**Also open,** from another independent tester (a model): the job asks even if both builds write the same, once the steps have overwritten that,
as in a status file. Release 0.4.0 went on. A checksum of each file as its build left it, saved with the checkpoint, would tell; there was no time for that.
