"""Makes each block behave as an MPI rank: it owns its variables, and they move and are saved with it.

A block's *variables* are all that it keeps outside its state: its job object, its cache, its own import of the user's
modules, and its share of the process. To *build* a block is to run the import, the constructor and the cache hook for
it. A block that moves is built again on its new worker, and its saved variables are written over that build.

    rank        builds blocks from the job's files; `cloning` builds them from a job object, for `ebbtide.run`
    reimport    the statements of a module that `cloning` repeats for each block
    class_copies, holders      how `cloning` copies classes, and proxies and the like
    construction, effects      how a job object was constructed and what that changed, so that `cloning` can repeat it
    library_states  how `effects` undoes a change to a frame, or to a library's compiled object
    context     what the blocks of a process take turns with: modules, global generators, environment, loggers
    settings    the streams, loggers and warning filters that a hook has changed
    temporary   the block's temporary folder; `renaming` keeps its name right in text, in the state and in C
    background  waits for the job's threads and pools; `writers` flushes its files, and `hdf5_flags` mends their copies
    rewriting   what happens to the files that a build writes again; `unflushed` reads what it has left in buffers
    remade, exclusive  the files elsewhere that a rebuild brings back, or finds in its way; `scripts` reads its scripts
    hiding      keeps from hooks what a rebuild has brought back
    sqlite_locks  keeps the job's locks on its databases
    dropped_records, room      the records that `logging` drops on a full disk; waiting for room on one
    reopening   gives other contents to a file that HDF5, SQLite or `zipfile` holds open
    c_settings  the time zone, the locale, the umask and the floating-point mode
    native      the static variables of the job's own compiled libraries; `library_loads` finds them, `elf` reads them
    allocations the C memory that those lead to; `heap` knows `malloc`, and `c_mappings` knows `mmap`
    allocator_calls  a build's calls of `malloc` and `free`; `unreached` has the memory that no plain pointer leads to
    late_memory  the buffers that it allocates in a hook
    own_memory  which allocations the job's code has made, and for which block
    reordering  whether two builds that allocated in different orders have the same objects in the same places
    loaded_memory  such memory from when a library loaded; `thunks` has the machine code that takes those calls
    c_threads, c_streams, c_callbacks      the threads, `FILE`s and callbacks that compiled code holds
    symbols     which variables of a library are the user's; `openmp` has those of a team's threads, and its settings
    c_handles   the pointers that a build keeps in arrays of integers
    c_runtime   the tables of `random` and `hsearch`, and C++'s caught exceptions
    c_positions  the positions of `strtok` and `getopt`
    c_pools     keeps apart the pools of threads that blocks start in one library
    native_variables, patches  save and restore both; `c_copies` copies them for `ebbtide.run`
    fortran     GNU Fortran's generators and units, with `fortran_printing`; `c_files` has the files that C opens
    fortran_generators  the generators of its threads
    pybind11_calls  the calls that are under way in a pybind11 module
    compiled_modules  the objects and the state of compiled modules; `callable_globals` copies their operators
    compiled_mpi  refuses the MPI calls of compiled code; `mpi_packages` tells which installed packages may make theirs
    mpi_memory  lets MPICH's shared memory end with a worker
    module_attributes, packages  what the job sets on a library's module, and the options that it sets in packages
    offered     a package's objects that cannot be copied, such as `mpmath.mp`
    package_generators  the random generators of packages that blocks share
    pydantic_models  the functions inside a model's validator
    scipy_callbacks  the thread-local variables of SciPy's solvers
    finalizers  frees a block in its own context; `garbage` finalizes a live block's cycles there
    objects     sorts Python objects by how they can be saved; `resources` deals with files, pools and the like
    inventory   notes what a build has made; `saving` and `restoring` carry the variables from one build to another
    lifetimes   lets an object that the inventory lists die when the job drops it
    snapshot    proves that the variables have not changed since they were last saved
    memory, frames, sets, structures, readers      shared memory, pandas, sets, ctypes structures, cursors and pipes
    hashed, named_tuples      objects with their own hash, and the classes that `namedtuple` makes in a hook
    parts       the libraries' objects of which a variable holds a part
    losses      what stands for a variable that could not be carried
    constants   builds a block from its constant, with the variables as the cache hook first saw them
    inheriting, older_releases      restore a block from another job, or from a checkpoint that has no variables
    origins, derived                how each variable began, and which ones hooks work out once, to compare two jobs
    recipes, reworking              whether an edit has touched one of the latter, and its value for new parameters
    fills, printed, skipped         changes through views; values that are only printed; what `setup` would now set
    syntax                          an index of the source, for those three
    rejoining                       gives the variables from another job the build's objects in place of copies
    work_space                      the variables that such a checkpoint need not hold, since each use sets them anew
    older_restoring                 restores the variables that release 0.4.0 saved
    passed_variables  follows a variable through the source, to tell whether such a checkpoint has missed a change
    draws, global_generator      the seeds that a build has drawn; the bit generator behind NumPy's global functions
    descriptor_names  whether a number is a descriptor or a draw; `registries` forgets a block in `atexit` and ctypes
    hdf5_openings  reports what h5py opens
    late_imports, sources      modules that a hook imports; what the user's source says about seeds and descriptors
    sharing     work that the blocks of a process can share unnoticed, under the exact keys of `keys`
    shared_values, pages      what each block gets of a value of `once`, and the pages that equal arrays share
    opaque_objects  shows that such a value has not changed, though `pickle` refuses it
    memos, kernels      the blocks' `lru_cache` and Numba kernels; `library_memos` has those of `cachetools`
"""
