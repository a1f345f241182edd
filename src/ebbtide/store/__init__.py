"""Durable storage. Ebbtide has two stores, each with an embedded backend and a replicated one.

The record store holds the controller's small, changing records, and elects the leader:

    records       the interface, and what a commit guarantees
    sqlite, etcd  the backends; `sqlite_files` handles one database, and `etcd_gateway` is etcd's HTTP client
    record_checks checksums, and repair from another copy

The checkpoint store holds large objects, which are never overwritten:

    blobs               the interface; `marks` tells a deployment's own store from whatever takes its place
    directory, s3       the backends; `disk` writes files that survive a power loss
    s3_endpoints        which of a store's nodes a request goes to
    s3_refusals         what an S3 service's errors mean
    redundancy, chunks  checksums and repair: by a second copy, or by parity; `scrub` writes lost copies again
    checkpoint          a job's checkpoints; `markers` names those that no controller has recorded
    manifest            their format, which `checkpoint_reader` reads and verifies
    arrival             whether all that a checkpoint adds is in this store, and not in a folder that it replaced
    images              ranks' images, as changed pages and mapped files; `image_index` is their stored description
    page_streams        how those pages are laid out and compressed, and which earlier streams are built on
    progress            lets another worker go on with an upload
    shared_chunks       the base image, which a machine's workers fetch once for all
    environments        the software that jobs ship, stored once for each owner
    mapped_files        the libraries that images need, which jobs share
    published           a checkpoint's result and output, as clients read them
    bundle              a job's large input files; `streamed_input` is a program's standard input
    trees, files        the files that a job wrote, as saved and as fetched; `legacy` reads those of older releases
    histories           what a job has done to each of those files
    edits               the files that `ebbtide put` has sent to a job
    printed             what a job's ranks have printed
    origin              the copied state of a job that starts from another job
    first_files         the copied files of a job that starts from another job's
    tree                the sorted map that holds the catalogue of archived jobs

`backends` opens either store. `servers` runs the etcd and Garage processes of a replicated deployment.
"""
