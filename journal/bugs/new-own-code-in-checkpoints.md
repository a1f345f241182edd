# Checkpoints held the bytecode of Ebbtide's own methods

Status: fixed

**Found by** an independent tester (a model). A job of 0.4.0 that kept `type(block).allreduce` failed after the upgrade.

**Cause.** Only a module's globals were saved by name. **Fix.** So are libraries' methods, and Ebbtide's are looked up by name in older checkpoints.

**Test.** `test_a_method_of_ebbtides_that_a_block_has_kept_is_restored_as_this_versions_code` in `tests/ranks/test_saving.py`.
