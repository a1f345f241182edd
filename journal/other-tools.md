# What the README says of other tools

Its table compares what each tool's own manual promises. Slurm, AMPI and MANA were not run, so it compares no speeds.
`torchrun` was [timed once](figures-to-050.md#resizes).

| tool | what was read | what it says |
| --- | --- | --- |
| Slurm | A copy of the FAQ, "Can I change my job's size after it has started running?" | A running job's size can be decreased. |
| | `sbatch`, on `--requeue` | A job may be requeued after a node fails, and its script then starts from the beginning. |
| AMPI | `doc/ampi/04-extensions.rst` in Charm++, at 00c74f43 | Programs are built with its wrappers. Ranks are threads, which move and are saved when they call `AMPI_Migrate`. Globals that are not privatised are shared. A checkpoint in files restarts on more or fewer processors. One in memory can survive a node online, in some builds. A rollback leaves files as they are. |
| MANA | `doc/index.md` and `doc/user-guide/checkpoint-restart.md`, at 2ebb495e | A program needs no change and no relinking. `mana_restart` needs the same number of ranks, MPI and network, and may use other nodes. |
| TorchElastic | PyTorch's "Elastic Launch" and "Train script" | The number of nodes may vary between two limits. Any failure or change restarts all workers, so the script must save and load its own checkpoint. |

Two tempting claims were left out. MANA's name suggests a restart on another MPI or network, which its manual now rules out. Charm++'s
launcher has an option to shrink and expand, but the part of AMPI's manual that was read does not describe it.
