"""Takes a job object from the process that calls `ebbtide.run` to the new processes that run its blocks.

A rank does what it would do on a cluster: it imports the job's modules and calls the constructor. Before that call, it
gets the variables in which the caller differed from a fresh import. Afterwards it gets those that the caller has
changed since. A change that cannot be carried is refused by name. See journal/running-a-job-object.md.

survey      finds and names the variables that a job's code can reach
settings    presents the settings of Python, NumPy and C, such as their generators' seeds, as variables
statics     does the same for the static memory of the user's compiled libraries
libraries   refuses a run whose blocks miss a setting in an installed package
reach       finds what the caller has touched in code that no rank repeats
unreadable  refuses a run whose job touches the same, where no comparison could show a change
pickling    pickles those variables, and the classes and functions that a rank cannot import
recording   watches each job's construction in the caller
carrying    `pack`, in the caller, and `unpack`, in a rank
"""
