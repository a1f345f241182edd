"""The error of the estimate of a job's fixed-size time."""
