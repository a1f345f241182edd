"""Takes a job from the user's files to a job object in a worker.

whole_folder    chooses the files that go with a job
plain_files     reads the many small files of a folder quickly
ignoring        decides which names stay behind
placeholders    lists what stands in for the names that are ignored
own_folders     checks the further folders that `--own` names
environment     packs the software that `--environment` names
project         finds a Python job's folders
held_files      keeps one version of the files for all the jobs of an array
shipping        packs the files into a zip, and unpacks them
program         imports the job's file and calls its class
parsing         turns source into a syntax tree
user_code       tells the user's files from those of installed packages
"""
