# After a restore, a host saves into the folder that was moved away

Status: open

**Found by** an independent tester (a model). The operator moved `stores.checkpoints` aside and copied a backup into its place, while a host had the old folder bind-mounted.
A job was shown as saved and completed, but its result lay in the old folder.

**Cause.** Both folders have the deployment's mark, and the leader records a checkpoint without looking for it.

No fix has been tried. Each leader could write a nonce in the store, which a machine must see before it takes work. `tests/known_issues/test_saved_work.py` shows the cause.
