"""Takes a job from the user's files to a job object in a worker.

project         chooses the files that a job needs, by reading its imports
whole_folder    chooses those of an MPI program
first_build     builds the job once before it is submitted, which reveals mistakes, inputs and further imports
trial_copy      is the copy of the user's files in which that build runs
trial_program   loads the job there, and notes which modules it takes from the project
shipping        packs the files into a zip, and unpacks them
program         imports the job's file and calls its class
parsing         turns source into a syntax tree
user_code       tells the user's files from those of installed packages
"""
