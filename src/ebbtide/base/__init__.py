"""Small helpers that any other package may use. Nothing here imports the rest of Ebbtide.

diskspace, linux      full disks; Linux's calls for processes; `mounts` knows network file systems
file_systems, lookups whether other hosts see a folder; asking its file server past this host's cache
control_groups        dividing processor time among jobs
beat                  the moments at which a machine's workers do their periodic work
memory                large buffers, with their pages ready
batch_variables       how the commands of a batch script find their batch
job_ids               what tells two jobs with one id apart
history               the record that each process keeps for the audit
service, work         how a service starts and ends; long computations that yield to an event loop
tomlfile, userfiles   reading a user's settings, and replacing a user's file safely
unsaved, continuing   paths that a job may change with no rollback; the command that continues a stopped job
isolation, beneath    the rules for jobs that are not an operator's; opening a job's paths without following its links
other_writers         keeps a replaced file from losing what another program writes to it meanwhile
folders, closed_files removing and reading what a job has closed; `cleaners` notices that scratch files were taken
closed_folders        reaches a name below a folder that a job has closed
cluster_files         the names in a cluster's directory; `task_folders` has those of machines and tasks
shared_files          whether a save would part a deleted file that ranks share
trouble               a cause with a kind, on which decisions rest
text, old_names       pieces of messages; module names of earlier releases
older_ranks           what a rank that holds an earlier release's code cannot use of this one
"""
