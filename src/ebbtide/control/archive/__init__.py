"""The archive: ended jobs as they are kept in the checkpoint store. `control.core.archiver` moves them there."""
