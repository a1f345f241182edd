"""The archive: ended jobs as they lie in the checkpoint store. `control.core.archiver` decides what goes there."""
