"""A job's working directory, which ends as after an undisturbed run."""
