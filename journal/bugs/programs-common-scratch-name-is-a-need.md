# With no shared folder, a program's ranks cannot use one name for scratch

Status: open

**Found by** an independent tester (a model), as a lead. Two ranks each wrote one name anew and read it back, with no message in between. The job failed by name, though the manual allows that.

**Cause.** Only a Python job's notes are given the count of received messages. A program's assume a message between any two calls.

**Left.** No fix has been tried. That count also decides which folders a rank sees and which of its looks are taken back, so each of those rules needs testing for programs.

**Test.** `tests/known_issues/test_private_directories.py`.
